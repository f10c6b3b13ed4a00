//! Answers roll calls.

use std::collections::BTreeMap;

use chimera_consensus::Standing;
use chimera_node::hindrances::{Hindrances, HindrancesQuestion, warrant};
use chimera_node::particulars::{Approved, LedgerTag, Particulars};
use chimera_node::roll::{Attendance, Call, Presence, RollCall, Seat};
use chimera_ops::Author;
use chimera_ops::limits::SIDES_MAX;
use chimera_types::{Identity, LEDGERS_MAX, LEDGERS_PER_PARTITION_MAX, LedgerId, ValidatorSet};

use super::verdict::Answer;
use crate::view::Context;

pub(super) const LEADERS_PER_LEDGER: usize = 3;
pub(super) const WATCH_INTERVAL_MS: u64 = 2_000;
/// How long another validator counts as reached after a call that it answered.
const REACH_LIFE_MS: u64 = 1_500;
const PROBE_GAP_MS: u64 = 200;
/// How long a validator counts as present after its call.
const CALL_LIFE_MS: u64 = 5 * WATCH_INTERVAL_MS / 2;
const COUNT_INTERVAL_MS: u64 = 500;
/// How long two processes count as sharing a key after the one has followed the other.
const TWIN_LIFE_MS: u64 = 20_000;

#[derive(Default)]
struct Caller {
    called_ms: u64,
    votes: bool,
    /// The last process that has called with this key, and the one before.
    processes: [Option<u64>; 2],
    twin_ms: Option<u64>,
}

#[derive(Default)]
pub struct Attendant {
    callers: BTreeMap<Identity, Caller>,
    probed_ms: BTreeMap<Identity, u64>,
    attendance: Option<Attendance>,
    count_due_ms: u64,
    /// Anybody may ask for them, and a charter is long.
    tags: BTreeMap<LedgerId, LedgerTag>,
}

pub(super) fn attendance(set: &ValidatorSet, is_present: impl Fn(&Identity) -> bool) -> Attendance {
    let (present, missing): (Vec<_>, Vec<_>) = set.validators.iter().partition(|v| is_present(&v.card.identity));
    let [here, away] = [&present, &missing].map(|part| part.iter().map(|v| u64::from(v.weight)).sum::<u64>());
    Attendance {
        spare_weight: here as i64 - chimera_types::trust::quorum(here + away) as i64,
        missing: missing.len() as u32,
    }
}

/// How this process stands toward each of the partition's ledgers.
pub(super) fn seats(context: &Context) -> Vec<Seat> {
    let (replica, lagging) = (&*context.replica, context.is_lagging);
    let seat = |side: chimera_consensus::LedgerStatus| {
        let handover = replica.sets().handover(side.set).map_or(0, |handover| handover.header.draft.height);
        let has_caught_up = side.ready && side.decided >= handover && !lagging;
        let votes = side.standing == Some(Standing::Ready) && has_caught_up && !replica.has_left_epoch(side.set.ledger);
        Seat { set: side.set, votes, lost: replica.is_lost(side.set.ledger) }
    };
    replica.status().ledgers.into_iter().map(seat).collect()
}

fn particulars(knows_caller: bool, context: &Context) -> Vec<Particulars> {
    let (replica, app) = (&*context.replica, context.replica.app());
    let handovers = context.shared.node().and_then(|node| node.handovers(context.partition));
    let of = |&ledger| Particulars {
        ledger,
        has_left_epoch: replica.has_left_epoch(ledger),
        is_on_dropped_fork: replica.has_dropped_blocks(ledger),
        newest_rules: chimera_types::Rules::LATEST.number(),
        has_begun: replica.decided(ledger).0 > 0,
        has_all_handovers: handovers.as_ref().is_some_and(|handovers| handovers.has_all_of(ledger))
            && !replica.sets().opening(ledger).is_some_and(|opening| opening.is_unsigned_opening()),
        oldest_trusted: app.peers(ledger).map(|peer| app.channel(ledger, peer).peer_epoch).min(),
        approved: app.last_approval(ledger).map(|(partition, addition, sets)| Approved { partition, addition, sets }),
        side_count: if knows_caller { context.view().side_count() } else { 0 },
    };
    context.ledgers().iter().map(of).collect()
}

/// The answer shows whom the validator deals with. But one that has yet to join can't know the operator's present key.
pub(super) fn tell_hindrances(caller: Identity, question: &HindrancesQuestion, context: &mut Context) {
    let (HindrancesQuestion { demands, operator: (key, signature) }, shared) = (question, context.shared);
    let (&[ledger], Some(node)) = (&*context.ledgers(), shared.node()) else { return };
    let is_operator = context.replica.app().may_sign(&Author::Operator(ledger), key) || !node.runs(context.partition);
    let is_bounded = demands.charters.len() <= LEDGERS_MAX && demands.sides.len() <= SIDES_MAX;
    if !(is_operator && is_bounded && key.signed(&warrant(context.network, &caller), signature)) {
        return;
    }
    // A log that has yet to be opened may lack votes.
    if demands.sides.iter().any(|&side| node.runs(side) && node.handovers(side).is_none()) {
        return;
    }
    let (consented, network, vitals) = (node.consented_charters(), node.network(), shared.health.vitals());
    let clashes = demands.charters.iter().filter(|claim| claim.clashes(&network, &consented));
    let is_lost = |side: &_| vitals.get(side).and_then(|one| one.lost_for).is_some_and(|all| all.contains(&ledger));
    let hindrances = Hindrances {
        clashes: clashes.map(|claim| claim.number).collect(),
        omitted: demands.sides.iter().copied().find(|&side| node.omits_partition(side)),
        lost: demands.sides.iter().copied().find(is_lost),
    };
    context.replica.send_roll_call([caller], RollCall::Hindrances(hindrances).encode());
}

impl Attendant {
    /// `heard` has the answers to this process's own calls. Returns the leaders whom it should call now, to know more
    /// when it is asked again.
    pub(super) fn answer(
        &mut self,
        from: Identity,
        mut call: Call,
        heard: &BTreeMap<Identity, Answer>,
        context: &mut Context,
    ) -> Vec<Identity> {
        let (now_ms, knows_caller) = (context.now_ms, context.replica.knows(&from));
        let caller_has_twin = knows_caller && !call.canvasses && self.note(from, &call, now_ms);
        self.count(context);
        if call.canvasses && context.replica.is_validator(&from) {
            context.replica.prove_locks();
        }
        let names_leaders = !call.leaders.is_empty();
        call.leaders.truncate(LEADERS_PER_LEDGER * LEDGERS_PER_PARTITION_MAX);
        call.leaders.retain(|leader| context.replica.is_validator(leader));
        let is_reached = |leader: &Identity| {
            Some(*leader) == context.shared.identity()
                || heard.get(leader).is_some_and(|answer| now_ms < answer.presence.sent_ms + REACH_LIFE_MS)
        };
        let (reached, mut unreached): (Vec<_>, Vec<_>) = call.leaders.into_iter().partition(is_reached);
        let presence = Presence {
            sent_ms: call.sent_ms,
            wall_ms: context.wall_ms,
            disk_is_stuck: context.shared.health.disk_is_stuck(),
            sides: seats(context),
            reaches: names_leaders.then_some(reached),
            knows_caller,
            caller_has_twin,
            attendance: self.attendance,
        };
        if names_leaders {
            let particulars = RollCall::Particulars(call.sent_ms, particulars(knows_caller, context));
            context.replica.send_roll_call([from], particulars.encode());
        }
        context.replica.send_roll_call([from], RollCall::Presence(presence).encode());
        self.probed_ms.retain(|_, probed_ms| now_ms < *probed_ms + PROBE_GAP_MS);
        unreached.retain(|leader| !self.probed_ms.contains_key(leader));
        self.probed_ms.extend(unreached.iter().map(|&leader| (leader, now_ms)));
        unreached
    }

    pub(super) fn tell_ledgers(&mut self, caller: Identity, context: &mut Context) {
        let (shared, network) = (context.shared, context.network);
        let Some(me) = shared.identity().filter(|_| context.ledgers().len() == 1) else { return };
        let mut tag = |ledger| *self.tags.entry(ledger).or_insert_with(|| LedgerTag::new(network.ledger(ledger), &me));
        let tags = shared.served_ledgers(network).map(&mut tag).collect();
        let configured = shared.node().into_iter().flat_map(|node| node.configured_ledgers()).map(tag).collect();
        context.replica.send_roll_call([caller], RollCall::Ledgers(tags, configured).encode());
    }

    /// Returns whether the caller has a twin. A restart brings a new process too, but then the old one never returns.
    fn note(&mut self, from: Identity, call: &Call, now_ms: u64) -> bool {
        let caller = self.callers.entry(from).or_default();
        (caller.called_ms, caller.votes) = (now_ms, call.votes);
        let [last, before] = caller.processes;
        if last != Some(call.process) {
            caller.processes = [Some(call.process), last];
            caller.twin_ms = (before == Some(call.process)).then_some(now_ms).or(caller.twin_ms);
        }
        caller.twin_ms.is_some_and(|twin_ms| now_ms < twin_ms + TWIN_LIFE_MS)
    }

    fn count(&mut self, context: &Context) {
        let now_ms = context.now_ms;
        if now_ms < self.count_due_ms {
            return;
        }
        self.count_due_ms = now_ms + COUNT_INTERVAL_MS;
        self.callers.retain(|_, caller| now_ms < caller.called_ms + TWIN_LIFE_MS);
        if let [ledger] = *context.ledgers() {
            let is_present = |validator: &Identity| {
                self.callers
                    .get(validator)
                    .is_some_and(|caller| caller.votes && now_ms < caller.called_ms + CALL_LIFE_MS)
            };
            self.attendance = Some(attendance(context.replica.sets().latest(ledger), is_present));
        }
    }
}
