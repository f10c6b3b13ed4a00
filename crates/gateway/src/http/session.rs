//! One request or stream of a client with a token, from its operations to their answers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_admission::Door;
use chimera_types::Network;

use super::api::Api;
use super::caller::Caller;
use super::intake::{Intake, Scratch};
use super::render::Renderer;
use crate::errors::unauthorized;
use crate::reply::{Answer, Class, Letter, Mailbox};

pub struct Session {
    api: Arc<Api>,
    caller: Caller,
    pub mailbox: Arc<Mailbox>,
    renderer: Renderer,
    scratch: Scratch,
    received: u64,
    answered: u64,
    /// The lines before this one came while the token had a role that it has lost.
    revoked_before: u64,
}

impl Session {
    pub fn new(api: Arc<Api>, caller: Caller, renderer: Renderer) -> Session {
        let (mailbox, scratch) = (Mailbox::new(&caller.holder), Scratch::default());
        Session { api, caller, mailbox, renderer, scratch, received: 0, answered: 0, revoked_before: 0 }
    }

    pub fn unanswered(&self) -> u64 {
        self.received - self.answered
    }

    /// Tells the door of its input.
    pub fn note(&mut self, event: fn(&mut Door, Duration)) {
        event(&mut self.scratch.door, self.api.started.elapsed());
    }

    /// Hands over the lines that `read` gives to the intake. It numbers them with the counter.
    pub fn take(&mut self, read: impl FnOnce(&mut Intake, &mut u64)) {
        self.renew_roles();
        let mut intake =
            Intake::new(&self.api, (&self.caller.roles, self.caller.client), &self.mailbox, &mut self.scratch);
        read(&mut intake, &mut self.received);
        intake.dispatch();
    }

    /// Appends answers until `json` has `enough` bytes, and returns the last one's HTTP status.
    pub fn answer(
        &mut self,
        letters: &mut impl Iterator<Item = Letter>,
        json: &mut Vec<u8>,
        enough: usize,
    ) -> Option<u16> {
        self.renew_roles();
        let (now, network, mut status) = (Instant::now(), self.api.shared.network(), None);
        while json.len() < enough
            && let Some(letter) = letters.next()
        {
            status = Some(self.write(letter, &network, now, json));
        }
        status
    }

    fn write(&mut self, mut letter: Letter, network: &Network, now: Instant, json: &mut Vec<u8>) -> u16 {
        self.answered += 1;
        self.mailbox.open(&letter);
        // A write keeps its outcome, since an error would say that it changed nothing.
        if letter.label.class == Class::Read && letter.label.line < self.revoked_before {
            letter.answer = Answer::error(None, unauthorized("the token was revoked while this read waited"));
        }
        if let (Some(limits), Answer::Ready(outcome)) = (&self.caller.roles.limits, &mut letter.answer) {
            limits.narrow(outcome);
        }
        self.renderer.write(letter, network, now, json)
    }

    fn renew_roles(&mut self) {
        let roles = self.api.keyring.roles(&self.caller.credential).unwrap_or_default();
        if !roles.include(&self.caller.roles) {
            self.revoked_before = self.received;
        }
        self.caller.roles = roles;
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.mailbox.close();
        if self.unanswered() > 0 {
            self.api.router.drop_abandoned_queries();
        }
    }
}
