//! Prints a run, a line for each event: `MILLISECONDS PROCESS/PARTITION WHAT`.

use chimera_consensus::convoy::{Cargo, ConvoyId, Signal};
use chimera_consensus::{Message, Output};
use chimera_types::{Ballot, Block, Identity, Quorum, Statement};

use crate::process::ProcessId;
use crate::world::{MS, Seat, World};

fn ballot(ballot: &Ballot) -> String {
    let sets: Vec<_> = ballot.sets.iter().map(|set| format!("L{}e{}", set.ledger, set.epoch)).collect();
    format!("{}.{}[{}]", ballot.term, ballot.round, sets.join(","))
}

fn statement(statement: &Statement) -> String {
    format!("{:?} {} h{} {:?}", statement.kind, ballot(&statement.ballot), statement.height, statement.block)
}

fn quorums(quorums: &[Quorum]) -> String {
    quorums.iter().map(|quorum| format!(" +({})", statement(&quorum.statement))).collect()
}

fn block(block: &Block) -> String {
    let draft = &block.header.draft;
    let links: Vec<_> = draft.links.iter().map(|link| format!("L{}:{:?}", link.set.ledger, link.parent)).collect();
    let handover = if block.header.results.handovers.is_empty() { "" } else { " handover" };
    let (hash, entries) = (block.header.hash(), block.entries.len());
    format!("h{} {hash:?} on {} settled {} entries {entries}{handover}", draft.height, links.join(","), draft.settled)
}

fn message(message: &Message) -> String {
    match message {
        Message::Proposal(p) => format!("Proposal {} {}{}", ballot(&p.ballot), block(&p.block), quorums(&p.quorums)),
        Message::Heartbeat(beat) => {
            let stalled = if beat.stalled { " stalled" } else { "" };
            format!("Heartbeat {} tip {:?}{stalled}{}", ballot(&beat.ballot), beat.tip, quorums(&beat.quorums))
        }
        Message::AuthenticatedPolka { polka, .. } => format!("AuthenticatedPolka {}", statement(&polka.statement)),
        Message::Vote(vote, _) => format!("Vote {}", statement(&vote.statement)),
        Message::Quorum(quorum) => format!("Quorum {} by {:?}", statement(&quorum.statement), quorum.signers.0),
        Message::Timeouts(votes) => format!("Timeouts {} by {:?}", statement(&votes.statement), votes.signers.0),
        Message::Submit(entry) => format!("Submit {:?}", entry.hash()),
        Message::Complain(entry) => format!("Complain {:?}", entry.hash()),
        Message::Status(status) => {
            let sides =
                status.sides.iter().map(|s| format!(" e{}:{}.{}:{:?}", s.set.epoch, s.term, s.round, s.standing));
            format!("Status{}{}", sides.collect::<String>(), quorums(&status.quorums))
        }
        Message::Handovers(handovers) => {
            format!("Handovers {:?}", handovers.iter().map(|h| h.set.id).collect::<Vec<_>>())
        }
        Message::Blocks { blocks, quorums: proofs, .. } => {
            let heights: Vec<_> = blocks.iter().map(|block| block.header.draft.height).collect();
            format!("Blocks {heights:?}{}", quorums(&proofs[proofs.len().saturating_sub(2)..]))
        }
        Message::Line { handover, .. } => format!("Line {:?}", handover.set.id),
        Message::Snapshot { quorum, .. } => statement(&quorum.statement),
        Message::Piece(piece) => format!("Piece of {} bytes", piece.len()),
        other => format!("{other:?}"),
    }
}

impl World {
    pub fn trace(&self, line: impl FnOnce() -> String) {
        if self.tracing {
            println!("{}.{:03} {}", self.now / MS, self.now % MS, line());
        }
    }

    pub fn trace_seat(&self, seat: Seat, line: impl FnOnce() -> String) {
        self.trace(|| format!("{}/{} {}", self.processes[seat.process].name, seat.partition, line()));
    }

    pub fn name_of(&self, identity: &Identity) -> &str {
        self.processes
            .iter()
            .find(|process| process.secret.identity() == *identity)
            .map_or("?", |process| &process.name)
    }

    pub fn trace_message(&self, seat: Seat, from: &Identity, received: &Message) {
        self.trace_seat(seat, || format!("<{} {}", self.name_of(from), message(received)));
    }

    pub fn trace_signal(&self, id: ProcessId, from: &Identity, signal: &Signal) {
        let name = |convoy: &ConvoyId| format!("{}#{:x}", self.name_of(&convoy.captain), convoy.number % (1 << 36));
        let leaf = |cargo: &Cargo| {
            let kind = if cargo.block.is_some() { "" } else { " tip" };
            let (ballot, quorums) = (ballot(&cargo.ballot), quorums(&cargo.quorums));
            format!(" /{} {ballot} h{} {:?}{kind}{quorums};", cargo.partition, cargo.height, cargo.hash)
        };
        let describe = || match signal {
            Signal::Slice(slice) => {
                format!("Slice {}{}", name(&slice.head.id), String::from_iter(slice.cargo.iter().map(|it| leaf(it))))
            }
            Signal::Shares { convoy, kind, shares } => {
                format!("Shares {} {kind:?} {:?}", name(convoy), Vec::from_iter(shares.iter().map(|it| it.set.ledger)))
            }
            Signal::Sums { convoy, kind, sums } => {
                format!("Sums {} {kind:?} {:?}", name(convoy), Vec::from_iter(sums.iter().map(|it| it.0.set.ledger)))
            }
            Signal::Delivery { convoy, parcels } => {
                let parcels =
                    parcels.iter().map(|it| format!(" /{} {};", it.partition, statement(&it.decision.statement)));
                format!("Delivery {}{}", name(convoy), String::from_iter(parcels))
            }
            Signal::Lacks { convoy, kind, lists } => format!("Lacks {} {kind:?} {lists:?}", name(convoy)),
            other => format!("{other:?}"),
        };
        self.trace(|| format!("{} <{} {}", self.processes[id].name, self.name_of(from), describe()));
    }

    pub fn trace_output(&self, seat: Seat, output: &Output) {
        match output {
            Output::Executed { block: executed, .. } => {
                self.trace_seat(seat, || format!("executed {}", block(executed)))
            }
            Output::Decided { ledger, block: decided, .. } => {
                self.trace_seat(seat, || format!("decided L{ledger} {}", block(decided)));
            }
            Output::Overlap { hash, .. } => self.trace_seat(seat, || format!("overlap {hash:?}")),
            Output::Dropped(entry) => self.trace_seat(seat, || format!("dropped {entry:?}")),
            Output::Restored => self.trace_seat(seat, || "restored a snapshot".into()),
            Output::Noted(note) => self.trace_seat(seat, || format!("noted {note:?}")),
            _ => {}
        }
    }

    pub fn trace_cast(&self) {
        let (cast, regions) = (&self.cast, self.processes.iter().map(|process| &process.region));
        self.trace(|| format!("cast: weights {:?}, {:?}, rogue {:?}", cast.weights, cast.adversaries, cast.rogue));
        self.trace(|| {
            format!(
                "cast: regions {:?}, partitions {:?}",
                regions.collect::<Vec<_>>(),
                self.network.genesis().partitions
            )
        });
    }

    /// Where every replica stands at the end.
    pub fn trace_state(&self) {
        for (seat, replica) in
            self.seats().filter(|_| self.tracing).filter_map(|seat| Some((seat, self.replica(seat)?)))
        {
            let status = replica.status();
            let sides = status.ledgers.iter().map(|side| {
                let (set, leader) = (side.set, &side.leader.name);
                let view = format!("L{}e{} {}.{}", set.ledger, set.epoch, side.term, side.round);
                format!(" | {view} led by {leader} h{} {:?}", side.decided, side.standing)
            });
            self.trace_seat(seat, || format!("ends behind: {}{}", status.behind, sides.collect::<String>()));
        }
        for ledger in self.cast.ledgers() {
            self.trace(|| {
                format!("cast: L{ledger} ends with {:?}", self.chains.weights_in_force(ledger).collect::<Vec<_>>())
            });
        }
    }
}
