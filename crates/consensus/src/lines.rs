//! The validators whose line of handovers isn't this replica's.
//!
//! A recovery from disks that have forgotten a handover makes another, so the same keys sign two chains under one set's
//! number. A process that returns from the dropped chain must neither believe the others, nor be believed.

use std::collections::BTreeMap;

use chimera_types::{Hash, Identity, LedgerId, SetId, Sets, Statement};

use crate::witnesses::is_quorum;
use crate::{Message, disclosure};

#[derive(Clone, Copy, PartialEq)]
enum Doubt {
    Differs,
    /// It has this line, to a set that this replica has yet to reach.
    Ahead(SetId, Hash),
}

#[derive(Default)]
pub(crate) struct Lines(BTreeMap<(Identity, LedgerId), Doubt>);

pub(crate) fn differs(sets: &Sets, set: SetId, line: Hash) -> bool {
    sets.line(set).is_some_and(|own| own != line)
}

/// What a replica may still send of a message once its ledgers have left its line. A peer with an empty disk would take
/// its handovers and blocks for the ledgers' own, since their signatures are real.
pub(crate) fn harmless_part(message: Message) -> Option<Message> {
    match message {
        Message::Handovers(_) | Message::Steps { .. } | Message::Line { .. } | Message::Ancestors { .. } => None,
        _ if disclosure::tells_of_blocks(&message) => disclosure::up_to(&message, 0),
        _ => Some(message),
    }
}

impl Lines {
    pub fn note(&mut self, sets: &Sets, validator: Identity, set: SetId, line: Hash) {
        let key = (validator, set.ledger);
        if differs(sets, set, line) {
            self.0.insert(key, Doubt::Differs);
        } else if sets.has_reached(set) || !sets.ledgers().contains(&set.ledger) {
            self.0.remove(&key);
        } else if !self.differs(validator, set.ledger) {
            self.0.insert(key, Doubt::Ahead(set, line));
        }
    }

    pub fn note_difference(&mut self, validator: Identity, ledger: LedgerId) {
        self.0.insert((validator, ledger), Doubt::Differs);
    }

    pub fn on_new_set(&mut self, sets: &Sets, is_validator: impl Fn(&Identity) -> bool) {
        self.0.retain(|(validator, _), _| is_validator(validator));
        for ((validator, _), doubt) in self.0.clone() {
            if let Doubt::Ahead(set, line) = doubt {
                self.note(sets, validator, set, line);
            }
        }
    }

    pub fn differs(&self, validator: Identity, ledger: LedgerId) -> bool {
        self.0.get(&(validator, ledger)) == Some(&Doubt::Differs)
    }

    /// Whether a statement that it shows may be of another chain, although the signatures are real here too.
    pub fn is_foreign(&self, validator: Identity, statement: &Statement) -> bool {
        statement.ballot.ledgers().all(|ledger| self.differs(validator, ledger))
    }

    /// Whether it shares no ledger's chain with this replica.
    pub fn is_estranged(&self, sets: &Sets, validator: Identity) -> bool {
        sets.ledgers().iter().all(|&ledger| self.differs(validator, ledger))
    }

    /// Whether a quorum of the ledger is on another line, so that this one can never go on.
    pub fn is_deserted(&self, sets: &Sets, ledger: LedgerId) -> bool {
        !self.0.is_empty() && is_quorum(sets.latest(ledger), |&validator| self.differs(validator, ledger))
    }
}
