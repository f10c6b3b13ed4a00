//! Replays the log at a start, and what lay beyond a hole in it once that is filled.

use chimera_types::{Disk, Position, Quorum, Rules, SetId};

use super::deciding::deciding;
use super::rejoining::rejoining;
use super::storing::storing;
use crate::acceptor::Chains;
use crate::executor::surroundings;
use crate::orphans::Whole;
use crate::rejoin::Standings;
use crate::safety::certs::Verified;
use crate::storage::{Refused, Replayed};
use crate::wal::Survey;
use crate::{OpenError, Output, salvage};

steps! {
    Replaying<D>, built by replaying!;
    changes everything;
}

/// How much of the log is replayed in one turn once a hole is filled.
const RECORDS_PER_TURN_MAX: usize = 64;

impl<D: Disk> Replaying<'_, D> {
    pub fn start(&mut self, survey: Survey) -> Result<(), OpenError> {
        self.cx.members.restore(&survey, &self.cx.config.history);
        let (standings, finding) = Standings::open(self.cx, &survey, self.voter);
        self.rejoin.standings = standings;
        self.outbox.mute(true);
        let replayed = self.replay(&survey);
        // A record that wasn't read can make later ones seem wrong.
        self.storage.check_reads().and(replayed)?;
        self.outbox.mute(false);
        self.storage.end_replay();
        self.learn_unlogged_handovers();
        self.review_handovers();
        rejoining!(self).clear_losses();
        rejoining!(self).act_on(finding);
        storing!(self).with_storage(|storage, around| storage.look_for_damage_at_start(around, survey.gaps));
        self.report_start();
        self.storage.check_reads()
    }

    fn replay(&mut self, survey: &Survey) -> Result<(), OpenError> {
        self.cx.config.history.lineages.note(self.cx.sets());
        for &ledger in self.cx.ledgers() {
            self.chain.recall_unverified(ledger, survey.authenticated.get(&ledger).cloned());
        }
        self.storage.recall_snapshots(survey);
        self.storage.note_backup(survey.backup_end);
        survey.bases().any(|base| self.storage.has_pieces(base) && storing!(self).restore(base));
        self.storage.index_blocks_below_base(self.chain.tree(), survey);
        storing!(self).review_quota();
        let (floor, mut refused) = (self.chain.tree().root().height(), Refused::new());
        for &(position, _) in survey.chain.iter().filter(|&&(_, height)| height > floor) {
            let mut next = Some(position);
            while let Some(position) = next {
                self.replay_record(position, position < survey.backup_end, &mut refused)?;
                self.chain.release();
                storing!(self).prune();
                next = self.storage.next_unstranded();
            }
        }
        let mut polkas = survey.polkas.clone();
        polkas
            .retain(|polka| !(survey.has_backups_polkas() && self.storage.set_hearsay_aside(self.chain.tree(), polka)));
        polkas.iter().for_each(|polka| self.learn_logged(polka.clone()));
        self.learn_stranded_decisions(survey.backup_end);
        if !survey.gaps.is_empty() {
            self.learn_polkas_below_damage(survey);
        }
        self.storage.keep_votes(self.chain.tree(), survey, polkas);
        self.recall_votes();
        Ok(())
    }

    /// Carries on with the log where a hole had stopped the replay.
    pub fn replay_stranded(&mut self) {
        for _ in 0..RECORDS_PER_TURN_MAX {
            let Some(position) = self.storage.next_unstranded() else { return self.recall_votes() };
            // If a block that is refused here was decided, it comes again from a peer and shows the state to be wrong.
            let _ = self.replay_record(position, false, &mut Refused::new());
        }
    }

    fn replay_record(
        &mut self,
        position: Position,
        is_of_backup: bool,
        refused: &mut Refused,
    ) -> Result<(), OpenError> {
        match self.storage.read_back(self.chain.tree(), position, refused)? {
            Some(Replayed::Block(hash, block)) => {
                let (height, whole) = (block.header.draft.height, Whole::check(self.cx, block, None));
                let rules = whole.as_ref().and_then(|whole| Rules::of(&whole.block.header.draft, &whole.entry_hashes));
                // A leader whose state had diverged has logged blocks that nobody voted for.
                if whole.is_none_or(|whole| self.executor.execute(&mut surroundings!(self), whole, true).is_err()) {
                    self.storage.give_up_on(&hash);
                    refused.insert(hash, (height, rules));
                }
                deciding!(self).apply_waiting();
            }
            // Nobody may have that block any more, and a recovery would wait for it. Whoever has it tells of it again.
            Some(Replayed::Quorum(quorum))
                if is_of_backup && self.storage.set_hearsay_aside(self.chain.tree(), &quorum) => {}
            Some(Replayed::Quorum(quorum)) => self.learn_logged(quorum),
            Some(Replayed::Payer(block, payer)) => surroundings!(self).change_payer(block, payer),
            Some(Replayed::Irreproducible(height)) => storing!(self).diverge(height, height),
            None => {}
        }
        Ok(())
    }

    /// The store of handovers may have one whose decision a crash kept from the log. No peer repeats one that this replica has.
    fn learn_unlogged_handovers(&mut self) {
        for ledger in self.cx.ledgers().to_vec() {
            let last = self.cx.sets().last_handover(ledger);
            let unlogged = last.filter(|handover| handover.header.draft.height > self.chain.decided(ledger).0);
            if let Some(cert) = unlogged.and_then(|handover| Verified::check(self.cx.sets(), &handover.decision)) {
                deciding!(self).learn(cert);
            }
        }
    }

    /// Does for the handovers on the disk what adopting them does. A crash may have cut that short, and a recovery's evidence
    /// is put there without it.
    fn review_handovers(&mut self) {
        for set in self.chain.tree().root().draft().sets() {
            self.cx.members.note_leaps_from(set);
            let signed = self.voter.votes(set.ledger).lock.map(|lock| SetId { epoch: lock.rank.0, ..set });
            let end = signed.and_then(|signed| self.cx.sets().handover(signed.next()));
            if end.is_some_and(|end| salvage::has_signed_in_vain(self.voter, &end)) {
                rejoining!(self).give_up_standing(set.ledger);
            }
        }
    }

    /// Learns how far a backup's decided blocks go beyond a hole, so that no recovery drops them.
    fn learn_stranded_decisions(&mut self, backup_end: Position) {
        let (mut open, sets) = (self.cx.ledgers().to_vec(), self.cx.sets());
        let decisions =
            self.storage.stranded_decisions(backup_end).filter_map(|quorum| Verified::from_log(sets, quorum));
        let is_highest = |cert: &Verified| open.extract_if(.., |ledger| cert.ledgers().contains(ledger)).count() > 0;
        for cert in Vec::from_iter(decisions.filter(is_highest)) {
            deciding!(self).learn(cert);
        }
    }

    /// The last authenticated polka stands for all before it, but counts for nothing once damage has taken its block.
    fn learn_polkas_below_damage(&mut self, survey: &Survey) {
        for (ledger, last) in &survey.authenticated {
            let (tree, sets) = (self.chain.tree(), self.cx.sets());
            if tree.contains(&last.statement.block) {
                continue;
            }
            let is_own = |polka: &Quorum| polka.statement.ballot.rank(*ledger).is_some();
            let polkas = self.storage.logged_authenticated(tree, survey);
            let highest = polkas.filter(is_own).find_map(|polka| Verified::check(sets, &polka));
            highest.into_iter().for_each(|cert| deciding!(self).learn(cert));
        }
    }

    fn learn_logged(&mut self, quorum: Quorum) {
        let Some(cert) = Verified::from_log(self.cx.sets(), quorum) else { return };
        // Once the start is over, a retired set's word isn't taken from the log either.
        let unsure = (!self.storage.is_replaying()).then(|| cert.clone());
        deciding!(self).learn(cert);
        unsure.into_iter().for_each(|cert| self.chain.keep_if_doubted(cert));
    }

    fn recall_votes(&mut self) {
        for polka in self.storage.recall_votes(self.chain, self.voter) {
            let is_news = |cert: &Verified| !self.chain.knows(cert.statement(), cert.ledgers());
            Verified::from_log(self.cx.sets(), polka)
                .filter(is_news)
                .into_iter()
                .for_each(|cert| deciding!(self).learn(cert));
        }
    }

    /// Tells the driver where each ledger stands, so that it can carry on with what the blocks so far have sent.
    fn report_start(&mut self) {
        let ledgers = self.cx.ledgers().to_vec();
        for &ledger in &ledgers {
            let (tree, hash) = (self.chain.tree(), self.chain.decided(ledger).1);
            if let Some(node) = tree.get(&hash).filter(|_| tree.proof(&hash, self.cx.sets()).is_some()) {
                self.outbox.emit(Output::Decided { ledger, hash, block: node.block.clone() });
            }
        }
        self.pacemaker.restart(self.cx);
        // No entry can call for a side's first block, since none is admitted before it.
        let is_blank = |ledger| self.cx.sets().has_begun(ledger) && self.chain.decided(ledger).0 == 0;
        for &ledger in ledgers.iter().filter(|&&ledger| self.cx.config.partition.is_opened() && is_blank(ledger)) {
            self.pacemaker.expect_block(ledger);
        }
        deciding!(self).on_new_ballots(&ledgers);
        self.storage.start_snapshot(self.outbox);
    }
}
