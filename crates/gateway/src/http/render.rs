//! Turns answers into JSON, away from the partitions' threads.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use chimera_ops::{Outcome, Tally};
use chimera_types::{Hash, Network};

use super::api::Api;
use crate::errors;
use crate::reply::{Answer, Label, Letter, SharedProof};

/// A stream that shares proofs refers only to the last this many that it carried.
const PROOFS_CARRIED_MAX: usize = 256;

pub struct Renderer {
    api: Arc<Api>,
    numbered: bool,
    carried: Option<VecDeque<(Hash, Arc<SharedProof>)>>,
}

impl Renderer {
    pub fn for_one(api: Arc<Api>) -> Renderer {
        Renderer { api, numbered: false, carried: None }
    }

    pub fn for_stream(api: Arc<Api>, share_proofs: bool) -> Renderer {
        Renderer { api, numbered: true, carried: share_proofs.then(VecDeque::new) }
    }

    /// Appends one line, and returns the outcome's HTTP status.
    pub fn write(
        &mut self,
        Letter { label, answer }: Letter,
        network: &Network,
        now: Instant,
        json: &mut Vec<u8>,
    ) -> u16 {
        let (mut outcome, proof) = match answer {
            Answer::Ready(outcome) => (*outcome, None),
            Answer::Overloaded(key) => return self.write_overloaded(label, key.as_deref(), json),
            Answer::Certified(certified) => {
                self.api.metrics.time_stages(label, &certified, now);
                (certified.outcome(network), Some(certified.proof))
            }
            Answer::Counts(counts, source) => {
                let [free, booked, pending] = counts.map(|count| Some(Tally::Count(count)));
                (Outcome { free, booked, pending, ..source.outcome(network) }, None)
            }
        };
        outcome.line = self.numbered.then_some(label.line);
        let path = outcome.certificate.as_mut().map(|certificate| std::mem::take(&mut certificate.path));
        serde_json::to_writer(&mut *json, &outcome).expect("an outcome has a JSON form");
        if let Some((certificate, path)) = outcome.certificate.as_ref().zip(path) {
            // The certificate is the outcome's last field, and the path is its own. That is most of an answer's bytes,
            // and needs no search for characters to escape.
            json.truncate(json.len() - "]}}".len());
            for (index, hash) in path.iter().enumerate() {
                json.extend_from_slice(if index == 0 { b"\"" } else { b",\"" });
                json.extend_from_slice(const_hex::Buffer::<32>::new().format(&hash.0).as_bytes());
                json.push(b'"');
            }
            json.push(b']');
            if let Some(proof) = proof.filter(|proof| self.must_carry(certificate.block, proof)) {
                json.extend_from_slice(br#","proof":"#);
                json.extend_from_slice(proof.json());
            }
            json.extend_from_slice(b"}}");
        }
        json.push(b'\n');
        self.api.metrics.count(label.class, &outcome, now - label.received);
        outcome.http_status()
    }

    /// Under overload most answers are this one, so its text is made only once.
    fn write_overloaded(&self, label: Label, key: Option<&str>, json: &mut Vec<u8>) -> u16 {
        static OUTCOME: LazyLock<Outcome> = LazyLock::new(|| Outcome::error(None, errors::overloaded()));
        static JSON: LazyLock<Vec<u8>> = LazyLock::new(|| serde_json::to_vec(&*OUTCOME).expect("it has a JSON form"));
        fn field(json: &mut Vec<u8>, name: &[u8], value: Option<impl serde::Serialize>) {
            if let Some(value) = value {
                json.extend_from_slice(name);
                serde_json::to_writer(&mut *json, &value).expect("it is a number or a string");
                json.push(b',');
            }
        }
        json.push(b'{');
        field(json, br#""line":"#, self.numbered.then_some(label.line));
        field(json, br#""key":"#, key);
        json.extend_from_slice(&JSON[1..]);
        json.push(b'\n');
        self.api.metrics.count(label.class, &OUTCOME, Default::default());
        OUTCOME.http_status()
    }

    fn must_carry(&mut self, block: Hash, proof: &Arc<SharedProof>) -> bool {
        let Some(carried) = &mut self.carried else { return true };
        let last = carried.iter().rev().find(|(known, _)| *known == block);
        if last.is_some_and(|(_, last)| Arc::ptr_eq(last, proof)) {
            return false;
        }
        if carried.len() == PROOFS_CARRIED_MAX {
            carried.pop_front();
        }
        carried.push_back((block, proof.clone()));
        true
    }
}
