//! Lets a validator believe a polka without a pairing.
//!
//! With its 1b, a voter sends each aggregator a seal for every validator of that aggregator's region. The aggregator adds up each
//! recipient's seals as it adds up the signatures. A right sum shows the recipient that all those voters did vote, so
//! the polka is real and a 2a is safe. It doesn't show that the aggregate signature is good, which matters only when
//! the polka must be shown to a new leader, and is checked then.

use chimera_types::{Application, Disk, Identity, Kind, Quorum, Seal, SealKeys, Statement};

use super::Replica;
use crate::acceptor::Chains;
use crate::placement::Placement;
use crate::safety::certs::Authenticated;
use crate::{Message, Record};

impl<A: Application, D: Disk> Replica<A, D> {
    fn seal_keys<'a>(&self, placement: &'a Placement) -> &'a [Option<SealKeys>] {
        let keys = |peer: Identity| SealKeys::new(self.cx.config.network.scheme(), &self.cx.config.secret, &peer);
        placement.seal_keys.get_or_init(|| placement.members().map(keys).collect())
    }

    /// This validator's seals on a 1b, for the members of an aggregator's region in their order.
    pub(super) fn seals_for(&self, aggregator: &Identity, statement: &Statement) -> Vec<Seal> {
        let placement = self.cx.members.placement_of(&statement.ballot.sets).filter(|_| statement.kind == Kind::OneB);
        let Some((placement, rank)) = placement.and_then(|p| Some((p, p.region_of(aggregator)?))) else {
            return Vec::new();
        };
        let (keys, digest) =
            (self.seal_keys(placement), statement.digest(&self.cx.config.network, self.cx.config.partition));
        let seal = |&seat: &usize| keys[seat].as_ref().map_or(Seal::default(), |keys| keys.make(&digest));
        placement.regions[rank].seats.iter().map(seal).collect()
    }

    /// How many seals a vote for this aggregator must have.
    pub(super) fn seals_expected(&self, statement: &Statement) -> Option<usize> {
        let placement = self.cx.members.placement_of(&statement.ballot.sets)?;
        Some(placement.regions[placement.region_of(&self.cx.me)?].members.len())
    }

    /// Sends a polka to each of `to` that this aggregator has seals for, and leaves the others in `to`.
    pub(super) fn send_sealed(&mut self, polka: &Quorum, to: &mut Vec<Identity>) {
        let Some(placement) = self.cx.members.placement_of(&polka.statement.ballot.sets).cloned() else { return };
        let Some((rank, seals)) = placement.region_of(&self.cx.me).zip(self.aggregator.seals(polka)) else { return };
        for (member, seal) in placement.regions[rank].members.iter().zip(seals) {
            if let Some(place) = to.iter().position(|peer| peer == member) {
                self.outbox.send([to.swap_remove(place)], Message::SealedPolka { polka: polka.clone(), seal });
            }
        }
    }

    pub(super) fn on_sealed_polka(&mut self, from: Identity, polka: Quorum, seal: Seal) {
        let ballot = &polka.statement.ballot;
        let plain = polka.statement.kind == Kind::OneB && self.may_skip_pairing(&polka.statement);
        let check =
            || Authenticated::check(self.cx.sets(), self.seal_keys(self.cx.members.placement(ballot)), &polka, seal);
        match plain.then(check).flatten() {
            Some(polka) => self.believe(&polka),
            None => self.on_quorum(from, polka),
        }
    }

    /// Locks on a polka whose signers did vote, though its signature may be wrong.
    pub(super) fn believe(&mut self, authenticated: &Authenticated) {
        let polka = authenticated.quorum();
        for ledger in polka.statement.ballot.ledgers() {
            if self.chain.on_authenticated(ledger, authenticated) {
                self.pacemaker.on_polka(&self.cx, ledger);
            }
            // The provable polka below this lock must outlast a restart too.
            let first = self.voter.votes(ledger).lock.map(|lock| lock.rank) < polka.statement.ballot.rank(ledger);
            if let Some(best) = self.chain.best(ledger).filter(|_| first && self.cx.mine().contains(&ledger)) {
                self.log(Record::Quorum(best.clone()));
            }
        }
        self.lock_on(&polka.statement, Record::Sealed(polka.clone()));
    }

    /// Seals serve only for ordinary blocks, and only once a quorum of the same ballot was verified. So every lock has a
    /// provable polka of its own rank below it, which buries all older locks.
    pub(super) fn may_skip_pairing(&self, statement: &Statement) -> bool {
        let Statement { kind, ballot, height, block } = statement;
        let ordinary = self.chain.tree().get(block).is_some_and(|node| {
            node.height() == *height
                && node.draft().sets() == ballot.sets
                && !node.draft().is_merge()
                && node.next_sets.is_empty()
        });
        let proven = |ledger| self.chain.polka(ledger).is_some_and(|best| Some(best.rank) == ballot.rank(ledger));
        matches!(kind, Kind::OneB | Kind::TwoA) && ordinary && self.is_current(ballot) && ballot.ledgers().all(proven)
    }

    /// Verifies the highest sealed polkas, so that they can be reported.
    pub(super) fn prove_sealed(&mut self) {
        for ledger in self.cx.ledgers().to_vec() {
            if let Some(polka) = self.chain.take_unverified(ledger) {
                self.on_quorum(self.cx.me, polka);
            }
        }
    }
}
