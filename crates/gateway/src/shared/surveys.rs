//! What validators have told a gateway of the shared pools in partitions that are closed to its account.
//!
//! While the partner is dark, nobody can confirm that such a partition is still closed. That doesn't matter to a pool which
//! has no free units there. They also look at the opened holders that the gateway doesn't follow, whose units can be recalled.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_node::roll::Survey;
use chimera_ops::Units;
use chimera_ops::wire::PoolDigest;
use chimera_types::{Identity, LedgerId, PartitionId, Transit, ValidatorSet};
use parking_lot::Mutex;

pub type Pool = (LedgerId, PoolDigest);

/// A booking that still waits by then has asked again.
const LIFE: Duration = Duration::from_secs(10);

/// A validator's last word on a pool.
struct Witness {
    asked: Instant,
    free: Units,
    survey: Arc<Survey>,
}

impl Witness {
    fn counts(&self, since: Instant, set: &ValidatorSet) -> bool {
        self.asked >= since && self.survey.dormant_in.is_none_or(|own| own == set.id)
    }
}

type Heard = BTreeMap<(PartitionId, Pool), BTreeMap<Identity, Witness>>;

#[derive(Default)]
pub struct Surveys {
    /// By the partition whose validators are to be asked.
    wanted: Mutex<BTreeMap<PartitionId, BTreeSet<Pool>>>,
    /// Of the surveys that found none of the pool's units in doubt.
    heard: Mutex<Heard>,
    /// Of all surveys, which here count units in doubt as free.
    bounds: Mutex<Heard>,
    /// When the last survey was asked for that found units to recall. One validator's word will do for this, since a recall
    /// in vain does no harm.
    stocked: Mutex<BTreeMap<(PartitionId, Pool), Instant>>,
}

/// What a booking or a check has seen of one pool `since` it began.
pub struct Looks<'a> {
    pub since: Instant,
    pub seen: &'a [PartitionId],
    pub unseen: &'a [PartitionId],
    /// From those that it has seen.
    pub transits: &'a [Transit],
    /// At those, by ledger, source and destination.
    pub received: &'a BTreeMap<(LedgerId, PartitionId, PartitionId), u64>,
    /// The free units that it knows of already.
    pub counted: &'a Units,
}

impl Looks<'_> {
    /// Whether all that had left any partition when that was looked at had arrived when its destination was. Otherwise
    /// a unit could be free throughout, and be seen nowhere. The surveys are in the order of their partitions.
    fn join_up_with(&self, ledger: LedgerId, surveys: &[&Survey]) -> bool {
        let has_arrived = |from, to, count| match surveys.binary_search_by_key(&to, |survey| survey.partition) {
            Ok(at) => surveys[at].channels.get(&from).map_or(0, |&(_, received)| received) >= count,
            Err(_) => !self.seen.contains(&to) || self.received.get(&(ledger, from, to)).copied().unwrap_or(0) >= count,
        };
        let has_delivered =
            |survey: &&Survey| survey.channels.iter().all(|(&to, &(sent, _))| has_arrived(survey.partition, to, sent));
        self.transits.iter().all(|transit| has_arrived(transit.from, transit.to, transit.count))
            && surveys.iter().all(has_delivered)
    }

    /// All that one validator has found in the unseen partitions, if its word by itself leaves no unit out.
    fn found_by(&self, validator: &Identity, heard: &Heard, pool: Pool, set: &ValidatorSet) -> Option<Units> {
        let word = |&holder| heard.get(&(holder, pool))?.get(validator).filter(|own| own.counts(self.since, set));
        let words: Vec<_> = self.unseen.iter().map(word).collect::<Option<_>>()?;
        let mut surveys = Vec::from_iter(words.iter().map(|own| &*own.survey));
        surveys.sort_by_key(|survey| survey.partition);
        self.join_up_with(pool.0, &surveys)
            .then(|| words.iter().fold(Units::default(), |all, own| all.union(&own.free)))
    }
}

impl Surveys {
    pub fn want(&self, home: PartitionId, pool: Pool) {
        self.wanted.lock().entry(home).or_default().insert(pool);
    }

    pub fn take_wanted(&self, home: PartitionId) -> BTreeSet<Pool> {
        for heard in [&self.heard, &self.bounds] {
            heard.lock().retain(|_, witnesses| witnesses.values().any(|own| own.asked.elapsed() < LIFE));
        }
        self.stocked.lock().retain(|_, asked| asked.elapsed() < LIFE);
        self.wanted.lock().remove(&home).unwrap_or_default()
    }

    /// Notes an answer to the inquiry about `pools` that was sent at the time `asked`.
    pub fn note(&self, from: Identity, (asked, pools): (Instant, &[Pool]), survey: Survey) {
        let survey = Arc::new(survey);
        for (heard, said) in
            [(&self.heard, &survey.free), (&self.bounds, &survey.free), (&self.bounds, &survey.possible)]
        {
            let said = said.iter().filter_map(|(&at, free)| Some((*pools.get(usize::from(at))?, free.clone())));
            for (pool, free) in said.filter(|((ledger, _), _)| *ledger == survey.ledger) {
                let witness = Witness { asked, free, survey: survey.clone() };
                heard.lock().entry((survey.partition, pool)).or_default().insert(from, witness);
            }
        }
        let mut stocked = self.stocked.lock();
        for &pool in survey.stocked.iter().filter_map(|&at| pools.get(usize::from(at))) {
            stocked.entry((survey.partition, pool)).and_modify(|last| *last = asked.max(*last)).or_insert(asked);
        }
    }

    /// The units of a pool that a recall may find in a holder, by the surveys `since` then.
    pub fn recallable(&self, place: (PartitionId, Pool), since: Instant, set: &ValidatorSet) -> Units {
        let is_stocked = || self.stocked.lock().get(&place).is_some_and(|&asked| asked >= since);
        self.free(place, since, set).or_else(|| is_stocked().then(Units::every)).unwrap_or_default()
    }

    /// The units of a pool that a quorum has found for sale in a holder, `since` then.
    pub fn free(&self, (holder, pool): (PartitionId, Pool), since: Instant, set: &ValidatorSet) -> Option<Units> {
        let heard = self.heard.lock();
        let witnesses = heard.get(&(holder, pool))?;
        let said =
            |validator: &Identity| witnesses.get(validator).filter(|own| own.counts(since, set)).map(|own| &own.free);
        let mut versions = Vec::from_iter(witnesses.keys().filter_map(said));
        versions.dedup();
        versions
            .into_iter()
            .find(|&free| set.is_quorum(|validator| said(&validator.card.identity) == Some(free)))
            .cloned()
    }

    /// Whether a quorum shows that the `looks` have missed no free unit of the pool. Each validator's word must do that by
    /// itself, so a faulty one can't spoil the others'.
    pub fn complete(&self, looks: &Looks, pool: Pool, set: &ValidatorSet) -> bool {
        let heard = self.heard.lock();
        set.is_quorum(|validator| {
            let found = looks.found_by(&validator.card.identity, &heard, pool, set);
            found.is_some_and(|found| found.without(looks.counted).is_empty())
        })
    }

    /// All units that the `looks` may have missed of a pool that is busy, so that no two validators find it alike. The quorum
    /// that has found the fewest has a correct validator, whose word is all in this.
    pub fn at_most(&self, looks: &Looks, pool: Pool, set: &ValidatorSet) -> Option<Units> {
        let (bounds, members) = (self.bounds.lock(), set.validators.iter().map(|member| member.card.identity));
        let mut words =
            Vec::from_iter(members.filter_map(|one| Some((one, looks.found_by(&one, &bounds, pool, set)?))));
        words.sort_by_cached_key(|(_, units)| units.len());
        let (mut taken, mut all) = (BTreeSet::new(), Units::default());
        for (validator, units) in words {
            taken.insert(validator);
            all = all.union(&units);
            if set.is_quorum(|member| taken.contains(&member.card.identity)) {
                return Some(all);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::{Card, Secret, SetId, Validator};

    use super::*;

    /// For one partition, what it has sent to others and received from them.
    type Channels<'a> = &'a [(PartitionId, (u64, u64))];
    const SETTLED: [Channels; 2] =
        [&[(PartitionId::listed(0), (2, 5)), (PartitionId::listed(2), (3, 0))], &[(PartitionId::listed(1), (0, 3))]];

    fn four() -> ValidatorSet {
        let card = |seed| Card::new("v".into(), "r".into(), "v:1".into(), &Secret::from_seed([seed; 32]));
        let validators = Vec::from_iter((1..=4).map(|seed| Validator { card: card(seed), weight: 1 }));
        ValidatorSet { id: SetId { ledger: 0, epoch: 0 }, validators, min_margin: 1, require_overlap: false }
    }

    /// The gateway has seen partition 0 send five transfers to partition 1 and receive two. Up to four validators survey
    /// partitions 1 and 2, for an inquiry that was sent `early` by so much.
    fn is_complete(said: &[[Channels; 2]], exhausted: &[u8], early: Duration) -> bool {
        is_complete_if_dormant(None, said, exhausted, early)
    }

    fn is_complete_if_dormant(
        dormant_in: Option<SetId>,
        said: &[[Channels; 2]],
        exhausted: &[u8],
        early: Duration,
    ) -> bool {
        let set = four();
        let (surveys, asked) = (Surveys::default(), Instant::now());
        let pools = ["room", "suite"].map(|name| (0, PoolDigest::of(name)));
        for (validator, both) in set.validators.iter().zip(said) {
            for (partition, channels) in (1..).zip(both) {
                let channels = channels.iter().copied().collect();
                let survey = Survey {
                    number: 0,
                    partition: PartitionId::listed(partition),
                    ledger: 0,
                    dormant_in,
                    free: exhausted.iter().map(|&at| (at, Units::default())).collect(),
                    possible: BTreeMap::new(),
                    stocked: Vec::new(),
                    channels,
                };
                surveys.note(validator.card.identity, (asked, &pools), survey);
            }
        }
        let (transits, received) = (
            &[Transit { ledger: 0, from: PartitionId::listed(0), to: PartitionId::listed(1), count: 5 }],
            &[((0, PartitionId::listed(1), PartitionId::listed(0)), 2)].into(),
        );
        surveys.complete(
            &Looks {
                since: asked + early,
                seen: &[PartitionId::listed(0)],
                unseen: &[PartitionId::listed(1), PartitionId::listed(2)],
                transits,
                received,
                counted: &Units::default(),
            },
            pools[0],
            &set,
        )
    }

    #[test]
    fn a_pool_is_exhausted_only_if_a_quorum_has_said_so_of_that_pool_since_the_booking_began() {
        assert!(is_complete(&[SETTLED; 3], &[0], Duration::ZERO));
        assert!(!is_complete(&[SETTLED; 2], &[0], Duration::ZERO));
        assert!(!is_complete(&[SETTLED; 4], &[1, 200], Duration::ZERO));
        assert!(!is_complete(&[SETTLED; 4], &[0], Duration::from_millis(1)));
    }

    #[test]
    fn a_busy_pool_has_at_most_what_the_quorum_that_found_the_fewest_has_found() {
        let (set, surveys, asked) = (four(), Surveys::default(), Instant::now());
        let (pool, holder, none) = ((0, PoolDigest::of("room")), PartitionId::listed(1), &Units::default());
        let received = &BTreeMap::new();
        let looks = Looks { since: asked, seen: &[], unseen: &[holder], transits: &[], received, counted: none };
        let bounds = set.validators.iter().zip(["0-99", "1", "2-3", "3-4"]).map(|(validator, units)| {
            let ((free, stocked, channels), possible) = (Default::default(), [(0, units.parse().unwrap())].into());
            let survey =
                Survey { number: 0, partition: holder, ledger: 0, dormant_in: None, free, possible, stocked, channels };
            surveys.note(validator.card.identity, (asked, &[pool]), survey);
            surveys.at_most(&looks, pool, &set)
        });
        assert_eq!(Vec::from_iter(bounds), [None, None, "0-99".parse().ok(), "1-4".parse().ok()]);
        assert!(!surveys.complete(&looks, pool, &set));
    }

    #[test]
    fn dormant_validators_count_only_in_the_set_whose_quorum_is_asked_for() {
        let counts =
            |epoch| is_complete_if_dormant(Some(SetId { ledger: 0, epoch }), &[SETTLED; 4], &[0], Duration::ZERO);
        assert_eq!([0, 1].map(counts), [true, false]);
    }

    #[test]
    fn it_is_not_while_units_may_be_on_their_way_to_or_from_a_surveyed_partition() {
        let [arriving, leaving, passing]: [Channels; 3] = [
            &[(PartitionId::listed(0), (2, 4)), (PartitionId::listed(2), (3, 0))],
            &[(PartitionId::listed(0), (3, 5)), (PartitionId::listed(2), (3, 0))],
            &[(PartitionId::listed(0), (2, 5)), (PartitionId::listed(2), (4, 0))],
        ];
        for moving in [arriving, leaving, passing, &[]].map(|first| [first, SETTLED[1]]) {
            assert!(!is_complete(&[SETTLED, SETTLED, moving, moving], &[0], Duration::ZERO), "{moving:?}");
            assert!(is_complete(&[SETTLED, SETTLED, SETTLED, moving], &[0], Duration::ZERO), "{moving:?}");
        }
    }
}
