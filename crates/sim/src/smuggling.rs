//! P3: a faulty leader orders an import that its source has never decided, and shows the ledger every vote that the partners cast.
//!
//! Partners don't check that import, so their votes are real. The ledger's correct validators must vote neither for its block nor
//! for a child, whether they are shown those votes as a polka, a partial one or a decision, and whatever their replicas have executed.

use std::collections::BTreeMap;

use chimera_consensus::Message;
use chimera_types::testing::sum_of_votes;
use chimera_types::*;

use crate::cast::{KEYS, within_bound};
use crate::wire::{EVERYONE, Harm, Traffic};
use crate::world::{MS, Micros, Seat, World};
use crate::{Path, Verdict, ensure};

/// Longer than any round trip, with its syncs.
const ROUND: Micros = 500 * MS;
const STEP: Micros = 10 * MS;

/// The blocks that have such an import, with its ledger and the source's block that it names.
pub type Contraband = BTreeMap<Hash, (LedgerId, Hash)>;

impl World {
    pub fn withstand_a_smuggler(&mut self) -> Verdict {
        let Some((seat, ledger)) = self.any_smuggler() else { return Ok(()) };
        if self.cast.rogue.is_none() {
            self.restart_leaders_before(seat)?;
        }
        self.muffle_leader(Some(seat));
        // A captain learns of a decision only with the next list of tips.
        let tips = if self.timing.beat.is_some() { 3 * ROUND } else { 0 };
        self.run_until(ROUND + tips, |world| world.committed_tip(seat).is_some())?;
        match self.partners_can_vote_alone(seat.partition, ledger) && self.dice.percent(70) {
            true => self.made_up_import(seat, ledger).map(|entry| (entry, Hash::ZERO)),
            false => self.undecided_import(seat, ledger)?,
        }
        .map_or(Ok(()), |import| self.smuggle(seat, ledger, import))?;
        self.muffle_leader(None);
        self.reconnect();
        self.calm_down()
    }

    /// An adversary in a shared partition, and a ledger there that is within its bound.
    fn any_smuggler(&mut self) -> Option<(Seat, LedgerId)> {
        let mut choices = Vec::new();
        for (process, own) in self.faulty_members() {
            for partition in self.partitions_of(own) {
                let (seat, ledgers) = (Seat { process, partition }, self.network.ledgers_of(partition));
                let can_lead = self.cast.rogue.is_none() || self.next_joint_block(seat).is_some();
                let victims = ledgers.iter().filter(|&&ledger| ledgers.len() > 1 && self.cast.is_sound(ledger));
                choices.extend(victims.filter(|_| can_lead).map(|&ledger| (seat, ledger)));
            }
        }
        self.dice.any(choices)
    }

    fn partners_can_vote_alone(&self, partition: PartitionId, ledger: LedgerId) -> bool {
        let refuses = |id| self.cast.is_correct(id) && self.chains.latest_weights(ledger)[id] > 0;
        self.network.ledgers_of(partition).iter().any(|&other| within_bound(self.chains.latest_weights(other), refuses))
    }

    pub fn run_until(&mut self, longest: Micros, is_over: impl Fn(&World) -> bool) -> Verdict {
        let until = self.now + longest;
        while self.now < until && !is_over(self) {
            self.send_orders()?;
            self.run_for(STEP)?;
        }
        Ok(())
    }

    /// The leader's next block, once its parent is committed and no correct validator has voted for a rival.
    fn committed_tip(&self, seat: Seat) -> Option<(Ballot, Draft)> {
        let ((ballot, draft), replica) = (self.next_joint_block(seat)?, self.replica(seat)?);
        let is_committed = ballot.ledgers().all(|ledger| replica.decided(ledger).1 == draft.links[0].parent);
        (is_committed && self.chains.one_bs_at(seat.partition, &ballot, draft.height).is_empty())
            .then_some((ballot, draft))
    }

    /// A true transfer, from a block that the base chain's validators have executed, and for now can't decide.
    fn undecided_import(&mut self, seat: Seat, ledger: LedgerId) -> Result<Option<(Entry, Hash)>, String> {
        let (home, harm) = (self.network.base_chain(ledger), Harm::Lose { percent: 100, refused: false });
        self.trouble(EVERYONE, EVERYONE, Traffic::Votes(Kind::OneB), harm, Micros::MAX);
        self.order_all_moved(ledger, home, seat.partition);
        let find = |world: &World| {
            let mut undecided = world.chains.blocks.iter().filter(|(_, known)| {
                let draft = &known.block.header.draft;
                draft.partition == home && draft.height > world.chains.height(home, ledger)
            });
            undecided.find_map(|(hash, known)| Some((world.import_from(&known.block.header, seat, ledger)?, *hash)))
        };
        self.run_until(ROUND, |world| find(world).is_some()).map(|()| find(self))
    }

    /// What a validator would carry if the block were decided. The quorum that it claims has signed something else.
    fn import_from(&self, header: &Header, to: Seat, ledger: LedgerId) -> Option<Entry> {
        let (home, block) = (header.draft.partition, header.hash());
        let replicas =
            self.seats().filter(|seat| seat.partition == home && self.processes[seat.process].validator.is_some());
        let source = replicas.filter_map(|seat| self.replica(seat)).find(|replica| replica.block(&block).is_some())?;
        let ballot = Ballot { term: 0, round: 0, sets: header.draft.sets() };
        let voters = source.sets().voters(&ballot).ok()?;
        let statement = Statement { kind: Kind::TwoA, ballot, height: header.draft.height, block };
        let quorums = vec![sum_of_votes(&voters, &Hash::ZERO, statement, &KEYS.validators)?];
        let proof = Proof { header: header.clone(), descendants: Vec::new(), quorums };
        let exports = source.app().exports(ledger, &proof, source.sets());
        let sent = source.app().channel(ledger, to.partition).sent;
        let export = exports.iter().find(|export| export.to == to.partition && export.sent() > sent)?;
        self.replica(to)?.app().imports(export).pop()
    }

    fn smuggle(&mut self, seat: Seat, ledger: LedgerId, (entry, source): (Entry, Hash)) -> Verdict {
        let Some((ballot, draft)) = self.committed_tip(seat) else { return Ok(()) };
        let (home, draft) = (self.network.base_chain(ledger), Draft { body: body_digest(&[entry.hash()]), ..draft });
        let (app, entries) = (self.host(seat).replica.app_mut(), vec![entry]);
        let received = app.channel(ledger, home).received;
        let Ok(Execution { results, .. }) = app.execute(&draft, &entries) else { return Ok(()) };
        let (header, has_effect) = (Header { draft, results }, app.received_so_far(ledger, home) > received);
        let (block, mut child) = (header.hash(), Draft { height: header.draft.height + 1, ..header.draft.clone() });
        app.discard(&block);
        // An import that has no effect needs no proof.
        if !has_effect {
            return Ok(());
        }
        self.chains.contraband.insert(block, (ledger, source));
        self.propose_to_all(seat, &ballot, Block { header, entries });
        (source != Hash::ZERO).then(|| self.coverage.reach(Path::SmuggledEarly));

        let statement = Statement { kind: Kind::OneB, ballot: ballot.clone(), height: child.height - 1, block };
        let polka = |world: &World| {
            let has_block = world.replica(seat).filter(|replica| replica.block(&block).is_some());
            world
                .all_votes(seat, &statement)
                .filter(|votes| has_block.is_some_and(|it| it.sets().verify(votes).is_ok()))
        };
        self.run_until(ROUND, |world| polka(world).is_some())?;
        let Some(polka) = polka(self) else { return Ok(()) };
        self.coverage.reach(Path::Smuggled);
        let decision = self.certify(seat, Statement { kind: Kind::TwoA, ..statement });
        let quorums = [polka.clone()].into_iter().chain(decision).map(Message::Quorum);
        quorums.chain([Message::PartialPolka(polka)]).for_each(|message| self.send_to_group(seat, EVERYONE, &message));
        child.links.iter_mut().for_each(|link| link.parent = block);
        self.propose_with(seat, &ballot, child, Vec::new());
        self.run_for(ROUND)
    }

    /// Those that correct validators have sent, with those of all adversaries.
    fn all_votes(&self, seat: Seat, statement: &Statement) -> Option<Quorum> {
        let (sets, correct) = (self.replica(seat)?.sets(), self.chains.voters(seat.partition, statement));
        let (voters, digest) = (sets.voters(&statement.ballot).ok()?, statement.digest(&self.network, seat.partition));
        let signers = (0..self.cast.cards.len()).filter(|&id| correct >> id & 1 == 1 || !self.cast.is_correct(id));
        sum_of_votes(&voters, &digest, statement.clone(), signers.map(|id| &KEYS.validators[id]))
    }

    /// A correct validator votes for a block, and so for its ancestors.
    pub fn check_for_contraband(&self, seat: Seat, vote: &Statement) -> Verdict {
        let is_decided_by =
            |block, ledger| self.chains.blocks.get(block).is_some_and(|known| known.deciders.contains(&ledger));
        let Some(replica) = self.replica(seat) else { return Ok(()) };
        for (block, (ledger, source)) in &self.chains.contraband {
            let set = vote.ballot.sets.iter().find(|set| set.ledger == *ledger).and_then(|&id| replica.sets().get(id));
            let is_member = set.is_some_and(|set| set.weight_of(&self.processes[seat.process].secret.identity()) > 0);
            let parent = |hash: &Hash| Some(replica.block(hash)?.header.draft.link(*ledger)?.parent);
            let mut chain = std::iter::successors(Some(vote.block), parent);
            ensure!(
                !is_member || is_decided_by(source, *ledger) || chain.all(|hash| hash != *block),
                "P3: {seat:?} voted for an import that ledger {ledger} never sent"
            );
        }
        Ok(())
    }
}
