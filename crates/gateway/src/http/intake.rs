//! From a client's JSON to a job for a partition: parsing, permission and admission.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use chimera_ops::limits::KEY_BYTES_MAX;
use chimera_ops::{OpError, Operation, PoolNames, Request, Role, ledger_named};
use chimera_types::{LedgerId, Network, PartitionId};

use super::api::Api;
use super::detour;
use super::tokens::Roles;
use super::vetting::{Checks, names_a_charter, vet};
use crate::batcher::Write;
use crate::errors::{self, unauthorized};
use crate::queries::{Query, Read};
use crate::reply::{Answer, Class, Label, Mailbox, Outbox, Reply};
use crate::router::{Job, Router, WriteKind};
use crate::shared::Shared;
use crate::workflows::Workflow;
use crate::{changes, introduction, spanning};
use chimera_admission::{Client, Door, Gate, Glance, Rank};

/// What a write counts while its partition has yet to open. That makes room for 2,000.
const UNOPENED_WORK: u64 = 250;

/// Takes some requests of one client, and hands them over together.
pub struct Intake<'a> {
    api: &'a Arc<Api>,
    client: Client,
    shared: &'a Shared,
    router: &'a Arc<Router>,
    network: Arc<Network>,
    roles: &'a Roles,
    mailbox: &'a Arc<Mailbox>,
    received: Instant,
    scratch: &'a mut Scratch,
}

/// Where an intake sorts its requests. A stream keeps them for their room.
#[derive(Default)]
pub struct Scratch {
    by_partition: BTreeMap<PartitionId, Bucket>,
    spare: Vec<Bucket>,
    outbox: Outbox,
    pub door: Door,
    /// The gates that have just refused ordinary bookings, by the [`Glance::destination`] of those.
    full: BTreeMap<u64, Arc<Gate>>,
}

#[derive(Default)]
struct Bucket {
    jobs: Vec<Job>,
    inline_reads: Vec<Query<Workflow>>,
}

impl<'a> Intake<'a> {
    pub fn new(
        api: &'a Arc<Api>,
        (roles, client): (&'a Roles, Client),
        mailbox: &'a Arc<Mailbox>,
        scratch: &'a mut Scratch,
    ) -> Intake<'a> {
        let network = api.shared.network();
        scratch.full.clear();
        Intake {
            api,
            client,
            shared: &api.shared,
            router: &api.router,
            network,
            roles,
            mailbox,
            received: Instant::now(),
            scratch,
        }
    }

    pub fn take(&mut self, line: u64, json: &[u8]) {
        if (self.scratch.door.lags() || !self.scratch.full.is_empty())
            && let Some(glance) =
                Glance::at(json).filter(|glance| glance.key.is_none_or(|key| key.len() <= KEY_BYTES_MAX))
            && !self.admits(glance)
        {
            let class = if glance.key.is_some() { Class::Book } else { Class::Read };
            return self.turn_away(self.reply(line, class), None, glance.key);
        }
        let request = match Request::parse(json) {
            Ok(request) => request,
            Err(error) => return self.refuse(line, Class::Unparsed, key_of(json).as_deref(), error),
        };
        let class = Class::of(&request.op);
        let is_allowed = || self.roles.limits.as_ref().map_or(Ok(()), |limits| limits.check(&request.op));
        if let Err(error) = self.shared.drain.admit().and_then(|()| is_allowed()) {
            return self.refuse(line, class, request.op.key(), error);
        }
        let (reply, bytes) = (self.reply(line, class), json.len() as u64);
        let refusal = match class {
            Class::Read => self.read(request, bytes, reply).map_err(|error| (None, error)),
            _ => self.write(&request, json, reply).map_err(|error| (request.op.key(), error)),
        };
        if let Err((key, error)) = refusal {
            self.refuse(line, class, key, error);
        }
    }

    /// Whether a line is worth parsing.
    fn admits(&mut self, glance: Glance) -> bool {
        let (rank, Scratch { door, full, .. }) = (glance.rank(), &mut *self.scratch);
        let gate = full.get(&glance.destination).filter(|_| rank == Rank::Booking);
        !gate.is_some_and(|gate| gate.refuses(self.client)) && door.admits(rank, glance.destination, &self.api.pressure)
    }

    /// Answers `overloaded`, unless a write with this key may still take effect.
    fn turn_away(&mut self, reply: Reply, operator: Option<LedgerId>, key: Option<&str>) {
        let answer =
            match key.filter(|key| self.api.pending_keys.contains(operator, key) && self.require(operator).is_ok()) {
                Some(key) => Answer::still_pending(key.into()),
                None => Answer::Overloaded(key.map(Box::from)),
            };
        self.scratch.outbox.post(reply, answer);
    }

    pub fn refuse_too_large(&mut self, line: u64) {
        self.refuse(line, Class::Unparsed, None, Request::too_large());
    }

    pub fn refuse(&mut self, line: u64, class: Class, key: Option<&str>, error: OpError) {
        self.scratch.outbox.post(self.reply(line, class), Answer::error(key, error));
    }

    pub fn dispatch(self) {
        let Scratch { by_partition, spare, outbox, .. } = self.scratch;
        while let Some((partition, mut bucket)) = by_partition.pop_first() {
            let Bucket { jobs, inline_reads } = &mut bucket;
            if !inline_reads.is_empty() {
                self.router.take_along((&self.network, partition), inline_reads.drain(..), outbox);
            }
            if !jobs.is_empty() {
                self.router.send(partition, jobs, outbox);
            }
            spare.push(bucket);
        }
        outbox.flush();
    }

    fn bucket(&mut self, partition: PartitionId) -> &mut Bucket {
        let Scratch { by_partition, spare, .. } = &mut *self.scratch;
        by_partition.entry(partition).or_insert_with(|| spare.pop().unwrap_or_default())
    }

    fn reply(&self, line: u64, class: Class) -> Reply {
        Reply { mailbox: self.mailbox.clone(), label: Label { line, class, received: self.received } }
    }

    fn write(&mut self, request: &Request, json: &[u8], reply: Reply) -> Result<(), OpError> {
        let (network, authority) = (&*self.network, &self.shared.authority);
        let (wait_ms, assurance, op) = (request.wait_ms(), request.assurance.unwrap_or_default(), &request.op);
        let partition = op.partition(network)?;
        let operator = self.ledger(op.operator())?;
        self.require(operator)?;
        let Some((_, secret)) = authority.signers.get(&operator) else {
            return Err(unauthorized("this node holds no key for that; send it to a gateway that does"));
        };
        // Nobody could undo a rotation to a wrong key, so a key goes out only by an order signed with one that stays.
        if matches!(op, Operation::RotateOperator(rotate) if !rotate.identities.contains(&secret.identity())) {
            let advice = "must include this gateway's own key: add the new key, restart on it, and then drop the old";
            return Err(OpError::invalid("identities", advice));
        }
        if matches!(op, Operation::Book(book) if book.changes_suppliers()) {
            let Some(mut permit) = self.api.spanning.writes.admit(self.client, changes::WORK, json.len() as u64) else {
                self.turn_away(reply, None, op.key());
                return Ok(());
            };
            permit.key = op.key().map(|key| self.api.pending_keys.insert(None, key));
            return changes::begin(request, (self.router, &self.api.changes), permit, reply);
        }
        let is_new_booking = matches!(op, Operation::Book(book) if !book.give_up);
        if is_new_booking {
            self.router.require_members(network, partition)?;
        }
        let Ok(seat) = (if is_new_booking { self.shared.seats.take(partition) } else { Ok(None) }) else {
            self.turn_away(reply, operator, op.key());
            return Ok(());
        };
        let is_alone = || {
            let route = self.router.route(partition);
            route.half_open.load(Relaxed) && route.solo.load(Relaxed)
        };
        match operator {
            None if !self.router.follow_for_write(partition)? => {
                return self.write_once_open(partition, request.clone(), json, reply);
            }
            Some(_) if partition.is_opened() && (!self.shared.runs(partition) || (op.is_joint() && is_alone())) => {
                return self.span(request.clone(), (1, json.len() as u64), reply);
            }
            _ => {}
        }
        let kind = WriteKind::of(op);
        let gate = self.router.write_gate((network, partition), operator, kind);
        // Under overload most are refused, and hashing their names first would only add to it.
        if gate.as_ref().is_ok_and(|gate| gate.refuses(self.client)) {
            if let Some(glance) =
                Glance::at(json).filter(|glance| glance.rank() == Rank::Booking && kind != WriteKind::BulkyBooking)
            {
                self.scratch.full.insert(glance.destination, gate?.clone());
            }
            self.turn_away(reply, operator, op.key());
            return Ok(());
        }
        let salt = authority.travelers.as_ref().and_then(|travelers| travelers.salt(op));
        let command = op.compile(network, salt)?;
        authority.vet(&command, (network, partition), operator)?;

        let mut permit = gate?.enter(self.client, command.body.work(), json.len() as u64);
        permit.seat = seat;
        let is_under_way = op
            .key()
            .filter(|_| operator.is_some())
            .is_some_and(|key| self.api.pending_keys.is_in_flight(operator, key));
        let sibling = operator.and_then(|ledger| detour::sibling(network, ledger, partition, &command.body));
        permit.key = op.key().map(|key| self.api.pending_keys.insert(operator, key));
        let names = PoolNames::of_compiled(op, &command.body);
        let write = Write { names, salt, operator, assurance, ..Write::new(command, wait_ms, reply, permit) };
        match (op, operator) {
            (Operation::SetValidators(change), Some(ledger))
                if !change.validators.is_empty() && (change.same_weights || !change.force) =>
            {
                let checks = Checks { quorum: !change.force, same_weights: change.same_weights };
                tokio::spawn(vet(self.router.clone(), ledger, checks, Box::new(write)));
            }
            (Operation::Upgrade(consent), Some(ledger)) if consent.rules >= chimera_types::Rules::FLOOR.number() => {
                let checks = Checks { quorum: true, same_weights: false };
                tokio::spawn(vet(self.router.clone(), ledger, checks, Box::new(write)));
            }
            (Operation::AllowPartners(_), Some(ledger)) if names_a_charter(&write.command.body) => {
                let checks = Checks { quorum: true, same_weights: false };
                tokio::spawn(vet(self.router.clone(), ledger, checks, Box::new(write)));
            }
            (_, Some(ledger)) if let Some(to) = sibling => {
                tokio::spawn(detour::vet(self.router.clone(), ledger, (partition, to), Box::new(write), is_under_way));
            }
            _ => self.bucket(partition).jobs.push(Job::Write(Box::new(write))),
        }
        Ok(())
    }

    /// Has the base chains open the partition, and then takes the write again.
    fn write_once_open(
        &self,
        partition: PartitionId,
        mut request: Request,
        json: &[u8],
        reply: Reply,
    ) -> Result<(), OpError> {
        let gate = &self.api.spanning.writes;
        let permit = gate.admit(self.client, UNOPENED_WORK, json.len() as u64).ok_or_else(errors::overloaded)?;
        let (api, roles, client, json) = (self.api.clone(), self.roles.clone(), self.client, json.to_vec());
        let until = self.received + Duration::from_millis(request.wait_ms());
        tokio::spawn(async move {
            let opening = introduction::await_following(&api.shared, partition, until).await;
            drop(permit);
            request.wait_ms = Some(until.saturating_duration_since(Instant::now()).as_millis() as u64);
            let (mailbox, Label { line, class, .. }) = (reply.mailbox.clone(), reply.label);
            let mut scratch = Scratch::default();
            let mut intake = Intake::new(&api, (&roles, client), &mailbox, &mut scratch);
            if let Err(error) = opening.and_then(|()| intake.write(&request, &json, reply)) {
                intake.refuse(line, class, request.op.key(), error);
            }
            intake.dispatch();
        });
        Ok(())
    }

    fn read(&mut self, request: Request, bytes: u64, reply: Reply) -> Result<(), OpError> {
        let partition = (!request.op.spans_partitions()).then(|| request.op.partition(&self.network)).transpose()?;
        let (side, items) = (self.ledger(request.op.side())?, request.op.items());
        match request.op.role() {
            Role::Operator(ledger) => self.require(self.ledger(Some(ledger))?)?,
            Role::Account => {
                self.require(None)?;
                self.shared.authority.account.as_ref().ok_or_else(|| unauthorized("this node serves no account"))?;
            }
            Role::Anyone if *self.roles == Roles::default() => {
                return Err(unauthorized("the token is no longer valid"));
            }
            Role::Anyone => {}
        }
        let Some(partition) = partition else { return self.span(request, (items, bytes), reply) };
        let (places, wait_ms) = (request.places(&self.network)?, request.wait_ms());
        let mut read = Read::new(request, &self.network, partition, side, &places);
        let (partition, permit) = self.router.admit_read(&mut read, &self.network, self.client, (items, bytes))?;
        // Searches would make a busy stream lag, and then be turned away while the partitions' threads had time for them.
        let is_inline = read.is_inline() && (read.op().is_none() || self.scratch.door.has_leisure());
        let bucket = self.bucket(partition);
        let query = Query { task: Workflow::Read(read), wait_ms, reply, permit };
        if is_inline {
            bucket.inline_reads.push(query)
        } else {
            bucket.jobs.push(Job::Query(query))
        }
        Ok(())
    }

    fn span(&self, request: Request, size: (u32, u64), reply: Reply) -> Result<(), OpError> {
        spanning::begin(request, size, self.router, (&self.api.spanning.reads, self.client), reply)
    }

    fn ledger(&self, name: Option<&str>) -> Result<Option<LedgerId>, OpError> {
        name.map(|name| ledger_named(&self.network, "ledger", name)).transpose()
    }

    /// Checks that the token is that of a ledger's operator, or for `None` the account's.
    fn require(&self, operator: Option<LedgerId>) -> Result<(), OpError> {
        match operator {
            None if !self.roles.account => Err(unauthorized("this takes an account's token")),
            Some(ledger) if !self.roles.operator_of.contains(&ledger) => {
                Err(unauthorized(format!("this takes the token of {}'s operator", self.network.ledger(ledger).name)))
            }
            _ => Ok(()),
        }
    }
}

/// The key of an operation that is invalid in some other way.
fn key_of(json: &[u8]) -> Option<String> {
    #[derive(serde::Deserialize)]
    struct Keyed {
        key: String,
    }
    let keyed: Keyed = serde_json::from_slice(json).ok()?;
    (keyed.key.len() <= chimera_ops::limits::KEY_BYTES_MAX).then_some(keyed.key)
}
