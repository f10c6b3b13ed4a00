//! One write, from its admission to its outcome.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use chimera_inventory::{Holdings, Inventory, Receipts};
use chimera_ops::wire::{Body, Command, PoolDigest};
use chimera_ops::{Assurance, CountQuery, ErrorCode, Holding, OpError, Outcome, PoolNames, Reason, Salt, Seniority};
use chimera_types::{Epoch, Hash, Height, LedgerId, Network, PartitionId, Transit};
use tokio::sync::OwnedMutexGuard;

use crate::reply::{Answer, Certified, Reply, SharedProof, Stamps};
use crate::view::Context;
use chimera_admission::{BULKY_WORK_MIN, Permit};

pub struct Write {
    pub command: Command,
    pub names: PoolNames,
    pub salt: Option<Salt>,
    /// The ledger whose operator sends it. `None` is the account.
    pub operator: Option<LedgerId>,
    pub assurance: Assurance,
    pub wait_ms: u64,
    pub stamps: Stamps,
    /// Its place in its batch.
    pub position: usize,
    /// The height of the block that first put it off, and why. Anybody who has that batch can send it again.
    pub put_off: Option<(Height, Reason)>,
    pub pulling: Option<Box<Pulling>>,
    pub vetted: Option<Box<Vetted>>,
    /// Gone once the client has an answer. The write itself stays in flight until its fate is known.
    pub reply: Option<Reply>,
    pub permit: Permit,
}

/// A change of validators that is safe in the set of this epoch.
pub struct Vetted {
    pub epoch: Epoch,
    /// The next change is checked only once this one's fate is known.
    pub _turn: OwnedMutexGuard<()>,
}

/// What a booking keeps from one round of pulling to the next.
pub struct Pulling {
    pub seniority: Seniority,
    pub begun: Instant,
    /// Keeps other bookings from counting on the units that it has pulled, for as long as it is held.
    pub promised: Option<Box<dyn Send + Sync>>,
    /// A base chain has refused it units that seemed free there.
    pub is_rebuffed: bool,
    /// It visits all holders that are in doubt, however many.
    pub is_thorough: bool,
    pub rounds: usize,
    pub pulls: u32,
    /// By partition, the read that it began when it first came there.
    pub reads: BTreeMap<PartitionId, u64>,
    /// What must arrive before its leader orders it. Only its next batch says so.
    pub awaited: Vec<Transit>,
    /// That also admits its account, so it is signed with no knowledge of the partition.
    pub is_ahead: bool,
    /// What its last pulls of quota have counted.
    pub holdings: Holdings,
    /// Where the account booked the most during its last round of quota.
    pub busiest: Option<(PartitionId, LedgerId)>,
    /// What it has counted before pulling any units. Nothing once the booking has been sent as hopeless.
    pub forecast: Option<Holdings>,
    /// By capped pool: what some round has counted, and how to ask for the closed partitions' counts that go with it.
    pub earlier: BTreeMap<(LedgerId, PoolDigest), (Holding, Vec<CountQuery>)>,
    /// The sources that were solo and took no pulls as its last round of quota began, each with its committed height.
    pub solo: BTreeMap<(PartitionId, LedgerId), Height>,
    /// When an inquiry about closed partitions has named each of its shared pools.
    pub named: BTreeMap<(LedgerId, PoolDigest), Instant>,
    /// When it first and last recalled units.
    pub recalled: Option<[Instant; 2]>,
    /// Why its last round could neither serve nor refuse it.
    pub doubt: Reason,
    /// The partitions that this is due to.
    pub passed_over: BTreeSet<PartitionId>,
    /// Those that a refusal takes no account of, since they are closed to the account.
    pub closed: BTreeSet<PartitionId>,
}

impl Pulling {
    pub fn new(seniority: Seniority) -> Pulling {
        let (rounds, pulls, reads, holdings, passed_over, closed) = Default::default();
        Pulling {
            seniority,
            begun: Instant::now(),
            promised: None,
            is_rebuffed: false,
            is_thorough: false,
            rounds,
            pulls,
            reads,
            awaited: Vec::new(),
            is_ahead: false,
            holdings,
            busiest: None,
            forecast: Some(Holdings::new()),
            earlier: BTreeMap::new(),
            solo: BTreeMap::new(),
            named: BTreeMap::new(),
            recalled: None,
            doubt: Reason::Busy,
            passed_over,
            closed,
        }
    }
}

impl Write {
    /// One of the account, which takes only full assurance and names no pools.
    pub fn new(command: Command, wait_ms: u64, reply: Reply, permit: Permit) -> Write {
        let (names, salt, operator, assurance, stamps, position, put_off, pulling, vetted) = Default::default();
        let reply = Some(reply);
        Write {
            command,
            names,
            salt,
            operator,
            assurance,
            wait_ms,
            stamps,
            position,
            put_off,
            pulling,
            vetted,
            reply,
            permit,
        }
    }

    /// The ledger whose own business it is. A joint write has none.
    pub fn owner(&self) -> Option<LedgerId> {
        self.operator.filter(|_| !self.command.body.kind().is_joint())
    }

    /// The account whose booking it makes or changes.
    pub fn account<'a>(&self, context: &Context<'a>) -> Cow<'a, str> {
        let own = || context.shared.authority.account.as_deref().unwrap_or_default().into();
        self.command.body.account().map_or_else(own, |named| named.to_owned().into())
    }

    /// Whether its key has an answer whatever units there are. No gateway is shown an operator's joint keys.
    pub fn is_foregone(&self, context: &Context) -> bool {
        self.operator.is_none() && context.replica.app().is_foregone(&self.account(context), &self.command.key)
    }

    /// Its answer while it has no outcome in `partition`.
    pub fn pending(&mut self, network: &Network, partition: PartitionId) -> Answer {
        self.permit.keep_key();
        let Some(pulling) = &self.pulling else { return Answer::pending(network, partition, &self.command.key) };
        let known = pulling.passed_over.iter().filter(|source| network.partitions().contains(source));
        let passed_over = known.map(|&source| network.partition_name(source).into()).collect();
        let plain = Outcome::pending(&self.command.key.to_string(), &network.partition_name(partition));
        Outcome { reason: Some(pulling.doubt), passed_over, ..plain }.into()
    }

    /// Bulky writes have their own gate, and take none of the others' room.
    pub(super) fn ordinary_work(&self) -> Option<u64> {
        Some(self.permit.work()).filter(|&work| work <= BULKY_WORK_MIN)
    }

    /// Whether it is a new booking that nothing has been done for, nor promised by a `pending`.
    pub(super) fn waits_for_room(&self) -> bool {
        // One that has only looked elsewhere, and fits, is as good as new.
        let fits = || self.command.body.bundle().and_then(|own| own.advice.as_ref()).is_some_and(|own| own.may_pull);
        let has_done_nothing = self.pulling.as_ref().is_none_or(|pulling| pulling.pulls == 0 && fits());
        let is_fresh = self.put_off.is_none() && has_done_nothing && self.ordinary_work().is_some();
        is_fresh && self.books() && self.reply.is_some()
    }

    pub(super) fn awaits_import(&self) -> bool {
        self.pulling.as_ref().is_some_and(|pulling| !pulling.awaited.is_empty())
    }

    pub(super) fn is_ahead(&self) -> bool {
        self.pulling.as_ref().is_some_and(|pulling| pulling.is_ahead)
    }

    /// Whether its next batch leaves before the partition has admitted the account.
    pub fn goes_ahead(&self) -> bool {
        self.is_ahead() && self.awaits_import()
    }

    pub fn books(&self) -> bool {
        matches!(&self.command.body, Body::Book(bundle) if !bundle.gives_up)
    }

    /// What [its unheard outcome](crate::shared::Shared::unheard) is kept under, if its client has shown that it comes back.
    pub(super) fn id_as_repeat(&mut self, partition: PartitionId) -> Option<Hash> {
        self.permit.key.as_ref().filter(|key| key.is_repeat || key.was_pending)?;
        self.names.lengthen(&mut self.command.body);
        let Command { key, body } = &self.command;
        Some(Hash::of("chimera/1/repeat", &(partition, self.operator, key, body.digest(&mut Vec::new()))))
    }

    /// Takes over the client of a `repeat`, if it has none and they are the same. A block gives overlap assurance only once.
    pub(super) fn adopt(&mut self, repeat: &mut Write, app: &Inventory) -> bool {
        let mut command = repeat.command.clone();
        app.shorten([&mut command]);
        let is_same = (&command.key, &command.body) == (&self.command.key, &self.command.body);
        let adopts = is_same && self.reply.is_none() && self.operator.is_none() && repeat.assurance == Assurance::Full;
        if adopts {
            (self.reply, self.names) = (repeat.reply.take(), std::mem::take(&mut repeat.names));
            (self.wait_ms, self.assurance) = (repeat.wait_ms, repeat.assurance);
        }
        adopts
    }

    /// One that was put off is `pending` instead, since it may yet take effect. So is a repeat for which there is no room.
    pub fn fail(mut self, error: OpError) -> Option<(Reply, Answer)> {
        if self.put_off.is_some() {
            self.permit.keep_key();
        }
        let key = self.command.key.to_string();
        let answer = match self.put_off {
            Some((_, reason)) => Outcome {
                key: Some(key),
                reason: Some(self.pulling.map_or(reason, |pulling| pulling.doubt)),
                ..Outcome::default()
            }
            .into(),
            None if error.code == ErrorCode::Overloaded && self.permit.has_twin() => Answer::still_pending(key),
            None => Answer::error(Some(&key), error),
        };
        Some((self.reply?, answer))
    }

    /// Nothing unless its client still waits. A recovery may have given its pools' numbers to others.
    pub(super) fn for_next_era(mut self: Box<Self>) -> Option<Box<Write>> {
        self.names.lengthen(&mut self.command.body);
        self.reply.is_some().then_some(self)
    }

    /// The same for a replica that starts afresh. Its batch may yet be committed, so it counts as put off, and gets no error.
    pub fn for_next_service(mut self: Box<Self>, now_ms: u64) -> Option<Box<Write>> {
        self.put_off.get_or_insert((Height::MAX, Reason::Busy));
        self.wait_ms = self.wait_ms.saturating_sub(now_ms);
        self.for_next_era()
    }

    /// The [`chimera_ops::BatchHead::era`] that an operator's write needs.
    pub(super) fn operator_era(&self) -> Height {
        match self.command.body {
            Body::SetValidators(_) => self.vetted.as_ref().map_or(Height::MAX, |vetted| u64::from(vetted.epoch) + 1),
            // A move waits for the units that were freed before it first came up, and not for a stream of later ones.
            _ => self.put_off.map_or(Height::MAX, |(height, _)| height),
        }
    }

    /// Its outcome is that of the command at this position of the batch at that position in the block.
    pub(super) fn certify(
        &mut self,
        assurance: Assurance,
        (receipts, entry, command): (&Arc<Receipts>, usize, usize),
        proof: &Arc<SharedProof>,
        app: &Inventory,
    ) -> Certified {
        if receipts.put_off(entry, command).is_some() {
            self.permit.keep_key();
        }
        let (stamps, has_pulled) = (self.stamps, self.pulling.is_some());
        let (mut names, salt) = (std::mem::take(&mut self.names), self.salt);
        // A booking that was restored from an attestation answers a repeat with the pools that it had by then.
        if (self.command.body.holds_unnamed_pools() || app.has_been_cut())
            && let Some(receipt) = receipts.receipt(entry, command)
        {
            app.name_pools(&receipt.leaf, &mut names);
        }
        let (receipts, proof) = (receipts.clone(), proof.clone());
        let passed_over = self.pulling.iter().flat_map(|pulling| &pulling.closed).copied().collect();
        Certified {
            names,
            salt,
            assurance,
            receipts,
            entry,
            command,
            proof,
            stamps,
            has_pulled,
            arrivals: Vec::new(),
            passed_over,
        }
    }

    /// Whether the next blocks may do what one has put off for this reason. If not, the answer is `pending`.
    pub(super) fn is_worth_resending(&self, reason: Reason, context: &Context) -> bool {
        let may_pass = reason == Reason::Busy || (reason == Reason::Unsettled && context.replica.is_joint());
        may_pass && self.reply.is_some() && context.now_ms < self.wait_ms
    }
}

#[cfg(test)]
mod tests {
    use chimera_ops::wire::{Bundle, Key, PoolRef};
    use chimera_ops::{MoveAllBody, Request, Status};

    use super::*;
    use crate::reply::{Class, Label, Mailbox};
    use chimera_admission::Gate;

    fn awaited(body: Body) -> Write {
        let command = Command { key: Key::new("key").unwrap(), body };
        let label = Label { line: 0, class: Class::Operator, received: Instant::now() };
        let permit = Arc::new(Gate::with_room(1)).admit(Default::default(), 1, 1).unwrap();
        Write::new(command, 0, Reply { mailbox: Mailbox::new(&Arc::default()), label }, permit)
    }

    #[test]
    fn a_write_that_was_put_off_and_cannot_be_sent_again_says_why_it_is_pending() {
        let answers = [None, Some((7, Reason::Unsettled))].map(|put_off| {
            let write =
                Write { put_off, ..awaited(Body::MoveAll(MoveAllBody { page: 0, to: PartitionId::listed(0) })) };
            let Some((_, Answer::Ready(outcome))) = write.fail(crate::errors::solo()) else { panic!("no outcome") };
            (outcome.status, outcome.reason)
        });
        assert_eq!(answers, [(Status::Error, None), (Status::Pending, Some(Reason::Unsettled))]);
    }

    #[test]
    fn a_booking_takes_no_number_of_a_pool_into_the_next_era() {
        let json = br#"{"op": "book", "key": "key", "legs": [{"ledger": "hotel", "pools": ["b", "a"], "count": 1}]}"#;
        let names = PoolNames::of(&Request::parse(json).unwrap().op);
        let body = |pools: [PoolRef; 2]| Body::Book(Bundle { pools: pools.into_iter().collect(), ..Bundle::default() });
        let write = Box::new(Write { names, ..awaited(body([7, 8].map(PoolRef::Number))) });
        let digests = ["b", "a"].map(|name| PoolRef::Digest(PoolDigest::of(name)));
        assert_eq!(write.for_next_era().unwrap().command.body, body(digests));
    }
}
