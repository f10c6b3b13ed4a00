//! Whom a ledger deals with. Its operator alone decides that, on its base chain, where its validators find the charters.
//!
//! A side *has left* while its ledger doesn't allow all of the partition's members. It then takes no bookings, and its free
//! units [go home](crate::local::homing). The partition stays, with its keys and bookings, so the ledger can return to it.
//!
//! A number or a name that the ledger has once allowed keeps its meaning there for good. See journal/charters.md.

use std::collections::BTreeSet;
use std::sync::Arc;

use chimera_ops::{AllowPartnersBody, Partner, Reason};
use chimera_types::{Charter, Hash, LedgerId, Members, Network, PartitionId};

use crate::channels::Item;
use crate::policy::openings::{Openings, Partners};
use crate::state::side::Side;

impl Side {
    /// The ledgers with which this one opens partitions.
    pub fn partners(&self) -> Partners {
        let founders = 0..self.network.genesis().ledgers.len() as LedgerId;
        let first = || Arc::new(founders.clone().filter(|_| founders.contains(&self.ledger)).collect());
        self.summary.openings.partners.clone().unwrap_or_else(first)
    }

    /// Replicas learn of additions at different times, so only the genesis and the ledger's own approvals count.
    fn members(&self, partition: PartitionId) -> Option<Members> {
        let listed = || self.network.genesis().partitions.get(partition.index());
        partition.members().or_else(|| Members::new(listed().or(self.summary.openings.added.get(&partition))?))
    }

    /// On a base chain: a member of the partition that this ledger doesn't allow.
    pub fn disallowed(&self, partition: PartitionId) -> Option<LedgerId> {
        self.disallowed_by(&self.summary.openings, partition)
    }

    /// The same, as of the block that has left these `openings`.
    pub fn disallowed_by(&self, openings: &Openings, partition: PartitionId) -> Option<LedgerId> {
        let founders = self.network.genesis().ledgers.len();
        let allows = |other: LedgerId| match &openings.partners {
            Some(partners) => partners.contains(&other),
            None => usize::from(other.max(self.ledger)) < founders,
        };
        self.members(partition)?.iter().copied().find(|&member| member != self.ledger && !allows(member))
    }

    pub fn allow_partners(
        &mut self,
        AllowPartnersBody { partners, charter }: &AllowPartnersBody,
    ) -> Result<(), Reason> {
        let new = charter.as_ref().filter(|charter| self.charter_id(charter.number()) != Some(charter.id()));
        if new.is_some_and(|charter| self.has_rival_of(charter)) {
            return Err(Reason::RivalCharter);
        }
        let mut known = partners.iter().filter(|(ledger, _)| new.is_none_or(|new| new.number() != *ledger));
        known.try_for_each(|&partner| self.check_charter(partner))?;
        // A key without its proof of possession could cancel this ledger's own keys in a sum.
        if new.is_some_and(|charter| charter.check_cards(self.network.scheme()).is_err()) {
            return Err(Reason::InvalidValidators);
        }
        let mut allowed = BTreeSet::clone(&self.partners());
        allowed.extend(partners.iter().map(|partner| partner.0));
        let openings = &mut self.summary.openings;
        Arc::make_mut(&mut openings.unchartered).extend(partners.iter().filter(|one| one.1.is_none()).map(|one| one.0));
        if let Some(charter) = new {
            openings.charters.insert_mut(charter.number(), charter.clone());
        }
        openings.partners = Some(allowed.into());
        Ok(())
    }

    /// In a recovery, for a member of a lost side. Validators run that side only if the base chain has the charter.
    pub fn recall_charter(&mut self, charter: &Arc<Charter>) {
        if !self.has_rival_of(charter) {
            self.summary.openings.charters.insert_mut(charter.number(), charter.clone());
        }
    }

    pub fn leave_partner(&mut self, partner: Partner) -> Result<(), Reason> {
        self.check_charter(partner)?;
        let mut allowed = self.partners();
        Arc::make_mut(&mut allowed).remove(&partner.0);
        let openings = &mut self.summary.openings;
        openings.partners = Some(allowed);
        let is_approved = openings.added.values().flatten().any(|&ledger| ledger == partner.0);
        if self.summary.rules.additions_respect_leaving() && is_approved && partner.1.is_none() {
            Arc::make_mut(&mut openings.unchartered).insert(partner.0);
        }
        Ok(())
    }

    /// Whether the other ledger has ever been allowed or left, by anything but this addition.
    pub fn has_decided_on(&self, other: LedgerId, addition: PartitionId) -> bool {
        let openings = &self.summary.openings;
        let mut installed = openings.added.iter().filter(|&(&at, _)| at != addition && self.summary.reaches(at));
        other != self.ledger
            && (usize::from(other.max(self.ledger)) < self.network.genesis().ledgers.len()
                || openings.unchartered.contains(&other)
                || installed.any(|(_, ledgers)| ledgers.contains(&other)))
    }

    /// Whether this base chain has ever allowed each member of a partition, so that its validators know them all.
    pub fn knows_members_of(&self, partition: PartitionId) -> bool {
        let is_known = |member: LedgerId| {
            member == self.ledger
                || self.summary.openings.charters.contains_key(&member)
                || self.partners().contains(&member)
                || self.has_decided_on(member, partition)
        };
        partition.members().into_iter().flatten().all(|&member| is_known(member))
    }

    /// For each side with such a partner, the item that says whether it has left.
    pub fn consents_for(&self, is_named: impl Fn(LedgerId) -> bool) -> Vec<(PartitionId, Item)> {
        let has_one = |members: Members| members.iter().any(|&member| member != self.ledger && is_named(member));
        let sides = self.summary.peers().filter(|&side| self.members(side).is_some_and(has_one));
        sides.map(|side| (side, Item::Left(self.disallowed(side).is_some()))).collect()
    }

    fn check_charter(&self, (ledger, id): Partner) -> Result<(), Reason> {
        match self.charter_id(ledger) {
            known if known == id => Ok(()),
            None => Err(Reason::UnknownCharter),
            Some(_) => Err(Reason::RivalCharter),
        }
    }

    /// Replicas learn of other ledgers at different times, so only what this chain has been told counts.
    fn charter_id(&self, ledger: LedgerId) -> Option<Hash> {
        match ledger == self.ledger {
            true => self.network.charter_id(ledger),
            false => self.summary.openings.charters.get(&ledger).map(|charter| charter.id()),
        }
    }

    /// The [`Network::domain`] in which this chain checks what its other partitions have signed.
    pub fn domain(&self, partition: PartitionId) -> Hash {
        self.network.domain_with(partition, |ledger| self.charter_id(ledger))
    }

    /// Whether the charter's number or name stands for another ledger here.
    fn has_rival_of(&self, charter: &Charter) -> bool {
        let (openings, number) = (&self.summary.openings, charter.number());
        let known = self.network.genesis().ledgers.iter().chain([self.network.ledger(self.ledger)]);
        let mut known = known.chain(openings.charters.values().map(|other| &other.ledger));
        known.any(|other| other.set.id.ledger == number || other.name == charter.ledger.name)
            || openings.unchartered.contains(&number)
            || openings.added.values().flatten().any(|&ledger| ledger == number)
    }

    /// Whether a partition's members are the same ledgers for this base chain as in a process's network.
    pub fn agrees_on(&self, partition: PartitionId, network: &Network) -> bool {
        partition.members().into_iter().flatten().all(|&member| self.charter_id(member) == network.charter_id(member))
    }
}
