//! What passes between a replica and its process's [`crate::Reads`].

use chimera_types::{Application, Disk, Identity};

use super::Replica;
use crate::facts::facts;
use crate::reads::Word;
use crate::steps::gossiping::gossiping;
use crate::steps::submitting::submitting;
use crate::{Message, Now, Output, Row};

impl<A: Application, D: Disk> Replica<A, D> {
    /// It must go before every other output, since any of those may be a 2a.
    pub(super) fn new_row(&mut self) -> Option<Output> {
        let knows = |peer: &Identity| self.followers.knows(&self.cx, &*self.app, peer);
        self.reader.new_row(facts!(self), knows).map(Output::Row)
    }

    pub(crate) fn has_posted(&self, row: &Row) -> bool {
        row.roster.nonce == self.cx.config.nonce && self.reader.has_posted()
    }

    pub(crate) fn post_again(&mut self) {
        self.reader.post_again();
    }

    pub(crate) fn hear_of_reads(&mut self, word: Word, now: Now) {
        self.set_clock(now);
        let has_sought_news = self.reader.needs_news(&self.cx, &self.chain);
        self.reader.hear(&self.cx, &mut self.outbox, &word);
        // A follower's reads are its clients' business, unless they show that it lacks blocks.
        self.schedule
            .want_tick_if(!self.cx.mirrors || self.reader.needs_news(&self.cx, &self.chain) != has_sought_news);
        word.to_prompt.iter().for_each(|peer| self.credentials.show_again(peer));
        let me = self.cx.me;
        self.outbox.send(word.to_greet.iter().chain(&word.to_prompt).copied(), Message::Reading);
        word.to_prompt.into_iter().filter(|peer| *peer != me).for_each(|peer| gossiping!(self).prompt(peer));
    }

    pub(super) fn on_reading(&mut self, from: Identity) {
        self.reader.admit(&self.cx, from);
        submitting!(self).on_reading();
    }
}
