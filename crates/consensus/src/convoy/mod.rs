//! Convoys: one signature, one sync and one message for the votes of many partitions.
//!
//! Each shared partition has an *anchor*, which is its largest member, and lends its ballot to that ledger's *captain*. Every
//! *beat* the captain sends the blocks of all such partitions together, as a *convoy*. A validator has its replicas cast their
//! votes by the usual rules, and then signs one *list* of them for each of its sets. A leaf's path into each of its ledgers'
//! lists makes those lists' sums its polka or decision.
//!
//! A process has one engine, which attends its replicas and doesn't own them. It has no clock, thread or socket. Only
//! `safety/listed.rs` and `safety/certs.rs` bear on safety, and a partition in which anything stalls begins a term of its own.
//!
//! A driver gives the engine its [`Signal`]s, calls [`Convoys::attend`] after each turn of a replica, and then
//! [`Convoys::tick`]. It runs the [`Errands`] after any of these, and before the tick, so that a convoy is passed on first.
//!
//! | Module | Job |
//! |---|---|
//! | `reigns.rs` | who is each anchor's captain, the reports to a new one, and what its base chain is told of it |
//! | `captain.rs`, `regroup.rs` | convoys, lists of tips, and new lists for what has missed its quorums |
//! | `beat.rs`, `offences.rs` | how often a captain sends one, and whom it keeps apart |
//! | `absences.rs` | the sets that a captain takes for dark |
//! | `manifest.rs`, `route.rs` | a convoy's lists, each validator's slice of them, and its aggregator |
//! | `voyage.rs` | a validator's votes on one convoy, and the quorums that it takes from it |
//! | `arithmetic.rs` | its signatures and pairings, as jobs for other threads |
//! | `summing.rs` | an aggregator's sums |
//! | `scrutiny.rs` | an aggregator's votes, for evidence and for restarted voters |
//! | `berths.rs` | what a peer can make an engine keep, and for which signals it pays |
//! | `following.rs` | a follower's deliveries, until it needs them verified |

mod absences;
mod arithmetic;
mod beat;
mod berths;
mod captain;
mod following;
mod manifest;
mod offences;
mod regroup;
mod reigns;
mod route;
mod scrutiny;
mod summing;
mod voyage;
mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Application, Disk, Hash, Identity, LedgerId, MacKeys, Network, PartitionId, Scheme, Secret};

pub use self::arithmetic::{Check, Checked, Signed, Signing};
use self::berths::{Berths, EarlyShares};
pub use self::berths::{CAPTAIN_BYTES_MAX, EARLY_BYTES_MAX, PRETENDER_BYTES_MAX};
use self::captain::Captain;
use self::following::Depot;
use self::manifest::Manifest;
use self::reigns::Reigns;
use self::scrutiny::Scrutiny;
use self::voyage::Voyage;
pub use self::wire::*;
use crate::durations::MARGIN_MAX;
pub use crate::pacemaker::Conduct;
use crate::{Now, Replica};

/// Once a tick has executed so many blocks, their votes leave and new signals are read before the next convoy's turn.
const BLOCKS_PER_TICK: usize = 32;

/// A process's replicas.
pub trait Fleet {
    type App: Application;
    type Disk: Disk;

    /// `None` if the process doesn't run the partition.
    fn visit<T>(&mut self, id: PartitionId, step: impl FnOnce(&mut Replica<Self::App, Self::Disk>) -> T) -> Option<T>;

    /// The same for several partitions, each with its own input. A driver may share them out among threads.
    fn visit_each<I: Send, T: Send>(
        &mut self,
        inputs: Vec<(PartitionId, I)>,
        step: impl Fn(&mut Replica<Self::App, Self::Disk>, I) -> T + Sync,
    ) -> Vec<Option<T>> {
        inputs.into_iter().map(|(id, input)| self.visit(id, |replica| step(replica, input))).collect()
    }
}

impl<A: Application, D: Disk> Fleet for BTreeMap<PartitionId, Replica<A, D>> {
    type App = A;
    type Disk = D;

    fn visit<T>(&mut self, id: PartitionId, step: impl FnOnce(&mut Replica<A, D>) -> T) -> Option<T> {
        self.get_mut(&id).map(step)
    }
}

/// What the driver must do. A signal may be for this process, which then expects it back.
#[derive(Default)]
pub struct Errands {
    pub sends: Vec<(Vec<Identity>, Signal)>,
    pub signings: Vec<Signing>,
    pub checks: Vec<Check>,
    /// The replicas that have changed. Each needs a turn, though a tick only if it [wants one](Replica::wants_tick).
    pub turns: BTreeSet<PartitionId>,
    /// For [`Replica::on_conduct`] of the base chains that aren't in the fleet.
    pub conduct: Vec<(PartitionId, Conduct)>,
}

impl Errands {
    fn send(&mut self, to: impl IntoIterator<Item = Identity>, signal: Signal) {
        let to = Vec::from_iter(to);
        if !to.is_empty() {
            self.sends.push((to, signal));
        }
    }
}

/// This validator's MAC keys with each peer.
struct Keyring {
    scheme: Scheme,
    secret: Secret,
    keys: BTreeMap<Identity, Option<MacKeys>>,
}

impl Keyring {
    fn with(&mut self, peer: &Identity) -> Option<MacKeys> {
        self.keys.entry(*peer).or_insert_with(|| MacKeys::new(self.scheme, &self.secret, peer)).clone()
    }
}

/// What all of a process's convoys share.
struct Own {
    network: Arc<Network>,
    secret: Arc<Secret>,
    me: Identity,
    nonce: Hash,
    beat: Duration,
    round_trip_max: Duration,
    keys: Keyring,
    /// Voters that have sent a bad share over their own connection.
    faulty: BTreeSet<Identity>,
}

impl Own {
    fn scheme(&self) -> Scheme {
        self.network.scheme()
    }
}

/// What each step of the engine works with.
struct Turn<'a, F> {
    own: &'a mut Own,
    fleet: &'a mut F,
    errands: &'a mut Errands,
    now: Now,
}

impl<F: Fleet> Turn<'_, F> {
    /// Visits a replica, which then needs a turn unless the step has left it as it was and returns `None`.
    fn change<T>(
        &mut self,
        id: PartitionId,
        step: impl FnOnce(&mut Replica<F::App, F::Disk>) -> Option<T>,
    ) -> Option<T> {
        let (result, wants_tick) = self.fleet.visit(id, |replica| (step(replica), replica.wants_tick()))?;
        self.errands.turns.extend((result.is_some() || wants_tick).then_some(id));
        result
    }

    fn change_each<I: Send, T: Send>(
        &mut self,
        inputs: Vec<(PartitionId, I)>,
        step: impl Fn(&mut Replica<F::App, F::Disk>, I) -> Option<T> + Sync,
    ) -> Vec<Option<T>> {
        let ids = Vec::from_iter(inputs.iter().map(|(id, _)| *id));
        let results = self.fleet.visit_each(inputs, |replica, input| (step(replica, input), replica.wants_tick()));
        let note = |(id, result): (_, Option<(Option<T>, bool)>)| {
            let (result, wants_tick) = result?;
            self.errands.turns.extend((result.is_some() || wants_tick).then_some(id));
            result
        };
        ids.into_iter().zip(results).map(note).collect()
    }
}

pub struct Convoys {
    own: Own,
    reigns: Reigns,
    captain: Captain,
    voyages: BTreeMap<ConvoyId, Voyage>,
    /// Those that an input has concerned since the last tick.
    stirred: BTreeSet<ConvoyId>,
    /// Those that wait for a partition's replica.
    awaited: BTreeSet<(PartitionId, ConvoyId)>,
    berths: Berths,
    early: EarlyShares,
    scrutiny: Scrutiny,
    depot: Depot,
    errands: Errands,
}

impl Convoys {
    /// `nonce` is random and secret, and new at every start. `beat` is that of the replicas' [`crate::Timing`].
    pub fn new(network: Arc<Network>, secret: Secret, nonce: Hash, beat: Duration) -> Convoys {
        let trips = network.genesis().round_trips_ms.values().flat_map(|trips| trips.values());
        let round_trip_max =
            trips.max().map_or(crate::Timing::default().timeout / 4, |&ms| Duration::from_millis(ms.into()));
        let (me, keys) =
            (secret.identity(), Keyring { scheme: network.scheme(), secret: secret.clone(), keys: BTreeMap::new() });
        let own =
            Own { network, secret: secret.into(), me, nonce, beat, round_trip_max, keys, faulty: BTreeSet::new() };
        let (reigns, captain, voyages, stirred, awaited, berths, early, scrutiny, depot, errands) = Default::default();
        Convoys { own, reigns, captain, voyages, stirred, awaited, berths, early, scrutiny, depot, errands }
    }

    /// Takes a replica's news, and gives it its own. That may call for another turn of it, by [`Replica::wants_tick`].
    pub fn attend<A: Application, D: Disk>(&mut self, replica: &mut Replica<A, D>, now: Now) {
        let id = replica.sets().partition();
        if let Some((ledger, term)) = replica.base_term() {
            replica.serve_captain(self.is_captain());
            return self.set_base_term(ledger, term, now);
        }
        if self.depot.has(id) && replica.needs_parcels() {
            self.depot.hasten(id, now.monotonic);
        }
        let Some((anchor, are_sets_new)) = replica.anchor_set() else { return };
        let seat = |is_new: bool| (is_new.then(|| replica.captains()), replica.validators().collect());
        let anchorage = self.reigns.anchor(id, are_sets_new, anchor, seat);
        replica.keep_beat(self.captain.beat_length(&self.own, now));
        replica.review_loan(now);
        replica.follow_captain(anchorage.captain(), anchorage.term, now);
        if let Some(conduct) = replica.take_conduct(anchor.ledger) {
            self.reigns.note(anchor, conduct, now.monotonic);
        }
        self.captain.set_due(id, replica.cargo_due(), self.own.beat, now);
        if replica.take_contest() {
            self.scrutiny.contest(id, now.monotonic);
        }
        let first = (id, ConvoyId { captain: Identity([0; _]), number: 0 });
        self.stirred.extend(self.awaited.range(first..).take_while(|(of, _)| *of == id).map(|&(_, convoy)| convoy));
    }

    /// In place of [`Convoys::attend`], for a base chain that runs on another thread. See [`Replica::base_term`].
    pub fn set_base_term(&mut self, ledger: LedgerId, term: u32, now: Now) {
        self.reigns.on_base_chain(ledger, term, now.monotonic, &mut self.errands);
    }

    /// For [`Replica::serve_captain`] of such a base chain.
    pub fn is_captain(&self) -> bool {
        self.reigns.anchorages.values().any(|anchorage| anchorage.captain() == self.own.me)
    }

    /// The process no longer runs a partition.
    pub fn forget(&mut self, id: PartitionId) {
        self.reigns.forget(id);
        self.depot.forget(id);
    }

    /// Whether a signal is part of the ordinary work on convoys, and can cost little unless it is real. A driver asks once
    /// for each. It should hand the others to [`Convoys::receive_at_once`], and limit them by the time that takes.
    pub fn is_routine(&mut self, fleet: &mut impl Fleet, from: Identity, signal: &Signal, now: Now) -> bool {
        match signal {
            Signal::Slice(Slice { head, .. }) => {
                self.is_in_office(from, head) == Some(true) && self.berths.pace_slice(head.id, from, now.monotonic)
            }
            Signal::Shares { .. } => self.reigns.is_voter(&from),
            Signal::Sums { convoy, .. } => self.berths.pace_sums(*convoy, from),
            // A false decision counts against its sender, and a true one is news only once. Tips that are none cost nothing.
            Signal::Delivery { parcels, .. } => {
                let is_news = |it: &Parcel| fleet.visit(it.partition, |own| own.lacks_decision(&it.decision.statement));
                let are_tips = parcels.iter().all(|parcel| parcel.block.is_none());
                self.reigns.is_voter(&from) && (are_tips || parcels.iter().filter_map(is_news).any(|is_news| is_news))
            }
            _ => false,
        }
    }

    /// Whether a peer is a validator of any partition that lends its ballots.
    pub fn is_voter(&self, peer: &Identity) -> bool {
        self.reigns.is_voter(peer)
    }

    /// Whether a convoy's captain is the anchor's present one. `None` unless both it and the sender are of the anchor.
    fn is_in_office(&self, from: Identity, head: &Head) -> Option<bool> {
        let anchorage = self.reigns.anchorages.get(&head.anchor).filter(|_| head.aggregators.contains(&from))?;
        anchorage.placement.committee.index_of(&from).and(anchorage.placement.committee.index_of(&head.id.captain))?;
        Some(anchorage.captain() == head.id.captain)
    }

    /// About how many bytes it keeps of peers' slices, and of shares that it can't count yet.
    pub fn held_bytes(&self) -> usize {
        self.berths.bytes() + self.early.bytes()
    }

    /// Like [`Convoys::receive`], but it leaves none of the signal's work to the next tick.
    pub fn receive_at_once(&mut self, fleet: &mut impl Fleet, from: Identity, signal: Signal, now: Now) {
        let others = std::mem::take(&mut self.stirred);
        let earlier_checks = self.errands.checks.len();
        self.receive(fleet, from, signal, now);
        while !self.stirred.is_empty() {
            self.advance_stirred(fleet, now);
            self.errands.checks.split_off(earlier_checks).into_iter().for_each(|check| self.on_checked(check.run()));
        }
        self.stirred = others;
    }

    pub fn on_checked(&mut self, Checked { voyage, verdicts }: Checked) {
        let Some((convoy, kind)) = voyage else { return self.depot.on_verdicts(verdicts) };
        if let Some(voyage) = self.voyages.get_mut(&convoy) {
            voyage.on_verdicts(kind, verdicts, &mut self.errands);
            self.stirred.insert(convoy);
        }
    }

    fn on_slice(&mut self, fleet: &mut impl Fleet, from: Identity, slice: Slice, now: Now) {
        let (&Head { id, patience_ms, .. }, bytes) = (&slice.head, berths::weight(&slice));
        if let Some(is_in_office) = self.is_in_office(from, &slice.head)
            && u128::from(patience_ms) <= MARGIN_MAX.as_millis()
            && !self.voyages.contains_key(&id)
            && let Some(manifest) = Manifest::check(slice, self.own.scheme())
        {
            self.voyages.insert(id, Voyage::new(manifest, now.monotonic));
            self.berths.admit(id, from, bytes, is_in_office).iter().for_each(|old| _ = self.voyages.remove(old));
            let turn = &mut Turn { own: &mut self.own, fleet, errands: &mut self.errands, now };
            self.voyages.get_mut(&id).into_iter().for_each(|voyage| self.scrutiny.relay(turn, voyage, &mut self.early));
            self.stirred.insert(id);
        }
    }

    /// Handles a signal from an authenticated peer. Anything wrong with it is ignored.
    pub fn receive(&mut self, fleet: &mut impl Fleet, from: Identity, signal: Signal, now: Now) {
        let turn = &mut Turn { own: &mut self.own, fleet, errands: &mut self.errands, now };
        let (voyages, stirred) = (&mut self.voyages, &mut self.stirred);
        match signal {
            _ if !signal.is_in_form() => {}
            Signal::Slice(slice) => self.on_slice(fleet, from, slice, now),
            Signal::Shares { convoy, kind, shares } if self.reigns.is_voter(&from) => {
                match voyages.get_mut(&convoy).filter(|voyage| voyage.summing.is_some()) {
                    Some(voyage) => {
                        if self.scrutiny.count(turn, voyage, from, kind, shares) {
                            // A tick may have other convoys to execute first.
                            voyage.pass_on(turn);
                            stirred.insert(convoy);
                        }
                    }
                    None => self.early.keep(convoy, from, kind, shares),
                }
            }
            Signal::Shares { .. } => {}
            Signal::Sums { convoy, kind, sums } => {
                voyages.get_mut(&convoy).into_iter().for_each(|voyage| voyage.on_sums(from, kind, &sums));
                stirred.insert(convoy);
            }
            Signal::Spoiled { convoy, kind, set } => {
                voyages.get_mut(&convoy).into_iter().for_each(|voyage| voyage.on_spoiled(turn, from, kind, set));
                stirred.insert(convoy);
            }
            Signal::Lacks { convoy, kind, lists } => {
                if let Some(voyage) = voyages.get(&convoy) {
                    self.captain.on_lacks(convoy, from, kind, lists, voyage);
                }
            }
            Signal::Delivery { convoy, parcels } => self.depot.on_delivery(turn, from, convoy, parcels),
            Signal::AskReign(partition) => self.reigns.on_question(turn, from, partition),
            Signal::Awaits(partition) => self.reigns.on_awaits(turn, from, partition),
            Signal::Reign { ledger, term } => self.reigns.on_reign(from, ledger, term),
            Signal::AskReport(anchor) => self.reigns.report(turn, anchor, Some(from)),
            Signal::Report { anchor, term, votes } => self.reigns.on_report(from, anchor, term, votes),
        }
    }

    /// The connection to `peer` broke, or could not be made.
    pub fn peer_down(&mut self, peer: Identity) {
        if self.reigns.is_voter(&peer) {
            self.captain.on_broken(peer);
        }
    }

    /// When the next tick is due, on the monotonic clock, if no input comes first.
    pub fn deadline(&self) -> Duration {
        let voyages = self.voyages.values().filter_map(|voyage| voyage.deadline);
        let stirred = (!self.stirred.is_empty()).then_some(Duration::ZERO);
        voyages
            .chain(stirred)
            .chain(self.depot.deadline())
            .chain(self.captain.deadline(&self.voyages))
            .fold(self.reigns.deadline(), Duration::min)
    }

    /// Does whatever the inputs since the last tick, or the time, call for.
    pub fn tick(&mut self, fleet: &mut impl Fleet, now: Now) {
        let turn = &mut Turn { own: &mut self.own, fleet, errands: &mut self.errands, now };
        self.reigns.tick(turn);
        self.depot.tick(turn);
        for manifest in self.captain.tick(turn, &mut self.reigns, &self.voyages) {
            self.stirred.insert(manifest.head.id);
            self.voyages.insert(manifest.head.id, Voyage::new(manifest, now.monotonic));
        }
        let is_due = |voyage: &Voyage| voyage.deadline.is_some_and(|at| now.monotonic >= at);
        self.stirred.extend(self.voyages.iter().filter(|(_, voyage)| is_due(voyage)).map(|(id, _)| id));
        self.advance_stirred(fleet, now);
        let ended = self.voyages.extract_if(.., |_, voyage| now.monotonic >= voyage.ends_at());
        ended.for_each(|(id, _)| self.berths.release(id));
        self.scrutiny.sweep(now.monotonic);
    }

    fn advance_stirred(&mut self, fleet: &mut impl Fleet, now: Now) {
        let turn = &mut Turn { own: &mut self.own, fleet, errands: &mut self.errands, now };
        self.stirred.retain(|id| self.voyages.contains_key(id));
        let (mut oldest_first, mut blocks) = (Vec::from_iter(self.stirred.iter().copied()), 0);
        oldest_first.sort_by_key(|id| self.voyages[id].arrived_at);
        oldest_first.retain(|id| {
            let more = self.voyages[id].unloaded();
            let has_turn = more == 0 || blocks < BLOCKS_PER_TICK;
            blocks += more;
            has_turn && self.stirred.remove(id)
        });
        if !oldest_first.is_empty() {
            self.awaited.retain(|(_, id)| !oldest_first.contains(id) && self.voyages.contains_key(id));
        }
        for id in oldest_first {
            let Some(voyage) = self.voyages.get_mut(&id) else { continue };
            self.scrutiny.relay(turn, voyage, &mut self.early);
            voyage.advance(turn);
            self.reigns.on_convoy(&voyage.manifest.head, voyage.arrived_at);
            self.captain.on_votes(voyage, turn.own, now.monotonic);
            self.awaited.extend(voyage.awaited().map(|partition| (partition, id)));
        }
    }

    pub fn has_errands(&self) -> bool {
        let Errands { sends, signings, checks, turns, conduct } = &self.errands;
        !(sends.is_empty() && signings.is_empty() && checks.is_empty() && turns.is_empty() && conduct.is_empty())
    }

    pub fn errands(&mut self) -> Errands {
        std::mem::take(&mut self.errands)
    }
}
