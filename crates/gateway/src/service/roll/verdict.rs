//! Works out from the answers to a roll call whose votes would count.

use std::collections::BTreeMap;

use chimera_node::particulars::Particulars;
use chimera_node::roll::Presence;
use chimera_types::{Identity, Validator, ValidatorSet};

use crate::status::{Absence, CLOCK_ERROR_MAX_MS};

/// One validator's latest answer.
#[derive(Clone)]
pub struct Answer {
    pub presence: Presence,
    pub particulars: Vec<Particulars>,
    /// Its program can't execute the partition's blocks.
    pub lacks_rules: bool,
    /// How far its clock is ahead of this process's, give or take `doubt_ms`.
    pub lead_ms: i64,
    pub doubt_ms: u64,
}

impl Answer {
    pub fn differs_from(&self, lead_ms: i64) -> bool {
        self.lead_ms.abs_diff(lead_ms) > CLOCK_ERROR_MAX_MS + self.doubt_ms
    }

    fn reaches(&self, leader: &Identity) -> bool {
        self.presence.reaches.as_ref().is_some_and(|reached| reached.contains(leader))
    }
}

/// One ledger's validators, with what they have said.
pub struct Verdict<'a> {
    set: &'a ValidatorSet,
    answers: &'a BTreeMap<Identity, Answer>,
    /// How far the ledger's clocks are ahead of this process's, if most of its weight has answered.
    pub lead_ms: Option<i64>,
    /// Of those who might lead, the one that the most weight reaches. Votes count only if they come together.
    leader: Option<Identity>,
}

impl<'a> Verdict<'a> {
    pub fn new(set: &'a ValidatorSet, answers: &'a BTreeMap<Identity, Answer>, leaders: &[Identity]) -> Verdict<'a> {
        let answered =
            || set.validators.iter().filter_map(|v| Some((answers.get(&v.card.identity)?, u64::from(v.weight))));
        let reach = |leader: &&Identity| -> u64 {
            answered().filter(|(answer, _)| answer.reaches(leader)).map(|(_, weight)| weight).sum()
        };
        let leader = leaders.iter().rev().max_by_key(reach).copied();

        // The weighted median. This process's own clock only breaks a tie.
        let mut clocks: Vec<_> = answered().map(|(answer, weight)| (answer.lead_ms, 2 * weight)).collect();
        let (heard, mut below): (u64, u64) = (clocks.iter().map(|(_, weight)| weight).sum(), 0);
        clocks.push((0, 1));
        clocks.sort_unstable();
        let median = clocks.into_iter().find(|(_, weight)| {
            below += weight;
            2 * below > heard
        });
        let total: u64 = set.validators.iter().map(|v| u64::from(v.weight)).sum();
        Verdict { set, answers, lead_ms: median.filter(|_| heard > total).map(|(lead_ms, _)| lead_ms), leader }
    }

    pub fn absence_of(&self, validator: &Validator) -> Option<Absence> {
        let Some(answer) = self.answers.get(&validator.card.identity) else { return Some(Absence::Silent) };
        let seat = answer.presence.seat(self.set.id.ledger);
        let said = answer.particulars.iter().find(|said| said.ledger == self.set.id.ledger);
        if answer.lacks_rules {
            Some(Absence::OldRelease)
        } else if said.is_some_and(|said| said.is_on_dropped_fork) {
            Some(Absence::DroppedFork)
        } else if answer.presence.disk_is_stuck {
            Some(Absence::StuckDisk)
        } else if self.lead_ms.is_some_and(|lead_ms| answer.differs_from(lead_ms)) {
            Some(Absence::WrongClock)
        } else if seat.is_some_and(|seat| seat.lost) {
            Some(Absence::LostDisk)
        } else if seat.is_none_or(|seat| seat.set < self.set.id) {
            Some(Absence::CatchingUp)
        } else if said.is_some_and(|said| said.has_left_epoch) {
            Some(Absence::LeftEpoch)
        } else if !self.leader.is_some_and(|leader| answer.reaches(&leader)) {
            // One that was behind when it was cut off stays behind, and the cut is the cause to name.
            Some(Absence::CutOff)
        } else {
            seat.filter(|seat| !seat.votes).map(|_| Absence::CatchingUp)
        }
    }
}

#[cfg(test)]
mod tests {
    use chimera_node::roll::Seat;
    use chimera_types::{Card, Secret, SetId};

    use super::*;

    /// Validators of equal weight, each with its clock's lead and the one of the first two that it reaches. One that
    /// reaches another has also fallen behind.
    fn absences(validators: &[(i64, usize)]) -> Vec<Option<Absence>> {
        let card = |n: usize| Card::new(n.to_string(), String::new(), String::new(), &Secret::from_seed([n as u8; 32]));
        let members: Vec<_> = (0..validators.len()).map(|n| Validator { card: card(n), weight: 1 }).collect();
        let (id, identity) = (SetId { ledger: 0, epoch: 0 }, |n: usize| members[n].card.identity);
        let answer = |(n, &(lead_ms, reached)): (usize, &(i64, usize))| {
            let sides = vec![Seat { set: id, votes: reached < 2, lost: false }];
            let presence = Presence { sides, reaches: Some(vec![identity(reached)]), ..Presence::default() };
            (identity(n), Answer { presence, particulars: Vec::new(), lacks_rules: false, lead_ms, doubt_ms: 100 })
        };
        let answers = validators.iter().enumerate().map(answer).collect();
        let set = ValidatorSet { id, validators: members.clone(), min_margin: 1, require_overlap: false };
        let verdict = Verdict::new(&set, &answers, &[0, 1].map(identity));
        members.iter().map(|member| verdict.absence_of(member)).collect()
    }

    #[test]
    fn a_clock_is_judged_by_the_ledgers_and_not_by_the_callers() {
        let wrong = Some(Absence::WrongClock);
        assert_eq!(absences(&[(60_000, 0), (0, 0), (60_500, 0)]), [None, wrong, None]);
        assert_eq!(absences(&[(i64::MIN, 0), (0, 0)]), [wrong, None]);
        assert_eq!(absences(&[(0, 0), (i64::MAX, 0)]), [None, wrong]);
    }

    #[test]
    fn only_the_largest_group_that_reaches_one_leader_counts() {
        let cut = Some(Absence::CutOff);
        assert_eq!(absences(&[(0, 0), (0, 1), (0, 1), (0, 1)]), [cut, None, None, None]);
        assert_eq!(absences(&[(0, 0), (0, 1), (0, 0), (0, 1)]), [None, cut, None, cut]);
        assert_eq!(absences(&[(0, 0), (0, 0), (0, 2)]), [None, None, cut]);
    }
}
