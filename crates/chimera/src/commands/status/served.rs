//! Which ledgers a validator serves, by its own word. Any other node may lack a ledger's charter.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use chimera_gateway::status::OwnSeat;
use chimera_node::particulars::LedgerTag;
use chimera_node::roll::{RollCall, ask_from_outside};
use chimera_types::{Card, LedgerId, Network};

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);

/// The ledgers that have or had a process's key, by its disk.
pub struct Served {
    pub known: BTreeSet<LedgerId>,
    /// How many more there are, whose charters the command lacks.
    pub unknown: usize,
    /// Those of its config. Amid a rotation, they may still count on its former key.
    pub configured: BTreeSet<LedgerId>,
}

impl Served {
    fn new(network: &Network, count: usize, has: impl Fn(&LedgerId) -> bool) -> Served {
        let known = BTreeSet::from_iter(network.ledger_ids().filter(has));
        Served { unknown: count.saturating_sub(known.len()), known, configured: BTreeSet::new() }
    }

    pub fn by_own_api(network: &Network, own: &OwnSeat) -> Served {
        let configured = own.configured.iter().filter_map(|name| network.ledger_named(name)).collect();
        let has = |&ledger: &LedgerId| own.ledgers.contains(&network.ledger(ledger).name);
        Served { configured, ..Served::new(network, own.ledgers.len(), has) }
    }

    /// Calls one key at each of its `seats`, since a process answers only for the ledgers that its config still has.
    pub fn by_call(network: &Network, seats: &[(LedgerId, &Card)]) -> Result<Option<Served>> {
        let call = |&(ledger, card): &(LedgerId, &Card)| {
            let read = |from, answer| {
                let RollCall::Ledgers(tags, configured) = answer else { return None };
                let tag = |id| LedgerTag::new(network.ledger(id), &from);
                let configured = network.ledger_ids().filter(|&id| configured.contains(&tag(id))).collect();
                Some(Served { configured, ..Served::new(network, tags.len(), |&id| tags.contains(&tag(id))) })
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
