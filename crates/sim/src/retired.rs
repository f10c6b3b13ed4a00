//! The keys of a set that has handed over fall into hostile hands, and its members are told no more than they must be.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_consensus::Message;
use chimera_inventory::Inventory;
use chimera_ops::{Author, Lot};
use chimera_types::testing::sum_of_votes;
use chimera_types::*;

use crate::cast::KEYS;
use crate::workload::POOLS;
use crate::world::{Input, MS, Seat, World};
use crate::{Path, Verdict, ensure};

/// Of the decisions that a validator sees.
const ONE_IN: u8 = 32;
pub const IMPORT_TAG: u8 = 9;

impl World {
    /// A ledger's 2a quorum on a block, without the vote of `absent`. There is none if that vote is needed.
    fn sign_as(&self, set: &Arc<ValidatorSet>, header: &Header, absent: &Identity) -> Option<Quorum> {
        let (partition, height) = (header.draft.partition, header.draft.height);
        let ballot =
            Ballot { term: 0, round: u32::from(self.network.ledgers_of(partition).len() > 1), sets: vec![set.id] };
        let statement = Statement { kind: Kind::TwoA, ballot, height, block: header.hash() };
        self.sign_without(set, partition, statement, absent)
    }

    pub fn sign_without(
        &self,
        set: &Arc<ValidatorSet>,
        partition: PartitionId,
        statement: Statement,
        absent: &Identity,
    ) -> Option<Quorum> {
        let (committee, digest) =
            (Committee::new(Scheme::Simulated, vec![set.clone()]), statement.digest(&self.network, partition));
        let keys = KEYS.validators.iter().filter(|secret| secret.identity() != *absent);
        sum_of_votes(&committee, &digest, statement, keys)
            .filter(|sum| !committee.quorate(sum.signers.iter()).is_empty())
    }

    /// P3: offers a made-up transfer of a unit and an operator's key, signed by a set whose handover is on record here.
    /// Another claims to be the present set's, so that only voters can tell.
    pub fn forge_an_import(&mut self, seat: Seat, ledger: LedgerId, decided: Hash) -> Verdict {
        let process = &self.processes[seat.process];
        if process.validator.is_none() || !self.cast.is_sound(ledger) || !decided.0[1].is_multiple_of(ONE_IN) {
            return Ok(());
        }
        let (me, sources) = (KEYS.gateways[0].identity(), self.partitions_of(ledger));
        let source = sources[usize::from(decided.0[2]) % sources.len()];
        let replica = &process.hosts[&seat.partition].replica;
        let channel = replica.app().channel(ledger, source);
        let retired = channel.peer_epoch.checked_sub(1).and_then(|epoch| replica.sets().get(SetId { ledger, epoch }));
        let there = process.hosts.get(&source).map(|host| &host.replica);
        let last = there.and_then(|there| there.sets().handover(SetId { ledger, epoch: channel.peer_epoch }));
        let retired = retired.zip(last.map(|last| last.header.clone()));
        let present = there.and_then(|there| {
            let header = there.block(&there.decided(ledger).1)?.header.clone();
            Some((there.sets().get(header.draft.link(ledger)?.set)?, header))
        });
        ensure!(!replica.app().may_sign(&Author::Operator(ledger), &me), "P3: {seat:?} has taken a forged import");

        let forge = |source, has_keys| self.forged_import(seat, ledger, channel.received, source, has_keys);
        let (retired, unsigned) = (retired.and_then(|old| forge(old, true)), present.and_then(|new| forge(new, false)));

        // A Byzantine leader may order them all the same.
        if let Some(entry) = unsigned {
            let verdict = self.host(seat).replica.app_mut().admit(&entry);
            ensure!(verdict.is_err(), "P3: {seat:?} admitted an import with a false signature");
            self.clients.unsigned.insert(seat.partition, entry);
        }
        if let Some(entry) = retired {
            let verdict = self.host(seat).replica.app_mut().admit(&entry);
            ensure!(verdict == Err(Rejection::Stale), "P3: {seat:?} answered a retired set's import with {verdict:?}");
            self.clients.refused.insert(seat.partition, entry);
            self.coverage.reach(Path::RetiredImport);
        }
        Ok(())
    }

    /// The transfer after the `received` ones, in an altered header of its source. Without the set's keys its signature is wrong.
    fn forged_import(
        &self,
        to: Seat,
        ledger: LedgerId,
        received: u64,
        (set, mut header): (Arc<ValidatorSet>, Header),
        has_keys: bool,
    ) -> Option<Entry> {
        let me = KEYS.gateways[0].identity();
        let unit = Lot { pool: POOLS[0].into(), units: [0].into_iter().collect() };
        let transfer = [encode(&(0u8, unit)), encode(&(4u8, vec![me]))].concat();
        let chain = Hash::of("chimera/1/transfer", &(Hash::ZERO, Hash::of_bulk(&transfer)));
        let (head, salt, path, extracts) =
            ((received + 1, chain, 0u64, 0u64), Hash::ZERO, Vec::<Hash>::new(), Hash::ZERO);
        let root = Hash::of("chimera/4/head", &(salt, ledger, to.partition, head));
        let unrelated = self.sign_as(&set, &header, &me)?.signature;
        header.results.channels = Rules::V4.digest("channels", &(root, extracts));
        header.results.handovers.clear();
        let mut quorum = self.sign_as(&set, &header, &me)?;
        quorum.signature = if has_keys { quorum.signature } else { unrelated };
        let (proof, heads) =
            (Proof { header, descendants: Vec::new(), quorums: vec![quorum] }, (head, salt, &path, extracts));
        let import = (IMPORT_TAG, ledger, proof, heads, Hash::ZERO, vec![&transfer], Vec::<Hash>::new());
        Some(Entry::Application(encode(&import).into()))
    }

    /// One that claims to come from the ledger's base chain, and from its present set.
    pub fn made_up_import(&self, to: Seat, ledger: LedgerId) -> Option<Entry> {
        let home = self.network.base_chain(ledger);
        let header = self.chains.blocks.get(&self.chains.tip(home, ledger))?.block.header.clone();
        let set = self.replica(to)?.sets().get(header.draft.link(ledger)?.set)?;
        self.forged_import(to, ledger, self.replica(to)?.app().channel(ledger, home).received, (set, header), false)
    }

    /// P1: answers a replica that is behind a handover with another past, as if the peer that it asks had the old keys.
    pub fn forge_a_past(&mut self, seat: Seat, asked: &[Identity]) {
        let (process, ledgers) = (&self.processes[seat.process], self.network.ledgers_of(seat.partition));
        let (replica, me) = (&process.hosts[&seat.partition].replica, process.secret.identity());
        let next_block = |&ledger: &LedgerId| {
            let (height, parent) = replica.decided(ledger);
            let last = replica
                .sets()
                .history()
                .into_iter()
                .find(|last| last.set.id.ledger == ledger && last.header.draft.height > height)?;
            let set = replica.sets().get(SetId { epoch: last.set.id.epoch - 1, ledger })?.clone();
            let (links, body) = (vec![Link { set: set.id, parent }], Rules::LATEST.body_digest(&[]));
            let below = replica.block(&parent)?.header.draft.clone();
            Some((set, Draft { height: height + 1, links, time_ms: below.time_ms + 7, body, ..below }))
        };
        let forged = ledgers.iter().filter(|&&ledger| self.cast.is_sound(ledger)).find_map(next_block);
        let is_gateway = process.validator.is_none();
        let Some((set, draft)) = forged.filter(|_| self.dice.percent(25)) else { return };
        // A quorum on the true block would be passed on, and rightly stop the signers that still use their keys.
        let later = Draft { time_ms: draft.time_ms + 1, ..draft.clone() };
        let forged = [draft, later].into_iter().find_map(|draft| {
            let block = match is_gateway {
                true => self.forge_an_extract(seat, draft, 0)?,
                false => Block { header: self.rehearse(seat, draft, &[])?, entries: Vec::new() },
            };
            (!self.chains.blocks.contains_key(&block.header.hash())).then_some(block)
        });
        let Some(block) = forged else { return };
        let Some(quorum) = self.sign_as(&set, &block.header, &me) else { return };
        let (settled_to, blocks) = (block.header.draft.height, vec![Arc::new(block)]);
        let answer = Message::Blocks { blocks, quorums: vec![quorum], settled_to };
        self.schedule_input(self.now + MS, seat, Input::Message(asked[0], answer.into()));
        self.coverage.reach(if is_gateway { Path::RetiredExtract } else { Path::RetiredPast });
    }

    /// An empty block as a gateway would be sent it, with so many `feigned` records. The forger has kept every block, and
    /// executes those below it again.
    pub fn forge_an_extract(&self, seat: Seat, draft: Draft, feigned: u64) -> Option<Block> {
        let (mut below, mut frontier) = (BTreeMap::new(), draft.links.clone());
        while let Some(Link { parent, .. }) = frontier.pop() {
            if parent != self.network.origin(seat.partition) {
                let block = &self.chains.blocks.get(&parent)?.block;
                let is_new = below.insert((block.header.draft.height, parent), block).is_none();
                frontier.extend(block.header.draft.links.iter().filter(|_| is_new));
            }
        }
        let mut forger = Inventory::new(self.network.clone(), seat.partition, self.inventory_config([0; 16], None));
        below.values().try_for_each(|block| forger.execute(&block.header.draft, &block.entries).map(drop)).ok()?;
        forger.feign_records(feigned);
        let header = Header { results: forger.execute(&draft, &[]).ok()?.results, draft };
        let keys: Vec<_> = self.keys_of(seat.process, seat.partition).iter().map(|(_, key)| key.identity()).collect();
        Some(Block { entries: vec![Entry::Extract(forger.extract(&header.hash(), &keys)?)], header })
    }

    /// P8: a correct replica sends a validator that has left no block from after that.
    pub fn check_disclosure(&self, seat: Seat, to: &[Identity], message: &Message) -> Verdict {
        let blocks = match message {
            Message::Proposal(proposal) => std::slice::from_ref(&proposal.block),
            Message::Blocks { blocks, .. } => blocks,
            _ => return Ok(()),
        };
        self.check_height_told(seat, to, blocks.iter().map(|block| block.header.draft.height).max().unwrap_or(0))
    }

    pub fn check_height_told(&self, seat: Seat, to: &[Identity], height: Height) -> Verdict {
        let sets = self.processes[seat.process].hosts[&seat.partition].replica.sets();
        let serves = |peer: &Identity, id: SetId| sets.get(id).is_some_and(|set| set.weight_of(peer) > 0);
        for peer in to.iter().filter(|peer| self.cast.cards.iter().any(|card| card.identity == **peer)) {
            let last_block = |id: SetId| Some(sets.handover(id.next())?.header.draft.height);
            let in_office = sets.latest_ids().into_iter().any(|id| serves(peer, id));
            // Damage may have taken an opening, so no walk from the first sets finds them all.
            let earlier = |latest: SetId| (0..latest.epoch).map(move |epoch| SetId { epoch, ..latest });
            let retired = sets.latest_ids().into_iter().filter(|id| !id.is_unknown()).flat_map(earlier);
            let last = retired.filter(|&id| serves(peer, id)).filter_map(last_block).max().unwrap_or(0);
            ensure!(in_office || height <= last, "P8: {} left at {last}, and got {height}", self.name_of(peer));
        }
        Ok(())
    }

    /// Whether a ledger's base chain and its other partitions have recorded each other's handovers, and siblings trust each
    /// other's keys no more, so that the old keys may go.
    pub fn handovers_have_arrived(&self, ledger: LedgerId) -> Verdict {
        let (partitions, epoch) = (self.partitions_of(ledger), self.chains.latest_set(ledger).id.epoch);
        for (&from, &to) in partitions.iter().flat_map(|from| partitions.iter().map(move |to| (from, to))) {
            let app = self.replica(self.gateway_seat(to)).ok_or_else(|| format!("g0 doesn't run in {to}"))?.app();
            let known = app.channel(ledger, from).peer_epoch;
            match [from, to].contains(&self.network.base_chain(ledger)) {
                true => ensure!(from == to || known >= epoch, "partition {to} knows epoch {known} of {from}'s {epoch}"),
                false => {
                    ensure!(app.peers(ledger).all(|peer| peer != from), "the channel from {from} to {to} is in use")
                }
            }
        }
        Ok(())
    }
}
