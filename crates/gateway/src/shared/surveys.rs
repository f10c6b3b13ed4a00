//! What validators have told a gateway of the shared pools in partitions that are closed to its account.
//!
//! While the partner is dark, nobody can confirm that such a partition is still closed. That doesn't matter to a booking
//! that its units can't serve. They also look at the opened holders that the gateway doesn't follow, whose units can be recalled.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_node::survey::Survey;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Run, Units};
use chimera_types::trust::quorum;
use chimera_types::{Identity, LedgerId, PartitionId, Transit, Validator, ValidatorSet};
use parking_lot::Mutex;

pub type Pool = (LedgerId, PoolDigest);

/// A booking that still waits by then has asked again.
const LIFE: Duration = Duration::from_secs(10);

/// A validator's last word on a pool.
struct Witness {
    asked: Instant,
    free: Units,
    /// Those, and the units in doubt.
    possible: Units,
    survey: Arc<Survey>,
}

impl Witness {
    fn counts(&self, since: Instant, set: &ValidatorSet) -> bool {
        self.asked >= since && self.survey.dormant_in.is_none_or(|own| own == set.id)
    }
}

type Heard<Word = Witness> = BTreeMap<(PartitionId, Pool), BTreeMap<Identity, Word>>;

#[derive(Default)]
pub struct Surveys {
    /// By the partition whose validators are to be asked, each with when the oldest request that wants it began.
    wanted: Mutex<BTreeMap<PartitionId, BTreeMap<Pool, Instant>>>,
    /// When an inquiry of that partition's validators last named a pool.
    named: Mutex<BTreeMap<(PartitionId, Pool), Instant>>,
    heard: Mutex<Heard>,
    /// When the last survey was asked for that found units to recall, but couldn't name them. One validator's word will do for
    /// this, since a recall in vain does no harm.
    stocked: Mutex<BTreeMap<(PartitionId, Pool), Instant>>,
    /// From a partition that tells of no units: when it was asked, and how many transfers it had sent home.
    sent_home: Mutex<Heard<(Instant, u64)>>,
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
            .then(|| words.iter().fold(Units::default(), |all, own| all.union(&own.possible)))
    }
}

impl Surveys {
    pub fn want(&self, home: PartitionId, pool: Pool, since: Instant) {
        let mut wanted = self.wanted.lock();
        wanted.entry(home).or_default().entry(pool).and_modify(|first| *first = since.min(*first)).or_insert(since);
    }

    /// Those that have waited longest for an inquiry come first, so that one booking's pools are named together.
    pub fn take_wanted(&self, home: PartitionId) -> Vec<Pool> {
        self.heard.lock().retain(|_, witnesses| witnesses.values().any(|own| own.asked.elapsed() < LIFE));
        self.stocked.lock().retain(|_, asked| asked.elapsed() < LIFE);
        self.sent_home.lock().retain(|_, words| words.values().any(|(asked, _)| asked.elapsed() < LIFE));
        let wanted = self.wanted.lock().remove(&home).unwrap_or_default();
        let waits_since = |(pool, since): (Pool, Instant)| (self.named_at(home, pool).max(Some(since)), pool);
        BTreeSet::from_iter(wanted.into_iter().map(waits_since)).into_iter().map(|(_, pool)| pool).collect()
    }

    pub fn note_inquiry(&self, home: PartitionId, (sent, pools): (Instant, &[Pool])) {
        let mut named = self.named.lock();
        named.retain(|_, sent| sent.elapsed() < LIFE);
        named.extend(pools.iter().map(|&pool| ((home, pool), sent)));
    }

    pub fn named_at(&self, home: PartitionId, pool: Pool) -> Option<Instant> {
        self.named.lock().get(&(home, pool)).copied()
    }

    /// Notes an answer to the inquiry about `pools` that was sent at the time `asked`.
    pub fn note(&self, from: Identity, (asked, pools): (Instant, &[Pool]), mut survey: Survey) {
        let (units, survey) = (std::mem::take(&mut survey.units), Arc::new(survey));
        if let (true, Some(&(sent, _))) = (units.is_empty(), survey.channels.values().next()) {
            let mut sent_home = self.sent_home.lock();
            for &pool in pools.iter().filter(|(ledger, _)| *ledger == survey.ledger) {
                // A late answer to an earlier inquiry is still its latest word.
                let word = sent_home.entry((survey.partition, pool)).or_default().entry(from).or_insert((asked, sent));
                *word = (asked.max(word.0), sent);
            }
        }
        let said = units.into_iter().filter_map(|(at, both)| Some((*pools.get(usize::from(at))?, both)));
        for (pool, both) in said.filter(|((ledger, _), _)| *ledger == survey.ledger) {
            let [free, doubtful] = both.map(Units::from);
            let witness = Witness { asked, possible: free.union(&doubtful), free, survey: survey.clone() };
            self.heard.lock().entry((survey.partition, pool)).or_default().insert(from, witness);
        }
        let mut stocked = self.stocked.lock();
        for &pool in survey.stocked.iter().filter_map(|&at| pools.get(usize::from(at))) {
            stocked.entry((survey.partition, pool)).and_modify(|last| *last = asked.max(*last)).or_insert(asked);
        }
    }

    /// The units of a pool that a recall may find in a holder, by the surveys `since` then. Any validator's word will do only
    /// until a quorum has spoken, so a faulty one can't keep a booking asking for the wrong units.
    pub fn recallable(&self, place: (PartitionId, Pool), since: Instant, set: &ValidatorSet) -> Units {
        self.free(place, since, set).unwrap_or_else(|| {
            if self.stocked.lock().get(&place).is_some_and(|&asked| asked >= since) {
                return Units::every();
            }
            let heard = self.heard.lock();
            let words = heard.get(&place).into_iter().flat_map(BTreeMap::values).filter(|own| own.asked >= since);
            words.fold(Units::default(), |all, own| all.union(&own.free))
        })
    }

    /// How many of a closed partition's transfers its base chain must have, so that no unit of the pool is on its way from
    /// there. A quorum has named no more `since` then, so faulty validators can't keep a booking waiting.
    pub fn sent_home(&self, place: (PartitionId, Pool), since: Instant, set: &ValidatorSet) -> u64 {
        let sent_home = self.sent_home.lock();
        let word = |member: &Validator| {
            let word = sent_home.get(&place).and_then(|words| words.get(&member.card.identity));
            word.filter(|(asked, _)| *asked >= since).map_or(0, |&(_, sent)| sent)
        };
        let counts = BTreeSet::from_iter(set.validators.iter().map(word));
        counts.into_iter().find(|&count| set.is_quorum(|member| word(member) <= count)).unwrap_or(0)
    }

    /// Whether a quorum has looked at a closed partition `since` then, nobody has found pulled units of the pool there, and
    /// none is on its way to a base chain that has `received` so many of its transfers.
    pub fn is_drained(&self, place: (PartitionId, Pool), received: u64, since: Instant, set: &ValidatorSet) -> bool {
        let is_stocked = self.stocked.lock().get(&place).is_some_and(|&asked| asked >= since);
        let sent_home = self.sent_home.lock();
        let word = |member: &Validator| sent_home.get(&place)?.get(&member.card.identity);
        !is_stocked
            && set.is_quorum(|member| word(member).is_some_and(|&(asked, sent)| asked >= since && sent <= received))
    }

    /// The latest time since which a quorum has looked at a holder.
    pub fn surveyed_at(&self, place: (PartitionId, Pool), set: &ValidatorSet) -> Option<Instant> {
        let heard = self.heard.lock();
        let witnesses = heard.get(&place)?;
        let has_looked =
            |member: &Validator, since| witnesses.get(&member.card.identity).is_some_and(|own| own.counts(since, set));
        let times = BTreeSet::from_iter(witnesses.values().map(|own| own.asked));
        times.into_iter().rev().find(|&since| set.is_quorum(|member| has_looked(member, since)))
    }

    /// Once a quorum has looked at a holder `since` then, the units of a pool that a quorum has found free there. They needn't
    /// agree on the pool's other units.
    pub fn free(&self, place: (PartitionId, Pool), since: Instant, set: &ValidatorSet) -> Option<Units> {
        let heard = self.heard.lock();
        let witnesses = heard.get(&place)?;
        let word = |member: &Validator| witnesses.get(&member.card.identity).filter(|own| own.counts(since, set));
        let words = set.validators.iter().filter_map(|member| Some((&word(member)?.free, member.weight.into())));
        let needed = quorum(set.validators.iter().map(|member| u64::from(member.weight)).sum());
        set.is_quorum(|member| word(member).is_some()).then(|| named_by(needed, words))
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
        let (heard, members) = (self.heard.lock(), set.validators.iter().map(|member| member.card.identity));
        let mut words = Vec::from_iter(members.filter_map(|one| Some((one, looks.found_by(&one, &heard, pool, set)?))));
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

/// The units that words of the `needed` weight name.
fn named_by<'a>(needed: u64, words: impl Iterator<Item = (&'a Units, i64)>) -> Units {
    let mut changes = BTreeMap::<u32, i64>::new();
    for (units, weight) in words {
        for run in units.runs() {
            *changes.entry(run.first.into()).or_default() += weight;
            *changes.entry(u32::from(run.last) + 1).or_default() -= weight;
        }
    }
    let (mut named, mut weight) = (Units::default(), 0);
    for ((&first, change), &end) in changes.iter().zip(changes.keys().skip(1)) {
        weight += change;
        if weight as u64 >= needed {
            named.insert(Run { first: first as u16, last: (end - 1) as u16 });
        }
    }
    named
}

#[cfg(test)]
mod tests {
    use chimera_types::{Card, Secret, SetId};

    use super::*;

    /// For one partition, what it has sent to others and received from them.
    type Channels<'a> = &'a [(PartitionId, (u64, u64))];
    const SETTLED: [Channels; 2] =
        [&[(PartitionId::listed(0), (2, 5)), (PartitionId::listed(2), (3, 0))], &[(PartitionId::listed(1), (0, 3))]];

    #[test]
    fn the_pools_that_have_waited_longest_are_named_first() {
        let (surveys, home, start) = (Surveys::default(), PartitionId::listed(0), Instant::now());
        let week = |number: u64| BTreeSet::from_iter((0..7).map(|day| (0, PoolDigest::of(&format!("{number}-{day}")))));
        let next = || {
            for number in 0..3 {
                week(number)
                    .into_iter()
                    .for_each(|pool| surveys.want(home, pool, start + Duration::from_millis(number)));
            }
            surveys.take_wanted(home)[..7].to_vec()
        };
        for (turn, number) in (10..).zip([0, 1, 2, 0]) {
            let pools = next();
            assert_eq!(pools, Vec::from_iter(week(number)));
            surveys.note_inquiry(home, (start + Duration::from_millis(turn), &pools));
        }
    }

    fn told(free: &str, doubtful: &str) -> [chimera_node::survey::Packed; 2] {
        [free, doubtful].map(|units| units.parse::<Units>().unwrap_or_default().into())
    }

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
                    units: exhausted.iter().map(|&at| (at, told("", ""))).collect(),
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
            let survey = Survey { units: [(0, told("", units))].into(), ..Survey::new(0, holder, 0) };
            surveys.note(validator.card.identity, (asked, &[pool]), survey);
            surveys.at_most(&looks, pool, &set)
        });
        assert_eq!(Vec::from_iter(bounds), [None, None, "0-99".parse().ok(), "1-4".parse().ok()]);
        assert!(!surveys.complete(&looks, pool, &set));
    }

    #[test]
    fn a_recall_goes_by_the_units_that_a_quorum_has_found_free_although_no_two_words_are_alike() {
        let (set, surveys, asked) = (four(), Surveys::default(), Instant::now());
        let (pool, holder) = ((0, PoolDigest::of("room")), PartitionId::listed(1));
        let words = ["0-1", "3-5,9-65535", "4-5,8-65535", "5-6,9-65535"];
        let found = set.validators.iter().zip(words).map(|(validator, free)| {
            let survey = Survey { units: [(0, told(free, "2"))].into(), ..Survey::new(0, holder, 0) };
            surveys.note(validator.card.identity, (asked, &[pool]), survey);
            surveys.recallable((holder, pool), asked, &set).to_string()
        });
        assert_eq!(Vec::from_iter(found), ["0-1", "0-1,3-5,9-65535", "", "5,9-65535"]);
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
