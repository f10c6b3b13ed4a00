//! Keeps a ledger's replicas together when a partner has signed two validator sets under one number.
//!
//! A quorum's signers are places in the union of its ballot's sets, so replicas that took different sets can't read each
//! other's joint quorums. Statuses show that two lines of handovers differ, and the peers compare them downward until
//! one holds a *rival*: a second handover by the same old set. From then on no joint ballot gets a vote, and each joint
//! quorum travels with the sets that make it readable.

use std::sync::Arc;

use chimera_types::{Application, Ballot, Disk, Handover, Hash, Identity, Quorum, SetId};

use super::Replica;
use crate::{Message, Note, Output, Record, SideStatus};

impl<A: Application, D: Disk> Replica<A, D> {
    /// Whether a ballot is joint although a ledger has signed rival sets, or has made this replica hold too much.
    pub(super) fn is_shunned(&self, ballot: &Ballot) -> bool {
        ballot.sets.len() > 1 && (!self.rivals.is_empty() || self.is_overdrawn())
    }

    pub(super) fn compare_lines(&mut self, peer: Identity, sides: &[SideStatus]) {
        if self.ledgers.len() == 1 {
            return;
        }
        for side in sides {
            let rival = self.rivals.get(&side.set.ledger).cloned();
            if side.disputed && rival.is_some() {
                continue;
            }
            if let Some(rival) = rival {
                let both = self.sets.handover(rival.set.id).cloned().into_iter().chain([rival]);
                self.send([peer], Message::Handovers(both.collect()));
            }
            if self.sets.line(side.set).is_some_and(|line| line != side.line) {
                self.send([peer], Message::FetchLine(side.set));
            }
        }
    }

    pub(super) fn on_fetch_line(&mut self, from: Identity, id: SetId) {
        if let Some((handover, line)) = self.sets.handover(id).cloned().zip(self.sets.line(id)) {
            self.send([from], Message::Line { handover, line });
        }
    }

    pub(super) fn on_line(&mut self, from: Identity, handover: &Arc<Handover>, line: Hash) {
        let id = handover.set.id;
        let Some(own) = self.sets.handover(id).filter(|_| self.sets.line(id) != Some(line)).cloned() else { return };
        if self.sets.is_rival(handover) {
            self.expose(handover);
            self.send([from], Message::Handovers(vec![own]));
        } else {
            self.send([from], Message::FetchLine(SetId { epoch: id.epoch - 1, ..id }));
        }
    }

    /// Takes note of a handover that differs from the one adopted under its number, if it is just as valid.
    pub(super) fn consider_rival(&mut self, handover: &Arc<Handover>) {
        if !self.rivals.contains_key(&handover.set.id.ledger) && self.sets.is_rival(handover) {
            self.expose(handover);
        }
    }

    fn expose(&mut self, rival: &Arc<Handover>) {
        let ledger = rival.set.id.ledger;
        if self.ledgers.len() == 1 || self.rivals.contains_key(&ledger) {
            return;
        }
        self.rivals.insert(ledger, rival.clone());
        self.log(Record::Rival(rival.clone()));
        self.note(Note::RivalSets(ledger));
        let everyone: Vec<_> = self.everyone().members().chain(self.gossip.subscribers(false)).collect();
        self.send_status(everyone, true);
        self.emit(Output::Changed);
    }

    /// Takes out the enclosed sets that are known here. Returns whether the rest are of ledgers with rivals: otherwise
    /// one faulty validator could make up a partner's consent.
    pub(super) fn unwrap_enclosed(&self, quorum: &mut Quorum) -> bool {
        quorum.enclosed.retain(|set| self.sets.get(set.id) != Some(set));
        quorum.enclosed.iter().all(|set| self.rivals.contains_key(&set.id.ledger))
    }

    pub(super) fn enclose_disputed_sets(&self, message: &mut Message) {
        if !self.rivals.is_empty() {
            message.for_each_quorum(|quorum| self.sets.enclose(quorum, |ledger| self.rivals.contains_key(&ledger)));
        }
    }
}
