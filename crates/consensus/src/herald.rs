//! Brings a ledger's base handovers to the validators of the ledgers that it allows, whether or not they share a partition.
//!
//! Otherwise two ledgers that have both replaced their validators would know none of each other's. After a handover, each
//! of its validators, old or new, calls each of the partners' until that one says that it has the new set. A ledger
//! that has never handed over calls nobody. Handovers prove themselves, so nothing here bears on safety.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Card, Handover, Identity, LedgerId, Lineages, Network, SetId};

use crate::durations::PULSE;
use crate::membership::{self, HANDOVERS_PER_MESSAGE_MAX};

/// Calls that bring a validator no further come this many doublings of a pulse apart at most.
const DOUBLINGS_MAX: u32 = 5;
/// About so many of a set begin to call one validator in each pulse, since it has room for few peers that it doesn't know.
const CALLERS_PER_PULSE: usize = 8;

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Tidings {
    /// The sender's ledger has handed over. How far has the receiver followed it?
    Call(LedgerId),
    Known(SetId),
    Handovers(Vec<Arc<Handover>>),
}

/// A partner's validator that may lack a handover of one ledger.
struct Callee {
    card: Card,
    known: SetId,
    due_at: Duration,
    tries: u32,
    /// Only an answer to a call is sent handovers.
    is_called: bool,
}

pub struct Herald {
    me: Identity,
    lineages: Lineages,
    /// The partners of each ledger whose base chain the process runs.
    partners: BTreeMap<LedgerId, BTreeSet<LedgerId>>,
    /// That of the lineages when the callees were last listed.
    version: Option<u64>,
    latest: BTreeMap<LedgerId, SetId>,
    callees: BTreeMap<(LedgerId, Identity), Callee>,
}

impl Herald {
    pub fn new(me: Identity, lineages: Lineages) -> Herald {
        let (partners, latest, callees) = Default::default();
        Herald { me, lineages, partners, version: None, latest, callees }
    }

    pub fn set_partners(&mut self, ledger: LedgerId, partners: BTreeSet<LedgerId>) {
        if self.partners.get(&ledger) != Some(&partners) {
            self.partners.insert(ledger, partners);
            self.version = None;
        }
    }

    /// Returns the calls that are due. A driver asks at least once a pulse.
    pub fn tick(&mut self, network: &Arc<Network>, now: Duration) -> Vec<(Card, Tidings)> {
        let version = Some(self.lineages.version());
        if std::mem::replace(&mut self.version, version) != version {
            self.list_callees(network, now);
        }
        let is_due = |callee: &&mut Callee| callee.due_at <= now && callee.known < self.latest[&callee.known.ledger];
        let call = |callee: &mut Callee| {
            (callee.due_at, callee.is_called) = (now + PULSE * (1 << callee.tries), true);
            callee.tries = DOUBLINGS_MAX.min(callee.tries + 1);
            (callee.card.clone(), Tidings::Call(callee.known.ledger))
        };
        self.callees.values_mut().filter(is_due).map(call).collect()
    }

    fn list_callees(&mut self, network: &Arc<Network>, now: Duration) {
        let mut earlier = std::mem::take(&mut self.callees);
        for (&ledger, partners) in &self.partners {
            let own = self.lineages.of(network, ledger);
            let latest = own.latest(ledger).id;
            let is_new = self.latest.insert(ledger, latest) != Some(latest);
            let sets = partners.iter().map(|&partner| self.lineages.latest(network, partner));
            for set in sets.filter(|_| latest.epoch > 0) {
                let cards = set.validators.iter().map(|validator| &validator.card);
                for card in cards.filter(|card| card.identity != self.me) {
                    let turn = usize::from(self.me.0[0] ^ card.identity.0[0]) % own.latest(ledger).validators.len();
                    let (card, due_at) = (card.clone(), now + PULSE * (turn / CALLERS_PER_PULSE) as u32);
                    let key = (ledger, card.identity);
                    self.callees.entry(key).or_insert_with(|| match earlier.remove(&key) {
                        Some(old) if is_new => Callee { card, due_at, tries: 0, ..old },
                        Some(old) => Callee { card, ..old },
                        None => Callee { card, known: SetId { ledger, epoch: 0 }, due_at, tries: 0, is_called: false },
                    });
                }
            }
        }
    }

    /// Whether the driver must keep this validator's address.
    pub fn is_calling(&self, validator: Identity) -> bool {
        let lacks = |latest: &SetId| self.callees.get(&(latest.ledger, validator)).is_some_and(|it| it.known < *latest);
        self.latest.values().any(lacks)
    }

    /// Returns the answer, if any is due. Handovers are left to [`Herald::verify`].
    pub fn receive(&mut self, network: &Arc<Network>, from: Identity, tidings: &Tidings) -> Option<Tidings> {
        match *tidings {
            Tidings::Call(ledger) if network.find_ledger(ledger).is_some() => {
                Some(Tidings::Known(self.lineages.latest(network, ledger).id))
            }
            Tidings::Known(known) => {
                let callee = self.callees.get_mut(&(known.ledger, from)).filter(|callee| callee.is_called)?;
                callee.tries *= u32::from(known <= callee.known);
                (callee.known, callee.is_called) = (known.max(callee.known).min(self.latest[&known.ledger]), false);
                let own = self.lineages.of(network, known.ledger);
                let page = membership::page(&own, &[known.min(own.latest(known.ledger).id)], HANDOVERS_PER_MESSAGE_MAX);
                (!page.is_empty()).then(|| Tidings::Handovers(page.into_iter().map(|step| step.handover).collect()))
            }
            Tidings::Call(_) | Tidings::Handovers(_) => None,
        }
    }

    /// Adopts handovers up to the first that is false or doesn't follow. Each new card takes a pairing, so this can be slow.
    pub fn verify(lineages: &Lineages, network: &Arc<Network>, handovers: &[Arc<Handover>]) {
        let adopt =
            |it: &Arc<Handover>| network.find_ledger(it.set.id.ledger).is_some() && lineages.adopt(network, it).is_ok();
        handovers.iter().take(HANDOVERS_PER_MESSAGE_MAX).all(adopt);
    }
}
