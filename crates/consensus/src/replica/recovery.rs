//! Starting: restores a snapshot and replays the log.

use std::collections::BTreeMap;

use chimera_types::{Application, Disk, Hash, Height, Kind, Position, Quorum};

use super::reads::Reads;
use super::{Replica, Side};
use crate::acceptor::Chains;
use crate::context::Context;
use crate::orphans::Whole;
use crate::overlay::Overlay;
use crate::pacemaker::Pacemaker;
use crate::quota::Quota;
use crate::rejoin::Rejoin;
use crate::safety::certs::Verified;
use crate::safety::chain::Chain;
use crate::safety::tree::Tree;
use crate::safety::voter::Voter;
use crate::sync::{Archive, Certified, Snapshots};
use crate::wal::{Survey, Wal};
use crate::{Config, Now, OpenError, Output, Record};

/// How much of the log is replayed in one turn once a hole is filled.
const RECORDS_PER_TURN_MAX: usize = 64;

/// The logged blocks that this program finds invalid, and their descendants, with the height of the first.
type Refused = BTreeMap<Hash, Height>;

impl<A: Application, D: Disk> Replica<A, D> {
    /// Opens a replica on a new application and a log, which it replays.
    ///
    /// An empty log is taken for a lost one. One with just [`Record::Born`] is intact, and may be an old copy like any other.
    pub fn open(config: Config, mut app: A, mut disk: D, now: Now) -> Result<Replica<A, D>, OpenError> {
        let survey = Survey::of(&mut disk)?;
        let (network, partition) = (config.network.clone(), config.partition);
        let ledgers = network.ledgers_of(partition).to_vec();
        let mirrors = !config.accounts.is_empty() && app.views().is_some();
        let cx = Context { mirrors, ..Context::new(config.clone(), now) };
        let mut replica = Replica {
            overlay: Overlay::new(&cx),
            pacemaker: Pacemaker::new(&cx),
            outbox: Default::default(),
            app,
            disk,
            sides: ledgers
                .iter()
                .map(|&ledger| (ledger, Side::new(network.origin(partition), survey.standing(ledger))))
                .collect(),
            next_step: now.monotonic,
            look_at: None,
            heirs: Vec::new(),
            replaying: Some(0),
            voter: Voter::from_log(survey.acceptor.clone(), network.ledgers_of(partition)),
            refused: BTreeMap::new(),
            verdicts: Default::default(),
            chain: Chain::new(Tree::at_origin(&network, partition)),
            orphans: Default::default(),
            archive: Default::default(),
            ancestry: Default::default(),
            extracts: Default::default(),
            aggregator: Default::default(),
            peers: BTreeMap::new(),
            followers: Default::default(),
            detector: Default::default(),
            waypoints: Vec::new(),
            proposer: Default::default(),
            mempool: Default::default(),
            gossip: Default::default(),
            quota: Quota::new(config.timing.allowance, network.ledgers_of(partition).len()),
            unfinished: None,
            fetching: Default::default(),
            snapshots: Snapshots::new(survey.highest_snapshot(), !survey.gaps.is_empty()),
            reads: Reads::new(&config.nonce),
            wanted_pieces: Default::default(),
            wal: Wal::new(survey.repaired.clone()),
            stranded: Default::default(),
            rejoin: Rejoin::new(config.nonce),
            cx,
        };
        replica.outbox.mute(true);
        replica.replay(&survey)?;
        replica.outbox.mute(false);
        replica.replaying = None;
        replica.log_votes();
        replica.review_pieces();
        replica.resume_own_download();
        let mut damage = replica.disk.take_damage();
        damage.gaps.extend(survey.gaps);
        replica.on_damage(damage, replica.wanted_pieces.own());
        replica.report_start();
        Ok(replica)
    }

    fn replay(&mut self, survey: &Survey) -> Result<(), OpenError> {
        self.cx.members.restore(&survey.handovers, survey.rivals.clone());
        for &ledger in self.cx.ledgers() {
            self.chain.recall_unverified(ledger, survey.sealed.get(&ledger).cloned());
        }
        for (manifest, quorum) in survey.certified() {
            self.snapshots.set_certified(Certified { manifest: manifest.clone(), quorum: quorum.clone() });
        }
        survey.bases().any(|base| base.pieces.iter().all(|hash| self.disk.has_piece(hash)) && self.restore(base));
        self.archive_blocks_below_base(survey);
        self.review_quota();
        let (floor, mut refused) = (self.chain.tree().root().height(), Refused::new());
        for &(position, _) in survey.chain.iter().filter(|&&(_, height)| height > floor) {
            let mut next = Some(position);
            while let Some(position) = next {
                self.replaying = Some(position);
                self.replay_record(position, &mut refused)?;
                self.chain.release();
                self.prune();
                next = self.stranded.next_due();
            }
        }
        for polka in &survey.polkas {
            if let Some(cert) = Verified::from_log(self.cx.sets(), polka.clone()) {
                self.learn(cert);
            }
        }
        self.stranded.keep_polkas(survey.polkas.clone());
        self.stranded.keep_votes(
            survey.votes.iter().copied().filter(|(_, vote)| vote.height >= self.chain.tree().root().height()),
        );
        self.recall_votes();
        Ok(())
    }

    /// Damage may have left only a snapshot that has no quorum. Peers can't take that, so they need the blocks below it.
    fn archive_blocks_below_base(&mut self, survey: &Survey) {
        let heights = self.snapshots.certified_height() + 1..=self.chain.tree().root().height();
        if heights.is_empty() {
            return;
        }
        self.archive = Archive::patchy_above(self.snapshots.certified_height());
        for &(position, _) in &survey.chain {
            match Record::read(&mut self.disk, position) {
                Some(Record::Block(block)) if heights.contains(&block.header.draft.height) => {
                    self.archive.add_block(block.header.draft.height, block.header.hash(), position);
                }
                Some(Record::Quorum(Quorum { statement, .. }))
                    if statement.kind == Kind::TwoA && heights.contains(&statement.height) =>
                {
                    self.archive.add_decision(statement.height, position);
                }
                _ => {}
            }
        }
        self.find_holes((self.chain.tree().root().height(), self.chain.tree().root().hash));
    }

    fn recall_votes(&mut self) {
        for (ledger, vote) in self.stranded.take_votes(|block| self.chain.tree().contains(block)) {
            self.voter.on_replayed(&self.chain, ledger, vote);
        }
        self.recall_polkas();
    }

    /// This log may have the only polka behind its lock, and without that nobody could unlock it. So the polka stays in
    /// the record of votes until the chain has one as high.
    fn recall_polkas(&mut self) {
        let is_needed = |Quorum { statement, .. }: &&Quorum| {
            let is_unproven = |ledger| self.voter.votes(ledger).lock > self.chain.polka(ledger);
            statement.height > self.chain.tree().root().height()
                && statement.ballot.ledgers().any(|l| is_unproven(l) && self.chain.would_raise(statement, l))
        };
        let polkas: Vec<_> = self.stranded.polkas().iter().filter(is_needed).cloned().collect();
        self.stranded.keep_polkas(polkas.clone());
        for polka in polkas {
            let is_news = |cert: &Verified| !self.chain.knows(cert.statement(), cert.ledgers());
            Verified::from_log(self.cx.sets(), polka).filter(is_news).into_iter().for_each(|cert| self.learn(cert));
        }
    }

    /// Carries on with the log where a hole had stopped the replay.
    pub(super) fn replay_stranded(&mut self) {
        for _ in 0..RECORDS_PER_TURN_MAX {
            let Some(position) = self.stranded.next_due() else { return self.recall_votes() };
            // If a block that is refused here was decided, it comes again from a peer and shows the state to be wrong.
            let _ = self.replay_record(position, &mut Refused::new());
        }
    }

    fn replay_record(&mut self, position: Position, refused: &mut Refused) -> Result<(), OpenError> {
        let Some(bytes) = self.disk.read(position) else { return Ok(()) };
        match borsh::from_slice(&bytes).or(Err(OpenError::Undecodable { position }))? {
            Record::Block(block) => {
                let (hash, height) = (block.header.hash(), block.header.draft.height);
                if height <= self.chain.tree().root().height() || self.chain.tree().contains(&hash) {
                    return Ok(());
                }
                let parents = || block.header.draft.links.iter().map(|link| link.parent);
                if let Some(first) = parents().find_map(|parent| refused.get(&parent).copied()) {
                    refused.insert(hash, first);
                    return Ok(());
                }
                self.stranded.insert(
                    hash,
                    height,
                    position,
                    parents().filter(|parent| !self.chain.tree().contains(parent)),
                );
                if !parents().all(|parent| self.chain.tree().contains(&parent)) {
                    return Ok(());
                }
                // A leader whose state had diverged has logged blocks that nobody voted for.
                if !Whole::check(&self.cx, block, None).is_some_and(|whole| self.execute(whole, true)) {
                    self.stranded.abandon(&hash);
                    refused.insert(hash, height);
                }
                self.apply_waiting();
            }
            Record::Quorum(quorum) if !self.stranded.attach(&quorum.statement.block, position) => {
                if let Some(&height) = refused.get(&quorum.statement.block) {
                    return Err(OpenError::Mismatch { height });
                }
                if let Some(cert) = Verified::from_log(self.cx.sets(), quorum) {
                    self.learn(cert);
                }
            }
            Record::Payer(block, payer) if !self.stranded.attach(&block, position) => self.change_payer(block, payer),
            _ => {}
        }
        Ok(())
    }

    /// Tells the driver where each ledger stands, so that it can carry on with what the blocks so far have sent.
    fn report_start(&mut self) {
        for ledger in self.cx.ledgers().to_vec() {
            let hash = self.chain.decided(ledger).1;
            if let Some(block) = self.block(&hash).filter(|_| self.proof(&hash).is_some()).cloned() {
                self.outbox.emit(Output::Decided { ledger, hash, block });
            }
        }
        self.pacemaker.restart(&self.cx);
        let ledgers = self.cx.ledgers().to_vec();
        self.on_new_ballots(&ledgers);
        self.start_snapshot();
    }
}
