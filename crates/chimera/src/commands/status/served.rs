//! Which ledgers a validator serves, by its own word. Any other node may lack a ledger's charter.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use chimera_gateway::status::OwnSeat;
use chimera_node::particulars::LedgerTag;
use chimera_node::roll::{RollCall, ask_from_outside};
use chimera_types::{Card, LedgerId, Network};

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);

pub struct Served {
    /// The ledgers that have or had a process's key, by its disk.
    pub by_key: Ledgers,
    /// Those of its config. Amid a rotation, they may still count on its former key.
    pub configured: Ledgers,
}

pub struct Ledgers {
    pub known: BTreeSet<LedgerId>,
    /// How many more there are, whose charters the command lacks.
    pub unknown: usize,
}

impl Ledgers {
    fn among<T: PartialEq>(network: &Network, all: &[T], word_for: impl Fn(LedgerId) -> T) -> Ledgers {
        let known = BTreeSet::from_iter(network.ledger_ids().filter(|&ledger| all.contains(&word_for(ledger))));
        Ledgers { unknown: all.len().saturating_sub(known.len()), known }
    }
}

impl Served {
    pub fn by_own_api(network: &Network, own: &OwnSeat) -> Served {
        let among = |names| Ledgers::among(network, names, |ledger| network.ledger(ledger).name.clone());
        Served { by_key: among(&own.ledgers), configured: among(&own.configured) }
    }

    /// Calls one key at each of its `seats`, since a process answers only for the ledgers that its config still has.
    pub fn by_call(network: &Network, seats: &[(LedgerId, &Card)]) -> Result<Option<Served>> {
        let call = |&(ledger, card): &(LedgerId, &Card)| {
            let read = |from, answer| {
                let RollCall::Ledgers(tags, configured) = answer else { return None };
                let among = |tags| Ledgers::among(network, tags, |id| LedgerTag::new(network.ledger(id), &from));
                Some(Served { by_key: among(&tags), configured: among(&configured) })
            };
            let (base, question) = (network.base_chain(ledger), (None, RollCall::WhichLedgers));
            ask_from_outside((network, base), &[card], question, ANSWER_WAIT_MAX, read)
        };
        let answers = std::thread::scope(|scope| {
            let calls = Vec::from_iter(seats.iter().map(|seat| scope.spawn(move || call(seat))));
            calls.into_iter().map(|call| call.join().expect("a call doesn't panic")).collect::<Result<Vec<_>>>()
        })?;
        Ok(answers.into_iter().flat_map(|answer| answer.into_values()).next())
    }
}
