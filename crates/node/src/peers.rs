//! Tells the transport who is known, and where to find them.

use std::collections::BTreeMap;

use chimera_net::Endpoint;
use chimera_types::{Identity, SetId, Sets};

use crate::{Replica, Seed};

pub(crate) struct Peers {
    seeds: Vec<Seed>,
    sets: Vec<SetId>,
    addresses: BTreeMap<Identity, Vec<String>>,
    followers: Vec<Identity>,
}

impl Peers {
    pub fn new(seeds: Vec<Seed>) -> Peers {
        Peers { seeds, sets: Vec::new(), addresses: BTreeMap::new(), followers: Vec::new() }
    }

    /// Follows the validator sets, and returns whether they have changed.
    pub fn update(&mut self, sets: &Sets, endpoint: &mut Endpoint) -> bool {
        if sets.ledgers().iter().map(|&ledger| sets.latest(ledger).id).eq(self.sets.iter().copied()) {
            return false;
        }
        self.sets = sets.latest_ids();
        // Those who have just left may still hold blocks that others need.
        let previous = self.sets.iter().map(|&id| SetId { epoch: id.epoch.saturating_sub(1), ..id });
        let validators = self.sets.iter().copied().chain(previous).filter_map(|id| sets.get(id));
        let cards = validators.flat_map(|set| &set.validators).map(|v| (v.card.identity, &v.card.address));
        let mut addresses = BTreeMap::<_, Vec<_>>::new();
        for (identity, address) in self.seeds.iter().map(|seed| (seed.identity, &seed.address)).chain(cards) {
            let list = addresses.entry(identity).or_default();
            list.extend((!list.contains(address)).then(|| address.clone()));
        }
        self.addresses.keys().filter(|old| !addresses.contains_key(old)).for_each(|old| endpoint.forget(old));
        addresses.iter().for_each(|(&identity, list)| endpoint.know(identity, list.clone()));
        self.addresses = addresses;
        true
    }

    /// Makes a stranger known once the replica has accepted it as a follower, in place of any that it has let go.
    pub fn heard(&mut self, peer: Identity, replica: &Replica, endpoint: &mut Endpoint) {
        if endpoint.knows(&peer) || !replica.knows(&peer) {
            return;
        }
        // One that has become a validator since is known for its card.
        self.followers.retain(|follower| !self.addresses.contains_key(follower));
        self.followers.extract_if(.., |follower| !replica.knows(follower)).for_each(|gone| endpoint.forget(&gone));
        self.followers.push(peer);
        endpoint.know(peer, Vec::new());
    }
}
