//! Signed batches of commands. Each names the one before, with its signature, so that a signature covers those too.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Entry, Hash, Height, Identity, LedgerId, Network, PartitionId, Party, Secret, Signature, encode};
use serde::{Deserialize, Serialize};

use crate::codec::{Var, append};
use crate::limits::*;
use crate::operation::{Sender, Tag};
use crate::wire::{Command, Key};

/// The first byte of an entry that is a batch in this format.
pub const BATCH_TAG: u8 = 1;
/// Comes before a batch's date, in place of the first command's key. No key begins with it.
const DATE_TAG: u8 = u8::MAX;
/// Checking a batch's Ed25519 signature.
pub const SIGNATURE_WORK: u64 = 160;

/// Whose keys and whose authority an operation uses.
#[derive(
    Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Author {
    Account(String),
    /// The operator of the ledger at this position in the genesis.
    Operator(u8),
}

impl Author {
    pub fn party(&self) -> Party {
        match self {
            Author::Account(name) => Party::account(name),
            Author::Operator(ledger) => Party::Operator(*ledger),
        }
    }

    pub fn operator(&self) -> Option<LedgerId> {
        match self {
            Author::Account(_) => None,
            Author::Operator(ledger) => Some(*ledger),
        }
    }
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct BatchHead {
    pub signer: Identity,
    /// The [`Entry::hash`] of the signer's previous batch, or zero. It covers every byte, so nobody can pass off an altered
    /// copy under it. Under the rules of 0.1.0 it is that batch's digest instead.
    pub previous: Hash,
    pub author: Author,
    /// A joint batch has no effect in another era. An operator's moves wait for the units that joint blocks up to
    /// this height freed, until those are settled. For its changes of validators this is the number of the set to make:
    /// they are put off once a change has made that set. No change makes set 0.
    pub era: Var,
}

/// A batch whose head is decoded.
pub struct Batch<'a> {
    pub head: BatchHead,
    /// The ledger whose own business it is: an operator's, or the one that an account pulls from. A joint batch has none.
    pub owner: Option<LedgerId>,
    /// The time of the last block that its signer knew.
    pub date_ms: Option<u64>,
    signature: &'a [u8; 64],
    signed: &'a [u8],
    place: (Hash, PartitionId),
    commands: &'a [u8],
}

fn digest((network, partition): (Hash, PartitionId), signed: &[u8]) -> Hash {
    Hash::of("chimera/1/batch", &(network, partition, Hash::of_bulk(signed)))
}

/// The ledger whose own business the first command is.
fn owner_of(author: &Author, commands: &[u8]) -> Option<LedgerId> {
    const PULL_TAG: u8 = Tag::Pull as u8;
    match (author, commands.split_first().and_then(|(&first, rest)| rest.get(Key::payload_length(first)..))) {
        (Author::Account(_), Some(&[PULL_TAG, ledger, ..])) => Some(ledger),
        (_, Some(&[tag, ..])) if Sender::of_tag(tag).is_some_and(Sender::is_joint) => None,
        _ => author.operator(),
    }
}

impl<'a> Batch<'a> {
    pub fn open(network: &Network, partition: PartitionId, entry: &'a [u8]) -> Option<Batch<'a>> {
        let (signature, signed) = entry.strip_prefix(&[BATCH_TAG])?.split_first_chunk()?;
        let mut commands = signed;
        let head: BatchHead = BorshDeserialize::deserialize(&mut commands).ok()?;
        let is_dated = commands.first() == Some(&DATE_TAG);
        let date = is_dated.then(|| <(u8, Var)>::deserialize(&mut commands)).transpose().ok()?;
        let date_ms = date.map(|(_, date_ms)| date_ms.0);
        let owner = owner_of(&head.author, commands);
        let local =
            owner.or(head.author.operator()).is_none_or(|ledger| network.ledgers_of(partition).contains(&ledger));
        local.then(|| Batch {
            head,
            owner,
            date_ms,
            signature,
            signed,
            place: (network.domain(partition), partition),
            commands,
        })
    }

    /// What is signed. Most batches of a block need none, since a later one vouches for them.
    pub fn digest(&self) -> Hash {
        digest(self.place, self.signed)
    }

    /// What [`chimera_types::Scheme::all_signed`] checks.
    pub fn claim(&self) -> (Identity, Hash, Signature) {
        (self.head.signer, self.digest(), Signature(*self.signature))
    }

    /// Replaces the contents of `commands` with the batch's, and returns its work, unless anything in it is invalid.
    pub fn decode(&self, network: &Network, partition: PartitionId, commands: &mut Commands) -> Option<u64> {
        let (mut rest, mut work) = (self.commands, 0);
        (commands.len, commands.date_ms) = (0, self.date_ms);
        while !rest.is_empty() {
            match commands.slots.get_mut(commands.len) {
                Some(slot) => slot.read_over(&mut rest).ok()?,
                None => commands.slots.push(Command::deserialize(&mut rest).ok()?),
            }
            let body = &commands.slots[commands.len].body;
            commands.len += 1;
            let operator = self.head.author.operator();
            let owner = body.pull().map(|pull| pull.ledger).or(operator.filter(|_| !body.kind().is_joint()));
            let is_alike = owner == self.owner && body.pull().is_some() == commands.slots[0].body.pull().is_some();
            if commands.len > BATCH_COMMANDS_MAX || !is_alike || !body.is_valid(network, partition, operator) {
                return None;
            }
            work += body.work();
        }
        (work <= BATCH_WORK_MAX).then_some(SIGNATURE_WORK + work)
    }
}

/// One batch's commands, decoded over those of earlier batches.
#[derive(Default)]
pub struct Commands {
    slots: Vec<Command>,
    len: usize,
    /// Their batch's date.
    pub date_ms: Option<u64>,
}

impl Deref for Commands {
    type Target = [Command];

    fn deref(&self) -> &[Command] {
        &self.slots[..self.len]
    }
}

impl DerefMut for Commands {
    fn deref_mut(&mut self) -> &mut [Command] {
        &mut self.slots[..self.len]
    }
}

/// Signs one author's batches for one partition.
pub struct BatchSigner {
    network: Arc<Network>,
    partition: PartitionId,
    author: Author,
    secret: Secret,
    previous: Hash,
    /// That of the next batches. Those of rules 1 and 2 had none.
    pub date_ms: Option<u64>,
}

impl BatchSigner {
    pub fn new(network: Arc<Network>, partition: PartitionId, author: Author, secret: Secret) -> BatchSigner {
        BatchSigner { network, partition, author, secret, previous: Hash::ZERO, date_ms: None }
    }

    /// Has the first batch name a `nonce` in place of the one before.
    pub fn starting_from(self, nonce: Hash) -> BatchSigner {
        BatchSigner { previous: nonce, ..self }
    }

    /// Signs as many of the first `commands` as fit in a batch, and says how many that is: at least one, if there is one.
    pub fn seal<'a>(&mut self, era: Height, commands: impl IntoIterator<Item = &'a Command>) -> (Entry, usize) {
        let (signer, author) = (self.secret.identity(), self.author.clone());
        let mut signed = encode(&BatchHead { signer, previous: self.previous, author, era: Var(era) });
        self.date_ms.into_iter().for_each(|date_ms| append(&mut signed, &(DATE_TAG, Var(date_ms))));
        let (mut count, mut work) = (0, 0);
        for command in commands.into_iter().take(BATCH_COMMANDS_MAX) {
            let is_own = self.author.operator().is_some() && !command.body.kind().is_joint();
            let work_max = if is_own { BATCH_WORK_MAX } else { ACCOUNT_BATCH_WORK_MAX };
            let length = signed.len();
            append(&mut signed, command);
            work += command.body.work();
            if count > 0 && (work > work_max || signed.len() > BATCH_BYTES_MAX) {
                signed.truncate(length);
                break;
            }
            count += 1;
        }
        let digest = digest((self.network.domain(self.partition), self.partition), &signed);
        let signature = self.network.scheme().sign(&self.secret, &digest);
        let entry = Entry::Application([&[BATCH_TAG][..], &signature.0, &signed].concat().into());
        self.previous = entry.hash();
        (entry, count)
    }
}
