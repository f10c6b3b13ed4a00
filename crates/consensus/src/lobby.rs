//! What followers send an opened partition just before it hears of their party.
//!
//! A gateway learns of an opening from the base chain, and so always comes too early. Its questions wait here until the
//! import that admits it is decided. Its first bookings wait only until that is executed, and so follow in the next block.
//! So does its question for the openings, since it is no [stranger](crate::strangers) from then on.
//!
//! The imports themselves wait here for the partition's first block. A captain sends all three blocks in one leaf.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::Duration;

use chimera_types::{Entry, Hash, Height, Identity, LEDGERS_PER_PARTITION_MAX, SetId, Signature, Transit};

use crate::Message;
use crate::durations::FOLLOWER_LEASE;
use crate::followers::KEYS_PER_FOLLOWER_MAX;

/// Anybody may come. One that finds no room only has to try again.
const GUESTS_MAX: usize = 64;
/// Of one sender, and of all.
const ENTRIES_MAX: [usize; 2] = [8, 32];
const ENTRY_BYTES_MAX: usize = 4 << 10;

struct Guest {
    keys: Vec<(Identity, Signature)>,
    /// The last of each kind.
    questions: Vec<Message>,
    /// The openings that it has asked for as a stranger, one for each ledger.
    sought: Vec<SetId>,
    heard_at: Duration,
}

/// An entry that has come ahead of its author's admission, or an import that awaits nothing but the first block.
pub(crate) struct Forerunner {
    pub from: Identity,
    pub entry: Entry,
    pub awaited: Vec<Transit>,
    pub came_at: Duration,
}

#[derive(Default)]
pub(crate) struct Lobby {
    guests: BTreeMap<Identity, Guest>,
    decided: Height,
    /// The last executed blocks when keys were last looked up.
    executed: Vec<Hash>,
    entries: Vec<Forerunner>,
}

impl Lobby {
    /// For a peer none of whose keys is accepted.
    pub fn seat(&mut self, from: Identity, keys: Vec<(Identity, Signature)>, now: Duration) {
        let (questions, sought) = self.guests.remove(&from).map(|it| (it.questions, it.sought)).unwrap_or_default();
        if self.guests.len() < GUESTS_MAX && keys.len() <= KEYS_PER_FOLLOWER_MAX {
            self.guests.insert(from, Guest { keys, questions, sought, heard_at: now });
        }
    }

    /// Returns whether the sender is waiting here, and so needn't show its keys again.
    pub fn keep(&mut self, from: Identity, message: &Message, now: Duration) -> bool {
        let Some(guest) = self.guests.get_mut(&from) else { return false };
        guest.heard_at = now;
        if matches!(message, Message::Follow { .. } | Message::Reading) {
            match guest.questions.iter_mut().find(|old| discriminant(*old) == discriminant(message)) {
                Some(old) => *old = message.clone(),
                None => guest.questions.push(message.clone()),
            }
        }
        true
    }

    /// Keeps a stranger's question for an opening, if it waits here.
    pub fn keep_sought(&mut self, from: &Identity, known: SetId) {
        let Some(Guest { sought, .. }) = self.guests.get_mut(from) else { return };
        sought.retain(|old| old.ledger != known.ledger);
        sought.extend((sought.len() < LEDGERS_PER_PARTITION_MAX).then_some(known));
    }

    pub fn has_seekers(&self) -> bool {
        self.guests.values().any(|guest| !guest.sought.is_empty())
    }

    /// Takes out those questions of the guests whose keys are `recognized`. That changes only with what is `executed`.
    pub fn take_sought(
        &mut self,
        executed: Vec<Hash>,
        recognized: impl Fn(&Identity, &[(Identity, Signature)]) -> bool,
    ) -> Vec<(Identity, Vec<SetId>)> {
        let is_news = std::mem::replace(&mut self.executed, executed) != self.executed;
        let seekers = self.guests.iter_mut().filter(|(_, guest)| is_news && !guest.sought.is_empty());
        let known = seekers.filter(|(from, guest)| recognized(from, &guest.keys));
        known.map(|(&from, guest)| (from, std::mem::take(&mut guest.sought))).collect()
    }

    /// A follower's keys end with its connection.
    pub fn dismiss(&mut self, peer: &Identity) {
        self.guests.remove(peer);
    }

    /// The messages of those who have shown a key that is accepted by now. That changes only with the `decided` heights.
    pub fn admit(
        &mut self,
        decided: Height,
        now: Duration,
        accepts: impl Fn(&Identity) -> bool,
    ) -> Vec<(Identity, Message)> {
        self.guests.retain(|_, guest| now < guest.heard_at + FOLLOWER_LEASE);
        if std::mem::replace(&mut self.decided, decided) == decided {
            return Vec::new();
        }
        let messages = |(from, Guest { keys, questions, sought, .. })| {
            let sought = sought.into_iter().map(Message::FetchOpening);
            [Message::Introduce(keys)].into_iter().chain(sought).chain(questions).map(move |message| (from, message))
        };
        self.guests
            .extract_if(.., |_, guest| guest.keys.iter().any(|(key, _)| accepts(key)))
            .flat_map(messages)
            .collect()
    }

    pub fn keep_entry(&mut self, new: Forerunner) {
        let counts = [self.entries.iter().filter(|old| old.from == new.from).count(), self.entries.len()];
        if counts.iter().zip(ENTRIES_MAX).all(|(&count, most)| count < most)
            && new.entry.size() + size_of_val(&new.awaited[..]) <= ENTRY_BYTES_MAX
        {
            self.entries.push(new);
        }
    }

    pub fn has_entries(&self) -> bool {
        !self.entries.is_empty()
    }

    /// Takes out the entries all of whose transfers have come.
    pub fn take_entries(&mut self, now: Duration, has_come: impl Fn(&Transit) -> bool) -> Vec<Forerunner> {
        self.entries.retain(|kept| now < kept.came_at + FOLLOWER_LEASE);
        self.entries.extract_if(.., |kept| kept.awaited.iter().all(&has_come)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::peer;

    #[test]
    fn a_followers_last_messages_come_back_in_order_once_its_key_is_accepted() {
        let (mut lobby, now) = (Lobby::default(), Duration::ZERO);
        let keys = |account| vec![(peer(account), Signature([0; 64]))];
        let follow = |proposals| Message::Follow { proposals, dormant: false };
        assert!(!lobby.keep(peer(9), &Message::Reading, now));
        for message in [follow(false), follow(true), Message::Unknown] {
            lobby.seat(peer(9), keys(1), now);
            assert!(lobby.keep(peer(9), &message, now));
        }
        lobby.seat(peer(10), keys(2), now);
        assert_eq!(lobby.admit(1, now, |_| false), []);
        let admitted = lobby.admit(2, now, |key| *key == peer(1));
        assert_eq!(admitted, [(peer(9), Message::Introduce(keys(1))), (peer(9), follow(true))]);
        assert_eq!(lobby.admit(3, FOLLOWER_LEASE, |_| true), []);
    }

    #[test]
    fn strangers_can_leave_only_a_few_small_entries_and_not_for_long() {
        let kept = |senders: u8, bytes: usize, after: Duration| {
            let mut lobby = Lobby::default();
            for from in (0..senders).map(peer).cycle().take(1_000) {
                let entry = Entry::Application(vec![0; bytes].into());
                lobby.keep_entry(Forerunner { from, entry, awaited: Vec::new(), came_at: Duration::ZERO });
            }
            lobby.take_entries(after, |_| true).len()
        };
        assert_eq!([kept(1, 100, Duration::ZERO), kept(9, 100, Duration::ZERO)], ENTRIES_MAX);
        assert_eq!([kept(1, ENTRY_BYTES_MAX + 1, Duration::ZERO), kept(1, 100, FOLLOWER_LEASE)], [0, 0]);
    }
}
