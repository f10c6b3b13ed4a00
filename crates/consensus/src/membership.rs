//! Who validates, who leads, and whether a ledger has signed two validator sets under one number.
//!
//! A quorum's signers are places in the union of its ballot's sets, so replicas that took different sets can't read each
//! other's joint quorums. Statuses show that two lines of handovers differ, and the peers compare them downward until
//! one holds a *rival*: a second handover by the same old set. From then on each joint quorum travels with the sets that make
//! it readable, and no joint ballot gets a vote while a validator of another ledger is on the other line.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_types::{Ballot, Handover, Hash, Identity, LedgerId, Quorum, SetId, Sets, Step, ValidatorSet};

use crate::leaps::Leaps;
use crate::lines::Lines;
use crate::outbox::{NOBODY, Outbox};
use crate::placement::Placement;
use crate::wal::Survey;
use crate::{Config, History, Message, Record, SideStatus};

/// How many cards one message can have checked. A larger set takes several, which the sender's repeats bring.
const CARDS_PER_MESSAGE_MAX: usize = 100;
/// Decoding this many keys of an enclosed set costs as much as checking one card.
const KEYS_PER_CARD: usize = 8;
/// Of those that the receiver must verify on its partition's thread.
pub(crate) const HANDOVERS_PER_MESSAGE_MAX: usize = 8;
const STEPS_PER_MESSAGE_MAX: usize = 64;
/// A message takes no further handover once it has this size, since an unknown peer's frames must be small.
const HANDOVER_BYTES_FULL: usize = 128 << 10;

/// Who leads a term's joint ballot in place of its own leader.
#[derive(Clone, Copy)]
pub(crate) struct Loan {
    pub term: u32,
    pub captain: Identity,
}

pub(crate) struct Membership {
    me: Identity,
    sets: Sets,
    latest_ids: Vec<SetId>,
    /// The proof against each ledger that has signed two sets under one number.
    rivals: BTreeMap<LedgerId, Arc<Handover>>,
    lines: Lines,
    leaps: Leaps,
    mine: Vec<LedgerId>,
    /// This replica is in one of the sets that it has had in memory.
    has_served: bool,
    /// The validators of each ledger's latest set, and of the one before.
    validators: BTreeSet<Identity>,
    /// For each ledger's latest set alone, and for all of them together.
    placements: BTreeMap<Vec<SetId>, Arc<Placement>>,
    everyone: Arc<Placement>,
    loan: Option<Loan>,
    /// How many more cards the message in hand can have checked.
    cards_left: Cell<usize>,
}

pub(crate) fn page(sets: &Sets, after: &[SetId], count: usize) -> Vec<Step> {
    fitting(sets.following(after).take(count))
}

/// The first of these, as far as one message holds them.
pub(crate) fn fitting(steps: impl Iterator<Item = Step>) -> Vec<Step> {
    let mut bytes = 0;
    let fits = |step: &Step| {
        let room = bytes < HANDOVER_BYTES_FULL;
        bytes += borsh::object_length(step).unwrap_or(HANDOVER_BYTES_FULL);
        room
    };
    steps.take_while(fits).collect()
}

pub(crate) fn place(sets: &Sets, ids: &[SetId]) -> Arc<Placement> {
    let committee = sets.committee(ids).expect("the latest sets are known");
    Arc::new(Placement::new(sets.network(), sets.partition(), committee))
}

impl Membership {
    pub fn new(config: &Config) -> Membership {
        let History { store, tail, lineages, .. } = &config.history;
        let sets = Sets::new(config.network.clone(), config.partition)
            .with_store(store.clone(), *tail)
            .with_lineages(lineages);
        Membership::of(config.secret.identity(), sets, BTreeMap::new())
    }

    fn of(me: Identity, sets: Sets, rivals: BTreeMap<LedgerId, Arc<Handover>>) -> Membership {
        let ids = sets.latest_ids();
        let mine = sets.ledgers().iter().copied().filter(|&ledger| sets.latest(ledger).weight_of(&me) > 0).collect();
        let recent: Vec<_> = ids.iter().flat_map(|&id| [id, id.previous()]).filter_map(|id| sets.get(id)).collect();
        let validators = recent.iter().flat_map(|set| &set.validators).map(|v| v.card.identity).collect();
        let known = |&ledger| sets.in_memory(ledger).map(|step| &step.handover.set).chain([sets.first(ledger)]);
        let has_served = sets.ledgers().iter().flat_map(known).any(|set| set.weight_of(&me) > 0);
        let everyone = place(&sets, &ids);
        let alone = ids.iter().filter(|_| ids.len() > 1).map(|&id| (vec![id], place(&sets, &[id])));
        let placements = alone.chain([(ids.clone(), everyone.clone())]).collect();
        Membership {
            me,
            sets,
            latest_ids: ids,
            rivals,
            lines: Lines::default(),
            leaps: Leaps::default(),
            mine,
            has_served,
            validators,
            placements,
            everyone,
            loan: None,
            cards_left: CARDS_PER_MESSAGE_MAX.into(),
        }
    }

    /// Takes what a log has recorded, and the checkpoint beyond that. A handover that doesn't follow comes again from a peer.
    pub fn restore(&mut self, survey: &Survey, History { checkpoint, has_joined, .. }: &History) {
        let mut sets = self.sets.clone();
        survey.steps.iter().for_each(|step| sets.trust(step.clone()));
        survey.handovers.iter().for_each(|handover| _ = sets.adopt(handover));
        // Unless the log has forgotten sets, a key that is in none of them is a newcomer's.
        let has_forgotten = |&ledger: &LedgerId| {
            sets.in_memory(ledger).count()
                < sets.latest(ledger).id.epoch.saturating_sub(sets.first(ledger).id.epoch) as usize
        };
        let may_have_served = *has_joined && sets.ledgers().iter().any(has_forgotten);
        sets.skip_to(checkpoint);
        *self = Membership::of(self.me, sets, survey.rivals.clone());
        self.has_served |= may_have_served;
    }

    /// What a log must have so that its earlier records can go.
    pub fn records(&self) -> Vec<Record> {
        let steps = self.sets.tail(usize::MAX).into_iter().map(Record::Step);
        steps.chain(self.rivals.values().cloned().map(Record::Rival)).collect()
    }

    /// Moves a ledger to its next set. Returns whether the handover was valid and new.
    pub fn adopt(&mut self, handover: &Arc<Handover>) -> bool {
        let adopted = self.sets.adopt(handover) == Ok(true);
        if adopted {
            self.on_new_sets();
            self.note_leaps_from(handover.set.id.previous());
        }
        adopted
    }

    /// See [`Sets::begin`].
    pub fn begin(&mut self, set: Arc<ValidatorSet>) -> bool {
        let is_news = self.sets.begin(set);
        if is_news {
            self.on_new_sets();
        }
        is_news
    }

    /// Whether some member's opening is unknown.
    pub fn lacks_a_side(&self) -> bool {
        self.latest_ids.iter().any(|id| id.is_unknown())
    }

    fn on_new_sets(&mut self) {
        let next = Membership::of(self.me, self.sets.clone(), std::mem::take(&mut self.rivals));
        *self = Membership {
            cards_left: self.cards_left.clone(),
            has_served: self.has_served || next.has_served,
            lines: std::mem::take(&mut self.lines),
            leaps: std::mem::take(&mut self.leaps),
            // The new sets may have another captain.
            loan: self.loan.map(|loan| Loan { captain: NOBODY, ..loan }),
            ..next
        };
        self.lines.on_new_set(&self.sets, |peer| self.validators.contains(peer));
    }

    pub fn sets(&self) -> &Sets {
        &self.sets
    }

    pub fn mine(&self) -> &[LedgerId] {
        &self.mine
    }

    /// Whether `peer` is in a ledger's latest set, or the one before.
    pub fn is_validator(&self, peer: &Identity) -> bool {
        self.everyone.committee.index_of(peer).is_some() || self.validators.contains(peer)
    }

    /// Whether this replica was a validator of the partition, and is none now.
    pub fn has_left(&self) -> bool {
        self.has_served && self.mine.is_empty()
    }

    /// Whether the signers are a quorum of all the ballot's sets, even of one that has since handed over below that height.
    /// The other ledgers may still be locked on such a polka, or need such a snapshot.
    pub fn is_of_every_ledger(&self, quorum: &Quorum) -> bool {
        let sets = quorum.statement.ballot.sets.len();
        self.sets.signatories(quorum).is_ok_and(|voters| voters.quorate_in(quorum).len() == sets)
    }

    pub fn validator_count(&self) -> usize {
        self.validators.len()
    }

    /// The ballot at a view of one ledger, under the latest sets.
    pub fn ballot_at(&self, ledger: LedgerId, (term, round): (u32, u32)) -> Ballot {
        let sets = if round == 0 { self.latest_ids.clone() } else { vec![self.sets.latest(ledger).id] };
        Ballot { term, round, sets }
    }

    /// `None` unless these are one ledger's latest set, or every ledger's.
    pub fn placement_of(&self, sets: &[SetId]) -> Option<&Arc<Placement>> {
        self.placements.get(sets)
    }

    /// The placement for a ballot under the latest sets.
    pub fn placement(&self, ballot: &Ballot) -> &Arc<Placement> {
        &self.placements[&ballot.sets]
    }

    pub fn everyone(&self) -> &Arc<Placement> {
        &self.everyone
    }

    pub fn leader(&self, ballot: &Ballot) -> Identity {
        let view = (ballot.term, ballot.round);
        self.captain_at(view).unwrap_or_else(|| self.placement(ballot).leader(ballot.term, ballot.round))
    }

    fn captain_at(&self, view: (u32, u32)) -> Option<Identity> {
        self.loan.filter(|loan| view == (loan.term, 0)).map(|loan| loan.captain)
    }

    pub fn is_lent(&self, ballot: &Ballot) -> bool {
        self.captain_at((ballot.term, ballot.round)).is_some()
    }

    /// The term that is lent, or was last.
    pub fn lent_term(&self) -> Option<u32> {
        self.loan.map(|loan| loan.term)
    }

    pub fn set_loan(&mut self, loan: Option<Loan>) {
        self.loan = loan;
    }

    /// The leader of [`Membership::ballot_at`], without making the ballot.
    pub fn leader_at(&self, ledger: LedgerId, (term, round): (u32, u32)) -> Identity {
        let placement = if round == 0 { &self.everyone } else { &self.placements[&[self.sets.latest(ledger).id][..]] };
        self.captain_at((term, round)).unwrap_or_else(|| placement.leader(term, round))
    }

    /// Who leads the ballot that follows when this one's leader fails.
    pub fn successor(&self, ballot: &Ballot) -> Identity {
        self.placement(ballot).leader(ballot.term.saturating_add(1), ballot.round)
    }

    pub fn leaps(&self) -> &Leaps {
        &self.leaps
    }

    pub fn note_leaps_from(&mut self, set: SetId) {
        self.leaps.note_from(&self.sets, set);
    }

    pub fn lines(&self) -> &Lines {
        &self.lines
    }

    /// Whether all of this validator's ledgers have left its line, or for any other replica all of the partition's.
    pub fn is_deserted(&self) -> bool {
        let ledgers = if self.mine.is_empty() { self.sets.ledgers() } else { &self.mine };
        ledgers.iter().all(|&ledger| self.lines.is_deserted(&self.sets, ledger))
    }

    /// A peer says that it has come to a set by this line of handovers.
    pub fn note_line(&mut self, peer: Identity, set: SetId, line: Hash) {
        if self.is_validator(&peer) {
            self.lines.note(&self.sets, peer, set, line);
        }
    }

    /// A peer has begun a side with this opening.
    pub fn note_opening(&mut self, peer: Identity, opening: &Handover) {
        let ledger = opening.set.id.ledger;
        if self.is_validator(&peer) && self.sets.opening(ledger).is_some_and(|own| own.header != opening.header) {
            self.lines.note_difference(peer, ledger);
        }
    }

    pub fn has_rivals(&self) -> bool {
        !self.rivals.is_empty()
    }

    /// The present validators who have taken the other set of a partner with rivals. That partner's own are owed nothing.
    pub fn misled(&self) -> impl Iterator<Item = Identity> {
        self.rivals.keys().flat_map(move |&disputed| {
            let others = self.sets.ledgers().iter().filter(move |&&ledger| ledger != disputed);
            let validators = others.flat_map(|&ledger| &self.sets.latest(ledger).validators);
            validators.map(|v| v.card.identity).filter(move |&validator| self.lines.differs(validator, disputed))
        })
    }

    /// Whether joint blocks would leave some validator unable to commit or prune.
    pub fn is_split(&self) -> bool {
        self.misled().next().is_some()
    }

    pub fn undisputed(&self) -> impl Iterator<Item = LedgerId> {
        self.sets.ledgers().iter().copied().filter(|&ledger| !self.is_disputed(ledger))
    }

    pub fn is_disputed(&self, ledger: LedgerId) -> bool {
        self.rivals.contains_key(&ledger)
    }

    /// Keeps a handover for which [`Sets::is_rival`] holds. Returns whether it is the first against a partner.
    pub fn add_rival(&mut self, rival: &Arc<Handover>) -> bool {
        let first = self.sets.ledgers().len() > 1 && !self.is_disputed(rival.set.id.ledger);
        self.rivals.extend(first.then(|| (rival.set.id.ledger, rival.clone())));
        first
    }

    /// The handover that was adopted in the place of this one. Two openings may be of different epochs.
    pub fn counterpart(&self, other: &Handover) -> Option<Arc<Handover>> {
        if other.is_opening() {
            self.sets.opening(other.set.id.ledger).cloned()
        } else {
            self.sets.handover(other.set.id)
        }
    }

    /// Shows a peer the rivals that it doesn't know of, and asks about any line of handovers that isn't ours.
    pub fn compare_lines(&self, peer: Identity, sides: &[SideStatus], outbox: &mut Outbox) {
        for side in sides.iter().filter(|_| self.sets.ledgers().len() > 1) {
            match self.rivals.get(&side.set.ledger) {
                Some(rival) if side.disputed => {
                    // The status of a later set doesn't tell which of the two the peer has taken.
                    if !(self.sets.has_reached(side.set) || self.lines.differs(peer, side.set.ledger)) {
                        outbox.send([peer], Message::FetchLine(rival.set.id));
                    }
                    continue;
                }
                Some(rival) => {
                    let both = self.counterpart(rival).into_iter().chain([rival.clone()]);
                    outbox.send([peer], Message::Handovers(both.collect()));
                }
                None => {}
            }
            if self.sets.line(side.set).is_some_and(|line| line != side.line) {
                outbox.send([peer], Message::FetchLine(side.set));
            }
        }
    }

    /// Sends a peer the next handovers that its status lacks. Returns whether it lacks any.
    pub fn send_handovers(&self, to: Identity, sides: &[SideStatus], outbox: &mut Outbox) -> bool {
        // A peer on another line of a ledger's handovers can use none of them, and they would crowd out the rest.
        let follows = |side: &&SideStatus| self.sets.line(side.set).is_none_or(|line| line == side.line);
        let after: Vec<_> = sides.iter().filter(follows).map(|side| side.set).collect();
        let page = page(&self.sets, &after, HANDOVERS_PER_MESSAGE_MAX);
        let lacks = !page.is_empty();
        if lacks {
            outbox.send([to], Message::Handovers(page.into_iter().map(|step| step.handover).collect()));
        }
        lacks
    }

    /// Anybody may ask, since handovers are public.
    pub fn on_fetch_steps(&self, from: Identity, after: Vec<SetId>, count: u16, outbox: &mut Outbox) {
        if after.len() <= self.sets.ledgers().len() {
            let steps = page(&self.sets, &after, usize::from(count).min(STEPS_PER_MESSAGE_MAX));
            outbox.send([from], Message::Steps { after, steps });
        }
    }

    pub fn on_fetch_line(&self, from: Identity, id: SetId, outbox: &mut Outbox) {
        let id = if self.sets.precedes_opening(id) { self.sets.first(id.ledger).id } else { id };
        if let Some((handover, line)) = self.sets.handover(id).zip(self.sets.line(id)) {
            outbox.send([from], Message::Line { handover, line });
        }
    }

    /// Returns whether the peer's handover is a rival. If its line only differs, it is asked for the one before.
    pub fn on_line(&self, from: Identity, handover: &Handover, line: Hash, outbox: &mut Outbox) -> bool {
        let id = handover.set.id;
        let Some(own) = self.counterpart(handover).filter(|_| self.sets.line(id) != Some(line)) else { return false };
        let is_rival = self.can_afford(&handover.decision) && self.sets.is_rival(handover);
        if is_rival || handover.is_opening() {
            outbox.send([from], Message::Handovers(vec![own]));
        } else {
            outbox.send([from], Message::FetchLine(id.previous()));
        }
        is_rival
    }

    /// Takes out the enclosed sets that are known here. Returns whether the rest are of ledgers with rivals: otherwise
    /// one faulty validator could make up a partner's consent.
    pub fn unwrap_enclosed(&self, quorum: &mut Quorum) -> bool {
        quorum.enclosed.retain(|set| !self.sets.has(set));
        quorum.enclosed.iter().all(|set| self.is_disputed(set.id.ledger))
    }

    pub fn begin_message(&self) {
        self.cards_left.set(CARDS_PER_MESSAGE_MAX);
    }

    /// Must hold before a peer's quorum is verified. Each card of a foreign set that it encloses costs a pairing, so that
    /// set must be of a ledger with rivals, and its cards are checked here, a message's share at a time.
    pub fn can_afford(&self, quorum: &Quorum) -> bool {
        let mut foreign = quorum.enclosed.iter().filter(|set| !self.sets.has(set));
        foreign.all(|set| {
            self.is_disputed(set.id.ledger) && self.check_cards(&self.sets, set, set.validators.len() / KEYS_PER_CARD)
        })
    }

    /// The same for a handover, whose new cards are checked only if the old set has signed for them.
    pub fn can_afford_handover(&self, handover: &Handover) -> bool {
        // An opening's cards were checked with its base chain's handover.
        handover.is_opening() || self.can_afford_in(&self.sets, handover)
    }

    pub fn can_afford_in(&self, sets: &Sets, handover: &Handover) -> bool {
        let is_sound = || sets.check_decision(handover).is_ok() && self.check_cards(sets, &handover.set, 0);
        self.can_afford(&handover.decision) && (sets.has_reached(handover.set.id) || is_sound())
    }

    fn check_cards(&self, sets: &Sets, set: &ValidatorSet, surcharge: usize) -> bool {
        let mut left = self.cards_left.get();
        let is_sound = left > 0 && sets.check_cards(set, &mut left);
        self.cards_left.set(left.saturating_sub(surcharge));
        is_sound
    }

    pub fn enclose_disputed_sets(&self, message: &mut Message) {
        if self.has_rivals() {
            message.for_each_quorum(|quorum| self.sets.enclose(quorum, |id| self.is_disputed(id.ledger)));
        }
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::{Card, Secret, Validator};

    use super::*;
    use crate::testing::{A, B, context, handover_to, quorum, set};

    fn crowd(ledger: LedgerId) -> Arc<ValidatorSet> {
        let card =
            |n: u64| Card::new(n.to_string(), "r".into(), "a".into(), &Secret::from_seed(Hash::of("crowd", &n).0));
        let validators = (0..250).map(|number| Validator { card: card(number), weight: 1 }).collect();
        Arc::new(ValidatorSet { validators, ..ValidatorSet::clone(&set(ledger, 1, 0..1)) })
    }

    /// How many messages it takes until something is affordable.
    fn messages(members: &Membership, is_affordable: impl Fn() -> bool) -> Option<usize> {
        (1..10).find(|_| {
            members.begin_message();
            is_affordable()
        })
    }

    #[test]
    fn a_large_handover_is_checked_over_several_messages_and_only_if_it_is_signed() {
        let (mut members, real) = (context(4).members, handover_to(crowd(B)));
        let forged = Handover { decision: quorum(real.decision.statement.clone(), 0..6), ..Handover::clone(&real) };
        assert_eq!(messages(&members, || members.can_afford_handover(&forged)), None);
        assert_eq!(messages(&members, || members.can_afford_handover(&real)), Some(3));
        assert!(members.adopt(&real) && !members.adopt(&real));
        assert!(members.mine().is_empty() && members.is_validator(&members.me));
        assert_eq!(members.everyone().members().count(), 4 + 250);
    }

    #[test]
    fn a_foreign_set_is_looked_at_only_once_its_ledger_is_known_to_have_rivals() {
        let (mut members, rival) = (context(0).members, handover_to(crowd(B)));
        assert!(members.adopt(&handover_to(set(B, 1, 4..7))));
        let enclosing = |set| Quorum { enclosed: vec![set], ..rival.decision.clone() };
        let (partners, own) = (enclosing(crowd(B)), enclosing(crowd(A)));
        assert_eq!(messages(&members, || members.can_afford(&partners)), None);
        assert!(members.on_line(members.me, &rival, Hash::ZERO, &mut Outbox::default()) && members.add_rival(&rival));
        assert_eq!(messages(&members, || members.can_afford(&partners)), Some(3));
        assert_eq!(messages(&members, || members.can_afford(&own)), None);
    }
}
