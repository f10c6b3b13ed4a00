//! Finds certified outcomes in files as people keep them: one in each file or on each line, in arrays or in other records,
//! in logs, or in a column of a table.

use std::collections::BTreeMap;

use chimera_inventory::Dossier;
use chimera_ops::{Operation, Outcome, Request, Salt};
use chimera_types::{Hash, LedgerId, Network, PartitionId};
use serde_json::Value;

/// Every certificate has this field, and little else has.
const MARK: &str = "position";

/// Gathers the certificates of one source, which may have many files.
pub struct Collector<'a> {
    network: &'a Network,
    ledger: LedgerId,
    dossiers: BTreeMap<PartitionId, Dossier>,
    /// A stream gives each block's proof only once, and these came before theirs.
    waiting: Vec<(PartitionId, Outcome)>,
    /// By key, the operations that tell more than their outcomes, and what the certificates say of theirs.
    operations: Vec<(String, Operation)>,
    digests: BTreeMap<String, Vec<(PartitionId, Option<Salt>, Hash)>>,
    /// How many certificates there were, and for each reason how many of those are of no use.
    pub count: usize,
    problems: BTreeMap<String, usize>,
}

impl Collector<'_> {
    pub fn new(network: &Network, ledger: LedgerId) -> Collector<'_> {
        let (dossiers, waiting, operations, digests, problems) = Default::default();
        Collector { network, ledger, dossiers, waiting, operations, digests, count: 0, problems }
    }

    pub fn read(&mut self, file: &[u8]) {
        // It heeds a byte order mark, as Windows writes before UTF-16.
        let (mut text, before) = (encoding_rs::UTF_8.decode(file).0, self.count);
        if text.contains("\"\"certificate\"\"") {
            text = text.replace("\"\"", "\"").into();
        }
        self.scan(&text);
        // However they are quoted, so that a form which can't be read isn't passed over in silence.
        let fields = |name| text.split(name).skip(1).filter(|rest| rest.starts_with(['"', '\'', '\\', '&'])).count();
        let (marks, cut_off) = (fields(MARK).min(fields("operation")), fields("certificate").min(fields("format")));
        for _unread in self.count - before..marks.max(cut_off) {
            self.count += 1;
            self.note("it is cut off, damaged or no JSON, or was saved without the rest of its outcome".into());
        }
    }

    fn note(&mut self, problem: String) {
        *self.problems.entry(problem).or_default() += 1;
    }

    /// Takes every JSON object in the text, whatever lies between them.
    fn scan(&mut self, mut text: &str) {
        while let Some(start) = text.find('{') {
            let parse = |from: usize| {
                let mut values = serde_json::Deserializer::from_str(&text[from..]).into_iter();
                Some((values.next()?.ok()?, from + values.byte_offset()))
            };
            // A log may have it as a quoted string.
            let is_quoted = text[..start].ends_with('"') && text[start..].starts_with("{\\");
            let (value, end) = parse(start - usize::from(is_quoted)).unwrap_or((Value::Null, start + 1));
            self.walk(value);
            text = &text[end..];
        }
    }

    fn walk(&mut self, mut value: Value) {
        match value {
            _ if value["certificate"].get(MARK).is_some() => {
                self.count += 1;
                // A change of suppliers has an outcome in each of two partitions.
                self.walk(value["replaced"].take());
                self.take(value).unwrap_or_else(|problem| self.note(problem));
            }
            Value::Object(mut fields) if value["op"].is_string() => {
                // An order's record may have the outcome beside the fields of its operation. Only these two are among those.
                let beside = Vec::from_iter(
                    fields
                        .iter()
                        .filter(|(name, field)| field.is_object() && !["to", "replaces"].contains(&name.as_str()))
                        .map(|(name, _)| name.clone()),
                );
                beside.iter().filter_map(|name| fields.remove(name)).for_each(|field| self.walk(field));
                let tells_more =
                    ["replaces", "booking", "on_revoke", "hold_ms"].iter().any(|name| fields.contains_key(*name));
                let key = fields.get("key").and_then(Value::as_str).filter(|_| tells_more).map(String::from);
                let parse = |key| Some((key, Request::from_value(fields.into()).ok()?.op));
                self.operations.extend(key.and_then(parse));
            }
            Value::Object(fields) => fields.into_values().for_each(|field| self.walk(field)),
            Value::Array(items) => items.into_iter().for_each(|item| self.walk(item)),
            Value::String(text) => self.scan(&text),
            _ => {}
        }
    }

    fn take(&mut self, value: Value) -> Result<(), String> {
        let outcome: Outcome = serde_json::from_value(value).or(Err("a field is missing or malformed"))?;
        let is_foreign = outcome.token.as_ref().is_some_and(|token| token.places(self.network).is_err());
        let partition = outcome.partition.as_ref().and_then(|name| self.network.combination_named(name));
        let partition = partition
            .filter(|_| !is_foreign)
            .ok_or("it is of another network, or directory.json lacks its partition")?;
        if !self.network.ledgers_of(partition).contains(&self.ledger) {
            return Err("it is of other ledgers".into());
        }
        let Some(certificate) = &outcome.certificate else { return Ok(()) };
        let claim = (partition, certificate.salt, certificate.operation);
        self.digests.entry(outcome.key.clone().unwrap_or_default()).or_default().push(claim);
        let dossier = self.dossiers.entry(partition).or_default();
        match &certificate.proof {
            Some(proof) => {
                dossier.add_proof(proof);
                dossier.add_outcome(self.network, &outcome)?;
            }
            None => self.waiting.push((partition, outcome)),
        }
        Ok(())
    }

    pub fn finish(mut self) -> (BTreeMap<PartitionId, Dossier>, BTreeMap<String, usize>) {
        for (partition, outcome) in std::mem::take(&mut self.waiting) {
            let added = self.dossiers.entry(partition).or_default().add_outcome(self.network, &outcome);
            added.unwrap_or_else(|problem| self.note(problem.into()));
        }
        for (key, op) in &self.operations {
            for &(partition, salt, digest) in self.digests.get(key).into_iter().flatten() {
                self.dossiers.entry(partition).or_default().add_operation(self.network, op, salt, digest);
            }
        }
        (self.dossiers, self.problems)
    }
}
