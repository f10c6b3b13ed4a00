//! How the sides of an opened partition come to know of each other.
//!
//! A validator begins its own side on its base chain's word, and needs nobody else's. To prove it to others, the set signs
//! the opening: a collector in each region adds up the votes, and shows the sum to that region's validators of every
//! member. From then on it travels like any handover. Whoever can't check one first fetches that ledger's base handovers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Committee, Handover, Identity, LedgerId, Quorum, SetId, Share, Signers, Vote};

use crate::Message;
use crate::context::Context;
use crate::lineage_gaps::Pursuit;
use crate::membership;
use crate::outbox::Outbox;
use crate::placement::Placement;

/// What may wait for a partner's opening, of one sender and of all.
const EARLY_BYTES_MAX: [usize; 2] = [64 << 10, 256 << 10];
const ASKERS_MAX: usize = 64;
/// Questions about a member that hasn't opened come this many doublings of the timeout apart at most.
const DOUBLINGS_MAX: u32 = 4;

#[derive(Default)]
pub(crate) struct Openings {
    /// The votes on this validator's own unsigned openings, by seat. A bad one is `None`.
    shares: BTreeMap<LedgerId, BTreeMap<usize, Option<Share>>>,
    /// Messages that have overtaken an opening, each with its size.
    early: Vec<(Identity, Message, usize)>,
    /// Questions about openings that can't be proved here yet.
    askers: BTreeMap<(Identity, LedgerId), SetId>,
    attempts: u32,
    next_at: Duration,
    pursuit: Pursuit,
}

fn unsigned(cx: &Context) -> impl Iterator<Item = &Arc<Handover>> {
    cx.ledgers().iter().filter_map(|&ledger| cx.sets().opening(ledger)).filter(|own| own.is_unsigned_opening())
}

/// Whether some opening is unknown or unsigned here.
pub(crate) fn are_incomplete(cx: &Context) -> bool {
    let is_lacking = |&ledger: &LedgerId| cx.sets().opening(ledger).is_none_or(|own| own.is_unsigned_opening());
    cx.config.partition.is_opened() && cx.ledgers().iter().any(is_lacking)
}

fn signers_of(cx: &Context, opening: &Handover) -> Arc<Placement> {
    let ids = [opening.set.id];
    cx.members.placement_of(&ids).cloned().unwrap_or_else(|| membership::place(cx.sets(), &ids))
}

impl Openings {
    /// A side has begun, so the others may be about to.
    pub fn hasten(&mut self) {
        (self.attempts, self.next_at) = (0, Duration::ZERO);
    }

    pub fn deadline(&self, cx: &Context) -> Option<Duration> {
        are_incomplete(cx).then_some(self.next_at).into_iter().chain(self.pursuit.deadline()).min()
    }

    /// Repeats this validator's votes, and asks the validators of each member that is still dark.
    pub fn on_tick(&mut self, cx: &Context, outbox: &mut Outbox, patience: Duration) {
        self.askers.retain(|&(asker, _), known| !answer(cx, outbox, asker, *known));
        self.pursuit.on_tick(cx, outbox, patience);
        if !are_incomplete(cx) || cx.now.monotonic < self.next_at {
            return;
        }
        let (network, attempt) = (&cx.config.network, self.attempts as usize);
        for opening in unsigned(cx) {
            let (signers, statement) = (signers_of(cx, opening), opening.decision.statement.clone());
            if opening.set.weight_of(&cx.me) > 0 {
                let share = cx.config.secret.share(network.scheme(), &statement.digest(network, cx.config.partition));
                // Twice as many each time, so that a correct one is soon among them.
                let firsts = signers.regions.iter().flat_map(|region| region.members.iter().take(1 << attempt.min(10)));
                outbox.send(firsts.copied(), Message::OpeningVote(Vote::new(statement, share)));
            }
        }
        for &ledger in cx.ledgers() {
            let own = cx.sets().opening(ledger);
            if own.is_none_or(|own| own.is_unsigned_opening() && attempt > 0) {
                let present = cx.config.history.lineages.latest(network, ledger);
                // If they are all newcomers, only those whom they have replaced have the signatures.
                let last = own.and_then(|_| cx.sets().get(cx.sets().latest(ledger).id.previous()));
                let sets = [Some(&present), last.as_ref(), own.map(|own| &own.set)].into_iter().flatten();
                let asked = sets.map(|set| {
                    set.validators[(attempt + usize::from(cx.me.0[0])) % set.validators.len()].card.identity
                });
                outbox.send(BTreeSet::from_iter(asked), Message::FetchOpening(present.id));
            }
        }
        // The patience of one slow moment must not be multiplied into minutes.
        let longest = patience.max(cx.config.timing.timeout * (1 << DOUBLINGS_MAX));
        self.next_at = cx.now.monotonic + longest.min(patience * (1 << self.attempts.min(DOUBLINGS_MAX + 1)) / 2);
        self.attempts = self.attempts.saturating_add(1);
    }

    /// Returns the signed opening, if this vote completes it. It is then on its way to the others.
    pub fn on_vote(
        &mut self,
        cx: &Context,
        outbox: &mut Outbox,
        silent: &[Identity],
        from: Identity,
        vote: &Vote,
    ) -> Option<Arc<Handover>> {
        let ledger = vote.statement.ballot.sets.first()?.ledger;
        let opening = cx.sets().opening(ledger).filter(|own| own.decision.statement == vote.statement)?;
        let voters = cx.sets().committee(&[opening.set.id]).ok()?;
        let seat = voters.index_of(&from)?;
        if !opening.is_unsigned_opening() {
            outbox.send([from], Message::Handovers(vec![opening.clone()]));
            return None;
        }
        let shares = self.shares.entry(ledger).or_default();
        if shares.contains_key(&seat) {
            return None;
        }
        shares.insert(seat, Some(vote.share));
        let signed = Arc::new(Handover { decision: add_up(cx, &voters, vote, shares)?, ..Handover::clone(opening) });
        outbox.send(audience(cx, &signers_of(cx, opening), silent), Message::Handovers(vec![signed.clone()]));
        self.shares.remove(&ledger);
        Some(signed)
    }

    /// Anybody may ask who is no [stranger](crate::strangers), as for its handovers.
    pub fn on_fetch(&mut self, cx: &Context, outbox: &mut Outbox, from: Identity, known: SetId) {
        if !answer(cx, outbox, from, known) && cx.ledgers().contains(&known.ledger) && self.askers.len() < ASKERS_MAX {
            self.askers.insert((from, known.ledger), known);
        }
    }

    /// Keeps a copy of what would otherwise have to be sent again once the openings are here.
    pub fn keep_if_early(&mut self, cx: &Context, from: Identity, message: &Message) {
        let is_early = cx.members.lacks_a_side()
            && match message {
                Message::OpeningVote(vote) => {
                    vote.statement.ballot.ledgers().any(|ledger| cx.sets().opening(ledger).is_none())
                }
                Message::Proposal(proposal) => proposal.ballot.is_joint(),
                Message::Vote(vote, _) => vote.statement.ballot.sets.len() > 1,
                _ => false,
            };
        if is_early && cx.present_validators().any(|card| card.identity == from) {
            let bytes = borsh::object_length(message).unwrap_or(EARLY_BYTES_MAX[1]);
            let held = |all: bool| self.early.iter().filter(move |early| all || early.0 == from).map(|early| early.2);
            if [false, true].iter().zip(EARLY_BYTES_MAX).all(|(&all, most)| held(all).sum::<usize>() + bytes <= most) {
                self.early.push((from, message.clone(), bytes));
            }
        }
    }

    pub fn take_early(&mut self) -> impl Iterator<Item = (Identity, Message)> + use<> {
        std::mem::take(&mut self.early).into_iter().map(|(from, message, _)| (from, message))
    }
}

/// The quorum that the shares make, if any. Only when their sum is wrong is each checked, and the bad ones are struck out.
fn add_up(
    cx: &Context,
    voters: &Committee,
    vote: &Vote,
    shares: &mut BTreeMap<usize, Option<Share>>,
) -> Option<Quorum> {
    let (network, statement) = (&cx.config.network, &vote.statement);
    let digest = statement.digest(network, cx.config.partition);
    let sum = |shares: &[(usize, Share)]| {
        let mut signers = Signers::none(voters.members().len());
        shares.iter().for_each(|&(seat, _)| signers.insert(seat));
        let signature = network.scheme().aggregate(shares.iter().map(|(_, share)| share))?;
        voters.signed(&signers, &digest, &signature).then(|| Quorum::new(statement.clone(), signers, signature))
    };
    let quorate = |shares: &BTreeMap<usize, Option<Share>>| {
        let good = Vec::from_iter(shares.iter().filter_map(|(&seat, share)| Some((seat, (*share)?))));
        (!voters.quorate(good.iter().map(|&(seat, _)| seat)).is_empty()).then_some(good)
    };
    sum(&quorate(shares)?).or_else(|| {
        shares.iter_mut().for_each(|(&seat, share)| _ = share.take_if(|share| sum(&[(seat, *share)]).is_none()));
        sum(&quorate(shares)?)
    })
}

/// The validators of all members in this collector's region, and in those that have no collector or a `silent` one.
fn audience(cx: &Context, signers: &Placement, silent: &[Identity]) -> Vec<Identity> {
    let own = signers.region_of(&cx.me);
    let is_served = |region: &str| {
        let rank = signers.regions.iter().position(|it| it.name == region);
        rank.is_none_or(|rank| Some(rank) == own || silent.contains(&signers.regions[rank].members[0]))
    };
    let cards = cx.present_validators().filter(|card| card.identity != cx.me && is_served(&card.region));
    cards.map(|card| card.identity).collect()
}

/// Sends the opening of a ledger, after as many of the base handovers between `known` and it as a message takes.
/// Returns whether it is signed here.
fn answer(cx: &Context, outbox: &mut Outbox, from: Identity, known: SetId) -> bool {
    let Some(opening) = cx.sets().opening(known.ledger).filter(|own| !own.is_unsigned_opening()) else { return false };
    let base = cx.config.history.lineages.of(&cx.config.network, known.ledger);
    let lacking = opening.set.id.epoch.saturating_sub(known.epoch) as usize;
    let page = membership::page(&base, &[known], lacking.min(membership::HANDOVERS_PER_MESSAGE_MAX - 1));
    // With nothing to bring the asker nearer, the opening alone would only have it ask again.
    if lacking == 0 || !page.is_empty() {
        let handovers = page.into_iter().map(|step| step.handover).chain([opening.clone()]);
        outbox.send([from], Message::Handovers(handovers.collect()));
    }
    true
}

/// Takes a handover of a member's base chain, or asks for those that an opening needs. Returns whether it was either.
pub(crate) fn follow_lineage(
    cx: &Context,
    outbox: &mut Outbox,
    from: Identity,
    handover: &Arc<Handover>,
    may_ask: &mut bool,
) -> bool {
    let (network, lineages, ledger) = (&cx.config.network, &cx.config.history.lineages, handover.set.id.ledger);
    if !(cx.config.partition.is_opened() && cx.ledgers().contains(&ledger)) {
        return false;
    }
    let base = lineages.of(network, ledger);
    if handover.header.draft.partition == base.partition() {
        // A page that brings nothing would come again and again.
        let is_known = base.has_reached(handover.set.id);
        *may_ask = is_known || (cx.members.can_afford_in(&base, handover) && lineages.adopt(network, handover).is_ok());
        return true;
    }
    let question = match base.has_reached(handover.set.id) {
        _ if !handover.is_opening() => None,
        false => Some(Message::FetchOpening(base.latest(ledger).id)),
        true if cx.sets().opening(ledger).is_some() => None,
        true => lineages.next_toward(network, handover.set.id).map(|(next, _)| Message::FetchAncestors(next)),
    };
    let Some(question) = question else { return false };
    if std::mem::take(may_ask) {
        outbox.send([from], question);
    }
    true
}

#[cfg(test)]
mod tests {
    use chimera_types::{Network, PartitionId};

    use super::*;
    use crate::fakes;
    use crate::testing::{A, B, NETWORK, context, secret};

    #[test]
    fn a_slow_moment_does_not_put_the_next_question_for_an_opening_off_by_minutes() {
        let mut genesis = NETWORK.genesis().clone();
        genesis.partitions.pop();
        let (network, id) = (Network::with_scheme(genesis, NETWORK.scheme()).unwrap(), PartitionId::opened(&[A, B], 0));
        let mut cx = Context::new(fakes::config(&network, id.unwrap(), secret(9), "here"), context(9).now);
        let mut openings = Openings::default();
        let pauses = [1, 1, 1, 1, 1, 1, 20, 40].map(|slowness| {
            openings.on_tick(&cx, &mut Outbox::default(), cx.config.timing.timeout * slowness);
            let next = openings.deadline(&cx).unwrap();
            (next - std::mem::replace(&mut cx.now.monotonic, next)).as_millis()
        });
        assert_eq!(pauses, [250, 500, 1_000, 2_000, 4_000, 8_000, 10_000, 20_000]);
    }
}
