//! Who may sign, as followers are told it. Caps and suspensions are left out.
//!
//! A mirror must know its own keys from the public part, or a validator could withhold all of its party's parts unnoticed. But
//! an opened partition knows only the accounts that have used it, so its list shows where a rival books. There each account is
//! a *letter*, which only that account's keys and the ledger's operator can open. All letters look alike.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::limits::IDENTITIES_MAX;
use chimera_types::{Hash, Height, Identity, OneTimeKey, Secret, encode};

use crate::policy::authority::{Authority, KnownSince};
use crate::policy::sealed::{cipher, id_of};

/// For an account's old keys, its new ones and the operator's.
const READERS_MAX: usize = 3 * IDENTITIES_MAX;

/// Its first two cases are encoded as older rules encode an `Option`.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Keys {
    Unchanged,
    Plain { operators: Vec<Identity>, accounts: Vec<(String, Vec<Identity>)> },
    Veiled { operators: Vec<Identity>, public: [u8; 32], letters: Vec<Letter> },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Letter {
    /// That of its key.
    id: Hash,
    /// The key, masked for each reader, among as much noise. They are in ascending order.
    slots: [u128; READERS_MAX],
    ciphertext: Bytes,
}

fn halve(hash: Hash) -> u128 {
    u128::from_le_bytes(std::array::from_fn(|at| hash.0[at]))
}

fn mask(shared: &[u8; 32], letter: &Hash) -> u128 {
    halve(Hash::of("chimera/6/letter-mask", &(shared, letter)))
}

fn widen(key: u128) -> Hash {
    Hash::of("chimera/6/letter-key", &key)
}

impl Letter {
    /// `secret` is this letter's alone, and `readers` are what the writer shares with each.
    fn write(secret: Hash, mut readers: impl Iterator<Item = [u8; 32]>, text: &[u8]) -> Letter {
        let (key, id) = (halve(secret), id_of(&widen(halve(secret))));
        let noise = |at: usize| halve(Hash::of("chimera/6/letter-noise", &(secret, at as u8)));
        let mut slots = std::array::from_fn(|at| readers.next().map_or_else(|| noise(at), |it| key ^ mask(&it, &id)));
        slots.sort_unstable();
        Letter { id, slots, ciphertext: cipher(&widen(key), &id, text).into() }
    }

    fn open(&self, shared: &[u8; 32]) -> Option<(String, Vec<Identity>, Height)> {
        let mask = mask(shared, &self.id);
        let key = self.slots.iter().map(|slot| widen(slot ^ mask)).find(|key| id_of(key) == self.id)?;
        BorshDeserialize::deserialize(&mut &cipher(&key, &self.id, &self.ciphertext)[..]).ok()
    }
}

fn keys_in<'a>(authority: Option<&'a Authority>, name: &str) -> Option<&'a Vec<Identity>> {
    authority?.accounts.get(name).map(|account| &account.identities)
}

impl Keys {
    /// What `new` has that `old` lacks.
    pub fn between(old: Option<&Authority>, new: &Authority) -> Keys {
        let changed = new.accounts.iter().filter(|(name, account)| keys_in(old, name) != Some(&account.identities));
        let accounts: Vec<_> = changed.map(|(name, account)| (name.clone(), account.identities.clone())).collect();
        match accounts.is_empty() && old.is_some_and(|old| old.operators == new.operators) {
            true => Keys::Unchanged,
            false => Keys::Plain { operators: new.operators.clone(), accounts },
        }
    }

    /// The same in letters. No follower knows the `secret`, and it is used only once.
    pub fn veiled(old: Option<&Authority>, new: &Authority, since: &KnownSince, secret: Hash) -> Keys {
        // An operator's new key could open none of the earlier letters.
        let told = old.filter(|old| old.operators == new.operators);
        let Keys::Plain { operators, accounts } = Keys::between(told, new) else { return Keys::Unchanged };
        let (writer, mut shared) = (OneTimeKey(Hash::of("chimera/6/letter-writer", &secret)), BTreeMap::new());
        let write = |(name, keys): (String, Vec<Identity>)| {
            let mut readers =
                Vec::from_iter(keys.iter().chain(keys_in(old, &name).into_iter().flatten()).chain(&operators));
            readers.sort_unstable();
            readers.dedup();
            let readers =
                readers.into_iter().filter_map(|key| *shared.entry(*key).or_insert_with(|| writer.shared_with(key)));
            let text = encode(&(&name, &keys, since.get(&name).copied().unwrap_or(0)));
            Letter::write(Hash::of("chimera/6/letter", &(secret, &name)), readers, &text)
        };
        let mut letters = Vec::from_iter(accounts.into_iter().map(write));
        letters.sort_unstable_by_key(|letter| letter.id);
        Keys::Veiled { operators, public: writer.public(), letters }
    }

    /// Takes over all that the holder of these `secrets` is told.
    pub fn apply(self, authority: &mut Authority, since: &mut KnownSince, secrets: &[Secret]) {
        let accounts;
        (authority.operators, accounts) = match self {
            Keys::Unchanged => return,
            Keys::Plain { operators, accounts } => (operators, accounts),
            Keys::Veiled { operators, public, letters } => {
                let shared =
                    Vec::from_iter(secrets.iter().filter(|_| !letters.is_empty()).map(|it| it.shared_once(public)));
                let opened = letters.iter().filter_map(|letter| shared.iter().find_map(|shared| letter.open(shared)));
                let note = |(name, keys, height): (String, _, _)| {
                    since.insert_mut(name.clone(), height);
                    (name, keys)
                };
                (operators, opened.map(note).collect())
            }
        };
        for (name, identities) in accounts {
            authority.accounts.entry(name).or_default().identities = identities;
        }
    }
}

#[cfg(test)]
mod tests {
    use chimera_ops::limits::KEY_BYTES_MAX;

    use super::*;
    use crate::policy::authority::Account;

    fn secret(seed: u8) -> Secret {
        Secret::from_seed([seed; 32])
    }

    fn authority(operator: u8, accounts: &[(&str, std::ops::Range<u8>)]) -> Authority {
        let keys = |seeds: &std::ops::Range<u8>| seeds.clone().map(|seed| secret(seed).identity()).collect();
        let account =
            |(name, seeds): &(&str, _)| (name.to_string(), Account { identities: keys(seeds), ..Account::default() });
        Authority { operators: keys(&(operator..operator + 8)), accounts: accounts.iter().map(account).collect() }
    }

    #[test]
    fn a_letter_is_read_by_its_accounts_old_and_new_keys_and_by_the_operator_and_all_have_one_size() {
        let long = "a".repeat(KEY_BYTES_MAX);
        let old = authority(100, &[(&long, 0..8), ("b", 20..21), ("c", 30..31)]);
        let read = |new: &Authority, seed| {
            let (keys, mut read) =
                (Keys::veiled(Some(&old), new, &KnownSince::default(), Hash::ZERO), authority(0, &[]));
            let Keys::Veiled { letters, .. } = &keys else { panic!("no letters") };
            assert!(letters.iter().all(|letter| encode(letter).len() == encode(&letters[0]).len()));
            keys.apply(&mut read, &mut KnownSince::default(), &[secret(seed)]);
            assert!(read.accounts.iter().all(|(name, account)| new.accounts[name] == *account));
            read.accounts.into_keys().map(|name| name[..1].to_owned()).collect::<String>()
        };
        let new = authority(100, &[(&long, 8..16), ("b", 0..0), ("c", 30..31)]);
        assert_eq!([7, 15, 20, 30, 107, 99].map(|seed| read(&new, seed)), ["a", "a", "b", "", "ab", ""]);
        let new = Authority { operators: vec![secret(99).identity()], ..new };
        assert_eq!([107, 99].map(|seed| read(&new, seed)), ["", "abc"]);
    }
}
