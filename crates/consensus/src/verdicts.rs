//! Finds the decisions that would end a joint block's being pending.
//!
//! When a ledger goes dark, its last decision may have reached a single replica, which then shows as booked what all
//! others show as pending. Nothing tells that replica that they lack it, so they ask. Asking everyone would take a
//! connection between every two replicas. So they ask a few *collectors*, which ask every validator, and validators ask
//! their followers. A question stays open, so that an answer comes all the way back at once.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Draft, Height, Identity, LedgerId, Quorum};

use crate::Message;
use crate::context::Context;
use crate::durations::{VERDICT_QUESTION_DELAY, VERDICT_QUESTION_INTERVAL, VERDICT_QUESTION_LIFETIME};
use crate::outbox::Outbox;

/// The leaders of this many of each ledger's next solo rounds collect. Those of a ledger that isn't dark are up.
const COLLECTING_ROUNDS: u32 = 2;

/// What this replica knows of one ledger.
pub(crate) struct Known<'a> {
    pub ledger: LedgerId,
    pub view: (u32, u32),
    pub decided: Height,
    pub decision: Option<&'a Quorum>,
}

#[derive(Default)]
pub(crate) struct Verdicts {
    /// The highest joint block that any ledger has decided.
    highest: Height,
    ask_at: Option<Duration>,
    /// Above which height each peer wants a ledger's decision, and until when.
    questions: BTreeMap<(LedgerId, Identity), (Height, Duration)>,
}

impl Verdicts {
    pub fn on_decided(&mut self, draft: &Draft) {
        self.highest = self.highest.max(if draft.links.len() > 1 { draft.height } else { 0 });
    }

    pub fn on_question(&mut self, cx: &Context, from: Identity, ledger: LedgerId, above: Height) {
        if cx.ledgers().contains(&ledger) {
            self.questions.insert((ledger, from), (above, cx.now.monotonic + VERDICT_QUESTION_LIFETIME));
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.ask_at
    }

    /// Answers what can be answered, and asks for what is missing.
    pub fn on_tick<'a>(
        &mut self,
        cx: &Context,
        outbox: &mut Outbox,
        ledgers: impl Iterator<Item = Known<'a>> + Clone,
        subscribers: impl Iterator<Item = Identity>,
        slowdown: u32,
    ) {
        let now = cx.now.monotonic;
        self.questions.retain(|_, (_, until)| now < *until);
        for (ledger, decision) in ledgers.clone().filter_map(|known| Some((known.ledger, known.decision?))) {
            let answered = |&(of, _): &_, &mut (above, _): &mut _| of == ledger && above < decision.statement.height;
            let to: Vec<_> = self.questions.extract_if(.., answered).map(|((_, peer), _)| peer).collect();
            if !to.is_empty() {
                outbox.send(to, Message::Quorum(decision.clone()));
            }
        }
        let height = |known: &Known| known.decision.map_or(0, |quorum| quorum.statement.height).max(known.decided);
        let mut missing = ledgers.clone().filter(|known| height(known) < self.highest).peekable();
        self.ask_at = missing.peek().map(|_| self.ask_at.unwrap_or(now + VERDICT_QUESTION_DELAY * slowdown));
        if self.ask_at.is_none_or(|at| now < at) {
            return;
        }
        self.ask_at = Some(now + VERDICT_QUESTION_INTERVAL * slowdown);
        let mut to: Vec<_> = ledgers.flat_map(|known| collectors(cx, known.ledger, known.view)).collect();
        if to.contains(&cx.me) {
            to.extend(cx.members.everyone().members());
        }
        to.extend(subscribers);
        to.retain(|peer| *peer != cx.me);
        missing.for_each(|known| {
            outbox.send(to.clone(), Message::AskVerdict { ledger: known.ledger, above: height(&known) })
        });
    }
}

fn collectors(cx: &Context, ledger: LedgerId, (term, round): (u32, u32)) -> impl Iterator<Item = Identity> {
    let rounds = (0..COLLECTING_ROUNDS).map(move |step| round.max(1).saturating_add(step));
    rounds.map(move |round| cx.members.leader(&cx.members.ballot_at(ledger, (term, round))))
}

#[cfg(test)]
mod tests {
    use super::*;
    use chimera_types::{Kind, Statement};

    use crate::testing::{A, B, Forest, context, one_b, peer, quorum};

    fn tick(verdicts: &mut Verdicts, cx: &Context, decision: Option<&Quorum>) -> Vec<(Identity, Message)> {
        let known = [(A, 1, None), (B, 0, decision)];
        let known = known.iter().map(|&(ledger, decided, decision)| Known { ledger, view: (0, 0), decided, decision });
        let mut outbox = Outbox::default();
        verdicts.on_tick(cx, &mut outbox, known, std::iter::empty(), 1);
        outbox.take_messages()
    }

    #[test]
    fn a_missing_decision_is_asked_for_after_a_moment_and_passed_on_once_it_is_here() {
        let (mut verdicts, mut cx, mut forest) = (Verdicts::default(), context(9), Forest::new());
        let block = forest.joint(forest.root(), 0);
        verdicts.on_decided(forest.node(block).draft());
        verdicts.on_question(&cx, peer(10), B, 0);
        assert_eq!(tick(&mut verdicts, &cx, None), []);

        cx.now.monotonic += VERDICT_QUESTION_DELAY;
        let asked = tick(&mut verdicts, &cx, None);
        assert_eq!(asked.len(), 2 * COLLECTING_ROUNDS as usize);
        assert!(asked.iter().all(|(_, message)| *message == Message::AskVerdict { ledger: B, above: 0 }));

        let decision = quorum(Statement { kind: Kind::TwoA, ..one_b(1, block) }, 4..8);
        assert_eq!(tick(&mut verdicts, &cx, Some(&decision)), [(peer(10), Message::Quorum(decision))]);
        assert_eq!(verdicts.deadline(), None);
    }
}
