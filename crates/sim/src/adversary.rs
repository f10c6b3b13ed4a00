//! Byzantine validators. Each runs a correct replica, and lies about what goes in or comes out.

use std::sync::Arc;

use chimera_consensus::{Manifest, Message, Proposal, Route, Standing};
use chimera_types::*;

use crate::Path;
use crate::world::{MS, Micros, SECOND, Seat, World};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Adversary {
    /// Two processes with one key, each of which reaches its own part of the network.
    Twin,
    /// Shows some peers another block, often on older parents, and casts both votes for every block that it sees.
    Equivocator,
    /// Ignores every entry that it is sent.
    Censor,
    /// As leader it lets as many rest as can, whoever is missing, and keeps promising more. It often doesn't vote.
    Idler,
    /// Sends everything late, though not so late as to time out.
    Sluggard,
    /// Shows blocks to only some peers, serves none, and hoards quorums until much later.
    Withholder,
    /// Answers each fetch just in time, with one block or header, among blocks that nobody wants.
    Miser,
    /// Proposes wrong outcomes, signs bad shares, and gives false heights and standings.
    Liar,
    /// Sends bad shares with good MACs, and bad 2a shares, each to only some aggregators.
    Spoiler,
    /// Serves forged snapshots, pieces and blocks.
    Forger,
    /// Repeats others' messages as its own, much later and in other partitions.
    Replayer,
    /// Sends bursts of false and useless votes and quorums; see `flood`.
    Flooder,
    /// As leader it gives its blocks false times; see `meddling`.
    TimeBender,
    /// Ignores every entry, and as leader merges again and again, which makes those that wait stale.
    Merger,
    /// Sends the leader old batches, and behind them the entries that are complained of; see `scheming`.
    Hoarder,
    /// Hoards too. As leader it makes its verdicts fail, replays costly batches, asks for snapshots and passes over its successors.
    Schemer,
    /// Restarts on an old copy of its disks. That may be undetectable, so it counts against the fault bound.
    Amnesiac,
    /// With its fellows it is a ledger's quorum; see `sabotage`. It also holds its 2a votes back at times.
    Saboteur,
}

impl Adversary {
    /// Those that need no accomplices, as often as each is drawn.
    pub const ALL: [Adversary; 22] = {
        use Adversary::*;
        [
            Twin,
            Twin,
            Equivocator,
            Equivocator,
            Censor,
            Idler,
            Idler,
            Sluggard,
            Withholder,
            Miser,
            Liar,
            Spoiler,
            Forger,
            Replayer,
            Flooder,
            TimeBender,
            TimeBender,
            Merger,
            Merger,
            Hoarder,
            Schemer,
            Amnesiac,
        ]
    };
}

impl World {
    /// Lets an adversary act on a message that it gets. Returns whether the replica gets it too.
    pub fn overhear(&mut self, seat: Seat, from: &Identity, message: &Message) -> bool {
        let adversary = self.processes[seat.process].adversary;
        if matches!((adversary, message), (Some(Adversary::Liar | Adversary::Saboteur), Message::Status(_)))
            && self.dice.percent(20)
        {
            self.spread_a_rumour(seat, from);
        }
        match (adversary, message) {
            (Some(Adversary::Censor | Adversary::Merger), Message::Submit(_) | Message::Complain(_)) => return false,
            (Some(Adversary::Equivocator), Message::Proposal(proposal)) => self.vote_blindly(seat, proposal),
            (Some(Adversary::TimeBender), Message::Proposal(_)) if self.dice.percent(10) => {
                self.processes[seat.process].clock_lie_ms = 0
            }
            (Some(Adversary::Flooder), Message::Proposal(proposal)) => self.flood(seat, proposal),
            (Some(Adversary::Hoarder | Adversary::Schemer), _) => _ = self.hoard(seat, message),
            (Some(Adversary::Saboteur), _) => return self.overhear_as_saboteur(seat, from, message),
            (Some(Adversary::Replayer), _) if self.dice.percent(10) => {
                let elsewhere = self.dice.any(self.processes[seat.process].hosts.keys().copied());
                let partition = elsewhere.filter(|_| self.dice.percent(20)).unwrap_or(seat.partition);
                let to = self.dice.pick(&self.cast.cards).identity;
                if to != *from && to != self.processes[seat.process].secret.identity() {
                    self.send_later(Seat { partition, ..seat }, &to, message.clone(), 3 * SECOND);
                }
            }
            _ => {}
        }
        true
    }

    /// Sends what a replica wants sent, as this adversary would.
    pub fn misbehave(&mut self, adversary: Adversary, seat: Seat, to: &[Identity], message: Message) {
        let me = self.processes[seat.process].secret.identity();
        let false_version = self.false_version(adversary, seat, &message);
        let deceived = self.dice.pick(&[50, 100]);
        for peer in to {
            let (message, delay) = match (adversary, &message, &false_version) {
                (Adversary::Idler, Message::Vote(..), _) if !(self.now / SECOND / 2).is_multiple_of(3) => continue,
                _ if *peer == me => (&message, 0),
                (Adversary::Miser, _, Some(little)) => (little, self.dice.within(0..350 * MS)),
                (_, _, Some(false_version)) if self.dice.percent(deceived) => (false_version, 0),
                (Adversary::Sluggard, ..) => (&message, self.dice.within(100 * MS..400 * MS)),
                (Adversary::Withholder, Message::Blocks { .. } | Message::Snapshot { .. } | Message::Piece(_), _) => {
                    continue;
                }
                (Adversary::Withholder, Message::Proposal(_), _) if peer.0[0] % 3 == me.0[0] % 3 => continue,
                (Adversary::Withholder, Message::Quorum(_) | Message::AuthenticatedPolka { .. }, _)
                    if self.dice.percent(40) =>
                {
                    self.send_later(seat, peer, message.clone(), 3 * SECOND);
                    continue;
                }
                (Adversary::Saboteur, Message::Vote(vote, _), _)
                    if vote.statement.kind == Kind::TwoA && (self.now / SECOND).is_multiple_of(3) =>
                {
                    self.send_later(seat, peer, message.clone(), 4 * SECOND);
                    continue;
                }
                _ => (&message, 0),
            };
            self.send(seat, peer, message.clone(), delay);
        }
        if let Message::Proposal(proposal) = &message
            && proposal.route.aggregators[0] == me
        {
            self.after_proposing(adversary, seat, proposal);
        }
    }

    pub fn after_proposing(&mut self, adversary: Adversary, seat: Seat, proposal: &Proposal) {
        if adversary == Adversary::TimeBender {
            self.bend_time(seat);
        }
        self.overfeed(seat, proposal);
    }

    /// What some peers get in place of a true message.
    pub fn false_version(&mut self, adversary: Adversary, seat: Seat, message: &Message) -> Option<Message> {
        let me = self.processes[seat.process].secret.identity();
        let own_proposal = match message {
            Message::Proposal(proposal) if proposal.route.aggregators[0] == me => Some(proposal.clone()),
            _ => None,
        };
        match (adversary, own_proposal) {
            (Adversary::Liar | Adversary::Forger | Adversary::Saboteur, _)
                if let Some(falsified) = self.falsify_extracts(seat, message) =>
            {
                Some(falsified)
            }
            (Adversary::Equivocator, Some(proposal)) if self.dice.percent(40) => self.rival(seat, &proposal),
            (Adversary::Liar, Some(proposal)) if self.dice.percent(20) => {
                Some(self.with_wrong_outcomes(seat, &proposal))
            }
            (Adversary::Liar | Adversary::Forger | Adversary::Spoiler, own)
                if let Message::Proposal(proposal) = message =>
            {
                self.tamper(seat, proposal, own.is_some())
            }
            (Adversary::Idler, Some(proposal)) => Some(self.with_all_on_standby(seat, &proposal)),
            (Adversary::Idler, None) => with_all_on_standby_in_heartbeat(message),
            (Adversary::Saboteur, Some(proposal)) => {
                self.exploit(seat, &proposal);
                self.rival_merge(seat, &proposal)
            }
            (Adversary::Schemer, Some(proposal)) => self.doom_a_verdict(seat, &proposal),
            (Adversary::Schemer, None) => self.pass_the_lead(message),
            (Adversary::Miser, _) => self.stint(message),
            (Adversary::Liar, _) => self.lie(message),
            (Adversary::Spoiler, _) => self.spoil(message),
            (Adversary::Forger, _) => self.forge(message),
            _ => None,
        }
    }

    /// Out of order, so that it holds nothing else up.
    fn send_later(&mut self, seat: Seat, to: &Identity, message: Message, longest: Micros) {
        let from = self.processes[seat.process].secret.identity();
        let Some(process) = self.processes.iter().position(|process| process.secret.identity() == *to) else { return };
        let there = Seat { process, ..seat };
        if self.replica(there).is_some() {
            let at = self.now + self.dice.within(0..longest);
            self.schedule_input(at, there, crate::world::Input::Message(from, message.into()));
        }
    }

    pub fn vote_of(&self, seat: Seat, statement: Statement) -> Message {
        let digest = statement.digest(&self.network, seat.partition);
        let share = self.processes[seat.process].secret.share(Scheme::Simulated, &digest);
        Message::Vote(Vote::new(statement, share), Vec::new())
    }

    pub fn vote_blindly(&mut self, seat: Seat, proposal: &Proposal) {
        let header = &proposal.block.header;
        for kind in [Kind::OneB, Kind::TwoA] {
            let ballot = proposal.ballot.clone();
            let vote =
                self.vote_of(seat, Statement { kind, ballot, height: header.draft.height, block: header.hash() });
            proposal.route.aggregators.iter().for_each(|aggregator| self.send(seat, aggregator, vote.clone(), 0));
        }
    }

    pub fn signed(&self, seat: Seat, original: &Proposal, block: Block) -> Proposal {
        let mut proposal = Proposal { block: Arc::new(block), ..original.clone() };
        proposal.sign(&self.network, self.processes[seat.process].secret);
        proposal
    }

    /// A well-formed block for the same ballot that pays no heed to anybody's lock.
    pub fn rival(&mut self, seat: Seat, original: &Proposal) -> Option<Message> {
        let (steps, apart) = (self.dice.pick(&[0, 0, 1, 2, 5]), self.dice.percent(20));
        let mut draft = original.block.header.draft.clone();
        let replica = &self.processes[seat.process].hosts[&seat.partition].replica;
        let mut parents = Vec::new();
        for link in &mut draft.links {
            for _ in 0..if apart { self.dice.below(3) } else { steps } {
                let earlier = replica.block(&link.parent)?.header.draft.link(link.set.ledger)?.parent;
                link.parent = if replica.block(&earlier).is_some() { earlier } else { link.parent };
            }
            parents.push(&replica.block(&link.parent)?.header.draft);
        }
        draft.height = parents.iter().map(|parent| parent.height).max()? + 1;
        draft.time_ms = draft.time_ms.saturating_add(1);
        let (settled, parent) = (parents.iter().map(|parent| parent.settled).min()?, parents[0]);
        let must_settle = draft.links.len() > 1 && parent.is_merge();
        draft.settled =
            if !draft.is_merge() && (must_settle || self.dice.percent(15)) { parent.height } else { settled };
        let kept = original.block.entries.iter().filter(|_| !draft.is_merge() && self.dice.percent(60));
        let mut entries: Vec<_> = kept.cloned().collect();
        let forgeries = [&self.clients.refused, &self.clients.unsigned].map(|all| all.get(&seat.partition));
        entries.extend(forgeries.into_iter().flatten().find(|_| !draft.is_merge() && self.dice.percent(30)).cloned());
        draft.body = body_digest(&entries.iter().map(Entry::hash).collect::<Vec<_>>());

        let header = self.rehearse(seat, draft, &entries)?;
        let proposal = self.signed(seat, original, Block { header, entries });
        self.vote_blindly(seat, &proposal);
        Some(Message::Proposal(Arc::new(proposal)))
    }

    /// The true header of a block that the adversary's own replica knows nothing of.
    pub fn rehearse(&mut self, seat: Seat, draft: Draft, entries: &[Entry]) -> Option<Header> {
        self.rehearse_line(seat, draft, entries, 1)?.pop()
    }

    /// The same for a line of such blocks, each on the last and with the same entries. It may stand on made-up blocks.
    pub fn rehearse_line(&mut self, seat: Seat, first: Draft, entries: &[Entry], count: usize) -> Option<Vec<Header>> {
        let below: Vec<_> = first.links.iter().flat_map(|link| self.fork_line(link.parent).into_iter().rev()).collect();
        let replica = &mut self.host(seat).replica;
        let mut executed = Vec::new();
        let mut execute = |draft: Draft, entries: &[Entry]| {
            let header = Header { results: replica.app_mut().execute(&draft, entries).ok()?.results, draft };
            executed.push(header.hash());
            Some(header)
        };
        below.iter().for_each(|block| drop(execute(block.header.draft.clone(), &block.entries)));
        let mut line = Vec::from_iter(execute(first, entries));
        while let Some(parent) = line.last().filter(|_| line.len() < count) {
            let mut child = Draft { height: parent.draft.height + 1, ..parent.draft.clone() };
            child.links.iter_mut().for_each(|link| link.parent = parent.hash());
            let Some(child) = execute(child, entries) else { break };
            line.push(child);
        }
        executed.retain(|block| replica.block(block).is_none());
        executed.iter().rev().for_each(|block| replica.app_mut().discard(block));
        (!line.is_empty()).then_some(line)
    }

    fn with_all_on_standby(&mut self, seat: Seat, original: &Proposal) -> Message {
        if !original.route.on_standby.is_empty() {
            self.coverage.reach(Path::AllResting);
        }
        let members = self.replica(seat).and_then(|replica| replica.sets().voters(&original.ballot).ok());
        let on_standby = Signers(vec![u8::MAX; members.map_or(0, |voters| voters.members().len().div_ceil(8))]);
        let idle = Proposal { route: Route { on_standby, ..original.route.clone() }, more: true, ..original.clone() };
        Message::Proposal(Arc::new(self.signed(seat, &idle, Block::clone(&original.block))))
    }

    fn with_wrong_outcomes(&mut self, seat: Seat, original: &Proposal) -> Message {
        let mut block = Block::clone(&original.block);
        let results = &mut block.header.results;
        match self.dice.below(3) {
            0 => results.outcomes.0[0] ^= 1,
            1 => results.channels.0[0] ^= 1,
            _ => results.handovers.push(Hash::ZERO),
        }
        self.chains.wrong_blocks.insert(block.header.hash());
        let proposal = self.signed(seat, original, block);
        self.vote_blindly(seat, &proposal);
        Message::Proposal(Arc::new(proposal))
    }

    fn lie(&mut self, truth: &Message) -> Option<Message> {
        let mut message = truth.clone();
        match &mut message {
            Message::Vote(vote, _) if self.dice.percent(2) => vote.share.0[0] ^= 1,
            Message::Quorum(quorum) if self.dice.percent(10) => quorum.statement.kind = Kind::TwoA,
            // Good MACs on a bad signature make locks that nobody can prove.
            Message::AuthenticatedPolka { polka, .. } if self.dice.percent(70) => polka.signature.0[0] ^= 1,
            Message::AuthenticatedPolka { mac, .. } => mac.0 ^= 1,
            Message::Vote(_, macs) if self.dice.percent(5) => macs.iter_mut().for_each(|mac| mac.0 ^= 1),
            Message::Status(status) => {
                status.quorums.clear();
                status.your_vote = None;
                let standing = self.dice.pick(&[Standing::Ready, Standing::Starting, Standing::Lost]);
                status.sides.iter_mut().for_each(|side| side.standing = standing);
            }
            _ => return None,
        }
        Some(message)
    }

    /// It begins only after a while, since a replica ignores a voter that it has caught.
    fn spoil(&mut self, truth: &Message) -> Option<Message> {
        let Message::Vote(vote, macs) = truth else { return None };
        let (spell, mut vote) = (self.now / SECOND % 4, vote.clone());
        let chosen = match vote.statement.kind {
            Kind::OneB => spell % 2 == 1,
            _ => spell >= 2,
        };
        vote.share.0[0] ^= 1;
        (chosen && self.dice.percent(60)).then(|| Message::Vote(vote, macs.clone()))
    }

    fn stint(&mut self, truth: &Message) -> Option<Message> {
        let mut message = truth.clone();
        match &mut message {
            Message::Headers(_, headers) => headers.truncate(1),
            Message::Blocks { blocks, quorums, settled_to } => {
                let mut copy = Block::clone(blocks.first()?);
                blocks.truncate(1);
                quorums.retain(|quorum| quorum.statement.height == copy.header.draft.height);
                *settled_to = copy.header.draft.height.min(*settled_to);
                for serial in 0..self.dice.pick(&[0, 255]) {
                    copy.header.draft.time_ms = self.now + serial;
                    blocks.push(Arc::new(copy.clone()));
                }
            }
            _ => return None,
        }
        Some(message)
    }

    fn forge(&mut self, truth: &Message) -> Option<Message> {
        let mut message = truth.clone();
        match &mut message {
            Message::Snapshot { manifest, quorum } => {
                let pieces = manifest.pieces.iter().rev().copied().collect();
                *manifest = Arc::new(Manifest { pieces, ..Manifest::clone(manifest) });
                if self.dice.percent(50) {
                    quorum.statement = manifest.statement();
                }
            }
            Message::Piece(piece) => *piece = piece.iter().map(|byte| byte ^ 1).collect(),
            Message::Blocks { blocks, .. } => {
                let block = Arc::make_mut(self.dice.any(blocks.iter_mut())?);
                if block.entries.pop().is_none() {
                    block.header.draft.time_ms ^= 1;
                }
            }
            _ => return None,
        }
        Some(message)
    }
}

/// Otherwise the idler's true route would wake those whom its proposals let rest.
fn with_all_on_standby_in_heartbeat(truth: &Message) -> Option<Message> {
    let Message::Heartbeat(mut heartbeat) = truth.clone() else { return None };
    let route = &mut Arc::make_mut(&mut heartbeat).route;
    route.on_standby = Signers(vec![u8::MAX; route.absent.0.len()]);
    Some(Message::Heartbeat(heartbeat))
}
