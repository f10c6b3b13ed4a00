//! Drives the process's [`Herald`] and its [invitations](crate::invitations) on the lookout's links, and keeps the partners' handovers that others bring.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use chimera_consensus::{Herald, Tidings};
use chimera_types::{Card, Identity, LedgerId, Lineages, PartitionId};
use parking_lot::Mutex;

use crate::contacts::Contact;
use crate::handover_store::{DiskHandovers, FOREIGN_BYTES_MAX};
use crate::invitations::Invitation;
use crate::launcher::Launcher;
use crate::shutdown::Shutdown;
use crate::{Hook, Replica};

pub(crate) const FOLDER: &str = "partners";
/// Of handovers that wait to be verified, one message for each sender. Those that don't fit come again.
const WAITING_BYTES_MAX: usize = 32 << 20;
const WAITING_SENDERS_MAX: usize = 64;

pub(crate) struct Partners {
    herald: Herald,
    called: BTreeMap<Identity, Contact>,
    invited: Vec<Contact>,
    /// The bytes of each sender's handovers that have yet to be verified.
    waiting: Arc<Mutex<BTreeMap<Identity, usize>>>,
}

pub(crate) fn open_lineages(data_dir: &Path, shutdown: &Arc<Shutdown>) -> Result<Lineages> {
    let store = DiskHandovers::open(data_dir.join(FOLDER), BTreeSet::new(), FOREIGN_BYTES_MAX, shutdown.clone())?;
    let newest = store.newest()?;
    Ok(Lineages::with_store(Arc::new(store.without_snapshots()), newest))
}

/// The ledgers with which a base chain may open partitions.
pub fn partners_of(ledger: LedgerId, base: &Replica) -> BTreeSet<LedgerId> {
    let (app, network) = (base.app(), base.app().network());
    let is_allowed = |&other: &LedgerId| {
        let pair = PartitionId::opened(&[ledger.min(other), ledger.max(other)], 0);
        pair.is_some_and(|pair| app.disallowed(pair).is_none())
    };
    network.ledger_ids().take_while(|_| !network.lists_every_combination()).filter(is_allowed).collect()
}

impl Partners {
    pub fn new(me: Identity, lineages: Lineages) -> Partners {
        Partners {
            herald: Herald::new(me, lineages),
            called: BTreeMap::new(),
            invited: Vec::new(),
            waiting: Arc::default(),
        }
    }

    pub fn calls<H: Hook>(&mut self, launcher: &Launcher<H>, now: Duration) -> Vec<(Identity, Tidings)> {
        let allowed = launcher.sides.lock().partners.clone();
        allowed.into_iter().for_each(|(ledger, (_, partners))| self.herald.set_partners(ledger, partners));
        let calls = self.herald.tick(&launcher.shared.network(), now);
        for (Card { identity, address, .. }, _) in &calls {
            self.called.insert(*identity, launcher.contacts.add(*identity, std::slice::from_ref(address)));
        }
        self.called.retain(|&validator, _| self.herald.is_calling(validator));
        calls.into_iter().map(|(card, call)| (card.identity, call)).collect()
    }

    pub fn invitations<H: Hook>(&mut self, launcher: &Launcher<H>, now: Duration) -> Vec<(Identity, Invitation)> {
        let (network, me) = (launcher.shared.network(), launcher.shared.identity);
        let calls = launcher.sides.lock().invitations.calls((&network, &launcher.shared.lineages), now);
        let Some(calls) = calls else { return Vec::new() };
        let (own, calls): (Vec<_>, Vec<_>) = calls.into_iter().partition(|(card, _)| card.identity == me);
        own.into_iter().for_each(|(_, invitation)| Partners::hear(launcher, me, invitation));
        let contact = |card: &Card| launcher.contacts.add(card.identity, std::slice::from_ref(&card.address));
        self.invited = calls.iter().map(|(card, _)| contact(card)).collect();
        calls.into_iter().map(|(card, invitation)| (card.identity, invitation)).collect()
    }

    pub fn hear<H: Hook>(launcher: &Launcher<H>, from: Identity, invitation: Invitation) {
        let network = launcher.shared.network();
        let invited =
            launcher.sides.lock().invitations.receive((&network, &launcher.shared.lineages), from, invitation);
        invited.into_iter().filter_map(|ledger| launcher.bell(network.base_chain(ledger))).for_each(|bell| bell.ring());
    }

    /// Returns the answer, if any is due.
    pub fn receive<H: Hook>(
        &mut self,
        launcher: &Arc<Launcher<H>>,
        from: Identity,
        tidings: Tidings,
    ) -> Option<Tidings> {
        let network = launcher.shared.network();
        let Tidings::Handovers(handovers) = tidings else { return self.herald.receive(&network, from, &tidings) };
        let (bytes, mut waiting) = (borsh::object_length(&handovers).ok()?, self.waiting.lock());
        let fits = waiting.len() < WAITING_SENDERS_MAX && waiting.values().sum::<usize>() + bytes <= WAITING_BYTES_MAX;
        if fits && !waiting.contains_key(&from) {
            waiting.insert(from, bytes);
            let (task, waiting) = (launcher.clone(), self.waiting.clone());
            launcher.pools.partners.run(move || {
                if !task.shared.shutdown.has_ended() {
                    Herald::verify(&task.shared.lineages, &network, &handovers);
                    task.lookout.wake();
                }
                waiting.lock().remove(&from);
                Ok(())
            });
        }
        None
    }
}
