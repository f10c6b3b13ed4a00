//! Asks the partition's validators whether an account is admitted, and answers such questions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Weak;
use std::time::Duration;

use bytes::Bytes;
use chimera_node::roll::{Finding, RollCall};
use chimera_ops::Author;
use chimera_types::{Hash, Identity, LedgerId, Network, PartitionId, ValidatorSet};

use crate::shared::{Claim, Ruling};
use crate::view::Context;

/// The requests that come within this time share their questions, and an open one is asked again after it.
const ASK_INTERVAL: Duration = Duration::from_millis(250);
/// So many are under way at once. Each that is settled makes room for another.
const QUESTIONS_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Appellant {
    /// In the order in which they are asked: new ones first, and of those the one that writes wait for.
    open: VecDeque<Question>,
    /// How many of those have been asked in this interval.
    under_way: usize,
    asked: u64,
    due_ms: u64,
    has_more: bool,
}

struct Question {
    number: u64,
    message: Bytes,
    answers: BTreeMap<Identity, Vec<Finding>>,
    ruling: Weak<Ruling>,
}

/// What an account's key signs, so that nobody else can ask about it.
fn warrant(network: &Network, caller: &Identity) -> Hash {
    Hash::of("chimera/3/appeal", &(network.id(), caller))
}

/// What this validator's state says of the account's `key`, or with `None` of any one key, if it is up to date.
fn testify(account: &str, key: Option<Identity>, context: &Context) -> Option<Vec<Finding>> {
    let admissions = context.shared.exclusions.admissions(context.partition)?;
    let keys = key.map_or_else(|| context.shared.exclusions.keys_of(account), |key| vec![key]);
    // A new partition hears of the accounts only some blocks after it has started.
    let is_on_its_way = |ledger, key| {
        let base = context.shared.exclusions.admissions(context.network.base_chain(ledger));
        base.is_some_and(|base| base.lacking(account, key).next().is_none())
    };
    let lacking = |key| Vec::from_iter(admissions.lacking(account, key).filter(|&ledger| !is_on_its_way(ledger, key)));
    let lacking = Vec::from_iter(keys.iter().map(lacking));
    if lacking.iter().any(Vec::is_empty) {
        return Some(vec![Finding::Admitted]);
    }
    let ledgers = context.ledgers().iter().copied().filter(|ledger| lacking.iter().all(|all| all.contains(ledger)));
    let is_joint = key.is_none() && !context.replica.app().awaits_merge();
    Some(ledgers.map(Finding::LackedBy).chain(is_joint.then_some(Finding::LackedJointly)).collect())
}

/// Only an account that a base chain serves together with that ledger, or that has declared this partner, learns whether this is its charter.
fn compare_charter(caller: Identity, (member, id): (LedgerId, Hash), context: &Context) -> Option<Finding> {
    let (app, &[ledger]) = (context.replica.app(), &*context.ledgers()) else { return None };
    let account = context.replica.keys_of(&caller).iter().find_map(|key| app.account_of(key))?;
    let sides = app.known_in(&Author::Account(account.into()));
    let is_served = sides.iter().any(|side| side.members().is_some_and(|members| members.contains(&member)));
    (is_served || (app.has_declared(account, &[member]) && (member == ledger || app.deals_with(member))))
        .then_some(())?;
    let allowed = app.charters().find(|charter| charter.number() == member).map(|charter| charter.id());
    let own = if member == ledger { context.network.charter_id(ledger) } else { allowed }?;
    Some(if own == id { Finding::Admitted } else { Finding::LackedBy(ledger) })
}

/// An account must first have declared those ledgers, so whoever tries numbers leaves its signed request in a block.
fn find_consent(caller: Identity, partition: PartitionId, context: &Context) -> Option<Finding> {
    let (app, &[ledger]) = (context.replica.app(), &*context.ledgers()) else { return None };
    let account = context.replica.keys_of(&caller).iter().find_map(|key| app.account_of(key))?;
    let may_know = context.view().is_ready(None) && app.has_declared(account, &partition.members()?);
    may_know.then(|| if app.disallowed(partition).is_none() { Finding::Admitted } else { Finding::LackedBy(ledger) })
}

fn rule(caller: Identity, number: u64, finding: Option<Finding>, context: &mut Context) {
    if let Some(finding) = finding {
        context.replica.send_roll_call([caller], RollCall::Ruling(number, vec![finding]).encode());
    }
}

impl Appellant {
    /// Returns whether that has settled a question.
    pub fn receive(&mut self, from: Identity, bytes: &[u8], context: &mut Context) -> bool {
        match RollCall::decode(bytes) {
            Some(RollCall::Appeal(number, account, signed)) => {
                let may_ask = match &signed {
                    Some((key, signature)) => key.signed(&warrant(context.network, &from), signature),
                    None => context.replica.knows(&from),
                };
                let key = signed.map(|(key, _)| key);
                if may_ask && let Some(findings) = testify(&account, key, context) {
                    context.replica.send_roll_call([from], RollCall::Ruling(number, findings).encode());
                }
                false
            }
            Some(RollCall::Charter(number, member, id)) => {
                rule(from, number, compare_charter(from, (member, id), context), context);
                false
            }
            Some(RollCall::Consent(number, partition)) => {
                rule(from, number, find_consent(from, partition, context), context);
                false
            }
            Some(RollCall::Ruling(number, findings)) if context.replica.is_validator(&from) => {
                let Some(at) = self.open.iter().position(|open| open.number == number) else { return false };
                self.open[at].answers.insert(from, findings);
                let Some(admits) = self.open[at].judge(context) else { return false };
                self.under_way -= usize::from(at < self.under_way);
                let ruling = self.open.remove(at).and_then(|question| question.ruling.upgrade());
                ruling.is_some_and(|ruling| ruling.set(admits).is_ok())
            }
            _ => false,
        }
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        (self.has_more || !self.open.is_empty()).then_some(self.due_ms)
    }

    pub fn turn(&mut self, context: &mut Context) {
        self.has_more = context.shared.appeals.has_any(context.partition);
        if self.deadline_ms().is_some_and(|due_ms| due_ms <= context.now_ms) {
            self.begin_interval(context);
        }
        let end = self.open.len().min(QUESTIONS_MAX);
        for question in self.open.range(std::mem::replace(&mut self.under_way, end)..end) {
            let sets = context.ledgers().iter().map(|&ledger| context.replica.sets().latest(ledger));
            let all = sets.flat_map(|set| &set.validators).map(|validator| validator.card.identity);
            context.replica.send_roll_call(BTreeSet::from_iter(all), question.message.clone());
        }
    }

    fn begin_interval(&mut self, context: &Context) {
        self.due_ms = context.now_ms + context.replica.slowed(ASK_INTERVAL).as_millis() as u64;
        // Those that only a dark ledger could settle mustn't keep the others waiting.
        self.open.rotate_left(std::mem::take(&mut self.under_way));
        for (claim, ruling) in context.shared.appeals.take(context.partition).into_iter().rev() {
            self.asked += 1;
            let number = context.shared.health.process.wrapping_add(self.asked);
            Question::new(number, claim, ruling, context).into_iter().for_each(|new| self.open.push_front(new));
        }
        self.open.retain(|question| question.ruling.strong_count() > 0);
    }
}

impl Question {
    fn new(number: u64, claim: Claim, ruling: Weak<Ruling>, context: &Context) -> Option<Question> {
        let message = match claim {
            Claim::Account(name) => RollCall::Appeal(number, name, None),
            Claim::Charter(member) => RollCall::Charter(number, member, context.network.charter_id(member)?),
            Claim::Consent(partition) => RollCall::Consent(number, partition),
            Claim::OwnKey => {
                let authority = &context.shared.authority;
                let (_, secret) = authority.signers.get(&None)?;
                let signed = (secret.identity(), secret.sign(&warrant(context.network, &context.shared.identity()?)));
                RollCall::Appeal(number, authority.account.clone()?, Some(signed))
            }
        };
        Some(Question { number, message: message.encode(), answers: BTreeMap::new(), ruling })
    }

    /// Some correct validator of any quorum has executed each admission that its own ledger answered before the question.
    /// It needn't have heard of a partner's.
    fn judge(&self, context: &Context) -> Option<bool> {
        let finders =
            |finding| self.answers.iter().filter(move |(_, all)| all.contains(&finding)).map(|(from, _)| *from);
        let has_quorum = |set: &ValidatorSet, finding| {
            set.is_quorum(|own| self.answers.get(&own.card.identity).is_some_and(|all| all.contains(&finding)))
        };
        let sets = || context.ledgers().iter().map(|&ledger| context.replica.sets().latest(ledger));
        if sets().any(|set| set.has_correct_among(finders(Finding::Admitted))) {
            return Some(true);
        }
        let is_denied = sets().any(|set| has_quorum(set, Finding::LackedBy(set.id.ledger)))
            || sets().all(|set| has_quorum(set, Finding::LackedJointly));
        is_denied.then_some(false)
    }
}
