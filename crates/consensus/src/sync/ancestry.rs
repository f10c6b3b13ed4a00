//! Which of a retired set's words still count: those on blocks that lead to its ledger's recorded handover.
//!
//! The keys of a set that has handed over may be in anybody's hands, and could sign another past for a replica that is
//! behind. Hashes can't be forged, so such a replica first fetches the headers from the handover downward. It needs only
//! the newest handover for that, and no older set.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{Hash, Header, Height, Identity, LedgerId, SetId};

use super::Inquiry;
use crate::Message;
use crate::context::Context;
use crate::durations::{HEADERS_TIMEOUT, SOURCE_TURN};
use crate::outbox::Outbox;
use crate::peers::FailureDetector;
use crate::safety::tree::Tree;

pub(crate) const HEADERS_PER_MESSAGE_MAX: usize = 2_048;
/// More than the log of a correct ledger ever holds. A Byzantine one can make up a chain of any length.
const TRACED_MAX: usize = 1 << 20;

/// How far one ledger's chain has been followed down from a handover.
#[derive(Default)]
struct Trace {
    handover: Option<SetId>,
    blocks: BTreeSet<Hash>,
    /// The lowest of them, whose header is still missing, and a height that it doesn't exceed.
    next: Option<(Hash, Height)>,
    /// Something was refused for want of the trace, since the last question.
    wanted: bool,
    asked: Option<(Identity, Duration)>,
    inquiry: Inquiry,
    /// The peer whose last answer helped, and when the next is asked all the same. It may send one header at a time.
    helper: Option<Identity>,
    turn_ends_at: Duration,
    turn: usize,
}

#[derive(Default)]
pub(crate) struct Ancestry {
    traces: BTreeMap<LedgerId, Trace>,
}

impl Ancestry {
    /// Whether the word of `set` on a block counts. If that can't be told yet, the missing headers will be fetched.
    pub fn trusts(&mut self, cx: &Context, tree: &Tree, set: SetId, block: &Hash) -> bool {
        let Some(handover) = cx.sets().last_handover(set.ledger).filter(|handover| handover.set.id > set) else {
            return true;
        };
        let (last, height) = (handover.header.hash(), handover.header.draft.height);
        if *block == last || tree.contains(&last) || height <= tree.root().height() {
            return *block == last || tree.extends(set.ledger, &last, block);
        }
        let trace = self.traces.entry(set.ledger).or_default();
        if trace.handover.replace(handover.set.id) != Some(handover.set.id) {
            (trace.next, trace.asked) = (Some((last, height)), None);
            trace.extend(set.ledger, &handover.header);
        }
        let traced = trace.blocks.contains(block);
        trace.wanted |= !traced;
        traced
    }

    /// Takes a plan's word for the last block that is left on the way to the handover which brought in `set`.
    pub fn trace_from(&mut self, set: SetId, block: Hash, height: Height) {
        let trace = self.traces.entry(set.ledger).or_default();
        if trace.blocks.insert(block) {
            (trace.handover, trace.next, trace.asked) = (Some(set), Some((block, height)), None);
        }
    }

    /// A validator needs the word of one of its own ledgers, and a follower that of any one. Were more needed, a
    /// Byzantine partner could void every snapshot with a handover that leads nowhere and names this validator.
    pub fn trusts_snapshot(&mut self, cx: &Context, tree: &Tree, header: &Header) -> bool {
        let (block, sets) = (header.hash(), header.draft.sets());
        let known = sets.iter().filter(|set| cx.ledgers().contains(&set.ledger));
        let trusted: Vec<_> = known.filter(|&&set| self.trusts(cx, tree, set, &block)).map(|set| set.ledger).collect();
        trusted.iter().any(|ledger| cx.mine().is_empty() || cx.mine().contains(ledger))
    }

    /// This validator's ledgers whose sets at a snapshot it can't vouch for.
    pub fn doubted(&mut self, cx: &Context, tree: &Tree, header: &Header) -> Vec<LedgerId> {
        let (block, own) =
            (header.hash(), header.draft.sets().into_iter().filter(|set| cx.mine().contains(&set.ledger)));
        own.filter(|&set| !self.trusts(cx, tree, set, &block)).map(|set| set.ledger).collect()
    }

    pub fn deadline(&self) -> Option<Duration> {
        let waiting = self.traces.values().filter(|trace| trace.wanted && trace.next.is_some());
        waiting.map(|trace| trace.asked.map_or(Duration::ZERO, |(_, until)| until)).min()
    }

    pub fn on_timer(&mut self, cx: &Context, tree: &Tree, detector: &FailureDetector, outbox: &mut Outbox) {
        let (now, root) = (cx.now.monotonic, tree.root().height());
        let is_ahead = |id: SetId| cx.sets().handover(id).is_some_and(|handover| handover.header.draft.height > root);
        self.traces.retain(|_, trace| trace.handover.is_some_and(is_ahead));
        for (&ledger, trace) in &mut self.traces {
            trace.next.take_if(|&mut (_, height)| height <= root || trace.blocks.len() >= TRACED_MAX);
            trace.asked.iter_mut().for_each(|(_, until)| trace.inquiry.prolong(detector, now, until));
            let due = trace.wanted && trace.asked.is_none_or(|(_, until)| now >= until);
            if let Some((block, height)) = trace.next.filter(|_| due) {
                let helper = trace.helper.take().filter(|_| now < trace.turn_ends_at);
                let peer = helper.unwrap_or_else(|| trace.next_peer(cx, ledger));
                let until = trace.inquiry.ask(detector, peer, now, HEADERS_TIMEOUT);
                (trace.wanted, trace.asked) = (false, Some((peer, until)));
                outbox.send([peer], Inquiry::probe(now));
                outbox.send([peer], Message::FetchHeaders { ledger, block, height });
            }
        }
    }

    /// Headers prove themselves, but only an answer is worth hashing.
    pub fn on_headers(&mut self, from: Identity, ledger: LedgerId, headers: &[Header], now: Duration) {
        let Some(trace) = self.traces.get_mut(&ledger) else { return };
        if !trace.inquiry.on_answer(&from, now, trace.asked.as_mut().map(|(_, until)| until)) {
            return;
        }
        let linked = headers.iter().take(HEADERS_PER_MESSAGE_MAX).take_while(|header| trace.extend(ledger, header));
        if linked.count() > 0 {
            (trace.wanted, trace.asked, trace.helper) = (true, None, Some(from));
        }
    }
}

impl Trace {
    /// Returns whether this was the missing header.
    fn extend(&mut self, ledger: LedgerId, header: &Header) -> bool {
        let is_next = header.is_small() && self.next.is_some_and(|(block, _)| block == header.hash());
        let Some(link) = header.draft.link(ledger).filter(|_| is_next) else { return false };
        self.blocks.insert(link.parent);
        self.next = Some((link.parent, header.draft.height.saturating_sub(1)));
        true
    }

    /// Those who stayed through the handover are likeliest to have the past, then those who left. Every third turn is a
    /// partner's, who alone has it if the ledger has lost its disks.
    fn next_peer(&mut self, cx: &Context, ledger: LedgerId) -> Identity {
        let (new, me) = (cx.sets().latest(ledger), usize::from(cx.me.0[0]));
        let old = &cx.sets().get(new.id.previous()).unwrap_or_else(|| new.clone());
        (self.turn, self.turn_ends_at) = (self.turn + 1, cx.now.monotonic + SOURCE_TURN[0]);
        let partners = cx.ledgers().iter().filter(|&&other| other != ledger);
        let partners = Vec::from_iter(partners.flat_map(|&other| &cx.sets().latest(other).validators));
        let mut groups = vec![Vec::from_iter(&old.validators), Vec::from_iter(&new.validators), partners];
        groups.retain(|group| !group.is_empty());
        let members = &groups[(self.turn - 1) % groups.len()];
        members[(self.turn / groups.len() + me) % members.len()].card.identity
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::testing::{A, Forest, context, handover_at, handover_to, set};

    #[test]
    fn a_retired_set_is_trusted_only_on_blocks_that_lead_to_its_handover() {
        let (mut ancestry, mut cx, forest) = (Ancestry::default(), context(1), Forest::new());
        let (handover, elsewhere) = (handover_to(set(A, 1, 1..5)), Hash([7; 32]));
        let (old, new) = (handover.set.id.previous(), handover.set.id);
        assert!(ancestry.trusts(&cx, &forest.tree, old, &elsewhere));
        assert!(cx.members.adopt(&handover));
        let mut trusts = |set, block| ancestry.trusts(&cx, &forest.tree, set, &block);
        assert!(trusts(old, handover.header.hash()) && trusts(old, forest.root()) && trusts(new, elsewhere));
        assert!(!trusts(old, elsewhere));
    }

    /// Each answer has one header, and comes after a `delay`. Returns how many peers were asked, and headers taken, in 6 s.
    fn trace(delay: Duration) -> (usize, usize) {
        let (mut ancestry, mut cx, mut forest) = (Ancestry::default(), context(7), Forest::new());
        let (tree, detector) = (Forest::new().tree, FailureDetector::default());
        let top = (0..100).fold(forest.root(), |parent, _| forest.joint(parent, 0));
        let handover = handover_at(forest.node(top).block.header.clone(), set(A, 1, 1..5));
        assert!(cx.members.adopt(&handover));
        let (mut asked, mut answers) = (BTreeSet::new(), VecDeque::new());
        for _ in 0..60 {
            let mut outbox = Outbox::default();
            ancestry.trusts(&cx, &tree, handover.set.id.previous(), &Hash::ZERO);
            ancestry.on_timer(&cx, &tree, &detector, &mut outbox);
            if let Some((peer, Message::FetchHeaders { block, .. })) = outbox.take_messages().pop() {
                asked.insert(peer);
                answers.push_back((cx.now.monotonic + delay, peer, forest.node(block).block.header.clone()));
            }
            cx.now.monotonic += Duration::from_millis(100);
            while let Some((now, peer, header)) = answers.pop_front_if(|(at, ..)| *at <= cx.now.monotonic) {
                ancestry.on_headers(peer, A, &[header], now);
            }
        }
        (asked.len(), ancestry.traces[&A].blocks.len() - 1)
    }

    #[test]
    fn a_peer_that_sends_one_header_at_a_time_is_not_the_only_one_asked() {
        assert!(trace(HEADERS_TIMEOUT * 4 / 5).0 > 1);
    }

    #[test]
    fn a_partners_validators_are_asked_too() {
        let (mut trace, cx) = (Trace::default(), context(1));
        let asked = BTreeSet::from_iter((0..24).map(|_| trace.next_peer(&cx, A)));
        assert_eq!(asked.len(), 8);
    }

    #[test]
    fn headers_count_though_they_come_late() {
        assert!(trace(2 * HEADERS_TIMEOUT).1 >= 3);
    }
}
