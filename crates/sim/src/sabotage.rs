//! What a ledger can do to its partners once its quorum is Byzantine: it signs anything at all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_consensus::{Manifest, Message, Proposal};
use chimera_ops::{Operation, SetValidators, ValidatorChange};
use chimera_types::testing::sum_of_votes;
use chimera_types::*;

use crate::Path;
use crate::adversary::Adversary;
use crate::cast::{GHOSTS, KEYS};
use crate::dice::Dice;
use crate::theme::Theme;
use crate::wire::{EVERYONE, Group};
use crate::world::{Seat, World};

/// Each handover lengthens every replica's history, and each fork its tree, so a run needs an end to them.
const HANDOVERS_MAX: Epoch = 12;
const FORKED_BLOCKS_MAX: usize = 400;
const SERVED_BLOCKS_MAX: usize = 512;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Trick {
    /// A timeout certificate for another ballot, and votes for the next joint term.
    NewViews,
    /// A quorum on a block that doesn't exist, or on a real one at a false height.
    Phantom,
    /// A handover at a block that no chain has, which the saboteurs follow too.
    Handover,
    /// Such a handover to a set that is nearly all validators who never answer.
    Stuffing,
    /// Different sets under the next number for different replicas, before the ledger really hands over.
    RivalSets,
    /// Another set under the same number, just as the real one is proposed.
    LateRivalSet,
    /// A second decided solo chain.
    Fork,
    /// A merge of such a chain with any recent block of the partners.
    Merge,
    Snapshot,
}

/// What the saboteurs of a run have agreed on, and have made up so far.
pub struct Plot {
    tricks: Vec<Trick>,
    /// The chance of a trick, ten times a second or so.
    zeal: u64,
    /// They serve these when asked.
    pub forks: BTreeMap<Hash, Arc<Block>>,
    /// The hashes of sets that are meant only for others.
    decoys: BTreeSet<Hash>,
}

impl Plot {
    pub fn draw(dice: &mut Dice, theme: Theme) -> Plot {
        use Trick::*;
        let all = [NewViews, Phantom, Handover, Stuffing, RivalSets, LateRivalSet, Fork, Merge, Snapshot];
        let mut tricks: Vec<_> = dice.shuffled(all).into_iter().take(dice.pick(&[0, 1, 2, all.len()])).collect();
        match theme {
            Theme::Sabotage { sets: true } => tricks.push(dice.pick(&[RivalSets, RivalSets, LateRivalSet])),
            Theme::Sabotage { sets: false } => tricks.extend([Fork, Merge]),
            _ => tricks.push(dice.pick(&all)),
        }
        Plot { tricks, zeal: dice.pick(&[5, 15, 60]), forks: BTreeMap::new(), decoys: BTreeSet::new() }
    }
}

impl World {
    /// Perhaps shows a forgery to some of the network.
    pub fn sabotage(&mut self) -> Option<()> {
        let rogue = self.cast.rogue.filter(|_| self.dice.percent(self.plot.zeal))?;
        let saboteurs = self.seats().filter(|seat| self.processes[seat.process].adversary == Some(Adversary::Saboteur));
        let seats: Vec<_> = saboteurs.filter(|&seat| self.rogue_set(seat).is_some()).collect();
        let (seat, trick) = (self.dice.any(seats)?, self.dice.pick(&self.plot.tricks));
        let (ballot, decided) = (self.rogue_ballot(seat)?, self.replica(seat)?.decided(rogue).0);
        let kind = self.dice.pick(&[Kind::OneB, Kind::TwoA, Kind::TwoA]);
        let (kind, height, block) = match trick {
            Trick::NewViews => {
                self.vote_for_next_term(seat);
                (Kind::Timeout, 0, Hash::ZERO)
            }
            Trick::Phantom | Trick::Snapshot => {
                let height = decided.saturating_add(self.dice.pick(&[0, 1, 1_000, Height::MAX]));
                let block = self.dice.pick(&[Hash::of("nowhere", &self.now), self.replica(seat)?.decided(rogue).1]);
                (if trick == Trick::Snapshot { Kind::Snapshot } else { kind }, height, block)
            }
            Trick::Fork | Trick::Merge => {
                let header = if trick == Trick::Fork { self.fork(seat) } else { self.false_merge(seat) }?;
                (kind, header.draft.height, header.hash())
            }
            Trick::Handover => {
                let (handover, audience) = (self.false_handover(seat, None)?, self.audience());
                return self.show(seat, audience, Message::Handovers(vec![handover]));
            }
            Trick::Stuffing => {
                let set = self.rogue_set(seat).filter(|set| set.validators.len() < GHOSTS.len())?;
                let real = set.validators.iter().map(|real| Validator { weight: real.weight * 1_000, ..real.clone() });
                let ghosts = GHOSTS.iter().map(|card| Validator { card: card.clone(), weight: 1 });
                let handover = self.false_handover(seat, Some((real.chain(ghosts).collect(), None)))?;
                return self.show(seat, EVERYONE, Message::Handovers(vec![handover]));
            }
            Trick::RivalSets => {
                let some = self.some();
                self.show_decoy(seat, some, None);
                if self.dice.percent(50) {
                    self.show_decoy(seat, !some, None);
                }
                return self.order_handover(seat);
            }
            Trick::LateRivalSet => return self.order_handover(seat),
        };
        let (quorum, audience) = (self.certify(seat, Statement { kind, ballot, height, block })?, self.audience());
        self.show(seat, audience, Message::Quorum(quorum))
    }

    /// Lets a saboteur act on a message that it gets. Returns whether its replica gets it too.
    pub fn overhear_as_saboteur(&mut self, seat: Seat, from: &Identity, message: &Message) -> bool {
        let answer = match message {
            Message::Handovers(handovers) => {
                return !handovers.iter().any(|h| self.plot.decoys.contains(&h.set.hash()));
            }
            // Its replica would ask for ever about the set that it isn't told of.
            Message::Status(_) if !self.plot.decoys.is_empty() && self.dice.percent(30) => return false,
            Message::Line { .. } | Message::FetchLine(_) if !self.plot.decoys.is_empty() => return false,
            Message::Proposal(proposal) => {
                self.exploit(seat, proposal);
                None
            }
            Message::Fetch { block, .. } => self.serve_fork(*block).or_else(|| self.false_snapshot(seat)),
            _ => None,
        };
        answer.map(|answer| self.send(seat, from, answer, 0)).is_none()
    }

    /// What a saboteur does when it sees a proposal, its own included.
    pub fn exploit(&mut self, seat: Seat, proposal: &Proposal) {
        let hands_over =
            |entry: &Entry| matches!(entry, Entry::Handover(h) if Some(h.set.id.ledger) == self.cast.rogue);
        if self.plot.tricks.contains(&Trick::LateRivalSet) && proposal.block.entries.iter().any(hands_over) {
            let (some, other) = (self.some(), self.some());
            self.show_decoy(seat, some & other, Some(proposal.block.header.draft.height));
        }
        if self.plot.tricks.contains(&Trick::Merge) && proposal.block.header.draft.is_merge() {
            self.vote_blindly(seat, proposal);
        }
    }

    /// What a saboteur that leads a joint ballot shows some peers in place of its block.
    pub fn rival_merge(&mut self, seat: Seat, original: &Proposal) -> Option<Message> {
        let chance = if original.block.header.draft.is_merge() { 80 } else { 25 };
        if !(self.plot.tricks.contains(&Trick::Merge) && original.ballot.sets.len() > 1 && self.dice.percent(chance)) {
            return None;
        }
        let header = self.false_merge(seat)?;
        let proposal = self.signed(seat, original, Block { header, entries: Vec::new() });
        self.vote_blindly(seat, &proposal);
        self.coverage.reach(Path::RivalMerge);
        Some(Message::Proposal(Arc::new(proposal)))
    }

    /// The Byzantine ledger's set, if it shares this seat's partition with others.
    fn rogue_set(&self, seat: Seat) -> Option<Arc<ValidatorSet>> {
        let (rogue, sets) = (self.cast.rogue?, self.replica(seat)?.sets());
        (sets.ledgers().len() > 1 && sets.ledgers().contains(&rogue)).then(|| sets.latest(rogue).clone())
    }

    /// Mostly the ledger's next solo round, and sometimes a joint ballot or one far ahead.
    pub fn rogue_ballot(&mut self, seat: Seat) -> Option<Ballot> {
        let (set, joint) = (self.rogue_set(seat)?.id, self.replica(seat)?.sets().latest_ids());
        let side = self.replica(seat)?.status().ledgers.into_iter().find(|side| side.set == set)?;
        let term = side.term.saturating_add(self.dice.pick(&[0, 0, 0, 0, 1, 1, 7, u32::MAX]));
        let solo = Ballot { term, round: side.round.saturating_add(1), sets: vec![set] };
        Some(if self.dice.percent(75) { solo } else { Ballot { term, round: 0, sets: joint } })
    }

    fn audience(&mut self) -> Group {
        let some = self.some();
        self.dice.pick(&[some, EVERYONE])
    }

    fn show(&mut self, seat: Seat, audience: Group, message: Message) -> Option<()> {
        self.coverage.reach(Path::Sabotage);
        self.send_to_group(seat, audience, &message);
        Some(())
    }

    /// The signatures of all adversaries, if they are a quorum.
    pub fn certify(&self, seat: Seat, statement: Statement) -> Option<Quorum> {
        let sets = self.replica(seat)?.sets();
        let (voters, digest) = (sets.voters(&statement.ballot).ok()?, statement.digest(&self.network, seat.partition));
        let keys = self.cast.adversaries.keys().map(|&id| &KEYS.validators[id]);
        let quorum = sum_of_votes(&voters, &digest, statement, keys)?;
        sets.verify(&quorum).is_ok().then_some(quorum)
    }

    fn vote_for_next_term(&mut self, seat: Seat) -> Option<()> {
        let (status, sets) = (self.replica(seat)?.status(), self.replica(seat)?.sets().latest_ids());
        let partners = status.ledgers.iter().filter(|side| self.cast.is_sound(side.set.ledger));
        let ballot = Ballot { term: partners.map(|side| side.term).max()?.saturating_add(1), round: 0, sets };
        let statement = Statement { kind: Kind::Timeout, ballot, height: 0, block: Hash::ZERO };
        for process in self.cast.adversaries.keys().copied().collect::<Vec<_>>() {
            let seat = Seat { process, ..seat };
            if self.replica(seat).is_some() {
                self.send_to_group(seat, EVERYONE, &self.vote_of(seat, statement.clone()));
            }
        }
        Some(())
    }

    /// A ledger's decided block, or one a little below it.
    pub fn recent(&mut self, seat: Seat, ledger: LedgerId) -> Option<(Hash, Draft)> {
        let (steps, replica) = (self.dice.below(4), self.replica(seat)?);
        let down = |hash: &Hash| Some(replica.block(hash)?.header.draft.link(ledger)?.parent);
        let chain = std::iter::successors(Some(replica.decided(ledger).1), down);
        chain.take(steps + 1).filter_map(|hash| Some((hash, replica.block(&hash)?.header.draft.clone()))).last()
    }

    /// The tip of a well-formed solo chain, which may record a false verdict or a time far ahead.
    fn fork(&mut self, seat: Seat) -> Option<Header> {
        let set = self.rogue_set(seat)?.id;
        let (parent, below) = self.recent(seat, set.ledger)?;
        let entries = self.openings_after(seat, &below, &[set]);
        let draft = Draft {
            height: below.height + 1,
            links: vec![Link { set, parent }],
            body: body_digest(&Vec::from_iter(entries.iter().map(Entry::hash))),
            time_ms: below.time_ms.saturating_add(self.dice.pick(&[0, 0, 1, 2, 3, u64::MAX])),
            settled: self.dice.pick(&[below.settled, below.settled, below.height]),
            ..below
        };
        let count = self.dice.pick(&[1, 1, 2, 4, 21]);
        let mut line = self.rehearse_line(seat, draft, &entries, if entries.is_empty() { count } else { 1 })?;
        line.iter().try_for_each(|header| self.keep_fork(header, &entries).map(drop))?;
        line.pop()
    }

    fn keep_fork(&mut self, header: &Header, entries: &[Entry]) -> Option<Hash> {
        (self.plot.forks.len() < FORKED_BLOCKS_MAX || self.exhaustion.is_some()).then(|| {
            self.plot.forks.insert(header.hash(), Arc::new(Block { header: header.clone(), entries: entries.into() }));
            header.hash()
        })
    }

    /// A made-up block and its made-up ancestors, highest first.
    pub fn fork_line(&self, tip: Hash) -> Vec<Arc<Block>> {
        let below = |block: &&Arc<Block>| block.header.draft.links.iter().find_map(|l| self.plot.forks.get(&l.parent));
        std::iter::successors(self.plot.forks.get(&tip), below).cloned().collect()
    }

    fn serve_fork(&self, tip: Option<Hash>) -> Option<Message> {
        let blocks: Vec<_> = self.fork_line(tip?).into_iter().take(SERVED_BLOCKS_MAX).collect();
        (!blocks.is_empty()).then_some(Message::Blocks { blocks, quorums: Vec::new(), settled_to: 0 })
    }

    fn false_merge(&mut self, seat: Seat) -> Option<Header> {
        let fork = self.fork(seat)?;
        self.merge_over(seat, fork)
    }

    /// A merge of a made-up solo chain with recent blocks of the other ledgers.
    pub fn merge_over(&mut self, seat: Seat, fork: Header) -> Option<Header> {
        let (mut links, mut parents) = (Vec::new(), Vec::new());
        let foot = self.fork_line(fork.hash()).pop()?.header.draft.links[0];
        for set in self.replica(seat)?.sets().latest_ids() {
            let (parent, draft) =
                if set == foot.set { (fork.hash(), fork.draft.clone()) } else { self.recent(seat, set.ledger)? };
            links.push(Link { set, parent });
            parents.push(draft);
        }
        let draft = Draft {
            height: parents.iter().map(|parent| parent.height).max()? + 1,
            time_ms: parents.iter().map(|parent| parent.time_ms).max()?,
            settled: parents.iter().map(|parent| parent.settled).min()?,
            links,
            body: body_digest(&[]),
            ..fork.draft
        };
        let header = self.rehearse(seat, draft, &[])?;
        self.keep_fork(&header, &[]).map(|_| header)
    }

    /// A snapshot of a solo block or a merge, with only this ledger's signatures.
    fn false_snapshot(&mut self, seat: Seat) -> Option<Message> {
        if !(self.plot.tricks.contains(&Trick::Snapshot) && self.dice.percent(50)) {
            return None;
        }
        let header = if self.dice.percent(50) { self.fork(seat) } else { self.false_merge(seat) }?;
        let manifest = Arc::new(Manifest { header, pieces: vec![Hash::of("nowhere", &self.now)] });
        let mut statement = manifest.statement();
        statement.ballot.round = u32::from(statement.ballot.sets.len() == 1);
        Some(Message::Snapshot { manifest, quorum: self.certify(seat, statement)? })
    }

    /// Passes the ledger to the same validators again, or to the given ones, at a block that no chain has.
    fn false_handover(
        &mut self,
        seat: Seat,
        change: Option<(Vec<Validator>, Option<Height>)>,
    ) -> Option<Arc<Handover>> {
        let old = self.rogue_set(seat).filter(|old| old.id.epoch < HANDOVERS_MAX)?;
        let (mut header, ballot) = (self.fork(seat)?, self.rogue_ballot(seat)?);
        let (validators, height) = change.unwrap_or_else(|| (old.validators.clone(), None));
        let id = SetId { epoch: old.id.epoch + 1, ..old.id };
        let set = Arc::new(ValidatorSet { id, validators, ..ValidatorSet::clone(&old) });
        let real = header.draft.height;
        header.draft.height = height.unwrap_or_else(|| self.dice.pick(&[1, real, real, real + 1_000]));
        header.results.handovers = vec![set.hash()];
        let statement = Statement { kind: Kind::TwoA, ballot, height: header.draft.height, block: header.hash() };
        Some(Arc::new(Handover { set, header, decision: self.certify(seat, statement)? }))
    }

    /// Shows some replicas a next set of any validators at all, the partners' included.
    fn show_decoy(&mut self, seat: Seat, audience: Group, height: Option<Height>) -> Option<()> {
        let cards = self.dice.shuffled(self.cast.cards.clone()).into_iter();
        let cards = cards.take(1 + self.dice.below(self.cast.cards.len()));
        let validators = cards.map(|card| Validator { card, weight: self.dice.pick(&[1, 1, 7]) }).collect();
        let handover = self.false_handover(seat, Some((validators, height)))?;
        self.plot.decoys.insert(handover.set.hash());
        self.show(seat, audience, Message::Handovers(vec![handover]))
    }

    /// Has the ledger's base chain really change its set, now and then.
    fn order_handover(&mut self, seat: Seat) -> Option<()> {
        let set = self.rogue_set(seat).filter(|set| set.id.epoch < HANDOVERS_MAX)?;
        let ledger = self.network.ledger(set.id.ledger).name.clone();
        let of_rogue = |operation: &&Operation| matches!(operation, Operation::SetValidators(s) if s.ledger == ledger);
        let ordered = self.clients.orders.values().map(|order| &order.operation).filter(of_rogue).count();
        if ordered > set.id.epoch as usize {
            return None;
        }
        let id = self.dice.any(self.cast.adversaries.keys().copied())?;
        let card = self.cast.cards[id].clone();
        let weight = set.weight_of(&card.identity) + 1;
        let validators = vec![ValidatorChange { name: card.name.clone(), weight, card: Some(card) }];
        let key = self.clients.next_key();
        self.order(Operation::SetValidators(SetValidators { key, ledger, validators, ..SetValidators::default() }));
        Some(())
    }
}
