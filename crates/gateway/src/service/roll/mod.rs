//! Finds out which validators are able to vote, and whether this process is.
//!
//! A *roll call* asks every validator. That takes a connection to each, so between requests for the status a process only
//! *watches*: it calls its leader now and then, and calls the roll if the answers give it a doubt. It doesn't watch a
//! dormant shared partition.

mod attendant;
mod doubts;
mod hearing;
mod inquiry;
mod surveyor;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_node::particulars::Particulars;
use chimera_node::roll::{Call, Presence, RollCall};
use chimera_node::{Handle, Hearsay, Heeded};
use chimera_types::{Identity, LedgerId, SetId};

use self::attendant::{Attendant, LEADERS_PER_LEDGER, WATCH_INTERVAL_MS, attendance, seats};
use self::doubts::{DOUBTFUL_ROLL_GAP_MS, Doubts};
use self::hearing::Docket;
use self::inquiry::Inquirer;
use self::surveyor::Surveyor;
use self::verdict::{Answer, Verdict};
use crate::router::{Roll, Statements};
use crate::shared::{Closure, Findings};
use crate::status::{Absence, CLOCK_ERROR_MAX_MS};
use crate::view::Context;

const POLL_MS: u64 = 20;
/// After this long the silent are called again, and those who don't reach their leader are asked about others.
const SECOND_CALL_MS: u64 = 500;
/// How long a roll call waits for the silent, and for those who have yet to reach a leader.
const SILENCE_WAIT_MS: u64 = 1_000;
const REACH_WAIT_MS: u64 = 1_500;
/// How long from its start a roll call's result is used.
const ROLL_LIFE_MS: u64 = 3_000;
/// While nothing can have changed it, it is used this long for each of the process's partitions. So polling the status costs
/// the validators the same, however many of those are dormant.
const ROLL_LIFE_PER_PARTITION_MS: u64 = 300;

#[derive(Default)]
struct Round {
    begun_ms: u64,
    sets: Vec<SetId>,
    leaders: BTreeMap<LedgerId, Vec<Identity>>,
    answers: BTreeMap<Identity, Answer>,
    /// Those who have answered since they were last called.
    idle: BTreeSet<Identity>,
    /// Since when each absence has been waited out. A round that replaces an unfinished one takes these over, or changes
    /// of validators in quick succession would let none finish.
    awaited_ms: BTreeMap<(Identity, Absence), u64>,
    called_twice: bool,
    finished: bool,
}

#[derive(Default)]
pub(super) struct Roster {
    attendant: Attendant,
    inquirer: Inquirer,
    docket: Docket,
    surveyor: Surveyor,
    /// The last answer to any call, of each validator whose connection hasn't broken since.
    heard: BTreeMap<Identity, Answer>,
    /// Those that await the answer with this `sent_ms`.
    particulars: BTreeMap<Identity, (u64, Vec<Particulars>)>,
    round: Option<Round>,
    poll_due_ms: u64,
    watch_due_ms: u64,
    is_dormant: bool,
    watch_turn: usize,
    doubts: Doubts,
    hearsay: Hearsay,
    pub findings: Findings,
}

fn members<'a>(context: &'a Context) -> impl Iterator<Item = Identity> + 'a {
    let sets = context.ledgers().iter().map(|&ledger| context.replica.sets().latest(ledger));
    sets.flat_map(|set| &set.validators).map(|validator| validator.card.identity)
}

fn leaders(context: &Context) -> impl Iterator<Item = (LedgerId, Identity)> + use<> {
    context.replica.status().ledgers.into_iter().map(|side| (side.set.ledger, side.leader.identity))
}

fn heeded<'a>(context: &'a Context) -> Heeded<'a> {
    let signers = &context.shared.authority.signers;
    let signs_for = |ledger| signers.get(&None).or(signers.get(&Some(ledger))).is_some();
    Heeded::of(context.replica.sets(), context.shared.identity(), signs_for)
}

/// A ledger is watched on its base chain, by its own validators and by gateways.
fn watches(ledger: LedgerId, context: &Context) -> bool {
    let is_member = |me| context.replica.sets().latest(ledger).weight_of(&me) > 0;
    *context.ledgers() == [ledger]
        && (context.shared.authority.is_gateway() || context.shared.identity().is_some_and(is_member))
}

/// Whether a gateway's readiness waits here for a partner whose base chain it doesn't follow, and so doesn't watch.
fn is_awaited(context: &Context) -> bool {
    let (Context { shared, network, replica, .. }, ledgers) = (context, context.ledgers());
    let is_unheard = |&ledger: &LedgerId| !replica.has_started(ledger) && !shared.runs(network.base_chain(ledger));
    (shared.authority.is_gateway() && network.began_with(context.partition))
        && ledgers.iter().any(is_unheard)
        && ledgers.iter().any(|&ledger| replica.has_started(ledger))
}

/// A dormant shared partition needs no watch, as long as a base chain shows whether this process is in touch.
pub(super) fn is_unwatched(context: &Context) -> bool {
    context.replica.is_dormant()
        && context.ledgers().len() > 1
        && context.ledgers().iter().any(|&ledger| context.shared.runs(context.network.base_chain(ledger)))
}

impl Round {
    fn judge(&self, context: &Context) -> Roll {
        let mut roll = Roll::new();
        for (&ledger, leaders) in &self.leaders {
            let set = context.replica.sets().latest(ledger);
            let verdict = Verdict::new(set, &self.answers, leaders);
            roll.extend(set.validators.iter().map(|v| ((ledger, v.card.identity), verdict.absence_of(v))));
        }
        roll
    }

    /// Whether a dormant shared partition would get the same answers again. Base chains show clocks and disks.
    fn still_holds(&self, context: &Context) -> bool {
        let life_ms = ROLL_LIFE_PER_PARTITION_MS * context.shared.node().map_or(0, Handle::partition_count) as u64;
        let is_lasting = |((_, validator), absence): (_, Option<Absence>)| {
            absence == context.replica.is_silent(&validator).then_some(Absence::Silent)
        };
        context.ledgers().len() > 1
            && context.now_ms < self.begun_ms + life_ms
            && context.replica.undisturbed_since().is_some_and(|since| since.as_millis() <= self.begun_ms.into())
            && self.judge(context).into_iter().all(is_lasting)
            && self.statements(context).values().all(|said| said.has_all_handovers)
    }

    fn statements(&self, context: &Context) -> Statements {
        let said =
            self.answers.iter().flat_map(|(&from, answer)| answer.particulars.iter().map(move |said| (from, said)));
        let is_member = |from: &Identity, ledger: LedgerId| {
            context.ledgers().contains(&ledger) && context.replica.sets().latest(ledger).weight_of(from) > 0
        };
        said.filter(|(from, said)| is_member(from, said.ledger))
            .map(|(from, said)| ((said.ledger, from), said.clone()))
            .collect()
    }
}

impl Roster {
    pub fn receive(&mut self, from: Identity, bytes: &[u8], context: &mut Context) {
        match RollCall::decode(bytes) {
            Some(RollCall::Call(call)) => {
                let unreached = self.attendant.answer(from, call, &self.heard, context);
                self.call(unreached, Vec::new(), context);
            }
            Some(RollCall::Particulars(sent_ms, particulars)) if context.replica.is_validator(&from) => {
                self.particulars.insert(from, (sent_ms, particulars));
            }
            Some(RollCall::Presence(presence)) if context.replica.is_validator(&from) => {
                self.on_presence(from, presence, context)
            }
            Some(RollCall::Inquiry(number, pools)) => inquiry::answer(from, number, &pools, context),
            Some(RollCall::Survey(survey)) if context.replica.is_validator(&from) => {
                self.inquirer.hear_survey(from, survey, context)
            }
            Some(RollCall::Exclusions(number, closed)) if context.replica.is_validator(&from) => {
                self.inquirer.hear(from, number, (&closed, Closure::InEffect), context)
            }
            Some(RollCall::Denial(number, closed)) if context.replica.is_validator(&from) => {
                self.inquirer.hear(from, number, (&[closed], Closure::Confirmed), context)
            }
            Some(RollCall::Pledge(to)) => context.replica.pledge((&to.0, &to.1), from, RollCall::Pledged.encode()),
            Some(RollCall::Restore(ledger, page)) => {
                if let Some(page) = page.filter(|page| context.replica.app().awaits_page(page)) {
                    // Its sender repeats it if need be.
                    _ = context.replica.submit(page.entry());
                }
                if let Some((set, steps)) = context.replica.app().pages_restored(ledger) {
                    let answer = RollCall::Restored { set, steps, is_joint: context.replica.is_joint() };
                    context.replica.send_roll_call([from], answer.encode());
                }
            }
            Some(RollCall::SidesOf(question)) if context.ledgers().len() == 1 => {
                if let Some(answer) =
                    context.shared.node().and_then(|node| node.sides_of(context.replica, from, &question))
                {
                    context.replica.send_roll_call([from], RollCall::Sides(answer).encode());
                }
            }
            Some(RollCall::WhichLedgers) => self.attendant.tell_ledgers(from, context),
            Some(RollCall::WhatHinders(question)) => attendant::tell_hindrances(from, &question, context),
            Some(RollCall::Ending(set, header)) => {
                let fit = context.replica.fit(set, &header);
                context.replica.send_roll_call([from], RollCall::Fit(fit).encode());
            }
            _ => {}
        }
    }

    fn on_presence(&mut self, from: Identity, presence: Presence, context: &Context) {
        let Some(round_trip_ms) = context.now_ms.checked_sub(presence.sent_ms) else { return };
        if Some(from) != context.shared.identity() {
            context.shared.health.note_answer();
        }
        if presence.caller_has_twin && self.hearsay.on_word_of_twin(from, context.now_ms, &heeded(context)) {
            context.shared.health.note_twin();
        }
        let doubt_ms = round_trip_ms / 2;
        let lead_ms = presence.wall_ms.wrapping_sub(context.wall_ms).wrapping_add(doubt_ms) as i64;
        let is_for =
            |round: &&mut Round| !round.finished && presence.reaches.is_some() && presence.sent_ms >= round.begun_ms;
        let round = self.round.as_mut().filter(is_for);
        let particulars = self.particulars.remove(&from).filter(|(sent_ms, _)| *sent_ms == presence.sent_ms);
        let particulars = particulars.map(|(_, particulars)| particulars).unwrap_or_default();
        let rules = context.replica.app().committed_rules().number();
        let lacks_rules = particulars.first().is_some_and(|said| said.newest_rules < rules);
        let answer = Answer { presence, particulars, lacks_rules, lead_ms, doubt_ms };
        let is_vouched = Some(from) != context.shared.identity() && !answer.differs_from(0);
        if let ([ledger], true, None) = (&*context.ledgers(), is_vouched, self.findings.clock_error_ms) {
            context.shared.clocks.note(*ledger, context.wall_ms);
        }
        if let Some(round) = round {
            round.idle.insert(from);
            round.answers.insert(from, answer.clone());
        }
        self.heard.insert(from, answer);
    }

    /// Validators send news only to a process that they know, so their word to the contrary is out of date.
    pub fn note_being_served(&mut self) {
        self.heard.retain(|_, answer| answer.presence.knows_caller);
        self.findings.is_unknown = false;
    }

    pub fn peer_down(&mut self, peer: &Identity) {
        self.heard.remove(peer);
        self.particulars.remove(peer);
        self.round.iter_mut().for_each(|round| drop(round.answers.remove(peer)));
    }

    fn call(&self, to: Vec<Identity>, leaders: Vec<Identity>, context: &mut Context) {
        if !to.is_empty() {
            let health = &context.shared.health;
            let votes = seats(context).iter().any(|seat| seat.votes)
                && !health.disk_is_stuck()
                && self.findings.clock_error_ms.is_none();
            let call = Call { sent_ms: context.now_ms, leaders, votes, process: health.process, canvasses: false };
            context.replica.send_roll_call(to, RollCall::Call(call).encode());
        }
    }

    /// The result of a recent roll call. If there is none, one is begun.
    pub fn roll(&mut self, context: &mut Context) -> Option<(Roll, Statements)> {
        let (now_ms, sets) = (context.now_ms, context.replica.sets().latest_ids());
        let is_usable = |round: &Round| {
            round.sets == sets
                && (!round.finished || now_ms < round.begun_ms + ROLL_LIFE_MS || round.still_holds(context))
        };
        if !self.round.as_ref().is_some_and(is_usable) {
            self.call(members(context).collect(), leaders(context).map(|(_, leader)| leader).collect(), context);
            let leaders = leaders(context).map(|(ledger, leader)| (ledger, vec![leader])).collect();
            let unfinished = self.round.take().filter(|round| !round.finished);
            let awaited_ms = unfinished.map(|round| round.awaited_ms).unwrap_or_default();
            self.round = Some(Round { begun_ms: now_ms, sets, leaders, awaited_ms, ..Round::default() });
        }
        self.round
            .as_ref()
            .filter(|round| round.finished)
            .map(|round| (round.judge(context), round.statements(context)))
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        let own = [self.is_calling().then_some(self.poll_due_ms), (!self.is_dormant).then_some(self.watch_due_ms)];
        own.into_iter().chain([self.inquirer.deadline_ms()]).flatten().min()
    }

    pub fn is_calling(&self) -> bool {
        self.round.as_ref().is_some_and(|round| !round.finished)
    }

    pub fn turn(&mut self, context: &mut Context) {
        self.inquirer.turn(context);
        self.surveyor.turn(context);
        self.docket.turn(context);
        let is_dormant = is_unwatched(context) && !self.findings.is_unknown;
        if std::mem::replace(&mut self.is_dormant, is_dormant) || is_dormant {
            self.watch_due_ms = context.now_ms + WATCH_INTERVAL_MS;
        } else if context.now_ms >= self.watch_due_ms {
            self.watch_due_ms = context.now_ms + WATCH_INTERVAL_MS;
            self.watch(context);
        }
        if context.now_ms >= self.poll_due_ms
            && let Some(mut round) = self.round.take_if(|round| !round.finished)
        {
            self.poll_due_ms = context.now_ms + POLL_MS;
            self.advance(&mut round, context);
            self.round = Some(round);
        }
    }

    fn advance(&mut self, round: &mut Round, context: &mut Context) {
        let (roll, age_ms) = (round.judge(context), context.now_ms - round.begun_ms);
        let absent = |why| roll.iter().filter(move |(_, absence)| **absence == Some(why)).map(|(seat, _)| *seat);
        let since_ms = |validator, why| round.awaited_ms.get(&(validator, why)).copied().unwrap_or(round.begun_ms);
        let awaits =
            |why, wait_ms| absent(why).any(|(_, validator)| context.now_ms < since_ms(validator, why) + wait_ms);
        if !awaits(Absence::Silent, SILENCE_WAIT_MS) && !awaits(Absence::CutOff, REACH_WAIT_MS) {
            round.finished = true;
            return self.conclude(round, &roll, context);
        }
        // A later set may have members that this round never called.
        if round.sets == context.replica.sets().latest_ids() {
            let absences = roll.iter().filter_map(|(&(_, validator), &why)| Some((validator, why?)));
            round.awaited_ms = absences.map(|(validator, why)| ((validator, why), since_ms(validator, why))).collect();
        }
        let cut_off = absent(Absence::CutOff).map(|(_, validator)| validator);
        let mut again: Vec<_> = cut_off.filter(|validator| round.idle.remove(validator)).collect();
        if age_ms >= SECOND_CALL_MS && !std::mem::replace(&mut round.called_twice, true) {
            // Perhaps it is the leader that is down or cut off.
            for (ledger, leaders) in &mut round.leaders {
                let others = absent(Absence::CutOff).filter(|seat| seat.0 == *ledger).map(|(_, other)| other);
                leaders.extend(others.take(LEADERS_PER_LEDGER - 1));
            }
            let has_others = round.leaders.values().any(|leaders| leaders.len() > 1);
            again = members(context).filter(|member| has_others || !round.answers.contains_key(member)).collect();
        }
        self.call(again, round.leaders.values().flatten().copied().collect(), context);
    }

    fn conclude(&mut self, round: &Round, roll: &Roll, context: &Context) {
        let answers =
            |ledger| context.replica.sets().latest(ledger).is_quorum(|v| round.answers.contains_key(&v.card.identity));
        self.findings.awaits_only_the_dark = is_awaited(context)
            && context.ledgers().iter().all(|&ledger| context.replica.has_started(ledger) || !answers(ledger));
        for (&ledger, leaders) in round.leaders.iter().filter(|(ledger, _)| watches(**ledger, context)) {
            let set = context.replica.sets().latest(ledger);
            self.findings.attendance =
                Some((ledger, attendance(set, |validator| roll[&(ledger, *validator)].is_none())));
            let answered = attendance(set, |validator| round.answers.contains_key(validator));
            self.findings.is_out_of_reach = answered.spare_weight < 0 && self.doubts.doubts_quorum(context.now_ms);
            if let Some(lead_ms) = Verdict::new(set, &round.answers, leaders).lead_ms {
                let is_wrong = lead_ms.unsigned_abs() > CLOCK_ERROR_MAX_MS;
                self.findings.clock_error_ms = is_wrong.then_some(lead_ms.saturating_neg());
                if is_wrong {
                    context.shared.clocks.note(ledger, context.wall_ms.saturating_add_signed(lead_ms));
                }
            }
        }
    }

    /// Judges the answers to the last turn's calls, and makes the next.
    fn watch(&mut self, context: &mut Context) {
        let Some((ledger, leader)) = leaders(context).next() else { return };
        let (now_ms, me, watches) = (context.now_ms, context.shared.identity(), watches(ledger, context));
        self.heard.retain(|_, answer| now_ms < answer.presence.sent_ms + 3 * WATCH_INTERVAL_MS / 2);
        if !watches {
            let awaits_only_the_dark = self.findings.awaits_only_the_dark && is_awaited(context);
            self.findings = Findings { awaits_only_the_dark, ..Findings::default() };
            if !context.shared.authority.is_gateway() {
                return;
            }
        }
        let alone = attendance(context.replica.sets().latest(ledger), |validator| Some(*validator) == me);
        self.findings.needs_others = alone.spare_weight < 0;
        let strangers = self.heard.iter().filter(|(_, answer)| !answer.presence.knows_caller).map(|(from, _)| *from);
        self.findings.is_unknown = self.hearsay.is_unknown(strangers, &heeded(context));

        let of_leader = self.heard.get(&leader).map(|answer| &answer.presence);
        let quorate = of_leader.and_then(|presence| presence.attendance).filter(|counted| counted.spare_weight >= 0);
        if let Some(counted) = quorate.filter(|_| watches) {
            (self.findings.attendance, self.findings.is_out_of_reach) = (Some((ledger, counted)), false);
        }
        self.doubts.quorum_ms = quorate.is_none().then(|| self.doubts.quorum_ms.unwrap_or(now_ms));
        let mut others = self.heard.iter().filter(|(peer, _)| Some(**peer) != me);
        self.doubts.clock = others.any(|(_, answer)| answer.differs_from(0) != self.findings.clock_error_ms.is_some());

        // A leader needs another's clock, and a silent one mustn't make this process think that it is cut off.
        let others: Vec<_> = members(context).filter(|member| ![me, Some(leader)].contains(&Some(*member))).collect();
        let asked = || others.iter().cycle().skip(self.watch_turn % others.len().max(1)).copied();
        let has_answered = |peer: Identity| self.heard.contains_key(&peer);
        let (count, step) = match Some(leader) == me {
            _ if self.hearsay.wants_second_opinions(now_ms) => (others.len(), 0),
            true if asked().next().is_none_or(has_answered) => (1, 0),
            false if has_answered(leader) => (0, 0),
            _ => (LEADERS_PER_LEDGER, LEADERS_PER_LEDGER),
        };
        let called = asked().skip(step).take(count).chain([leader]).collect();
        self.watch_turn += step;
        self.call(called, Vec::new(), context);
        // When all are starved, all doubt, and each validator would call every other again and again.
        // Nobody calls a gateway, and its readiness rests on its last roll call.
        let gap = Duration::from_millis(DOUBTFUL_ROLL_GAP_MS);
        let gap = if context.shared.authority.is_gateway() { gap } else { context.replica.slowed(gap) };
        let last_roll_ms = self.round.as_ref().map(|round| round.begun_ms);
        let seeks_the_dark = is_awaited(context) && last_roll_ms.is_none_or(|ms| now_ms >= ms + DOUBTFUL_ROLL_GAP_MS);
        if seeks_the_dark || (watches && self.doubts.is_roll_due(now_ms, last_roll_ms, gap.as_millis() as u64)) {
            self.roll(context);
        }
    }
}
