//! What validators have told a gateway of the shared pools in partitions that are closed to its account.
//!
//! While the partner is dark, nobody can confirm that such a partition is still closed. That doesn't matter to a pool which
//! has no free units there. They also look at the opened holders that the gateway doesn't follow, whose units can be recalled.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_node::roll::Survey;
use chimera_ops::wire::PoolDigest;
use chimera_types::{Identity, LedgerId, PartitionId, Transit, ValidatorSet};
use parking_lot::Mutex;

pub type Pool = (LedgerId, PoolDigest);

/// A booking that still waits by then has asked again.
const LIFE: Duration = Duration::from_secs(10);

/// A recall has brought its units home by then, or else the claims that kept them have run out.
const RECALL_GAP: Duration = Duration::from_secs(1);

/// Each validator's last survey that found a pool without free units, and when it was asked for.
type Witnesses = BTreeMap<Identity, (Instant, Arc<Survey>)>;

#[derive(Default)]
pub struct Surveys {
    /// By the partition whose validators are to be asked.
    wanted: Mutex<BTreeMap<PartitionId, BTreeSet<Pool>>>,
    heard: Mutex<BTreeMap<(PartitionId, Pool), Witnesses>>,
    stocked: Mutex<BTreeMap<(PartitionId, Pool), Stock>>,
}

/// One validator's word will do for this, since a recall in vain does no harm.
struct Stock {
    /// When the last survey was asked for that found units for sale.
    asked: Instant,
    recalled: Option<Instant>,
}

/// What a booking has seen of one pool `since` it began.
pub struct Looks<'a> {
    pub since: Instant,
    pub seen: &'a [PartitionId],
    pub unseen: &'a [PartitionId],
    /// From those that it has seen.
    pub transits: &'a [Transit],
    /// At those, by ledger, source and destination.
    pub received: &'a BTreeMap<(LedgerId, PartitionId, PartitionId), u64>,
}

impl Looks<'_> {
    /// Whether all that had left any partition when that was looked at had arrived when its destination was. Otherwise
    /// a unit could be free throughout, and be seen nowhere.
    fn join_up_with(&self, ledger: LedgerId, surveys: &[&Survey]) -> bool {
        let has_arrived = |from, to, count| match surveys.iter().find(|survey| survey.partition == to) {
            Some(survey) => survey.channels.get(&from).map_or(0, |&(_, received)| received) >= count,
            None => !self.seen.contains(&to) || self.received.get(&(ledger, from, to)).copied().unwrap_or(0) >= count,
        };
        let has_delivered =
            |survey: &&Survey| survey.channels.iter().all(|(&to, &(sent, _))| has_arrived(survey.partition, to, sent));
        self.transits.iter().all(|transit| has_arrived(transit.from, transit.to, transit.count))
            && surveys.iter().all(has_delivered)
    }
}

impl Surveys {
    pub fn want(&self, home: PartitionId, pool: Pool) {
        self.wanted.lock().entry(home).or_default().insert(pool);
    }

    pub fn take_wanted(&self, home: PartitionId) -> BTreeSet<Pool> {
        self.heard.lock().retain(|_, witnesses| witnesses.values().any(|(asked, _)| asked.elapsed() < LIFE));
        self.stocked.lock().retain(|_, stock| stock.asked.elapsed() < LIFE);
        self.wanted.lock().remove(&home).unwrap_or_default()
    }

    /// Notes an answer to the inquiry about `pools` that was sent at the time `asked`.
    pub fn note(&self, from: Identity, (asked, pools): (Instant, &[Pool]), survey: Survey) {
        let (survey, mut heard) = (Arc::new(survey), self.heard.lock());
        let exhausted = survey.exhausted.iter().filter_map(|&at| pools.get(usize::from(at)));
        for &pool in exhausted.filter(|(ledger, _)| *ledger == survey.ledger) {
            heard.entry((survey.partition, pool)).or_default().insert(from, (asked, survey.clone()));
        }
        let mut stocked = self.stocked.lock();
        for &pool in survey.stocked.iter().filter_map(|&at| pools.get(usize::from(at))) {
            let stock = stocked.entry((survey.partition, pool)).or_insert(Stock { asked, recalled: None });
            stock.asked = asked.max(stock.asked);
        }
    }

    /// Whether the caller is to recall a pool's units from a holder. One booking does so for all.
    pub fn take_recall(&self, holder: PartitionId, pool: Pool) -> bool {
        let mut stocked = self.stocked.lock();
        let stock = stocked.get_mut(&(holder, pool));
        let due = stock.filter(|stock| stock.recalled.is_none_or(|recalled| recalled + RECALL_GAP <= stock.asked));
        due.map(|stock| stock.recalled = Some(Instant::now())).is_some()
    }

    /// Whether a quorum shows that the `looks` have missed no free unit of the pool. Each validator's word must do that by
    /// itself, so a faulty one can't spoil the others'.
    pub fn complete(&self, looks: &Looks, pool: Pool, set: &ValidatorSet) -> bool {
        let heard = self.heard.lock();
        let completes = |validator: &Identity| {
            let survey = |&partition: &PartitionId| {
                let (asked, survey) = heard.get(&(partition, pool))?.get(validator)?;
                (*asked >= looks.since).then_some(&**survey)
            };
            let surveys: Option<Vec<_>> = looks.unseen.iter().map(survey).collect();
            surveys.is_some_and(|surveys| looks.join_up_with(pool.0, &surveys))
        };
        let weights = set.validators.iter().map(|validator| (&validator.card.identity, u64::from(validator.weight)));
        let quorum = chimera_types::trust::quorum(weights.clone().map(|(_, weight)| weight).sum());
        weights.filter_map(|(validator, weight)| completes(validator).then_some(weight)).sum::<u64>() >= quorum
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

    /// The gateway has seen partition 0 send five transfers to partition 1 and receive two. Up to four validators survey
    /// partitions 1 and 2, for an inquiry that was sent `early` by so much.
    fn is_complete(said: &[[Channels; 2]], exhausted: &[u8], early: Duration) -> bool {
        let card = |seed| Card::new("v".into(), "r".into(), "v:1".into(), &Secret::from_seed([seed; 32]));
        let validators = Vec::from_iter((1..=4).map(|seed| Validator { card: card(seed), weight: 1 }));
        let set = ValidatorSet { id: SetId { ledger: 0, epoch: 0 }, validators, min_margin: 1, require_overlap: false };
        let (surveys, asked) = (Surveys::default(), Instant::now());
        let pools = ["room", "suite"].map(|name| (0, PoolDigest::of(name)));
        for (validator, both) in set.validators.iter().zip(said) {
            for (partition, channels) in (1..).zip(both) {
                let (exhausted, channels) = (exhausted.into(), channels.iter().copied().collect());
                let survey = Survey {
                    number: 0,
                    partition: PartitionId::listed(partition),
                    ledger: 0,
                    exhausted,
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
