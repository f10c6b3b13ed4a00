//! What adversaries do in convoys, as captains, aggregators, voters and an anchor's validators.
//!
//! Each kind treats a leaf as it would a proposal. Besides, all adversaries of a run share some [`Trick`]s.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_consensus::convoy::{Cargo, ConvoyId, Head, ListShare, Signal, Slice};
use chimera_consensus::{Message, Proposal, Route};
use chimera_types::*;

use crate::adversary::Adversary;
use crate::dice::Dice;
use crate::process::ProcessId;
use crate::theme::Theme;
use crate::wire::{EVERYONE, Group};
use crate::world::{MS, SECOND, Seat, World};
use crate::{Path, Verdict};

/// Far from the numbers that a captain's own engine gives out in the same millisecond.
const FORGED_NUMBER: u64 = 1 << 15;
const PATIENCE_MS: u16 = 400;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Trick {
    /// A captain lists a rival block too: under the same number, in another convoy, or in the same list.
    TwoRoots,
    /// It shows voters only paths into their own list, which has a leaf more.
    HiddenLeaf,
    /// It asks for 2a votes on blocks that have had no 1b.
    FalseTips,
    /// It sends off no convoy that has one partition's block.
    Starving,
    /// An aggregator follows each slice with sums of votes that nobody has cast.
    Boasting,
    /// It alters true sums, slices and deliveries.
    Garbling,
    /// A voter signs every list that it is shown.
    BlindVotes,
    /// It makes up what it reports and lacks, and calls true sums spoiled.
    FalseWitness,
    /// An anchor's validator names ever new terms.
    Flapping,
}

/// Who is shown other leaves of a convoy, those leaves, and the set whose list they get whole if not their own.
type Substitute = (Group, Vec<Arc<Cargo>>, Option<SetId>);

/// What the adversaries of a run have agreed on, and have made up so far.
#[derive(Default)]
pub struct Piracy {
    tricks: Vec<Trick>,
    /// The chance of a trick, whenever there is an occasion.
    zeal: u64,
    starved: Option<PartitionId>,
    /// Who is shown each of these convoys.
    audiences: BTreeMap<ConvoyId, Group>,
    substitutes: BTreeMap<ConvoyId, Substitute>,
    /// The made-up convoys, each until its tips are listed.
    forged: BTreeMap<ConvoyId, Option<Vec<Arc<Cargo>>>>,
    pub named_term: u32,
    /// They name a new term to everybody at each occasion, whatever their tricks.
    pub is_relentless: bool,
}

impl Piracy {
    pub fn draw(dice: &mut Dice, theme: Theme) -> Piracy {
        use Trick::*;
        let all = [TwoRoots, HiddenLeaf, FalseTips, Starving, Boasting, Garbling, BlindVotes, FalseWitness, Flapping];
        let mut tricks = Vec::from_iter(dice.shuffled(all).into_iter().take(dice.pick(&[0, 2, 3, 4, all.len()])));
        // Only a wholly Byzantine anchor is believed.
        tricks.extend((matches!(theme, Theme::Sabotage { .. }) && dice.percent(70)).then_some(Flapping));
        Piracy { tricks, zeal: dice.pick(&[10, 30, 90]), ..Piracy::default() }
    }
}

/// What is signed for each list of a slice.
pub fn digests(slice: &Slice, kind: Kind) -> BTreeMap<SetId, Hash> {
    let (mut lists, mut paths) = (BTreeMap::<_, Vec<_>>::new(), slice.paths.iter());
    for cargo in &slice.cargo {
        cargo.ballot.sets.iter().for_each(|&set| lists.entry(set).or_default().push(cargo));
    }
    let digest = |(set, leaves): (SetId, Vec<&Arc<Cargo>>)| {
        let (first, hash) = (leaves[0], |it: &&Arc<Cargo>| it.statement(kind).leaf(it.domain, it.partition, it.salt));
        let path = match slice.seals.iter().any(|(sealed, _)| *sealed == set) {
            true => List::new(leaves.iter().map(hash).collect())?.path(0),
            false => Vec::from_iter(paths.by_ref().take(leaves.len())).first().copied()?.clone(),
        };
        Some((set, Place { salt: first.salt, path }.digest(&first.statement(kind), first.domain, first.partition)))
    };
    lists.into_iter().filter_map(digest).collect()
}

fn as_proposal(head: &Head, cargo: &Cargo) -> Option<Arc<Proposal>> {
    let (ballot, block, quorums) = (cargo.ballot.clone(), cargo.block.clone()?, cargo.quorums.clone());
    let route = Route { aggregators: head.aggregators.clone(), ..Route::default() };
    Some(Arc::new(Proposal { ballot, block, route, more: false, signature: Signature([0; 64]), quorums }))
}

fn with_block(cargo: &Cargo, block: Arc<Block>) -> Cargo {
    Cargo { height: block.header.draft.height, hash: block.header.hash(), block: Some(block), ..cargo.clone() }
}

fn as_tips(cargo: &[Arc<Cargo>]) -> Vec<Arc<Cargo>> {
    cargo
        .iter()
        .map(|it| Arc::new(Cargo { block: None, fillers: Vec::new(), quorums: Vec::new(), ..Cargo::clone(it) }))
        .collect()
}

impl World {
    pub fn tries(&mut self, trick: Trick) -> bool {
        self.piracy.tricks.contains(&trick) && self.dice.percent(self.piracy.zeal)
    }

    /// The largest ledger of a partition in the genesis, and among equals the first.
    pub fn anchor_of(&self, partition: PartitionId) -> LedgerId {
        let size = |ledger: &LedgerId| std::cmp::Reverse(self.network.ledger(*ledger).set.validators.len());
        self.network.ledgers_of(partition).iter().copied().min_by_key(size).expect("a partition has a ledger")
    }

    /// Lets an anchor's leaders pass until an adversary is its captain.
    pub fn make_a_faulty_captain(&mut self) -> Verdict {
        let shared = self.shared_partitions();
        let anchors = |&(_, ledger): &_| shared.iter().any(|&partition| self.anchor_of(partition) == ledger);
        let candidates = Vec::from_iter(self.faulty_members().into_iter().filter(anchors));
        let Some((process, ledger)) = self.dice.any(candidates) else { return Ok(()) };
        self.run_for(SECOND)?;
        self.restart_leaders_before(Seat { process, partition: self.network.base_chain(ledger) })
    }

    /// Lets an adversary act on a signal that it gets. Returns whether its engine gets it too.
    pub fn overhear_signal(&mut self, id: ProcessId, from: &Identity, signal: &Signal) -> bool {
        let Some(adversary) = self.processes[id].adversary else { return true };
        if let Signal::Slice(slice) = signal {
            for cargo in &slice.cargo {
                let seat = Seat { process: id, partition: cargo.partition };
                if let Some(proposal) = as_proposal(&slice.head, cargo).filter(|_| self.replica(seat).is_some()) {
                    self.overhear(seat, from, &Message::Proposal(proposal));
                }
            }
            if adversary == Adversary::Equivocator || self.tries(Trick::BlindVotes) {
                self.sign_blindly(id, slice);
            }
        }
        self.bear_false_witness(id, from, signal);
        if adversary == Adversary::Replayer && self.dice.percent(10) {
            let (to, at) = (self.dice.below(self.processes.len()), self.now + self.dice.within(0..3 * SECOND));
            (to != id).then(|| self.schedule_signal(at, id, to, signal.clone()));
        }
        true
    }

    fn sign_blindly(&mut self, id: ProcessId, slice: &Slice) {
        for kind in [Kind::OneB, Kind::TwoA] {
            let secret = self.processes[id].secret;
            let share = |(set, digest)| ListShare {
                set,
                digest,
                share: secret.share(Scheme::Simulated, &digest),
                macs: Vec::new(),
            };
            let shares = digests(slice, kind).into_iter().map(share).collect();
            let signal = Signal::Shares { convoy: slice.head.id, kind, shares };
            slice.head.aggregators.iter().for_each(|to| self.send_signal(id, to, signal.clone(), 0));
        }
    }

    /// Sends what an engine wants sent, as this adversary would. `is_new` is for a convoy's first slice.
    pub fn misbehave_in_convoys(
        &mut self,
        adversary: Adversary,
        id: ProcessId,
        to: &[Identity],
        signal: Signal,
        is_new: bool,
    ) {
        let me = self.processes[id].secret.identity();
        match &signal {
            Signal::Slice(slice) if is_new && !self.piracy.forged.contains_key(&slice.head.id) => {
                self.command_falsely(adversary, id, slice)
            }
            Signal::Sums { convoy, kind: Kind::TwoA, .. } if convoy.captain == me => {
                let cargo = self.piracy.forged.get_mut(convoy).and_then(Option::take);
                cargo.into_iter().for_each(|cargo| _ = self.forge_convoy(id, as_tips(&cargo)));
            }
            _ => {}
        }
        let (false_version, deceived) = (self.garble(adversary, id, &signal), self.dice.pick(&[50, 100]));
        let boasts = matches!(signal, Signal::Slice(_)) && self.tries(Trick::Boasting);
        for peer in to {
            let (signal, delay) = match (adversary, &signal, &false_version) {
                (Adversary::Idler, Signal::Shares { .. }, _) if !(self.now / SECOND / 2).is_multiple_of(3) => continue,
                _ if *peer == me => (&signal, 0),
                (_, _, Some(false_version)) if self.dice.percent(deceived) => (false_version, 0),
                (Adversary::Sluggard, ..) => (&signal, self.dice.within(100 * MS..400 * MS)),
                (Adversary::Withholder, Signal::Slice(_), _) if peer.0[0] % 3 == me.0[0] % 3 => continue,
                (Adversary::Withholder, Signal::Sums { .. } | Signal::Delivery { .. }, _) if self.dice.percent(40) => {
                    continue;
                }
                _ => (&signal, 0),
            };
            let Signal::Slice(slice) = signal else {
                self.send_signal(id, peer, signal.clone(), delay);
                continue;
            };
            if let Some(slice) = self.slice_for(id, peer, slice) {
                self.send_signal(id, peer, Signal::Slice(slice.clone()), delay);
                boasts.then(|| self.boast(id, peer, &slice));
            }
        }
    }

    /// Decides who is shown what of a captain's new convoy.
    fn command_falsely(&mut self, adversary: Adversary, id: ProcessId, Slice { head, cargo, .. }: &Slice) {
        self.coverage.reach(Path::FaultyCaptain);
        let at = self.dice.below(cargo.len());
        let (seat, some) = (Seat { process: id, partition: cargo[at].partition }, self.some());
        let Some(proposal) = as_proposal(head, &cargo[at]) else { return };
        if self.piracy.tricks.contains(&Trick::Starving) {
            self.piracy.starved.get_or_insert(seat.partition);
        }
        let is_starved = cargo.iter().any(|it| Some(it.partition) == self.piracy.starved);
        if is_starved || cargo.iter().any(|it| self.is_muffled(Seat { partition: it.partition, ..seat })) {
            is_starved.then(|| self.coverage.reach(Path::Starved));
            self.piracy.audiences.insert(head.id, 0);
            return;
        }
        let rival = match self.tries(Trick::TwoRoots) {
            true => self.rival(seat, &proposal),
            false => self.false_version(adversary, seat, &Message::Proposal(proposal.clone())),
        };
        self.after_proposing(adversary, seat, &proposal);
        let mut other = cargo.clone();
        if let Some(Message::Proposal(rival)) = rival {
            other[at] =
                Arc::new(Cargo { quorums: rival.quorums.clone(), ..with_block(&cargo[at], rival.block.clone()) });
            self.note_block_seen(other[at].hash);
            self.coverage.reach(Path::TwoRoots);
            let audience = self.dice.pick(&[some, some, EVERYONE]);
            match self.dice.below(8) {
                0 => other.insert(at, cargo[at].clone()),
                1..3 => {}
                draw => {
                    self.piracy.audiences.insert(head.id, if draw < 6 { !audience } else { EVERYONE });
                    let forged = self.forge_convoy(id, other);
                    return self.piracy.audiences.extend(forged.map(|forged| (forged, audience)));
                }
            }
            self.piracy.substitutes.insert(head.id, (audience, other, None));
        } else if self.tries(Trick::HiddenLeaf) {
            let ballot = Ballot { sets: vec![head.anchor], ..cargo[at].ballot.clone() };
            let partition = self.network.base_chain(head.anchor.ledger);
            let domain = self.network.domain(partition);
            other.push(Arc::new(Cargo { partition, domain, ballot, ..Cargo::clone(&cargo[at]) }));
            let partner = cargo[at].ballot.sets.iter().copied().find(|set| *set != head.anchor);
            self.piracy.substitutes.insert(head.id, (some, other, partner));
            self.coverage.reach(Path::LeafHidden);
        } else if self.tries(Trick::FalseTips) {
            self.piracy.audiences.insert(head.id, some);
            self.forge_convoy(id, as_tips(cargo));
            self.coverage.reach(Path::FalseTips);
        }
    }

    /// Adversaries are shown every convoy.
    fn slice_for(&self, id: ProcessId, peer: &Identity, truth: &Slice) -> Option<Slice> {
        let (Head { id: convoy, .. }, secret) = (&truth.head, self.processes[id].secret);
        let to = self.processes.iter().position(|process| process.secret.identity() == *peer)?;
        let is_among = |group: &Group| group >> to & 1 == 1;
        if convoy.captain != secret.identity() || self.is_faulty(peer) {
            return Some(truth.clone());
        }
        self.piracy.audiences.get(convoy).is_none_or(is_among).then_some(())?;
        let Some((_, cargo, whole)) = self.piracy.substitutes.get(convoy).filter(|(group, ..)| is_among(group)) else {
            return Some(truth.clone());
        };
        let own = whole.map_or_else(|| truth.seals.iter().map(|(set, _)| *set).collect(), |set| vec![set]);
        Some(Slice::sealed(truth.head.clone(), cargo.clone(), Scheme::Simulated, secret, &own))
    }

    /// An aggregator puts a rival block in the place of its captain's.
    pub fn swap_a_block(&mut self, id: ProcessId, slice: &mut Slice) -> Option<()> {
        let cargo = self.dice.any(&mut slice.cargo)?;
        let (seat, proposal) = (Seat { process: id, partition: cargo.partition }, as_proposal(&slice.head, cargo)?);
        self.replica(seat)?;
        let Message::Proposal(rival) = self.rival(seat, &proposal)? else { return None };
        *cargo = Arc::new(with_block(cargo, rival.block.clone()));
        self.note_block_seen(cargo.hash);
        self.coverage.reach(Path::BlockSwapped);
        Some(())
    }

    /// A captain lists a block that its replica hasn't made.
    pub fn propose_in_a_convoy(&mut self, seat: Seat, ballot: &Ballot, block: Arc<Block>) {
        let (partition, ballot, hash) = (seat.partition, ballot.clone(), block.header.hash());
        let (domain, height, salt) = (self.network.domain(partition), block.header.draft.height, VoteSalt([0; _]));
        let cargo = Cargo {
            partition,
            domain,
            ballot,
            height,
            hash,
            salt,
            block: Some(block),
            fillers: Vec::new(),
            quorums: Vec::new(),
        };
        self.forge_convoy(seat.process, vec![Arc::new(cargo)]);
    }

    /// The captain's own engine is the only aggregator, and takes the convoy as it would another's.
    fn forge_convoy(&mut self, id: ProcessId, cargo: Vec<Arc<Cargo>>) -> Option<ConvoyId> {
        let (secret, first) = (self.processes[id].secret, cargo.first()?);
        let anchor = *first.ballot.sets.iter().find(|set| set.ledger == self.anchor_of(first.partition))?;
        let serial = FORGED_NUMBER + self.piracy.forged.len() as u64 % FORGED_NUMBER;
        let number = (self.processes[id].now(self.now).wall_ms << 16) + serial;
        let (captain, first_vote) = (secret.identity(), if first.block.is_some() { Kind::OneB } else { Kind::TwoA });
        let convoy = ConvoyId { captain, number };
        let head = Head { id: convoy, anchor, aggregators: vec![captain], first_vote, patience_ms: PATIENCE_MS };
        self.piracy.forged.insert(convoy, (first_vote == Kind::OneB).then(|| cargo.clone()));
        let signal = Signal::Slice(Slice::sealed(head, cargo, Scheme::Simulated, secret, &[anchor]));
        self.register(&signal);
        self.schedule_signal(self.now, id, id, signal);
        Some(convoy)
    }
}
