//! The inputs of those whom an opened partition doesn't know: a follower's first visit, which waits in the [`crate::lobby`],
//! and whatever [strangers](crate::strangers) send.

use chimera_types::{Application, Disk, Entry, Hash, Identity, Rejection, Signature, Transit};

use super::Replica;
use crate::context::Context;
use crate::followers::{KEYS_PER_FOLLOWER_MAX, credential};
use crate::lobby::Forerunner;
use crate::mempool::{self, Submitter};
use crate::steps::contacts::contacts;
use crate::steps::submitting::submitting;
use crate::{Config, Message, Refusal, ask_stranger};

/// Whether some side has heard of a key that vouches for the peer. It costs at most one check of a signature.
fn has_heard_of(cx: &Context, app: &impl Application, peer: &Identity, keys: &[(Identity, Signature)]) -> bool {
    let (network, first) =
        (&cx.config.network, keys.iter().take(KEYS_PER_FOLLOWER_MAX).find(|it| app.has_heard_of(&it.0)));
    first.is_some_and(|(key, signature)| network.scheme().signed(key, &credential(network, peer), signature))
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Takes the message of a peer that is neither a validator nor a follower, and returns it unless that is a stranger's.
    pub(super) fn screen_stranger(&mut self, from: Identity, message: Message) -> Option<Message> {
        let is_credential = matches!(message, Message::Introduce(_) | Message::Permit(_) | Message::SubmitAhead(..));
        if is_credential
            || self.followers.has_admitted(&from)
            || !self.strangers.include(&self.cx, &from)
            || self.strangers.recognize(&self.cx, from, &message)
        {
            return Some(message);
        }
        // Handovers prove themselves, whoever brings them. Those of a base chain may show who this is.
        match &message {
            Message::Handovers(handovers) => self.on_handovers(from, handovers),
            &Message::FetchOpening(known) => self.lobby.keep_sought(&from, known),
            _ => {}
        }
        if !self.knows(&from)
            && self.strangers.include(&self.cx, &from)
            && !(matches!(message, Message::Handovers(_)) && self.strangers.recognize(&self.cx, from, &message))
        {
            self.outbox.withhold_from(&from);
            let Config { network, history, partition, .. } = &self.cx.config;
            let question = ask_stranger(network, &history.lineages, *partition, &message);
            question.into_iter().for_each(|question| self.outbox.send([from], question));
        }
        None
    }

    /// Shows the openings to the guests that a side has just heard of.
    pub(super) fn greet_guests(&mut self) {
        if !self.lobby.has_seekers() {
            return;
        }
        let executed = self.cx.ledgers().iter().map(|&ledger| self.executor.latest(ledger)).collect();
        for (from, sought) in
            self.lobby.take_sought(executed, |from, keys| has_heard_of(&self.cx, &*self.app, from, keys))
        {
            self.strangers.acquaint(from);
            sought.into_iter().for_each(|known| self.openings.on_fetch(&self.cx, &mut self.outbox, from, known));
        }
    }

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
            if has_heard_of(&self.cx, &*self.app, &from, &keys) {
                self.strangers.acquaint(from);
            }
            self.lobby.seat(from, keys, self.cx.now.monotonic);
        }
    }

    /// Only a new author's entry may pass for its own, or anybody could fill an account's queue with replays.
    pub(super) fn on_submit_ahead(&mut self, from: Identity, entry: Entry, awaited: Vec<Transit>) {
        let is_awaited = |transit| !mempool::has_come(&*self.app, transit);
        let is_import = awaited.is_empty() && self.has_no_block();
        if self.cx.config.partition.is_opened()
            && (is_import
                || (awaited.iter().any(is_awaited)
                    && mempool::screen(&self.cx, &mut *self.app, &entry) == Err(Rejection::UnknownAuthor)))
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
        self.take_forerunners();
    }

    /// Has a leader queue the entries that the last block has let in. Returns whether there were any.
    pub(super) fn take_forerunners(&mut self) -> bool {
        if !self.lobby.has_entries() || self.has_no_block() {
            return false;
        }
        let kept = self.lobby.take_entries(self.cx.now.monotonic, |transit| mempool::has_come(&*self.app, transit));
        let (has_any, leads) = (!kept.is_empty(), self.is_leader() || self.is_captain());
        for Forerunner { from, entry, awaited, .. } in kept.into_iter().filter(|_| leads) {
            if awaited.is_empty() {
                submitting!(self).on_submit(from, entry, awaited);
            } else if let Ok(Some(author)) = mempool::screen(&self.cx, &mut *self.app, &entry).map(|it| it.author) {
                submitting!(self).queue(from, Submitter::Party(author), entry, Vec::new());
            }
        }
        has_any
    }

    /// No import can be screened until a block has given the sides their sets. So its first carriers send it ahead, and it
    /// travels with that block.
    pub(super) fn send_imports_ahead(&mut self, captain: Identity) {
        if self.cx.config.partition.is_opened() && self.has_no_block() {
            let ahead = self.mempool.early_imports().map(|entry| Message::SubmitAhead(entry.clone(), Vec::new()));
            ahead.for_each(|message| self.outbox.send([captain], message));
        }
    }

    fn has_no_block(&self) -> bool {
        let latest = |&ledger| self.chain.tree().get(&self.executor.latest(ledger));
        self.cx.ledgers().iter().map(latest).all(|node| node.is_some_and(|node| node.height() == 0))
    }
}
