//! Which of a retired set's words still count: those on blocks that lead to its ledger's recorded handover.
//!
//! The keys of a set that has handed over may be in anybody's hands, and could sign another past for a replica that is
//! behind. Hashes can't be forged, so such a replica first fetches the headers from the handover downward. It needs only
//! the newest handover for that, and no older set.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{Hash, Header, Height, Identity, LedgerId, SetId};

use crate::Message;
use crate::context::Context;
use crate::durations::HEADERS_TIMEOUT;
use crate::outbox::Outbox;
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
    /// The peer whose last answer helped.
    helper: Option<Identity>,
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

    pub fn on_timer(&mut self, cx: &Context, tree: &Tree, outbox: &mut Outbox) {
        let (now, root) = (cx.now.monotonic, tree.root().height());
        let is_ahead = |id: SetId| cx.sets().handover(id).is_some_and(|handover| handover.header.draft.height > root);
        self.traces.retain(|_, trace| trace.handover.is_some_and(is_ahead));
        for (&ledger, trace) in &mut self.traces {
            trace.next.take_if(|&mut (_, height)| height <= root || trace.blocks.len() >= TRACED_MAX);
            let due = trace.wanted && trace.asked.is_none_or(|(_, until)| now >= until);
            if let Some((block, height)) = trace.next.filter(|_| due) {
                let peer = trace.helper.take().unwrap_or_else(|| trace.next_peer(cx, ledger));
                (trace.wanted, trace.asked) = (false, Some((peer, now + HEADERS_TIMEOUT)));
                outbox.send([peer], Message::FetchHeaders { ledger, block, height });
            }
        }
    }

    /// Headers prove themselves, but only an answer is worth hashing.
    pub fn on_headers(&mut self, from: Identity, ledger: LedgerId, headers: &[Header]) {
        let Some(trace) = self.traces.get_mut(&ledger).filter(|t| t.asked.is_some_and(|(peer, _)| peer == from)) else {
            return;
        };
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

    /// Those who stayed through the handover are likeliest to have the past, then those who left.
    fn next_peer(&mut self, cx: &Context, ledger: LedgerId) -> Identity {
        let (new, me) = (cx.sets().latest(ledger), usize::from(cx.me.0[0]));
        let old = &cx.sets().get(new.id.previous()).unwrap_or_else(|| new.clone());
        self.turn += 1;
        let members = &[new, old][self.turn % 2].validators;
        members[(self.turn / 2 + me) % members.len()].card.identity
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{A, Forest, context, handover_to, set};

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
}
