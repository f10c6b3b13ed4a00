//! The roll call: how processes ask each other whether they are able to vote. Nothing in it is signed or believed by
//! consensus. It informs the status, the checks that an operator's commands make, a gateway's pulls, and its errors for accounts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_consensus::{Fit, Message};
use chimera_inventory::Page;
use chimera_net::{Endpoint, Event, Settings, Transport};
use chimera_ops::wire::PoolDigest;
use chimera_types::{
    Card, Handover, Hash, Header, Identity, LedgerId, Network, PartitionId, Quorum, Secret, SetId, Signature,
    ValidatorSet, encode,
};

use crate::hindrances::{Hindrances, HindrancesQuestion};
use crate::particulars::{LedgerTag, Particulars};
use crate::survey::Survey;

/// Longer ones are ignored, unless they bring a page, sides, demands or a survey.
const BYTES_MAX: usize = 2_048;
const REPEAT_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum RollCall {
    Call(Call),
    Presence(Presence),
    /// Asks whether the block of this header could end a set's epoch, before a recovery is finished with it.
    Ending(SetId, Box<Header>),
    Fit(Fit),
    /// Goes just before the answer to the roll call that was sent at this time.
    Particulars(u64, Vec<Particulars>),
    /// Asks which of the other partitions of this one's ledgers don't admit the caller's account, which seeks units of these
    /// shared pools.
    Inquiry(u64, Vec<(LedgerId, PoolDigest)>),
    /// Answers the inquiry with this number.
    Exclusions(u64, Vec<PartitionId>),
    /// Asks a signer of this recovery's decision never to sign another.
    Pledge(Box<(Header, Quorum)>),
    Pledged,
    /// Asks whether every ledger here has admitted an account. A caller who names a key, and signs with it, asks about that
    /// one, and needn't be known.
    Appeal(u64, String, Option<(Identity, Signature)>),
    /// Answers the appeal with this number.
    Ruling(u64, Vec<Finding>),
    /// Follows `Exclusions`, once the ledgers that keep the account out of this partition have confirmed their state.
    Denial(u64, PartitionId),
    /// Takes the place of a `Denial` while one of that partition's ledgers is silent, or has yet to join it.
    Survey(Survey),
    /// Asks how far a ledger has come with restoring bookings after a recovery, and may bring the page that it awaits.
    Restore(LedgerId, Option<Box<Page>>),
    /// See [`chimera_inventory::Inventory::pages_restored`].
    Restored {
        set: SetId,
        steps: u64,
        is_joint: bool,
    },
    SidesOf(SidesQuestion),
    Sides(SidesAnswer),
    /// Asks a base chain whether this is its charter of a ledger with which it serves the caller's account. A `Ruling` answers.
    Charter(u64, LedgerId, Hash),
    /// Asks a validator whose base chains it runs. No other node can know them all.
    WhichLedgers,
    /// Those that have or had its key, and those of its config, which may still have its former key.
    Ledgers(Vec<LedgerTag>, Vec<LedgerTag>),
    /// Asks a base chain whether it allows all members of a partition, which the caller's account has declared. A `Ruling` answers.
    Consent(u64, PartitionId),
    /// Asks a base chain's validator, or one that is to become that.
    WhatHinders(HindrancesQuestion),
    Hindrances(Hindrances),
}

/// Asks any base chain's validator in which partitions it has seen a ledger open its side, for that ledger's recovery.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct SidesQuestion {
    /// The last sets that the caller knows: of that ledger, and of the one that it asks.
    pub known: [SetId; 2],
    /// One of that ledger, which has signed the caller's key.
    pub validator: Identity,
    pub signature: Signature,
    /// The next base handovers of that ledger, for a validator whose disk is too old to know the one who asks.
    pub handovers: Vec<Arc<Handover>>,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct SidesAnswer {
    /// If it doesn't know the validator who asks, the last set that it knows of that one's ledger.
    pub stuck_at: Option<SetId>,
    /// The next base handovers after those sets.
    pub handovers: Vec<Arc<Handover>>,
    /// The signatures on all members' openings in those partitions, unless the validator who asks is unknown.
    pub openings: Option<Vec<(PartitionId, Quorum)>>,
}

/// What a validator's state says of an admission.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Finding {
    Admitted,
    LackedBy(LedgerId),
    /// The ledgers have admitted no one same key, and none has solo blocks that the others lack.
    LackedJointly,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Call {
    /// The caller's monotonic clock, which the answer repeats.
    pub sent_ms: u64,
    /// Validators that might lead. The answer says which of them the receiver reaches.
    pub leaders: Vec<Identity>,
    /// The caller is a validator that is able to vote.
    pub votes: bool,
    /// Drawn when the caller's process started.
    pub process: u64,
    /// The caller plans a recovery, and will ask for the receiver's highest polka.
    pub canvasses: bool,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Presence {
    pub sent_ms: u64,
    pub wall_ms: u64,
    pub disk_is_stuck: bool,
    pub sides: Vec<Seat>,
    /// `None` if the call named no leaders.
    pub reaches: Option<Vec<Identity>>,
    /// The caller is a validator here, or follows with a key that is admitted.
    pub knows_caller: bool,
    /// Another process has been calling with the caller's key.
    pub caller_has_twin: bool,
    /// On a base chain, those who have lately called this validator and can vote. All of them call their leader.
    pub attendance: Option<Attendance>,
}

/// How a process stands toward one of the partition's ledgers.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Seat {
    pub set: SetId,
    /// It is in that set, has caught up with it, and may vote.
    pub votes: bool,
    /// It can't vote until the ledger has decided a block without it.
    pub lost: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attendance {
    /// The weight that is able to vote, less a quorum.
    pub spare_weight: i64,
    pub missing: u32,
}

impl RollCall {
    pub fn encode(&self) -> Bytes {
        encode(self).into()
    }

    pub fn decode(bytes: &[u8]) -> Option<RollCall> {
        let operator = (Identity([0; 32]), Signature([0; 64]));
        let long = [
            RollCall::WhatHinders(HindrancesQuestion { demands: Default::default(), operator }),
            RollCall::Restore(0, None),
            RollCall::Survey(Survey::new(0, PartitionId::listed(0), 0)),
            RollCall::Sides(SidesAnswer { stuck_at: None, handovers: Vec::new(), openings: None }),
        ];
        let may_be_long = || long.iter().any(|kind| bytes.first() == kind.encode().first());
        let message = (bytes.len() <= BYTES_MAX || may_be_long()).then(|| borsh::from_slice(bytes).ok())?;
        message.filter(|message| !matches!(message, RollCall::Survey(survey) if !survey.is_in_bounds()))
    }
}

impl Presence {
    pub fn seat(&self, ledger: LedgerId) -> Option<&Seat> {
        self.sides.iter().find(|seat| seat.set.ledger == ledger)
    }
}

/// A validator's answer to [`call_from_outside`].
pub struct Response {
    pub presence: Presence,
    pub particulars: Vec<Particulars>,
    /// How far its clock is ahead of this one's.
    pub lead_ms: i64,
}

/// Calls validators at their cards' addresses from a key of no standing, as a command can. The handshake proves their
/// keys and their network. Any `news` goes first. Returns the answers that came in time.
pub fn call_from_outside(
    network: &Network,
    partition: PartitionId,
    cards: &[&Card],
    news: Option<&Message>,
    wait_max: Duration,
) -> Result<BTreeMap<Identity, Response>> {
    let (start, mut said) = (Instant::now(), BTreeMap::new());
    // Only a call that names a leader is answered with particulars.
    let call = Call { leaders: Vec::from_iter(cards.first().map(|card| card.identity)), ..Call::default() };
    ask_from_outside((network, partition), cards, (news, RollCall::Call(call)), wait_max, |from, answer| {
        if let RollCall::Particulars(_, particulars) = &answer {
            said.insert(from, particulars.clone());
        }
        let RollCall::Presence(presence) = answer else { return None };
        let lead_ms = presence.wall_ms.wrapping_sub(crate::partition::read_clocks(start).wall_ms) as i64;
        Some(Response { presence, particulars: said.get(&from).cloned().unwrap_or_default(), lead_ms })
    })
}

/// The same for any question. `read` picks out the answers to it.
pub fn ask_from_outside<T>(
    (network, partition): (&Network, PartitionId),
    cards: &[&Card],
    question: (Option<&Message>, RollCall),
    wait_max: Duration,
    read: impl FnMut(Identity, RollCall) -> Option<T>,
) -> Result<BTreeMap<Identity, T>> {
    Outsider::new(network, partition)?.ask(cards, question, wait_max, read)
}

/// Keeps its connections from one such question to the next.
pub struct Outsider {
    pub identity: Identity,
    endpoint: Endpoint,
    _transport: Transport,
}

impl Outsider {
    pub fn new(network: &Network, partition: PartitionId) -> Result<Outsider> {
        let secret = Secret::from_seed(crate::random()?);
        let identity = secret.identity();
        let transport = Transport::new(Settings::new(network.id(), secret))?;
        Ok(Outsider { identity, endpoint: transport.endpoint_for(network, partition)?, _transport: transport })
    }

    pub fn ask<T>(
        &mut self,
        cards: &[&Card],
        question: (Option<&Message>, RollCall),
        wait_max: Duration,
        read: impl FnMut(Identity, RollCall) -> Option<T>,
    ) -> Result<BTreeMap<Identity, T>> {
        self.ask_until(cards, question, wait_max, read, |_| false)
    }

    /// The same, but it waits for no more answers once they `are_enough`.
    pub fn ask_until<T>(
        &mut self,
        cards: &[&Card],
        (news, question): (Option<&Message>, RollCall),
        wait_max: Duration,
        mut read: impl FnMut(Identity, RollCall) -> Option<T>,
        are_enough: impl Fn(&BTreeMap<Identity, T>) -> bool,
    ) -> Result<BTreeMap<Identity, T>> {
        let read = |from, message| {
            let Message::RollCall(bytes) = message else { return None };
            read(from, RollCall::decode(&bytes)?)
        };
        self.exchange(cards, (news, &Message::RollCall(question.encode())), wait_max, read, are_enough)
    }

    /// The handovers that the members of a set say have followed it. They have yet to be verified.
    pub fn handovers_after(&mut self, set: &ValidatorSet, wait_max: Duration) -> Result<Vec<Arc<Handover>>> {
        let cards = Vec::from_iter(set.validators.iter().map(|validator| &validator.card));
        let question = Message::FetchSteps { after: vec![set.id], count: u16::MAX };
        let read = |_, message| if let Message::Steps { steps, .. } = message { Some(steps) } else { None };
        let answers = self.exchange(&cards, (None, &question), wait_max, read, |_| false)?;
        Ok(answers.into_values().flatten().map(|step| step.handover).collect())
    }

    fn exchange<T>(
        &mut self,
        cards: &[&Card],
        (news, question): (Option<&Message>, &Message),
        wait_max: Duration,
        mut read: impl FnMut(Identity, Message) -> Option<T>,
        are_enough: impl Fn(&BTreeMap<Identity, T>) -> bool,
    ) -> Result<BTreeMap<Identity, T>> {
        let endpoint = &mut self.endpoint;
        cards.iter().for_each(|card| endpoint.know(card.identity, vec![card.address.clone()]));
        let call = Bytes::from(encode(question));
        let (start, mut due, mut answers, mut events) = (Instant::now(), Duration::ZERO, BTreeMap::new(), Vec::new());
        while start.elapsed() < wait_max
            && !are_enough(&answers)
            && cards.iter().any(|card| !answers.contains_key(&card.identity))
        {
            if start.elapsed() >= due {
                due += REPEAT_INTERVAL;
                let silent = cards.iter().filter(|card| !answers.contains_key(&card.identity));
                for card in silent {
                    news.iter().for_each(|news| endpoint.send(card.identity, encode(news).into()));
                    endpoint.send(card.identity, call.clone());
                }
            }
            endpoint.poll(Some(due.saturating_sub(start.elapsed())), &mut events)?;
            for event in events.drain(..) {
                if let Event::Frame(from, frame) = event
                    && let Some(answer) = borsh::from_slice(&frame).ok().and_then(|answer| read(from, answer))
                {
                    answers.insert(from, answer);
                }
            }
        }
        Ok(answers)
    }
}
