//! Suspensions, caps and keys. Each change is in force in every partition from some time between request and answer.

use std::cell::LazyCell;

use foldhash::{HashMap, HashSet};

use crate::bookings::{Fate, Fates};
use crate::changing::{INTENT_MS, MARGIN_MS};
use crate::expiry::CLOCK_SLACK_MS;
use crate::history::{History, View};
use crate::json::{Chain, Kind, Outcome, Request, Status};
use crate::keys::{Place, Write};
use crate::name::Name;
use crate::report::{Promise, Report};
use crate::rulebook::in_force;

/// The changes that may have taken effect, in their base chain's order, by kind, ledger and account.
struct Settings<'a>(HashMap<(Kind, Name, Option<Name>), Vec<&'a Write<'a>>>);

impl<'a> Settings<'a> {
    fn new(writes: &'a [Write]) -> Self {
        use Kind::{AdmitAccount, LimitAccount, RotateOperator, SuspendAccount};
        let mut settings = HashMap::<_, Vec<&Write>>::default();
        for write in writes.iter().filter(|write| write.is_unresolved || write.committed().is_some()) {
            if let kind @ (AdmitAccount | LimitAccount | SuspendAccount | RotateOperator) = write.op.op {
                settings.entry((kind, write.op.ledger, write.op.account)).or_default().push(write);
            }
        }
        settings.values_mut().for_each(|changes| changes.sort_by_key(|change| change.place));
        Self(settings)
    }

    /// Whether a setting that passes `test` may have been in force at `write`. `None` is the setting at the start.
    fn may(&self, kind: Kind, ledger: Name, write: &Write, test: impl Fn(Option<&Request>) -> bool) -> bool {
        self.may_for(write.account.filter(|_| kind != Kind::RotateOperator), kind, ledger, write, test)
    }

    fn may_for(
        &self,
        account: Option<Name>,
        kind: Kind,
        ledger: Name,
        write: &Write,
        test: impl Fn(Option<&Request>) -> bool,
    ) -> bool {
        self.between((kind, ledger, account), write.span()).any(test)
    }

    fn between(&self, of: (Kind, Name, Option<Name>), span: [f64; 2]) -> impl Iterator<Item = Option<&Request>> {
        in_force(self.0.get(&of).into_iter().flatten().copied(), span)
    }
}

/// The steps of changes of suppliers. Only those let a removed account's keys linger in a partition.
struct Changers<'a> {
    steps: HashMap<(Option<Name>, Chain), Vec<&'a Write<'a>>>,
    /// For each chain with a step, its heights in order, each with a time that its block can't precede.
    clocks: HashMap<Chain, Vec<(u64, f64)>>,
}

impl<'a> Changers<'a> {
    fn new(writes: &'a [Write]) -> Self {
        let (mut steps, mut clocks) = (HashMap::<_, Vec<_>>::default(), HashMap::<_, Vec<(u64, f64)>>::default());
        for write in writes.iter().filter(|write| write.op.old_trip.is_some() || write.op.is_finish) {
            steps.entry((write.account, write.chain)).or_default().push(write);
            clocks.entry(write.chain).or_default();
        }
        for write in writes.iter().filter(|write| write.outcome.is_some()) {
            clocks.entry(write.chain).and_modify(|clock| clock.push((write.place.height, write.attempted_ms[0])));
        }
        for clock in clocks.values_mut() {
            clock.sort_unstable_by_key(|&(height, _)| height);
            (1..clock.len()).for_each(|at| clock[at].1 = clock[at].1.max(clock[at - 1].1));
        }
        Self { steps, clocks }
    }

    /// Whether this ledger may have removed the write's account while that had a change under way in the partition.
    fn may_be_parting(&self, settings: &Settings, ledger: Name, write: &Write) -> bool {
        let Some(steps) = self.steps.get(&(write.account, write.chain)) else { return false };
        // Keys go at the end of a block, so only the blocks before the write's show that their time was up.
        let clock = &self.clocks[&write.chain];
        let earlier = clock[..clock.partition_point(|&(height, _)| height < write.place.height)].last();
        let passed_ms = earlier.map_or(f64::NEG_INFINITY, |&(_, sent_ms)| sent_ms - CLOCK_SLACK_MS);
        let removes = |op: Option<&Request>| op.is_some_and(|op| op.identities.is_empty());
        let mut accounts = settings.0.keys().filter(|(kind, of, account)| {
            (*kind, *of) == (Kind::AdmitAccount, ledger) && write.account.is_none_or(|own| Some(own) == *account)
        });
        accounts.any(|&of| {
            // A finish stands for its intent too. Only an account that still has its keys can begin either step.
            let lingers = |step: &&Write| {
                let life_ms = if step.op.is_finish { INTENT_MS } else { MARGIN_MS } as f64;
                let began = [step.attempted_ms[0].max(passed_ms - life_ms), step.known_ms.min(write.known_ms)];
                (began[0] <= began[1] && passed_ms <= step.known_ms + MARGIN_MS as f64)
                    && !settings.between(of, began).all(removes)
            };
            settings.between(of, write.span()).any(removes) && steps.iter().any(lingers)
        })
    }
}

pub fn check(writes: &[Write], fates: &Fates, report: &mut Report) {
    let (settings, changers) = (Settings::new(writes), Changers::new(writes));
    for write in writes.iter().filter(|write| write.chain.ledger.is_none()) {
        write.outcome.inspect(|outcome| check_refusal((&settings, &changers), write, outcome, report));
    }
    let retired = retired_pools(writes);
    let mut own: Vec<_> = writes.iter().zip(&fates.of).filter(|(write, _)| write.account.is_some()).collect();
    own.sort_by_key(|(write, _)| write.place);
    // The units of bookings that never end, by account, partition and ledger.
    let mut kept = HashMap::<_, u64>::default();
    for (write, fate) in own {
        let Some(outcome) = write.outcome else { continue };
        check_signer((&settings, &changers), write, report);
        if write.chain.ledger.is_some() {
            continue;
        }
        let takes_units = write.op.op == Kind::Book && outcome.status == Status::Committed;
        for ledger in write.chain.partition.ledgers().filter(|_| takes_units || outcome.effect() == "confirmed") {
            let holds =
                outcome.holds.iter().filter(|hold| hold.ledger == ledger && !retired.contains(&(ledger, hold.pool)));
            let units: u64 = holds.map(|hold| hold.units.len() as u64).sum();
            let kept = kept.entry((write.account, write.chain.partition, ledger)).or_default();
            // A swap may keep an account above a cap that came later.
            let held = if takes_units && write.op.replaces.is_none() { *kept + units } else { 0 };
            let is_within = |op: Option<&Request>| op.and_then(|op| op.max_units).is_none_or(|max| held <= max.into());
            let is_allowed = settings.may(Kind::LimitAccount, ledger, write, is_within)
                && settings.may(Kind::SuspendAccount, ledger, write, |op| op.is_none_or(|op| !op.suspended));
            report.require(Promise::AccountStanding, is_allowed, write.line, || {
                format!("{:?} is committed while {ledger} has suspended the account, or past its cap", write.op.key)
            });
            if fate.ended.is_none() && fate.fragile_ms == f64::INFINITY && write.is_unchanged() {
                *kept += units;
            }
        }
    }
}

/// Their units stop counting against a cap.
fn retired_pools(writes: &[Write]) -> HashSet<(Name, Name)> {
    let retirements = writes.iter().filter(|write| write.op.op == Kind::Retire);
    retirements.flat_map(|write| write.op.pools.iter().map(|pool| (write.op.ledger, *pool))).collect()
}

/// A read of an account shows settings that may be in force, and at least the units that it certainly holds.
pub fn check_reads(history: &History, writes: &[Write], fates: &Fates, report: &mut Report) {
    let known = LazyCell::new(|| (Settings::new(writes), retired_pools(writes)));
    for read in &history.reads {
        let View::Account { ledger, standing } = &read.view else { continue };
        let ((settings, retired), place) = (&*known, Place::end_of(read.height));
        let span = [if read.is_latest { read.sent_ms } else { f64::NEG_INFINITY }, read.done_ms];
        let may_be = |kind, shown: &dyn Fn(&Request) -> bool| {
            settings.between((kind, *ledger, Some(standing.name)), span).any(|op| op.is_none_or(shown))
        };
        // A replacement that is only held may share its original's units.
        let stands = |(write, fate): &(&Write, &Fate)| {
            (write.chain, write.account) == (read.chain, Some(standing.name))
                && write.place < place
                && fate.ended.is_none_or(|(end, _)| place < end)
                && !fate.may_have_ended(place, read.done_ms)
                && (write.op.op == Kind::Book && write.is_unchanged() && fate.original.is_none())
        };
        let bookings = writes.iter().zip(&fates.of).filter(stands).filter_map(|(write, _)| write.committed());
        let holds = bookings.flat_map(|outcome| &outcome.holds);
        let counted = holds.filter(|hold| hold.ledger == *ledger && !retired.contains(&(*ledger, hold.pool)));
        let least: u64 = counted.map(|hold| hold.units.len() as u64).sum();
        let is_true = may_be(Kind::SuspendAccount, &|op| op.suspended == standing.suspended)
            && may_be(Kind::LimitAccount, &|op| op.max_units == standing.max_units)
            && least <= standing.units;
        report.require(Promise::TrueReads, is_true, read.line, || {
            format!("{ledger} shows {standing:?}, which holds at least {least} units or has other settings")
        });
    }
}

fn check_refusal((settings, changers): (&Settings, &Changers), write: &Write, outcome: &Outcome, report: &mut Report) {
    let (kind, bars): (_, fn(&Request) -> bool) = match outcome.reason() {
        "account_suspended" => (Kind::SuspendAccount, |op| op.suspended),
        "account_limit" => (Kind::LimitAccount, |op| op.max_units.is_some()),
        _ => return,
    };
    // A line that names no account may be any account's.
    let mut barring = settings.0.keys().filter(|(of, ledger, account)| {
        *of == kind
            && write.chain.partition.ledgers().any(|own| own == *ledger)
            && write.account.is_none_or(|own| Some(own) == *account)
    });
    let is_barred =
        barring.any(|&(_, ledger, account)| settings.may_for(account, kind, ledger, write, |op| op.is_some_and(bars)));
    let is_parting = (kind == Kind::SuspendAccount && matches!(write.op.op, Kind::Book | Kind::Intent))
        && write.chain.partition.ledgers().any(|ledger| changers.may_be_parting(settings, ledger, write));
    let is_just = write.op.op != Kind::Cancel && (is_barred || is_parting);
    report.require(Promise::AccountStanding, is_just, write.line, || {
        format!("{:?} is refused as {}, but no ledger of its partition bars it", write.op.key, outcome.reason())
    });
}

fn check_signer((settings, changers): (&Settings, &Changers), write: &Write, report: &mut Report) {
    let Some(signer) = write.signer else { return };
    let kind = if write.chain.ledger.is_some() { Kind::RotateOperator } else { Kind::AdmitAccount };
    let begins_nothing =
        write.op.is_finish || (matches!(write.op.op, Kind::Book | Kind::Intent) && write.committed().is_none());
    let accepts = |ledger| {
        settings.may(kind, ledger, write, |op| op.is_none_or(|op| op.identities.contains(&signer)))
            || (begins_nothing && changers.may_be_parting(settings, ledger, write))
    };
    let is_accepted = write.chain.sides().filter_map(|side| side.ledger).all(accepts);
    report.require(Promise::AcceptedKeys, is_accepted, write.line, || {
        format!("{:?} is in the order, but only {signer} signed it, which had been rotated out", write.op.key)
    });
}
