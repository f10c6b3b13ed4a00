//! P6: a faulty leader leaves many joint blocks unsettled, and once its ledger is alone, records their verdicts one by one.
//! Their holds can't lapse meanwhile, so it must be replaced as soon as one that records nothing.

use std::sync::Arc;

use chimera_consensus::Message;
use chimera_types::*;

use crate::cast::within_bound;
use crate::world::{MS, Micros, SECOND, Seat, World};
use crate::{Path, Verdict, ensure};

const STEP: Micros = 100 * MS;
/// Within the shortest wait for a verdict.
const DRIP_GAP: Micros = 1_200 * MS;
/// That wait, with the timeouts that failed rounds have left.
const DRIPPING_MAX: Micros = 10 * SECOND;
const TERMS_MAX: usize = 9;
const ROUNDS_WAIT: Micros = 20 * SECOND;

/// An adversary whose blocks are made for it.
#[derive(Clone, Copy)]
pub struct Dripper {
    seat: Seat,
    /// Every other leader's proposals are lost meanwhile.
    awaits_its_turn: bool,
}

impl World {
    pub fn withstand_a_drip(&mut self) -> Verdict {
        let Some((seat, ledger)) = self.any_dripper() else { return Ok(()) };
        self.processes[seat.process].clock_lie_ms = 0;
        self.restart_leaders_before(seat)?;
        self.meddling.dripper = Some(Dripper { seat, awaits_its_turn: false });
        let unsettled = self.leave_blocks_unsettled(seat)?;
        self.meddling.dripper = None;
        let Some((ballot, next)) = unsettled else { return Ok(()) };
        self.darken_all_but(ledger);
        // No partner votes for this one, so the ledger goes solo.
        let committed = next.height - 1;
        self.propose_with(seat, &ballot, next, Vec::new());
        self.meddling.dripper = Some(Dripper { seat, awaits_its_turn: true });
        let until = self.now + ROUNDS_WAIT;
        while self.now < until && self.next_solo_block(seat, ledger).is_none() {
            self.run_for(STEP)?;
        }
        self.meddling.dripper = Some(Dripper { seat, awaits_its_turn: false });
        self.drip(seat, ledger, committed)?;
        self.meddling.dripper = None;
        self.demand("P6: verdicts are recorded", |world| world.verdicts_are_recorded(ledger))?;
        self.reconnect();
        self.calm_down()
    }

    /// An adversary in a partition that would stop if one of its ledgers were left alone, and that ledger.
    fn any_dripper(&mut self) -> Option<(Seat, LedgerId)> {
        let mut choices = Vec::new();
        for (process, ledger) in self.faulty_members() {
            let dark = self.needless_for(ledger);
            let stops =
                |&partner: &LedgerId| !within_bound(self.chains.latest_weights(partner), |id| dark >> id & 1 == 1);
            let shared =
                self.partitions_of(ledger).into_iter().filter(|&at| self.network.ledgers_of(at).iter().any(stops));
            choices.extend(shared.map(|partition| (Seat { process, partition }, ledger)));
        }
        self.dice.any(choices)
    }

    pub fn is_muffled(&self, seat: Seat) -> bool {
        self.meddling.dripper.is_some_and(|dripper| dripper.seat == seat)
    }

    /// A dripper hides the blocks that its replica makes, and doesn't hand off.
    pub fn muffle(&self, seat: Seat, mut message: Message) -> Option<Message> {
        let Some(dripper) = self.meddling.dripper.filter(|dripper| dripper.seat.partition == seat.partition) else {
            return Some(message);
        };
        match &mut message {
            Message::Proposal(_) if dripper.seat == seat || dripper.awaits_its_turn => return None,
            Message::Heartbeat(heartbeat) if dripper.seat == seat => {
                let heartbeat = Arc::make_mut(heartbeat);
                let (decided, _) = self.replica(seat)?.decided(heartbeat.ballot.sets[0].ledger);
                (heartbeat.tip, heartbeat.handoff) = (Some(decided), None);
            }
            _ => {}
        }
        Some(message)
    }

    /// Hides the blocks of a leader's own replica in the same way, or ends that.
    pub fn muffle_leader(&mut self, seat: Option<Seat>) {
        self.meddling.dripper = seat.map(|seat| Dripper { seat, awaits_its_turn: false });
    }

    /// A lent ballot is led by whoever leads its anchor's base chain.
    pub fn restart_leaders_before(&mut self, seat: Seat) -> Verdict {
        let (anchor, is_lent) =
            (self.anchor_of(seat.partition), |world: &World| world.replica(seat).is_some_and(|it| it.is_lent()));
        if is_lent(self) && self.chains.latest_weights(anchor)[seat.process] > 0 {
            self.restart_leaders_before(Seat { partition: self.network.base_chain(anchor), ..seat })?;
            return self.run_until(ROUNDS_WAIT, is_lent);
        }
        for _ in 0..TERMS_MAX {
            let leads = |other: &Seat| self.replica(*other).is_some_and(|replica| replica.is_leader());
            let leader = self.seats().filter(|other| other.partition == seat.partition).find(leads);
            let Some(leader) = leader.filter(|&leader| leader != seat) else { break };
            self.host(leader).replica.step_down();
            self.run_for(5 * STEP)?;
            self.crash(leader.process, false);
            self.start(leader.process)?;
            self.run_for(SECOND)?;
        }
        Ok(())
    }

    /// Leaves as many as a leader may. Returns the block that would come next, if it still leads.
    fn leave_blocks_unsettled(&mut self, seat: Seat) -> Result<Option<(Ballot, Draft)>, String> {
        let (mut proposed, until) = (0, self.now + ROUNDS_WAIT);
        while let Some((ballot, draft)) = self.next_joint_block(seat).filter(|_| self.now < until) {
            if draft.height >= draft.settled + 2 * self.timing.window {
                return Ok(Some((ballot, draft)));
            }
            if std::mem::replace(&mut proposed, draft.height) < draft.height {
                self.propose_with(seat, &ballot, draft, Vec::new());
            }
            self.run_for(STEP / 10)?;
        }
        Ok(None)
    }

    /// The solo round that a process leads, and an empty block on its decided one.
    fn next_solo_block(&self, seat: Seat, ledger: LedgerId) -> Option<(Ballot, Draft)> {
        let (process, replica) = (&self.processes[seat.process], self.replica(seat)?);
        let side = replica.status().ledgers.into_iter().find(|side| side.set.ledger == ledger)?;
        let leads = side.round > 0 && side.leader.identity == process.secret.identity();
        let (_, parent) = Some(replica.decided(ledger)).filter(|_| leads)?;
        let below = replica.block(&parent)?.header.draft.clone();
        let child = Draft {
            height: below.height + 1,
            links: vec![Link { set: side.set, parent }],
            time_ms: process.now(self.now).wall_ms.max(below.time_ms),
            body: Rules::LATEST.body_digest(&[]),
            ..below
        };
        Some((Ballot { term: side.term, round: side.round, sets: vec![side.set] }, child))
    }

    fn drip(&mut self, seat: Seat, ledger: LedgerId, committed: Height) -> Verdict {
        let (began_at, Some((round, first))) = (self.now, self.next_solo_block(seat, ledger)) else { return Ok(()) };
        let goes_on = |(ballot, draft): &(Ballot, Draft)| *ballot == round && draft.settled < committed;
        while let Some((ballot, draft)) = self.next_solo_block(seat, ledger).filter(goes_on) {
            let dripped = draft.settled - first.settled;
            ensure!(self.now < began_at + DRIPPING_MAX, "P6: {seat:?} leads on after dripping {dripped} verdicts");
            (dripped > 0).then(|| self.coverage.reach(Path::VerdictDripped));
            self.propose_with(seat, &ballot, Draft { settled: draft.settled + 1, ..draft }, Vec::new());
            self.run_for(DRIP_GAP)?;
        }
        Ok(())
    }
}
