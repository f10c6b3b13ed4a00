//! Asks validators which partitions are closed to this gateway's account, and answers such questions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use chimera_node::roll::RollCall;
use chimera_node::survey::{INQUIRY_POOLS_MAX, Survey};
use chimera_types::{Identity, PartitionId, ValidatorSet};

use crate::shared::{Closure, Pool};
use crate::view::Context;

/// The bookings that come up within this time share one inquiry.
const GAP: Duration = Duration::from_millis(250);
/// Answers to older inquiries than the last so many are ignored.
const OPEN_MAX: usize = 32;
const COUNT_INTERVAL_MS: u64 = 20;

/// When the last inquiry was sent in answer to which a validator has called a partition closed.
type Answers = BTreeMap<(Identity, (PartitionId, Closure)), Instant>;

struct Inquiry {
    number: u64,
    sent: Instant,
    pools: Vec<Pool>,
}

#[derive(Default)]
pub(super) struct Inquirer {
    /// Oldest first.
    open: VecDeque<Inquiry>,
    answers: Answers,
    count_due_ms: Option<u64>,
}

pub(super) fn answer(from: Identity, number: u64, pools: &[Pool], context: &mut Context) {
    let (app, shared) = (context.replica.app(), context.shared);
    let Some(account) = context.replica.keys_of(&from).iter().find_map(|key| app.account_of(key)) else { return };
    // Without the account's keys from here, it wouldn't recognize the seals.
    if shared.exclusions.admissions(context.partition).is_none() {
        return;
    }
    let peers = context.ledgers().iter().flat_map(|&ledger| context.view().other_partitions(ledger));
    let closed = Vec::from_iter(peers.filter(|&peer| shared.exclusions.excludes(peer, account)));
    let may_know = !pools.is_empty() && pools.iter().all(|(ledger, pool)| app.is_shared(*ledger, pool));
    let numbered = || (0..=u8::MAX).zip(pools.iter().copied());
    if may_know && context.ledgers().len() == 1 {
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        for (at, (ledger, pool)) in numbered() {
            for holder in app.holders(ledger, &pool).into_iter().filter(|holder| holder.is_opened()) {
                by_holder.entry(holder).or_default().push((at, (ledger, pool)));
            }
        }
        for (holder, pools) in by_holder {
            shared.hearings.pools.post(holder, (from, context.partition), (number, pools), shared.node());
        }
    }
    for &peer in &closed {
        if may_know {
            shared.hearings.pools.post(peer, (from, context.partition), (number, numbered().collect()), shared.node());
        }
        let question = (number, account.into(), app.admissions());
        shared.hearings.questions.post(peer, (from, context.partition), question, shared.node());
    }
    // Their free units are recalled like any opened partition's, so only the account's own have to be counted.
    let is_sibling = |&peer: &_| context.network.ledgers_of(peer).iter().any(|own| context.ledgers().contains(own));
    let opened = shared.exclusions.openings_closed_to(account).into_iter().filter(is_sibling);
    let closed = closed.into_iter().chain(opened).collect();
    context.replica.send_roll_call([from], RollCall::Exclusions(number, closed).encode());
}

impl Inquirer {
    pub fn hear(&mut self, from: Identity, number: u64, (closed, how): (&[PartitionId], Closure), context: &Context) {
        if let Some(&Inquiry { sent, .. }) = self.find(number) {
            let is_known = |&&own: &&_| context.network.partitions().contains(&own) || context.shared.runs(own);
            let known = closed.iter().filter(is_known);
            self.answers.extend(known.map(|&partition| ((from, (partition, how)), sent)));
            self.count_due_ms.get_or_insert(context.now_ms + COUNT_INTERVAL_MS);
        }
    }

    pub fn hear_survey(&self, from: Identity, mut survey: Survey, context: &Context) {
        survey.partition = context.replica.app().resolve(survey.partition);
        if let Some(Inquiry { sent, pools, .. }) = self.find(survey.number)
            && (context.network.knows(survey.partition)
                || context.replica.app().channel(survey.ledger, survey.partition).sent > 0)
        {
            context.shared.surveys.note(from, (*sent, pools), survey);
        }
    }

    fn find(&self, number: u64) -> Option<&Inquiry> {
        self.open.iter().find(|inquiry| inquiry.number == number)
    }

    /// An inquiry needs none to be sent, since a booking that waits for it has one.
    pub fn deadline_ms(&self) -> Option<u64> {
        self.count_due_ms
    }

    pub fn turn(&mut self, context: &mut Context) {
        if self.count_due_ms.take_if(|due_ms| *due_ms <= context.now_ms).is_some() {
            self.answers.retain(|(from, _), _| context.replica.is_validator(from));
            for (peer, how) in BTreeSet::from_iter(self.answers.keys().map(|&(_, closed)| closed)) {
                for &ledger in context.ledgers().iter().filter(|own| context.network.ledgers_of(peer).contains(own)) {
                    let time = closed_as_of((peer, how), context.replica.sets().latest(ledger), &self.answers);
                    time.into_iter().for_each(|time| context.shared.exclusions.attest(((peer, ledger), how), time));
                }
            }
        }
        let last = self.open.back();
        if last.is_none_or(|last| last.sent.elapsed() >= GAP)
            && context.shared.exclusions.take_inquiry(context.partition)
        {
            let number = last.map_or(context.shared.health.process, |last| last.number.wrapping_add(1));
            // If there are too many, they take turns.
            let mut pools = context.shared.surveys.take_wanted(context.partition);
            pools.truncate(INQUIRY_POOLS_MAX);
            self.open.drain(..self.open.len().saturating_sub(OPEN_MAX));
            let sent = Instant::now();
            context.shared.surveys.note_inquiry(context.partition, (sent, &pools));
            self.open.push_back(Inquiry { number, sent, pools: pools.clone() });
            let sets = context.ledgers().iter().map(|&ledger| context.replica.sets().latest(ledger));
            let all = Vec::from_iter(sets.flat_map(|set| &set.validators).map(|validator| validator.card.identity));
            context.replica.send_roll_call(all, RollCall::Inquiry(number, pools).encode());
        }
    }
}

/// The latest time after which a quorum has called the partition closed. Some correct validator of any quorum has executed
/// each admission that was decided by then.
fn closed_as_of(closed: (PartitionId, Closure), set: &ValidatorSet, answers: &Answers) -> Option<Instant> {
    let said = set
        .validators
        .iter()
        .filter_map(|validator| Some((*answers.get(&(validator.card.identity, closed))?, u64::from(validator.weight))));
    let (mut said, mut weight) = (Vec::from_iter(said), 0);
    said.sort_unstable();
    let quorum = chimera_types::trust::quorum(set.validators.iter().map(|validator| u64::from(validator.weight)).sum());
    said.into_iter().rev().find_map(|(sent, own)| {
        weight += own;
        (weight >= quorum).then_some(sent)
    })
}
