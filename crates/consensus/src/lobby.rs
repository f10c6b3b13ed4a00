//! What followers ask of an opened partition just before it hears of their party.
//!
//! A gateway learns of an opening from the base chain, and so always comes too early. It would otherwise be served only at
//! its next try, while its first booking waits.

use std::mem::discriminant;
use std::time::Duration;

use chimera_types::{Height, Identity};

use crate::Message;
use crate::durations::FOLLOWER_LEASE;

/// Anybody may send these. One that finds no room only has to try again.
const WAITING_MAX: usize = 128;

#[derive(Default)]
pub(crate) struct Lobby {
    /// Each with its sender and when it came, in the order in which they first did.
    waiting: Vec<(Identity, Message, Duration)>,
    decided: Height,
}

impl Lobby {
    pub fn keep(&mut self, from: Identity, message: &Message, now: Duration) {
        let repeats = |old: &Message| match message {
            Message::Introduce { .. } => old == message,
            _ => discriminant(old) == discriminant(message),
        };
        if let Some(old) = self.waiting.iter_mut().find(|(sender, old, _)| *sender == from && repeats(old)) {
            *old = (from, message.clone(), now);
        } else if self.waiting.len() < WAITING_MAX
            && matches!(message, Message::Introduce { .. } | Message::Follow { .. } | Message::Ask { .. })
        {
            self.waiting.push((from, message.clone(), now));
        }
    }

    /// The messages of those who have shown a key that is accepted by now. That changes only with the `decided` heights.
    pub fn admit(
        &mut self,
        decided: Height,
        now: Duration,
        accepts: impl Fn(&Identity) -> bool,
    ) -> Vec<(Identity, Message)> {
        self.waiting.retain(|&(.., at)| now < at + FOLLOWER_LEASE);
        if std::mem::replace(&mut self.decided, decided) == decided {
            return Vec::new();
        }
        let is_good = |message: &Message| matches!(message, Message::Introduce { account, .. } if accepts(account));
        let admitted = Vec::from_iter(self.waiting.iter().filter(|kept| is_good(&kept.1)).map(|kept| kept.0));
        self.waiting
            .extract_if(.., |kept| admitted.contains(&kept.0))
            .map(|(from, message, _)| (from, message))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::Signature;

    use super::*;
    use crate::testing::peer;

    #[test]
    fn a_followers_last_messages_come_back_in_order_once_its_key_is_accepted() {
        let (mut lobby, now) = (Lobby::default(), Duration::ZERO);
        let introduce = |account| Message::Introduce { account: peer(account), signature: Signature([0; 64]) };
        for message in
            [introduce(1), Message::Ask { round: 1 }, Message::Unknown, introduce(1), Message::Ask { round: 2 }]
        {
            lobby.keep(peer(9), &message, now);
        }
        lobby.keep(peer(10), &introduce(2), now);
        assert_eq!(lobby.admit(1, now, |_| false), []);
        let admitted = lobby.admit(2, now, |key| *key == peer(1));
        assert_eq!(admitted, [(peer(9), introduce(1)), (peer(9), Message::Ask { round: 2 })]);
        assert_eq!(lobby.admit(3, FOLLOWER_LEASE, |_| true), []);
    }
}
