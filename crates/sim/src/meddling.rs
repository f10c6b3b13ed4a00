//! P7: no validator and no account can stop another account's bookings, or move the end of its holds. Here are those who
//! try, and the checks that they fail.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_consensus::{Message, Proposal, Route};
use chimera_ops::wire::Command;
use chimera_ops::{Author, Batch, BatchSigner, Book, Leg, LegOption, Operation};
use chimera_types::*;

use crate::adversary::Adversary;
use crate::ageing::BALLAST;
use crate::cast::{ACCOUNTS, HOUSE, KEYS, ValidatorId};
use crate::chains::Known;
use crate::dripping::Dripper;
use crate::queueing::{Absence, Queue};
use crate::scheming::Hoards;
use crate::wire::{EVERYONE, Group, Harm, Traffic};
use crate::world::{Input, MS, Micros, SECOND, Seat, World};
use crate::{Path, Verdict, ensure};

const TOLERANCE_MS: i64 = CLOCK_TOLERANCE_MS as i64;
const MERGE_GAP: Micros = 300 * MS;
const FLOOD_BATCHES: usize = 16;
const FLOOD_COMMANDS: usize = 4;
/// One block may be on its way when the victim's batch comes.
const FLOOD_BATCHES_AHEAD_MAX: usize = 2;
/// The work a second that a leader allows every account.
const ACCOUNT_RATE_MIN: u64 = 300_000;
/// More than a block of three ledgers can append.
const FEIGNED_RECORDS: u64 = 450_000;

#[derive(Default)]
pub struct Meddling {
    /// The true time at which anybody first had each block.
    first_seen_ms: BTreeMap<Hash, u64>,
    /// The most that a correct clock has been ahead. None is ever behind.
    skew_max_ms: u64,
    /// The merge that has had a polka in each ballot.
    merges: BTreeMap<(PartitionId, Ballot), Hash>,
    merge_at: Micros,
    flood: Option<Flood>,
    /// What the victim's gateway has offered of earlier floods, since it was last found idle.
    offered: Vec<Entry>,
    /// The present flood's victim, each time that it was sealed.
    victims: Vec<Entry>,
    queues: BTreeMap<Seat, Queue>,
    pub hoards: Hoards,
    pub dripper: Option<Dripper>,
    /// The block whose extract has too many records.
    pub inflated: Option<Hash>,
}

/// What the gateways of two accounts hand to each correct leader, the victim's last.
struct Flood {
    partition: PartitionId,
    batches: Vec<(Identity, Entry)>,
    /// The leaders that have had it, with their terms.
    served: BTreeSet<(Seat, u32)>,
}

impl World {
    fn true_time_ms(&self) -> u64 {
        let gateway = &self.processes[self.cast.cards.len()];
        gateway.now(self.now).wall_ms - gateway.clock_ahead_ms
    }

    /// Some process has a block, or its header.
    pub fn note_block_seen(&mut self, hash: Hash) {
        let now_ms = self.true_time_ms();
        self.meddling.first_seen_ms.entry(hash).or_insert(now_ms);
    }

    pub fn note_skew(&mut self, skew_ms: u64) {
        self.meddling.skew_max_ms = self.meddling.skew_max_ms.max(skew_ms);
    }

    /// A ledger within its bound has decided a block. Some correct clock must have been near its time.
    pub fn check_time(&self, hash: Hash, draft: &Draft) -> Verdict {
        let (born_ms, latest_ms) =
            (self.meddling.first_seen_ms[&hash], self.true_time_ms() + self.meddling.skew_max_ms);
        let (behind, ahead) = (born_ms.saturating_sub(draft.time_ms), draft.time_ms.saturating_sub(latest_ms));
        ensure!(behind <= CLOCK_TOLERANCE_MS, "P7: {hash:?} is decided with a time {behind} ms before it was made");
        ensure!(ahead <= CLOCK_TOLERANCE_MS, "P7: {hash:?} is decided with a time {ahead} ms ahead of every clock");
        Ok(())
    }

    /// A correct validator has seen a polka. Each merge makes the waiting batches stale, so a leader gets only one.
    pub fn check_merge(&mut self, partition: PartitionId, polka: &Statement) -> Verdict {
        let is_merge = self.chains.blocks.get(&polka.block).is_some_and(|known| known.block.header.draft.is_merge());
        if is_merge && polka.ballot.is_joint() && self.is_sound(partition) {
            let first = *self.meddling.merges.entry((partition, polka.ballot.clone())).or_insert(polka.block);
            ensure!(first == polka.block, "P7: the leader of {:?} has merged twice", polka.ballot);
        }
        Ok(())
    }

    /// After each of its blocks, a time bender moves its clock: on by a step within the tolerance, or far back.
    pub fn bend_time(&mut self, seat: Seat) {
        let lie_ms = self.processes[seat.process].clock_lie_ms;
        let step = lie_ms.max(0) + TOLERANCE_MS * 4 / 5;
        self.processes[seat.process].clock_lie_ms = self.dice.pick(&[step, step, step, step, 0, -12 * TOLERANCE_MS]);
        if lie_ms.abs() > TOLERANCE_MS {
            self.coverage.reach(Path::FalseTime);
        }
    }

    /// The adversaries that lead some partition, as a gateway sees it.
    pub fn faulty_leaders(&self) -> Vec<ValidatorId> {
        let replicas = self.partitions().filter_map(|partition| self.replica(self.gateway_seat(partition)));
        let leaders: Vec<_> = replicas.map(|replica| replica.status().ledgers[0].leader.identity).collect();
        self.cast.adversaries.keys().copied().filter(|&id| leaders.contains(&self.cast.cards[id].identity)).collect()
    }

    /// The adversaries that have one process, with each of their ledgers.
    pub fn faulty_members(&self) -> Vec<(ValidatorId, LedgerId)> {
        let single = self.cast.adversaries.iter().filter(|(_, kind)| **kind != Adversary::Twin);
        let pairs = single.flat_map(|(&id, _)| self.cast.ledgers().map(move |ledger| (id, ledger)));
        pairs.filter(|&(id, ledger)| self.chains.latest_weights(ledger)[id] > 0).collect()
    }

    /// A faulty leader shows a gateway a block whose short extract would have it append very many records.
    pub fn withstand_an_inflated_extract(&mut self) -> Verdict {
        let faulty = self.seats().filter(|seat| self.processes[seat.process].adversary.is_some());
        let leaders = Vec::from_iter(faulty.filter_map(|seat| Some((seat, self.next_joint_block(seat)?))));
        let Some((seat, (ballot, draft))) = self.dice.any(leaders) else { return Ok(()) };
        let gateway = self.gateway_seat(seat.partition);
        let Some(block) = self.forge_an_extract(gateway, draft, FEIGNED_RECORDS) else { return Ok(()) };
        self.meddling.inflated = Some(block.header.hash());
        self.propose_to(seat, 1 << gateway.process, &ballot, block);
        self.coverage.reach(Path::InflatedExtract);
        self.run_for(SECOND)
    }

    /// Mergers that lead a healthy term merge over a solo block of their own making, again and again.
    pub fn merge_needlessly(&mut self) {
        let is_merger = |seat: &Seat| self.processes[seat.process].adversary == Some(Adversary::Merger);
        let seats: Vec<_> = self.seats().filter(is_merger).filter(|_| self.now >= self.meddling.merge_at).collect();
        for seat in seats {
            if self.propose_needless_blocks(seat).is_some() {
                self.meddling.merge_at = self.now + MERGE_GAP;
            }
        }
    }

    /// The term that a process leads, and an empty block on its decided one.
    pub fn next_joint_block(&self, seat: Seat) -> Option<(Ballot, Draft)> {
        let (process, replica) = (&self.processes[seat.process], self.replica(seat)?);
        let (time_ms, status) = (process.now(self.now).wall_ms, replica.status());
        let ballot = Ballot { term: status.ledgers[0].term, round: 0, sets: replica.sets().latest_ids() };
        let leads = status.joint && status.ledgers[0].leader.identity == process.secret.identity();
        let (_, tip) = Some(replica.decided(ballot.sets[0].ledger)).filter(|_| leads)?;
        let below = Some(replica.block(&tip)?.header.draft.clone()).filter(|below| below.sets() == ballot.sets)?;
        let child = Draft {
            height: below.height + 1,
            links: ballot.sets.iter().map(|&set| Link { set, parent: tip }).collect(),
            time_ms: time_ms.max(below.time_ms),
            settled: if below.is_merge() { below.height } else { below.settled },
            body: Rules::LATEST.body_digest(&[]),
            ..below
        };
        Some((ballot, child))
    }

    /// The leader's own replica learns of the block as all others do.
    pub fn propose_to_all(&mut self, seat: Seat, ballot: &Ballot, block: Block) {
        if ballot.is_joint() && self.replica(seat).is_some_and(|replica| replica.is_lent()) {
            self.propose_in_a_convoy(seat, ballot, Arc::new(block.clone()));
            // A captain may send it the old way as well.
            if self.dice.percent(70) {
                return;
            }
        }
        self.propose_to(seat, EVERYONE, ballot, block);
    }

    fn propose_to(&mut self, seat: Seat, to: Group, ballot: &Ballot, block: Block) {
        let (secret, block) = (self.processes[seat.process].secret, Arc::new(block));
        let (route, signature) =
            (Route { aggregators: vec![secret.identity()], ..Route::default() }, Signature([0; 64]));
        let mut proposal =
            Proposal { ballot: ballot.clone(), block, route, more: false, signature, quorums: Vec::new() };
        proposal.sign(&self.network, secret);
        self.send_to_group(seat, to, &Message::Proposal(Arc::new(proposal)));
    }

    fn propose_needless_blocks(&mut self, seat: Seat) -> Option<()> {
        let (ballot, child) = self.next_joint_block(seat).filter(|(ballot, _)| ballot.sets.len() > 1)?;
        let follows_merge = self.replica(seat)?.block(&child.links[0].parent)?.header.draft.is_merge();
        let mut headers = vec![self.rehearse(seat, child.clone(), &[])?];
        if !follows_merge {
            let solo = self.rehearse(seat, Draft { links: child.links[..1].to_vec(), ..child }, &[])?;
            let mut merge = headers.pop()?.draft;
            (merge.height, merge.links[0].parent) = (solo.draft.height + 1, solo.hash());
            self.plot.forks.insert(solo.hash(), Arc::new(Block { header: solo.clone(), entries: Vec::new() }));
            let merge = self.rehearse(seat, merge, &[]);
            self.plot.forks.remove(&solo.hash());
            headers = vec![solo, merge?];
            self.coverage.reach(Path::NeedlessMerge);
        }
        headers
            .into_iter()
            .for_each(|header| self.propose_to_all(seat, &ballot, Block { header, entries: Vec::new() }));
        Some(())
    }

    /// The first two floods find the victim's gateway idle. The others meet the rest of the one before.
    pub fn withstand_floods(&mut self, partition: PartitionId) -> Verdict {
        self.withstand_an_account(partition, false)?;
        self.run_for(2 * SECOND)?;
        self.demand("P7: the rest of a flood is ordered", |world| {
            let gateway = world.replica(world.gateway_seat(partition));
            let is_idle = gateway.is_some_and(|gateway| gateway.status().oldest_pending.is_none());
            ensure!(is_idle, "the gateway still offers it");
            Ok(())
        })?;
        for (is_cut_off, pause) in [(true, 0), (self.dice.percent(50), 2 * SECOND), (true, 2 * SECOND)] {
            self.withstand_an_account(partition, is_cut_off)?;
            self.run_for(pause)?;
        }
        if !self.meddling.offered.is_empty() && self.uncommitted(&self.meddling.offered).is_empty() {
            self.coverage.reach(Path::AccountFlood);
        }
        Ok(())
    }

    /// One account hands a correct leader many blocks' worth at once. Another's batch, sent just after, must pass them on the
    /// decided chain. If the leader `is_cut_off`, its blocks are abandoned, and the next is handed the same.
    fn withstand_an_account(&mut self, partition: PartitionId, is_cut_off: bool) -> Verdict {
        let gateway = self.gateway_seat(partition);
        let status = self.host(gateway).replica.status();
        let is_leader = |card: &Card| card.identity == status.ledgers[0].leader.identity;
        let leader = self.cast.cards.iter().position(is_leader).filter(|&id| status.joint && self.cast.is_correct(id));
        let signers = [ACCOUNTS[1], HOUSE].map(|name| self.signer_for(gateway, name));
        let (Some(process), [Some(mut flooder), Some(mut victim)]) = (leader, signers) else { return Ok(()) };

        if status.oldest_pending.is_none() {
            // A former leader may still have copies of committed ones, and order them if it leads again.
            let Meddling { offered, queues, .. } = &mut self.meddling;
            offered.retain(|batch| queues.values().any(|queue| queue.may_hold(&batch.hash(), self.now)));
        }
        // A gateway that has skipped a batch's block with a snapshot offers it again, although it is committed.
        let (backlog, open) = (self.meddling.offered.clone(), self.uncommitted(&self.meddling.offered).len());
        if open > 0 {
            self.coverage.reach(Path::FloodsOverlap);
        }
        let [costly, cheap] =
            [32, 1].map(|options| vec![self.hopeless_booking(partition, options); options.min(FLOOD_COMMANDS)]);
        let flood = Vec::from_iter((0..FLOOD_BATCHES + open).map(|_| self.seal_at(gateway, &mut flooder.1, &costly)));
        let mut victims = vec![self.seal_at(gateway, &mut victim.1, &cheap)];
        let batches = flood.iter().map(|batch| (flooder.0, batch.clone())).chain([(victim.0, victims[0].clone())]);
        self.meddling.flood = Some(Flood { partition, batches: batches.collect(), served: BTreeSet::new() });
        self.meddling.queues.values_mut().for_each(Queue::forget_victim);
        self.flood_a_new_leader(Seat { process, partition });
        if is_cut_off {
            let (traffic, harm) = (Traffic::Partition(partition), Harm::Lose { percent: 100, refused: true });
            self.trouble(1 << process, EVERYONE, traffic, harm, self.now + 2 * SECOND);
        }
        loop {
            let era = self.gateway(partition).era();
            self.meddling.victims.clone_from(&victims);
            self.offer(gateway, &victims[victims.len() - 1..])?;
            self.run_for(2 * SECOND)?;
            self.demand("P7: a batch passes a flood", |world| {
                let is_stale = world.gateway(partition).era() != era;
                ensure!(is_stale || world.committed_with(&victims).is_some(), "no committed block has it");
                Ok(())
            })?;
            if self.committed_with(&victims).is_some() {
                break;
            }
            victims.push(self.seal_at(gateway, &mut victim.1, &cheap));
        }
        self.meddling.flood = None;
        self.judge_flood(&flood, &victims, &backlog)?;
        // Few leaders order all of the flood. A gateway offers the rest to whoever leads now.
        let rest = self.uncommitted(&flood);
        self.offer(gateway, &rest)?;
        self.meddling.offered.extend(rest);
        Ok(())
    }

    fn uncommitted(&self, batches: &[Entry]) -> Vec<Entry> {
        batches.chunks(1).filter(|batch| self.committed_with(batch).is_none()).flatten().cloned().collect()
    }

    pub fn flood_a_new_leader(&mut self, seat: Seat) -> Option<()> {
        self.meddling.flood.as_ref().filter(|flood| flood.partition == seat.partition)?;
        let replica = self.replica(seat).filter(|replica| replica.is_leader() && replica.is_joint())?;
        let term = self.processes[seat.process].adversary.is_none().then(|| replica.status().ledgers[0].term)?;
        let flood = self.meddling.flood.as_mut()?;
        for (sender, batch) in flood.served.insert((seat, term)).then(|| flood.batches.clone())? {
            if self.committed_with(std::slice::from_ref(&batch)).is_none() {
                self.schedule_input(self.now, seat, Input::Message(sender, Message::Submit(batch).into()));
            }
        }
        Some(())
    }

    /// A replica is offered an entry.
    pub fn note_offer(&mut self, seat: Seat, from: &Identity, entry: &Entry) {
        let Meddling { victims, offered, queues, .. } = &mut self.meddling;
        let is_relayed = || self.cast.cards.iter().any(|card| card.identity == *from);
        if victims.contains(entry)
            && let Entry::Application(bytes) = entry
            && let Some(batch) = Batch::open(&self.network, seat.partition, bytes)
        {
            queues.entry(seat).or_default().on_victim(is_relayed(), batch.head.era.0, self.now);
        } else if offered.contains(entry) && !is_relayed() {
            queues.entry(seat).or_default().on_backlog(entry.hash(), self.now);
        }
    }

    /// A replica has executed a block. Its maker is the first to do so, before the block is recorded.
    pub fn note_ordered(&mut self, seat: Seat, hash: Hash, block: &Block) {
        let Some(queue) = self.meddling.queues.get_mut(&seat) else { return };
        block.entries.iter().for_each(|entry| queue.on_ordered(&entry.hash()));
        if !self.chains.blocks.contains_key(&hash) {
            let has_victim = block.entries.iter().any(|entry| self.meddling.victims.contains(entry));
            let merges = self.ancestors(block).map(|below| &below.header.draft).filter(|draft| draft.is_merge());
            let era = merges.map(|merge| merge.height).max().unwrap_or(0);
            self.meddling.queues.entry(seat).or_default().on_own_block(hash, has_victim, era, self.now);
        }
    }

    pub fn signer_for(&mut self, gateway: Seat, account: &str) -> Option<(Identity, BatchSigner)> {
        let author = Author::Account(account.into());
        let secret = &KEYS.ring(&author)[self.valid_key(gateway, &author)?];
        Some((secret.identity(), BatchSigner::new(self.network.clone(), gateway.partition, author, secret.clone())))
    }

    pub fn seal_at(&self, gateway: Seat, signer: &mut BatchSigner, commands: &[Command]) -> Entry {
        let app = self.gateway(gateway.partition);
        signer.date_ms = Some(app.batch_date(None));
        signer.seal(app.era(), commands).0
    }

    /// The gateway offers them to each leader, until they are decided or stale.
    fn offer(&mut self, gateway: Seat, batches: &[Entry]) -> Verdict {
        self.turn(gateway)?;
        batches.iter().for_each(|batch| _ = self.host(gateway).replica.submit(batch.clone()));
        self.turn(gateway)
    }

    fn blocks_with(&self, batches: &[Entry]) -> impl Iterator<Item = &Known> {
        self.chains.blocks.values().filter(|known| batches.iter().any(|batch| known.block.entries.contains(batch)))
    }

    /// The first committed block that has any of the batches.
    fn committed_with(&self, batches: &[Entry]) -> Option<&Block> {
        let is_committed =
            |known: &&Known| known.deciders.len() == self.network.ledgers_of(known.block.header.draft.partition).len();
        let blocks = self.blocks_with(batches).filter(is_committed).map(|known| &*known.block);
        blocks.min_by_key(|block| block.header.draft.height)
    }

    /// The batch has passed the flood in the block that committed it, and in any abandoned one up to there. A sender's
    /// entries keep their order, so each batch of the gateway's `backlog` that goes first is held to the same limit in its place.
    fn judge_flood(&mut self, flood: &[Entry], victims: &[Entry], backlog: &[Entry]) -> Verdict {
        let height = self.committed_with(victims).ok_or("P7: a batch never passed a flood")?.header.draft.height;
        let tries = Vec::from_iter(self.blocks_with(victims).filter(|known| known.block.header.draft.height <= height));
        for known in &tries {
            let (mut below, mut passed) = (Vec::from_iter(self.ancestors(&known.block)), BTreeSet::new());
            below.sort_by_key(|block| block.header.draft.height);
            // Behind a backlog, a batch can expire in the leader's queue, or be turned away. It is then offered again only after
            // the backlog, or once the gateway has given up a stale batch before it. Meanwhile nothing can be said to pass it.
            let end = below.iter().rposition(|block| block.entries.iter().any(|entry| backlog.contains(entry)));
            let is_excused = |index: usize, hash: Hash| {
                let absence = self.meddling.queues.values().find_map(|queue| queue.absence_in(&hash));
                absence.is_some_and(|absence| match absence {
                    Absence::Expired => end.is_some(),
                    Absence::TurnedAway => victims.len() > 1 && end.is_some_and(|end| index > end),
                    Absence::Stale => victims.len() > 1,
                })
            };
            // After each batch of the backlog, its own account waits for its limit, whether or not there is a flood.
            let mut throttled_until_ms = 0;
            for (index, block) in below.into_iter().enumerate() {
                let last = block.entries.iter().rposition(|entry| backlog.contains(entry));
                if let Some(last) = last {
                    passed.clear();
                    let work = self.work_of(block.header.draft.partition, &block.entries[last]).unwrap_or(0);
                    throttled_until_ms = block.header.draft.time_ms + work * 1_000 / ACCOUNT_RATE_MIN;
                }
                if block.header.draft.time_ms < throttled_until_ms || is_excused(index, block.header.hash()) {
                    continue;
                }
                let behind = &block.entries[last.unwrap_or(0)..];
                passed.extend(behind.iter().filter(|entry| flood.contains(entry)).map(Entry::hash));
                let ahead = passed.len();
                ensure!(
                    ahead <= FLOOD_BATCHES_AHEAD_MAX,
                    "P7: a batch waited for {ahead} of another account's, up to height {}",
                    block.header.draft.height
                );
            }
        }
        if self.blocks_with(victims).any(|known| known.deciders.is_empty()) {
            self.coverage.reach(Path::FloodOnFork);
        }
        Ok(())
    }

    fn work_of(&self, partition: PartitionId, batch: &Entry) -> Option<u64> {
        let Entry::Application(bytes) = batch else { return None };
        Batch::open(&self.network, partition, bytes)?.decode(&self.network, partition, &mut Default::default())
    }

    pub fn ancestors(&self, block: &Block) -> impl Iterator<Item = &Block> {
        let (mut found, mut links) = (BTreeMap::new(), Vec::from_iter(&block.header.draft.links));
        while let Some(link) = links.pop() {
            if let Some(known) = self.chains.blocks.get(&link.parent)
                && found.insert(link.parent, &*known.block).is_none()
            {
                links.extend(&known.block.header.draft.links);
            }
        }
        found.into_values()
    }

    /// It tries so many options of pools that don't exist.
    pub fn hopeless_booking(&self, partition: PartitionId, options: usize) -> Command {
        let pools = (0..31).map(|number| format!("none{number}")).collect();
        let any_of = vec![LegOption { pools, count: Some(16), ..LegOption::default() }; options];
        let leg = |&ledger: &LedgerId| Leg {
            ledger: self.network.ledger(ledger).name.clone(),
            any_of: any_of.clone(),
            ..Leg::default()
        };
        let legs = self.network.ledgers_of(partition).iter().map(leg).collect();
        let book = Book { key: format!("{BALLAST}-flood-{}", self.now), legs, ..Book::default() };
        Operation::Book(book).compile(&self.network, None).expect("it is within the limits")
    }
}
