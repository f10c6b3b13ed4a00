//! Drives the process's [`Herald`], its [invitations](crate::invitations) and its [accuser](crate::accuser) on the lookout's
//! links, and keeps the partners' handovers that others bring.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_consensus::{Herald, Pulse, Tidings};
use chimera_inventory::Accusation;
use chimera_types::{Card, Identity, LedgerId, Lineages, PartitionId, ValidatorSet, VoteKey, encode};
use parking_lot::Mutex;

use crate::accuser::{self, has_key};
use crate::contacts::Contact;
use crate::files::{self, Existing, PRIVATE, Stored};
use crate::handle::Shared;
use crate::handover_store::{DiskHandovers, FOREIGN_BYTES_MAX, read_in};
use crate::invitations::Invitation;
use crate::launcher::Launcher;
use crate::shutdown::Shutdown;
use crate::{Hook, Parcel, Replica};

pub(crate) const FOLDER: &str = "partners";
/// Of handovers and evidence that wait to be verified, one message for each sender. Those that don't fit come again.
const WAITING_BYTES_MAX: usize = 32 << 20;
const WAITING_SENDERS_MAX: usize = 64;

/// What goes over the lookout's links.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Frame {
    Pulse(Pulse),
    Tidings(Tidings),
    Invitation(Invitation),
    Accusation(Accusation),
    /// The sender has evidence against this key, or needs none.
    Informed(VoteKey),
}

pub(crate) struct Partners {
    herald: Herald,
    called: BTreeMap<Identity, Contact>,
    invited: Vec<Contact>,
    /// The bytes of each sender's message that has yet to be verified.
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

impl<H: Hook> Launcher<H> {
    /// Has every ledger of the offender's drop it, for verified evidence.
    pub fn accuse(&self, accusation: Accusation) {
        self.open_case(accusation, false);
    }

    fn open_case(&self, accusation: Accusation, is_from_file: bool) {
        if self.validates() {
            let parcels = Parcel::accusing(&accusation, &self.shared.network());
            parcels.into_iter().for_each(|(to, parcel)| self.leave_parcel(to, parcel));
            self.accuser.lock().open(accusation, is_from_file);
        }
    }

    pub fn recall_cases(&self) -> Result<()> {
        let parse = |bytes: &[u8]| borsh::from_slice::<Vec<Accusation>>(bytes).ok();
        let saved = Stored::read(&self.data.path().join(accuser::FILE), parse)?.whole().unwrap_or_default();
        let network = self.shared.network();
        saved.into_iter().filter(|one| one.verify(&network)).for_each(|one| self.open_case(one, true));
        Ok(())
    }

    fn save_cases(&self) {
        let Some(cases) = self.accuser.lock().take_unsaved() else { return };
        let path = self.data.path().join(accuser::FILE);
        self.pools.partners.run(move || {
            if let Err(error) = files::write_file(&path, &encode(&cases), PRIVATE, Existing::Replace) {
                tracing::warn!("evidence of double signing won't outlast a restart: {error:#}");
            }
            Ok(())
        });
    }

    /// A base chain keeps its handovers in its own folder. So at a start, the lineages take over those of any that doesn't run.
    pub fn recall_lineages(self: &Arc<Self>) {
        let (launcher, network) = (self.clone(), self.shared.network());
        self.pools.partners.run(move || {
            let Shared { lineages, shutdown, .. } = &*launcher.shared;
            for ledger in network.ledger_ids() {
                let base = network.base_chain(ledger);
                let (folder, next) =
                    (launcher.data.handovers_path(base), || lineages.latest(&network, ledger).id.next());
                while !shutdown.has_ended()
                    && launcher.bell(base).is_none()
                    && let Ok(Some(step)) = read_in(&folder, next())
                    && lineages.adopt(&network, &step.handover) == Ok(true)
                {}
            }
            Ok(())
        });
    }

    fn known_sets(&self) -> Vec<Arc<ValidatorSet>> {
        self.newest_sets.all(&self.shared.network(), &self.shared.lineages)
    }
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

    pub fn calls<H: Hook>(&mut self, launcher: &Launcher<H>, now: Duration) -> Vec<(Identity, Frame)> {
        let allowed = launcher.sides.lock().partners.clone();
        allowed.into_iter().for_each(|(ledger, (_, partners))| self.herald.set_partners(ledger, partners));
        let heralded = self.herald.tick(&launcher.shared.network(), now);
        let mut calls = Vec::from_iter(heralded.into_iter().map(|(card, call)| (card, Frame::Tidings(call))));
        let mut uninformed = BTreeSet::new();
        if !launcher.accuser.lock().is_idle() {
            let sets = launcher.known_sets();
            for (card, accusation) in launcher.accuser.lock().calls(launcher.shared.identity, &sets, now) {
                uninformed.insert(card.identity);
                calls.extend(accusation.map(|accusation| (card, Frame::Accusation(accusation))));
            }
            launcher.save_cases();
        }
        for (Card { identity, address, .. }, _) in &calls {
            self.called.insert(*identity, launcher.contacts.add(*identity, std::slice::from_ref(address)));
        }
        self.called.retain(|&validator, _| self.herald.is_calling(validator) || uninformed.contains(&validator));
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

    fn hear<H: Hook>(launcher: &Launcher<H>, from: Identity, invitation: Invitation) {
        let network = launcher.shared.network();
        let invited =
            launcher.sides.lock().invitations.receive((&network, &launcher.shared.lineages), from, invitation);
        invited.into_iter().filter_map(|ledger| launcher.bell(network.base_chain(ledger))).for_each(|bell| bell.ring());
    }

    /// Returns the answer, if any is due.
    pub fn receive<H: Hook>(&mut self, launcher: &Arc<Launcher<H>>, from: Identity, frame: Frame) -> Option<Frame> {
        let (network, bytes) = (launcher.shared.network(), borsh::object_length(&frame).ok()?);
        match frame {
            Frame::Tidings(Tidings::Handovers(handovers)) => self.check(launcher, (from, bytes), move |launcher| {
                Herald::verify(&launcher.shared.lineages, &network, &handovers)
            }),
            Frame::Tidings(tidings) => return self.herald.receive(&network, from, &tidings).map(Frame::Tidings),
            // The answer goes to the next call, so it never comes before the check.
            Frame::Accusation(accusation) if launcher.accuser.lock().has_case(&accusation.evidence.offender) => {
                return Some(Frame::Informed(accusation.evidence.offender));
            }
            Frame::Accusation(accusation) => {
                let offender = accusation.evidence.offender;
                let is_served = |set: &&Arc<ValidatorSet>| set.weight_of(&launcher.shared.identity) > 0;
                if !launcher.known_sets().iter().filter(is_served).any(|set| has_key(set, &offender)) {
                    return Some(Frame::Informed(offender));
                }
                self.check(launcher, (from, bytes), move |launcher| {
                    accusation.verify(&network).then(|| launcher.accuse(accusation));
                })
            }
            Frame::Informed(offender) if launcher.accuser.lock().has_case(&offender) => {
                let sets = launcher.known_sets();
                launcher.accuser.lock().note_informed(from, &offender, &sets)
            }
            Frame::Invitation(invitation) => Partners::hear(launcher, from, invitation),
            Frame::Informed(_) | Frame::Pulse(_) => {}
        }
        None
    }

    /// Has a sender's message verified on another thread, if there is room.
    fn check<H: Hook>(
        &self,
        launcher: &Arc<Launcher<H>>,
        (from, bytes): (Identity, usize),
        verify: impl FnOnce(&Launcher<H>) + Send + 'static,
    ) {
        let mut waiting = self.waiting.lock();
        let fits = waiting.len() < WAITING_SENDERS_MAX && waiting.values().sum::<usize>() + bytes <= WAITING_BYTES_MAX;
        if fits && !waiting.contains_key(&from) {
            waiting.insert(from, bytes);
            let (task, waiting) = (launcher.clone(), self.waiting.clone());
            launcher.pools.partners.run(move || {
                if !task.shared.shutdown.has_ended() {
                    verify(&task);
                    task.lookout.wake();
                }
                waiting.lock().remove(&from);
                Ok(())
            });
        }
    }
}
