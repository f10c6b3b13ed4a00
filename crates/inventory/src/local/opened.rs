//! An entry once it is decoded, and what it needs of its side.

use std::sync::Arc;

use chimera_ops::limits::PAIRING_WORK;
use chimera_ops::{Author, BATCH_TAG, Batch, SIGNATURE_WORK};
use chimera_types::{BLOCK_WORK_MAX, Entry, Handover, LedgerId, Network, PartitionId, Rules};

use crate::channels::peer_sets::{PeerHandover, can_read};
use crate::local::accusation::{ACCUSATION_TAG, Accusation};
use crate::local::import::{IMPORT_TAG, Import, OLD_IMPORT_TAG, PEER_HANDOVER_TAG};
use crate::local::invitation::{INVITATION_TAG, Invitation};
use crate::local::recovery::{Approved, RECOVERY_TAG};
use crate::local::validators;
use crate::policy::restoring::{PAGE_TAG, Page};
use crate::state::seals::{REVEAL_TAG, REVEAL_WORK, Reveal};
use crate::state::side::SideSummary;

pub enum Opened<'a> {
    Batch(Batch<'a>),
    Import(Box<Import>),
    PeerHandover(PeerHandover),
    Handover(&'a Arc<Handover>),
    Evidence(LedgerId, Accusation),
    Marker,
    Reveal(Reveal),
    Recovery(Box<Approved>),
    Page(Page),
    Invitation(Invitation),
}

impl<'a> Opened<'a> {
    /// Fails on an entry that is malformed or doesn't belong in the partition.
    pub fn new(network: &Network, partition: PartitionId, entry: &'a Entry) -> Option<Opened<'a>> {
        let ledgers = network.ledgers_of(partition);
        let opened = match (entry, &*ledgers) {
            (Entry::Application(bytes), _) => match bytes.split_first()? {
                (&BATCH_TAG, _) => Opened::Batch(Batch::open(network, partition, bytes)?),
                (&IMPORT_TAG, rest) => Opened::Import(Box::new(Import::open(rest, partition)?)),
                (&OLD_IMPORT_TAG, rest) => Opened::Import(Box::new(Import::open_old(rest, partition)?)),
                (&PEER_HANDOVER_TAG, rest) => Opened::PeerHandover(borsh::from_slice(rest).ok()?),
                // An opened partition may know only the accounts that its base chains keep up to date.
                (&REVEAL_TAG, rest) if !partition.is_opened() => Opened::Reveal(borsh::from_slice(rest).ok()?),
                (&ACCUSATION_TAG, rest) if ledgers.len() == 1 => Opened::Evidence(ledgers[0], Accusation::open(rest)?),
                (&INVITATION_TAG, rest) if ledgers.len() == 1 => Opened::Invitation(borsh::from_slice(rest).ok()?),
                (&PAGE_TAG, rest) => Opened::Page(borsh::from_slice(rest).ok()?),
                (&RECOVERY_TAG, rest) => Opened::Recovery(Box::new(borsh::from_slice(rest).ok()?)),
                _ => return None,
            },
            (Entry::Handover(handover), [_, _, ..]) => {
                let ledger = Some(handover.set.id.ledger).filter(|ledger| ledgers.contains(ledger))?;
                (handover.header.draft.partition == network.base_chain(ledger)).then_some(Opened::Handover(handover))?
            }
            (Entry::Evidence(evidence), &[ledger]) => {
                Opened::Evidence(ledger, Accusation::without_charters(evidence.clone()))
            }
            (Entry::Marker { .. } | Entry::SnapshotRequest, _) => Opened::Marker,
            // It takes effect before the block's entries do.
            (Entry::Opening(_), _) if partition.is_opened() => Opened::Marker,
            _ => return None,
        };
        opened.owner().is_none_or(|ledger| ledgers.contains(&ledger)).then_some(opened)
    }

    /// The ledger whose own business this is.
    pub fn owner(&self) -> Option<LedgerId> {
        match self {
            Opened::Batch(batch) => batch.owner,
            Opened::Import(import) => Some(import.ledger),
            Opened::PeerHandover(PeerHandover { ledger, .. }) | Opened::Evidence(ledger, _) => Some(*ledger),
            Opened::Handover(handover) => Some(handover.set.id.ledger),
            Opened::Recovery(approved) => Some(approved.recovery.ledger),
            Opened::Reveal(reveal) => Some(reveal.ledger),
            Opened::Page(page) => Some(page.ledger),
            Opened::Invitation(invitation) => Some(invitation.ledger),
            Opened::Marker => None,
        }
    }

    pub fn author(&self) -> Option<&Author> {
        if let Opened::Batch(batch) = self { Some(&batch.head.author) } else { None }
    }

    /// Whether it can make a side larger.
    pub fn takes_room(&self) -> bool {
        matches!(self, Opened::Batch(_) | Opened::Import(_) | Opened::Page(_))
    }

    pub fn brings_units(&self) -> bool {
        matches!(self, Opened::Import(import) if import.brings_units())
    }

    /// The work of anything but a batch.
    pub fn work(&self) -> u64 {
        match self {
            Opened::Batch(_) | Opened::Marker => 0,
            Opened::Import(import) => import.work(),
            Opened::Reveal(_) => REVEAL_WORK,
            Opened::Recovery(_) => BLOCK_WORK_MAX,
            Opened::Page(page) => page.work(),
            Opened::Invitation(_) => SIGNATURE_WORK,
            Opened::PeerHandover(_) | Opened::Handover(_) | Opened::Evidence(..) => 2 * PAIRING_WORK,
        }
    }

    /// For a carried entry: whether it has something that this state lacks. Its channel may be yet to open.
    pub fn is_news(&self, side: &SideSummary) -> bool {
        match self {
            Opened::Import(import) if side.is_drained(import.source()) => false,
            Opened::PeerHandover(carried) if side.is_drained(carried.handover.header.draft.partition) => false,
            Opened::Import(import) => side
                .channels
                .get(&import.source())
                .is_none_or(|channel| import.is_news(channel, side.set.id, Rules::LATEST)),
            Opened::PeerHandover(PeerHandover { handover, .. }) => {
                let channel = side.channels.get(&handover.header.draft.partition);
                channel.is_none_or(|channel| {
                    channel.peer_sets.as_ref().is_some_and(|sets| !sets.has_reached(handover.set.id))
                })
            }
            Opened::Handover(handover) => side.set.id.is_unknown() || handover.set.id.epoch > side.set.id.epoch,
            Opened::Evidence(_, Accusation { evidence, .. }) => {
                validators::without(validators::successor(&side.set, &None), &evidence.offender).is_some()
            }
            Opened::Batch(_) | Opened::Marker => true,
            Opened::Reveal(reveal) => reveal.is_news(side),
            Opened::Page(page) => side.awaits_page(page),
            Opened::Invitation(invitation) => invitation.is_news(side),
            // No leader orders it.
            Opened::Recovery(_) => false,
        }
    }

    /// For a carried entry: whether this state has all that must come before it.
    pub fn is_ready(&self, network: &Network, side: &SideSummary) -> bool {
        match self {
            Opened::Import(import) => {
                side.channels.get(&import.source()).is_some_and(|channel| import.is_ready(channel, &side.set))
            }
            Opened::PeerHandover(PeerHandover { handover, .. }) => {
                side.peer_sets(handover.header.draft.partition).is_some_and(|sets| can_read(sets, &handover.decision))
                    && !side.is_too_new(network, handover)
            }
            Opened::Handover(handover) => Some(handover.set.id.epoch) == side.set.id.epoch.checked_add(1),
            Opened::Reveal(reveal) => reveal.is_ready(side),
            _ => true,
        }
    }
}
