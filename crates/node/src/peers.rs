//! Tells the transport who is known, and where to find them, and the replica whose messages are arriving.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use chimera_types::{Identity, LedgerId, Lineages, Network, SetId, Sets, ValidatorSet};
use parking_lot::Mutex;

use crate::contacts::{Contact, Contacts};
use crate::worker::{ARRIVALS_INTERVAL, Kit, Links};
use crate::{Replica, Seed};

/// The newest set of each ledger that any of the process's partitions has verified. A partition that slept through a
/// change of all its validators finds the new ones here.
#[derive(Default)]
pub(crate) struct NewestSets {
    sets: Mutex<BTreeMap<LedgerId, Arc<ValidatorSet>>>,
    version: AtomicU64,
}

impl NewestSets {
    /// Each ledger's, by these or by the lineages.
    pub fn all(&self, network: &Arc<Network>, lineages: &Lineages) -> Vec<Arc<ValidatorSet>> {
        let newest = |ledger| {
            let (present, seen) = (lineages.latest(network, ledger), self.sets.lock().get(&ledger).cloned());
            seen.filter(|seen| seen.id > present.id).unwrap_or(present)
        };
        network.ledger_ids().map(newest).collect()
    }

    /// Adds what a partition knows, and returns the sets of its ledgers that are newer still.
    fn exchange(&self, known: &Sets, lineages: &Lineages) -> Vec<Arc<ValidatorSet>> {
        let (mut sets, mut newer) = (self.sets.lock(), Vec::new());
        for own in known.ledgers().iter().map(|&ledger| known.latest(ledger)) {
            // An opening, or handovers that the partition has missed, are to be had from the ledger's present validators.
            let present = known.partition().is_opened().then(|| lineages.latest(known.network(), own.id.ledger));
            newer.extend(present.filter(|present| own.id.is_unknown() || present.id > own.id));
            if own.id.is_unknown() {
                newer.extend(sets.get(&own.id.ledger).cloned());
                continue;
            }
            let newest = sets.entry(own.id.ledger).or_insert_with(|| known.first(own.id.ledger).clone());
            if newest.id < own.id {
                *newest = own.clone();
                self.version.fetch_add(1, Relaxed);
            }
            newer.extend((newest.id > own.id).then(|| newest.clone()));
        }
        newer
    }
}

#[derive(Default)]
pub(crate) struct Peers {
    seeds: Vec<Seed>,
    sets: Vec<SetId>,
    /// The sum of the versions of [`NewestSets`] and of the lineages, when they were last looked at.
    version: u64,
    contacts: Contacts,
    lineages: Lineages,
    /// Followers are those without an address.
    known: BTreeMap<Identity, Contact>,
    arrivals_due: Duration,
}

impl Peers {
    pub fn new(seeds: Vec<Seed>, contacts: Contacts, lineages: Lineages) -> Peers {
        Peers { seeds, contacts, lineages, ..Peers::default() }
    }

    /// Follows the arrivals and the validator sets, and returns whether those sets have changed.
    pub fn update(&mut self, replica: &mut Replica, newest: &NewestSets, tools: &Kit) -> bool {
        if replica.now().monotonic >= self.arrivals_due {
            self.arrivals_due = replica.now().monotonic + ARRIVALS_INTERVAL;
            replica.set_arriving(tools.links.lock().arriving());
        }
        let (sets, version) = (replica.sets(), newest.version.load(Relaxed) + self.lineages.version());
        let changed = !sets.ledgers().iter().map(|&ledger| sets.latest(ledger).id).eq(self.sets.iter().copied());
        if !changed && version == self.version {
            return false;
        }
        (self.sets, self.version) = (sets.latest_ids(), version);
        let newer = newest.exchange(sets, &self.lineages);
        // Those who have just left may still hold blocks that others need.
        let previous = self.sets.iter().filter(|id| !id.is_unknown()).map(|id| id.previous());
        let recent: Vec<_> = self.sets.iter().copied().chain(previous).filter_map(|id| sets.get(id)).collect();
        let openings = sets.ledgers().iter().filter_map(|&ledger| sets.opening(ledger));
        let signers = openings.filter(|opening| opening.is_unsigned_opening()).map(|opening| &opening.set);
        let validators = recent.iter().chain(&newer).chain(signers);
        let cards = validators.flat_map(|set| &set.validators).map(|v| (v.card.identity, &v.card.address));
        let mut addresses = BTreeMap::<_, Vec<_>>::new();
        for (identity, address) in self.seeds.iter().map(|seed| (seed.identity, &seed.address)).chain(cards) {
            let list = addresses.entry(identity).or_default();
            list.extend((!list.contains(address)).then(|| address.clone()));
        }
        let links = &mut **tools.links.lock();
        self.forget(links, |known| !known.addresses.is_empty() && !addresses.contains_key(&known.peer));
        addresses.iter().for_each(|(&identity, list)| self.know(identity, list, links));
        let hinted = newer.iter().flat_map(|set| &set.validators).map(|validator| validator.card.identity);
        replica.set_seeds(self.seeds.iter().map(|seed| seed.identity).chain(hinted).collect());
        changed
    }

    /// Makes a peer known once the replica has accepted it as a follower, in place of any that it has let go.
    pub fn heard(&mut self, peer: Identity, replica: &Replica, tools: &Kit) {
        if !self.knows(&peer) && replica.knows(&peer) {
            let links = &mut **tools.links.lock();
            self.forget(links, |known| known.addresses.is_empty() && !replica.knows(&known.peer));
            self.know(peer, &[], links);
        }
    }

    pub fn knows(&self, peer: &Identity) -> bool {
        self.known.contains_key(peer)
    }

    /// Tells the links of the partition's new worker.
    pub fn introduce_all(&self, links: &mut Links) {
        if let Some(endpoint) = links.own_endpoint() {
            self.known.values().for_each(|known| endpoint.know(known.peer, known.addresses.to_vec()));
        }
    }

    fn know(&mut self, peer: Identity, addresses: &[String], links: &mut Links) {
        self.known.insert(peer, self.contacts.add(peer, addresses));
        links.own_endpoint().into_iter().for_each(|endpoint| endpoint.know(peer, addresses.to_vec()));
    }

    fn forget(&mut self, links: &mut Links, is_gone: impl Fn(&Contact) -> bool) {
        for (peer, _) in self.known.extract_if(.., |_, known| is_gone(known)) {
            links.own_endpoint().into_iter().for_each(|endpoint| endpoint.forget(&peer));
        }
    }
}
