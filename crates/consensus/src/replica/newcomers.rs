//! The inputs of a follower's first visit to an opened partition, which wait in the [`crate::lobby`].

use chimera_types::{Application, Disk, Entry, Hash, Identity, Rejection, Signature, Transit};

use super::Replica;
use crate::lobby::Forerunner;
use crate::mempool::{self, Submitter};
use crate::steps::contacts::contacts;
use crate::steps::submitting::submitting;
use crate::{Message, Refusal};

impl<A: Application, D: Disk> Replica<A, D> {
    /// Like [`Replica::submit_after`], where those transfers also admit the entry's author. Validators show this follower
    /// nothing until then. If they drop the entry, it is offered as usual once the follower has caught up.
    /// It is [`crate::Output::Dropped`] if that takes seconds.
    pub fn submit_ahead(&mut self, entry: Entry, awaited: Vec<Transit>) -> Result<Hash, Refusal> {
        let hash = match self.submit_after(entry.clone(), awaited.clone()) {
            Err(Refusal::Rejected(Rejection::UnknownAuthor)) => {
                self.mempool.track_ahead(entry.clone(), self.cx.now.monotonic)
            }
            done => return done,
        };
        let validators = self.cx.present_validators().map(|card| card.identity);
        self.outbox.send(validators, Message::SubmitAhead(entry, awaited));
        self.fetcher.hurry();
        Ok(hash)
    }

    pub(super) fn on_introduction(&mut self, from: Identity, keys: Vec<(Identity, Signature)>) {
        contacts!(self).on_introduction(from, &keys);
        if self.knows(&from) {
            self.reader.admit(&self.cx, from);
        }
        if self.cx.config.partition.is_opened() && keys.iter().all(|(key, _)| self.app.party_of(key).is_none()) {
            self.lobby.seat(from, keys, self.cx.now.monotonic);
        }
    }

    /// Only a new author's entry may pass for its own, or anybody could fill an account's queue with replays.
    pub(super) fn on_submit_ahead(&mut self, from: Identity, entry: Entry, awaited: Vec<Transit>) {
        let is_awaited = |transit| !mempool::has_come(&*self.app, transit);
        if self.cx.config.partition.is_opened()
            && awaited.iter().any(is_awaited)
            && mempool::screen(&self.cx, &mut *self.app, &entry) == Err(Rejection::UnknownAuthor)
        {
            self.lobby.keep_entry(Forerunner { from, entry, awaited, came_at: self.cx.now.monotonic });
        } else if self.is_leader() || self.is_captain() {
            submitting!(self).on_submit(from, entry, awaited);
        }
    }

    pub(super) fn serve_lobby(&mut self) {
        let (decided, now) = (self.cx.ledgers().iter().map(|&ledger| self.decided(ledger).0).sum(), self.cx.now);
        for (from, message) in self.lobby.admit(decided, now.monotonic, |key| self.app.party_of(key).is_some()) {
            self.receive(from, message, now);
        }
        for kept in self.lobby.take_entries(now.monotonic, |transit| mempool::has_come(&*self.app, transit)) {
            if (self.is_leader() || self.is_captain())
                && let Ok(admission) = mempool::screen(&self.cx, &mut *self.app, &kept.entry)
                && let Some(author) = admission.author
            {
                submitting!(self).queue(kept.from, Submitter::Party(author), kept.entry, Vec::new());
            }
        }
    }
}
