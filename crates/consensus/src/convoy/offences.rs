//! Whom a captain keeps apart, or avoids, for having held up a convoy.
//!
//! Every lane costs as much as a convoy. So when a moment's shortage of CPU makes several ledgers late, lanes that lasted
//! would keep it short. A first offence is soon forgiven, and one that keeps coming back for longer each time.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::durations::LATE_FOR;

struct Offence {
    /// When the penalty was last doubled, and last renewed.
    raised_at: Duration,
    at: Duration,
    penalty: Duration,
}

pub(super) struct Offences<K>(BTreeMap<K, Offence>);

impl<K> Default for Offences<K> {
    fn default() -> Offences<K> {
        Offences(BTreeMap::new())
    }
}

impl<K: Ord> Offences<K> {
    /// The convoys that one stall has held up count as one offence.
    pub fn note(&mut self, offender: K, now: Duration) {
        let offence = self.0.entry(offender).or_insert(Offence { raised_at: now, at: now, penalty: LATE_FOR[0] });
        if now >= offence.raised_at + LATE_FOR[0] {
            (offence.raised_at, offence.penalty) = (now, LATE_FOR[1].min(2 * offence.penalty));
        }
        offence.at = now;
    }

    /// It can't have been for want of CPU.
    pub fn note_grave(&mut self, offender: K, now: Duration) {
        self.0.insert(offender, Offence { raised_at: now, at: now, penalty: LATE_FOR[1] });
    }

    pub fn bars(&self, offender: &K, now: Duration) -> bool {
        self.0.get(offender).is_some_and(|offence| now < offence.at + offence.penalty)
    }

    /// Whether it is probably still at it.
    pub fn is_fresh(&self, offender: &K, now: Duration) -> bool {
        self.0.get(offender).is_some_and(|offence| now < offence.at + LATE_FOR[0])
    }

    pub fn sweep(&mut self, now: Duration) {
        self.0.retain(|_, offence| now < offence.at + offence.penalty + LATE_FOR[1]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stall_is_soon_forgiven_and_one_who_offends_at_each_return_gets_few() {
        let (mut offences, step) = (Offences::default(), Duration::from_millis(100));
        (0..5).for_each(|convoy| offences.note("stalled", convoy * step));
        assert!(offences.bars(&"stalled", LATE_FOR[0]) && !offences.bars(&"stalled", 2 * LATE_FOR[0]));
        let mut returns = 0;
        for now in (0..6_000).map(|tick| tick * step) {
            offences.sweep(now);
            if !offences.bars(&"flapping", now) {
                offences.note("flapping", now);
                returns += 1;
            }
        }
        assert_eq!(returns, 14);
        assert_eq!(offences.0.len(), 1);
    }
}
