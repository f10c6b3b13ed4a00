//! Where every module leaves what the driver must do.

use chimera_types::{Identity, Quorum};

use crate::{Message, Note, Output};

/// Has every duty of a side that hasn't begun. Nothing is sent to it.
pub(crate) const NOBODY: Identity = Identity([0; 32]);

#[derive(Default)]
pub(crate) struct Outbox {
    outputs: Vec<Output>,
    muted: bool,
}

impl Outbox {
    /// While the log is replayed, only notes get out: all else was done before the restart.
    pub fn mute(&mut self, muted: bool) {
        self.muted = muted;
    }

    pub fn is_empty(&self) -> bool {
        self.outputs.is_empty()
    }

    /// Each of `to` gets one copy, however often it is named.
    pub fn send(&mut self, to: impl IntoIterator<Item = Identity>, message: Message) {
        let mut to: Vec<_> = to.into_iter().filter(|peer| *peer != NOBODY).collect();
        to.sort_unstable();
        to.dedup();
        if !to.is_empty() {
            self.emit(Output::Send { to, message, durable: false });
        }
    }

    /// Sends a part of a view's certificate. Voters who pass over a leader certify several terms at once, and a ledger's
    /// quorum for a term stands for the earlier ones. Those would cost each recipient a pairing, and turn it to that leader.
    pub fn send_certificate(&mut self, to: impl IntoIterator<Item = Identity>, quorum: &Quorum) {
        let (recipients, new) = (Vec::from_iter(to), &quorum.statement);
        self.outputs.retain_mut(|output| match output {
            Output::Send { to, message: Message::Quorum(Quorum { statement: old, .. }), .. }
                if old.is_timeout_for_term()
                    && new.is_timeout_for_term()
                    && old.ballot.sets == new.ballot.sets
                    && old.ballot.term < new.ballot.term =>
            {
                to.retain(|peer| !recipients.contains(peer));
                !to.is_empty()
            }
            _ => true,
        });
        self.send(recipients, Message::Quorum(quorum.clone()));
    }

    pub fn withhold_from(&mut self, peer: &Identity) {
        self.outputs.retain_mut(|output| {
            let Output::Send { to, .. } = output else { return true };
            to.retain(|other| other != peer);
            !to.is_empty()
        });
    }

    pub fn emit(&mut self, output: Output) {
        if !self.muted {
            self.outputs.push(output);
        }
    }

    pub fn note(&mut self, note: Note) {
        self.outputs.push(Output::Noted(note));
    }

    pub fn take(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    /// Takes the messages, each once for each of its recipients, and drops the rest.
    #[cfg(test)]
    pub fn take_messages(&mut self) -> Vec<(Identity, Message)> {
        let sent = |output| if let Output::Send { to, message, .. } = output { Some((to, message)) } else { None };
        let copies = |(to, message): (Vec<_>, Message)| to.into_iter().map(move |peer| (peer, message.clone()));
        self.take().into_iter().filter_map(sent).flat_map(copies).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_gets_one_copy_and_a_replay_sends_nothing() {
        let (mut outbox, one, other) = (Outbox::default(), Identity([1; 32]), Identity([2; 32]));
        outbox.send([other, one, other], Message::Unknown);
        assert_eq!(outbox.take_messages(), [(one, Message::Unknown), (other, Message::Unknown)]);
        outbox.mute(true);
        outbox.send([one], Message::Unknown);
        outbox.note(Note::RolledBack);
        assert!(matches!(outbox.take()[..], [Output::Noted(Note::RolledBack)]));
    }
}
