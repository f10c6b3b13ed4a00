//! Writes the commonest answer, a pool's counts. Answers from the same blocks differ only in four numbers.

use chimera_ops::{Outcome, Tally};
use chimera_types::Network;

use crate::reply::Source;

const COUNTS: [&str; 3] = [r#""free":"#, r#","booked":"#, r#","pending":"#];
const TEMPLATES_MAX: usize = 32;

/// An answer's JSON before and after its counts, without the opening brace.
struct Template {
    source: Source,
    head: String,
    tail: String,
}

#[derive(Default)]
pub struct CountsWriter {
    /// The latest for each side.
    templates: Vec<Template>,
}

fn outcome(counts: [u32; 3], source: Source, network: &Network) -> Outcome {
    let [free, booked, pending] = counts.map(|count| Some(Tally::Count(count)));
    Outcome { free, booked, pending, ..source.outcome(network) }
}

impl Template {
    fn new(source: Source, network: &Network) -> Template {
        let json = serde_json::to_string(&outcome([0; 3], source, network)).expect("an outcome has a JSON form");
        let (head, tail) = json[1..].split_once(&(COUNTS.join("0") + "0")).expect("the counts stand together");
        Template { source, head: head.into(), tail: format!("{tail}\n") }
    }
}

impl CountsWriter {
    pub fn write(
        &mut self,
        line: Option<u64>,
        counts: [u32; 3],
        (source, network): (Source, &Network),
        json: &mut Vec<u8>,
    ) {
        let at = self.templates.iter().position(|known| known.source == source).unwrap_or_else(|| {
            let side = |source: &Source| (source.partition, source.ledger);
            self.templates.retain(|known| side(&known.source) != side(&source));
            self.templates.truncate(TEMPLATES_MAX - 1);
            self.templates.insert(0, Template::new(source, network));
            0
        });
        let (Template { head, tail, .. }, mut digits) = (&self.templates[at], itoa::Buffer::new());
        let mut push = |text: &str| json.extend_from_slice(text.as_bytes());
        match line {
            Some(line) => [r#"{"line":"#, digits.format(line), ","].into_iter().for_each(&mut push),
            None => push("{"),
        }
        push(head);
        for (name, count) in COUNTS.into_iter().zip(counts) {
            push(name);
            push(digits.format(count));
        }
        push(tail);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::network;

    #[test]
    fn counts_are_written_as_serde_would() {
        let (network, mut writer) = (network(&[&[0], &[1], &[0, 1]]), CountsWriter::default());
        for n in 0..200u32 {
            let (height, committed) = (u64::from(n / 7), u64::from(n / 21 * 3));
            let source = Source { partition: 2, ledger: [None, Some(0), Some(1)][n as usize % 3], height, committed };
            let (line, counts, mut json) =
                ((n % 5 > 0).then_some(n.into()), [n % 2, n * 321, u32::MAX - n], Vec::new());
            writer.write(line, counts, (source, &network), &mut json);
            let expected = serde_json::to_string(&Outcome { line, ..outcome(counts, source, &network) }).unwrap();
            assert_eq!(String::from_utf8(json).unwrap(), expected + "\n");
        }
    }
}
