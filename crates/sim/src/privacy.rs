//! P8: gateways are shown only their own parties' records, and validators who forge or withhold those are caught.

use std::sync::Arc;

use bytes::Bytes;
use chimera_consensus::Message;
use chimera_inventory::{Audience, FeedPage, View};
use chimera_node::Replica;
use chimera_ops::{Author, FeedCursor};
use chimera_store::MemoryDirectory;
use chimera_types::{Application, Block, Entry, Identity, LedgerId, PartitionId, Secret};

use crate::cast::{ACCOUNTS, HOUSE, KEYS};
use crate::opening::slot;
use crate::process::ProcessId;
use crate::workload::POOLS;
use crate::world::{Seat, World};
use crate::{Path, Verdict, ensure};

impl World {
    /// Whether a gateway acts for an author. The first acts for all, and the second may be just one marketplace's.
    pub fn acts_for(&self, gateway: ProcessId, author: &Author) -> bool {
        gateway == self.cast.cards.len()
            || self.cast.cards.len().is_multiple_of(2)
            || *author == Author::Account(HOUSE.into())
    }

    /// Every key that a gateway holds for a partition.
    pub fn keys_of(&self, gateway: ProcessId, partition: PartitionId) -> Vec<(Author, &'static Secret)> {
        let operators = self.network.ledgers_of(partition).iter().map(|&ledger| Author::Operator(ledger));
        let authors = ACCOUNTS.iter().map(|&name| Author::Account(name.into())).chain(operators);
        let own =
            authors.filter(|author| self.processes[gateway].validator.is_none() && self.acts_for(gateway, author));
        own.flat_map(|author| KEYS.ring(&author).iter().map(move |key| (author.clone(), key)).collect::<Vec<_>>())
            .collect()
    }

    /// Whether a replica has an author's records. Only a gateway may lack them: if it doesn't act for that author, if none
    /// of its keys is accepted, or until it starts afresh, if none was or a snapshot lacked that share.
    pub fn covers(&self, seat: Seat, author: &Author) -> Result<bool, String> {
        let process = &self.processes[seat.process];
        let (replica, is_gateway) = (&process.hosts[&seat.partition].replica, process.validator.is_none());
        let (covers, is_sound) = (replica.app().covers(author), self.is_sound(seat.partition));
        let has_started = self.network.ledgers_of(seat.partition).iter().all(|&ledger| replica.has_started(ledger));
        let is_about_to_refill = !has_started || chimera_node::must_start_afresh(replica);
        // A partition that was added accepts no key until its base chains have sent them.
        let awaits_keys = || KEYS.ring(author).iter().all(|key| !replica.app().may_sign(author, &key.identity()));
        let is_new = || {
            (seat.partition.is_opened() || self.network.addition_of(seat.partition).is_some())
                && (is_about_to_refill || awaits_keys())
        };
        // Validators reveal an account only after its last admission has arrived. `check_keys` sees that they do.
        let awaits_reveal = || {
            let (Author::Account(name), ledgers @ [_, _, ..]) = (author, &*self.network.ledgers_of(seat.partition))
            else {
                return false;
            };
            let is_sealed = |&ledger: &LedgerId| {
                !self.network.ledger(ledger).accounts.contains_key(name)
                    && replica.app().read_account(ledger, name).is_none()
            };
            ledgers.iter().any(is_sealed)
        };
        let is_excused = || {
            is_new()
                || awaits_reveal()
                || !self.acts_for(seat.process, author)
                || !is_sound
                || self.may_lack_a_key(seat, author, false)
                || ((process.has_restored || self.may_lack_a_key(seat, author, true)) && is_about_to_refill)
        };
        ensure!(covers || (is_gateway && is_excused()), "P4: {seat:?} says that it lacks the records of {author:?}");
        Ok(covers)
    }

    /// A correct replica sends a gateway no entry and no piece as validators have them.
    pub fn check_extracts_only(&self, to: &[Identity], message: &Message) -> Verdict {
        let is_whole = |block: &Arc<Block>| !matches!(block.entries[..], [Entry::Extract(_)]);
        let reveals = match message {
            Message::Proposal(proposal) => is_whole(&proposal.block),
            Message::Blocks { blocks, .. } => blocks.iter().any(is_whole),
            Message::Piece(_) | Message::Submit(_) | Message::SubmitAfter(..) | Message::Complain(_) => true,
            _ => false,
        };
        let to_gateway = KEYS.gateways.iter().any(|gateway| to.contains(&gateway.identity()));
        ensure!(!(reveals && to_gateway), "P8: a gateway is sent {message:?}");
        Ok(())
    }

    /// A gateway has nothing of others, and of its own parties exactly what a validator has.
    pub fn check_feeds(&mut self, seat: Seat) -> Verdict {
        let Some(own) = self.replica(seat).filter(|_| self.processes[seat.process].validator.is_none()) else {
            return Ok(());
        };
        let ledgers = self.network.ledgers_of(seat.partition);
        // Pruning shows in a feed before its block is decided.
        let is_unpruned = |other: &&Replica| other.app().pruned_ms().or(own.app().pruned_ms()).is_none();
        let validator = self.validator_level_with(seat).filter(is_unpruned);
        let accounts = ACCOUNTS.iter().map(|&name| (Author::Account(name.into()), Audience::Account(name)));
        let mut compared = false;
        for (author, audience) in
            accounts.chain(ledgers.iter().map(|&ledger| (Author::Operator(ledger), Audience::Ledger(ledger))))
        {
            let page = own.app().feed(audience, FeedCursor::default(), 1_000);
            if !self.acts_for(seat.process, &author) {
                ensure!(
                    page.moves.is_empty() && page.changes.iter().all(|change| change.account == HOUSE),
                    "P8: {seat:?} has {page:?}"
                );
            } else if self.covers(seat, &author)?
                && let Some(validator) = validator
            {
                let right = validator.app().feed(audience, FeedCursor::default(), 1_000);
                // An operator's keys are pruned apart from the bookings, so one replica may have decided more of that.
                let lacks = |page: &FeedPage| page.is_cursor_pruned || page.awaits_pruning;
                let may_differ = match (lacks(&page), lacks(&right)) {
                    (true, false) => self.has_undecided_block(own, seat.partition),
                    (false, true) => self.has_undecided_block(validator, seat.partition),
                    _ => true,
                };
                let is_pruned = lacks(&page) || lacks(&right);
                ensure!(may_differ, "{seat:?} shows {author:?} {page:?} for {right:?}");
                let [page, right] = [(own, page), (validator, right)].map(|(replica, mut page)| {
                    if is_pruned {
                        page = replica.app().feed(audience, FeedCursor::START, 1_000);
                        page.moves.retain(|moved| !self.may_seem_pruned(&moved.key, seat));
                    }
                    page
                });
                ensure!(
                    (&page.changes, &page.moves) == (&right.changes, &right.moves),
                    "{seat:?} shows {author:?} {page:?} for {right:?}"
                );
                compared |= !page.changes.is_empty();
            }
        }
        if compared {
            self.coverage.reach(Path::FeedMirrored);
        }
        Ok(())
    }

    fn has_undecided_block(&self, replica: &Replica, partition: PartitionId) -> bool {
        let is_undecided = |block: &Arc<Block>| {
            self.network
                .ledgers_of(partition)
                .iter()
                .any(|&ledger| block.header.draft.height > replica.decided(ledger).0)
        };
        self.chains.blocks.keys().filter_map(|hash| replica.block(hash)).any(is_undecided)
    }

    /// A gateway lacks others' holds, and must still show their units as a validator does once they are overdue.
    pub fn check_overdue_units(&self, seat: Seat) -> Verdict {
        // A validator's index of overdue holds never goes back in time, so the clock is one by which all are.
        let now_ms = u64::MAX / 2;
        let Some((own, validator)) = self.replica(seat).zip(self.validator_level_with(seat)) else { return Ok(()) };
        for (&ledger, name) in self.network.ledgers_of(seat.partition).iter().flat_map(|l| POOLS.map(|name| (l, name)))
        {
            let [shown, right] = [own, validator].map(|at| at.app().read_pool(View::Decided.at(now_ms), ledger, name));
            ensure!(
                shown == right,
                "P2: {seat:?} shows {name} of ledger {ledger} as {shown:?}, and a validator as {right:?}"
            );
        }
        Ok(())
    }

    /// For a gateway, a validator that has decided just the same blocks.
    fn validator_level_with(&self, seat: Seat) -> Option<&Replica> {
        let own = self.replica(seat).filter(|_| self.processes[seat.process].validator.is_none())?;
        let others = self.processes.iter().filter(|process| process.validator.is_some());
        others.filter_map(|process| Some(&process.hosts.get(&seat.partition)?.replica)).find(|other| {
            self.network.ledgers_of(seat.partition).iter().all(|&ledger| other.decided(ledger) == own.decided(ledger))
                && other.app().height(None) == own.app().height(None)
                && !other.repairs().diverged
        })
    }

    /// What is meant for a gateway, with a byte altered or with every party's part left out.
    pub fn falsify_extracts(&mut self, seat: Seat, truth: &Message) -> Option<Message> {
        let mut message = truth.clone();
        let block = match &mut message {
            Message::Proposal(proposal) => &mut Arc::make_mut(proposal).block,
            Message::Blocks { blocks, .. } => self.dice.any(blocks.iter_mut())?,
            Message::Export { guide: bytes, .. } | Message::ExportedPiece(bytes) => {
                *bytes = self.with_a_byte_altered(bytes);
                return Some(message);
            }
            _ => return None,
        };
        let hash = block.header.hash();
        let [Entry::Extract(extract)] = &mut Arc::make_mut(block).entries[..] else { return None };
        *extract = match self.dice.percent(50) {
            true => self.with_a_byte_altered(extract),
            false => self.host(seat).replica.app_mut().views()?.extract(&hash, &[])?,
        };
        Some(message)
    }

    fn with_a_byte_altered(&mut self, bytes: &[u8]) -> Bytes {
        let at = self.dice.below(bytes.len());
        bytes.iter().enumerate().map(|(index, byte)| byte ^ u8::from(index == at)).collect()
    }

    /// A correct validator may have missed a credential, or have dropped a block's outcomes. It forges nothing.
    pub fn judge_bad_extract(&mut self, validator: &Identity, problem: &str) -> Verdict {
        let accused = self.cast.cards.iter().position(|card| card.identity == *validator);
        let is_faulty = accused.is_none_or(|id| !self.cast.is_correct(id));
        let is_omission = problem.contains("lacks the part") || problem.contains("withheld");
        ensure!(is_faulty || is_omission, "a gateway took correct v{accused:?}'s extract for a forgery: {problem}");
        if is_faulty {
            self.coverage.reach(if is_omission { Path::OmissionCaught } else { Path::ForgedExtractCaught });
        }
        Ok(())
    }

    /// As the node does when a key is accepted again.
    pub fn start_afresh_if_need_be(&mut self, seat: Seat) -> Verdict {
        if !self.replica(seat).is_some_and(chimera_node::must_start_afresh) {
            return Ok(());
        }
        self.coverage.reach(Path::StartedAfresh);
        self.crash(seat.process, false);
        self.processes[seat.process].disks[slot(seat.partition)] = MemoryDirectory::default();
        self.start(seat.process)
    }
}
