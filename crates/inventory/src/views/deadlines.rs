//! When each held unit stops reading as booked. A mirror lacks others' holds, so it is told this unit by unit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::Var;
use chimera_ops::{BookingState, Held, Units};
use chimera_types::LedgerId;
use rpds::RedBlackTreeMapSync;

use crate::live::{Live, only_in};
use crate::overdue::STEP_MS;
use crate::records::{Ordinal, Records, Role};

/// A ledger, a pool and a unit.
type Unit = (LedgerId, Var, Var);

/// In order of unit, so that nothing shows which were booked together. The time is in steps, and 0 for no deadline.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Changes(Vec<(Unit, Var)>);

/// Every block keeps a copy, so the copies share their nodes.
#[derive(Clone, Default)]
pub struct Deadlines(RedBlackTreeMapSync<Unit, Var>);

fn set(changes: &mut BTreeMap<Unit, Var>, holds: &[Held<Var>], deadline_ms: u64) {
    let units = holds.iter().flat_map(|held| held.units.iter().map(|unit| (held.ledger, held.pool, Var(unit.into()))));
    changes.extend(units.map(|unit| (unit, Var(deadline_ms.div_ceil(STEP_MS)))));
}

impl Changes {
    /// The deadlines of these holds, over the `earlier` changes. A unit that two bookings share has the later one's.
    fn with(mut earlier: BTreeMap<Unit, Var>, records: &Records, holds: impl Iterator<Item = Ordinal>) -> Changes {
        let open = holds.filter_map(|hold| Live::at(records, hold, Ordinal::MAX)).filter(|live| live.hold_until.0 > 0);
        for hold in open {
            let outlasts = |partner: &Live| partner.hold_until.0 == 0 || partner.hold_until > hold.hold_until;
            let partner = hold.partner(records, Ordinal::MAX).filter(outlasts);
            set(&mut earlier, &only_in([hold.holds()], partner.as_ref().map(Live::holds)), hold.hold_until.0);
        }
        Changes(earlier.into_iter().collect())
    }

    pub fn of_all(records: &Records, holds: impl Iterator<Item = Ordinal>) -> Changes {
        Changes::with(BTreeMap::new(), records, holds)
    }

    /// What the newest records have changed.
    pub fn since(records: &Records, appended: Range<Ordinal>) -> Changes {
        let (mut ended, mut touched) = (BTreeMap::new(), BTreeSet::new());
        let heads = appended.filter_map(|ordinal| Some((ordinal, records.head(ordinal)?)));
        for (ordinal, head) in heads.filter(|(_, head)| head.hold_until.0 > 0 || matches!(head.role, Role::Legs(..))) {
            let hold = if let Role::Status(_, hold) | Role::Legs(hold, _) = head.role { hold.0 } else { ordinal };
            // The legs that it had until this record. Those that it released earlier may be another's by now.
            if let Some((_, _, answer, BookingState::Held)) = records.find(&head.name, ordinal).booking(records) {
                set(&mut ended, &answer.holds, 0);
            }
            let links = records.find(&head.name, Ordinal::MAX).links;
            touched.extend(links.into_iter().filter_map(|(_, link)| link.other(hold)).chain([hold]));
        }
        Changes::with(ended, records, touched.into_iter())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}

impl Deadlines {
    pub fn apply(&mut self, changes: &Changes) {
        for &(unit, step) in &changes.0 {
            if step.0 == 0 { _ = self.0.remove_mut(&unit) } else { self.0.insert_mut(unit, step) }
        }
    }

    pub fn all(&self) -> Changes {
        Changes(self.0.iter().map(|(&unit, &step)| (unit, step)).collect())
    }

    /// The units of a pool whose holds have run out by a time, which is a whole number of steps.
    pub fn overdue(&self, ledger: LedgerId, pool: u32, until_ms: u64) -> Units {
        let (pool, until) = (Var(pool.into()), Var(until_ms / STEP_MS));
        let held = self.0.range((ledger, pool, Var(0))..=(ledger, pool, Var(u16::MAX.into())));
        held.filter(|(_, step)| **step <= until).map(|(unit, _)| unit.2.0 as u16).collect()
    }
}
