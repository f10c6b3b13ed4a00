//! Executing one block: find its parents' state, run its entries, and keep the result under its hash.

use std::sync::Arc;

use chimera_ops::{Author, Batch, SIGNATURE_WORK};
use chimera_types::merkle::Tree;
use chimera_types::{
    BLOCK_WORK_MAX, Concerns, Draft, EXTRACT_BYTES_MAX, Entry, Execution, Footprint, Hash, Header, RESULTS_DIFFER,
    Results, Rules, Served, ValidatorSet,
};

use crate::extracts::history::Making;
use crate::inventory::place::{Part, Place};
use crate::inventory::signatures::{Claim, are_signed, offer_claims};
use crate::inventory::{Executed, Inventory};
use crate::joint::{Market, Permissions};
use crate::local::import::{Checks, Unchecked};
use crate::local::opened::Opened;
use crate::local::recovery::Approved;
use crate::local::{Local, validators};
use crate::policy::expiry::LAPSE_BYTES;
use crate::policy::replays::REMEMBERED_BYTES;
use crate::policy::retention::{Pace, STEP_GAP_MS};
use crate::records::format::operator_number;
use crate::records::receipts::{Leaves, Placed, Receipts};
use crate::state::book::Book;
use crate::state::pruning::QUIET_MS;
use crate::state::side::Side;
use crate::state::track::Track;
use crate::storage::CHUNK_ITEMS;

/// What a block counts toward the next snapshot besides its entries, since its header and votes fill the log too.
const BLOCK_WORK: u64 = 200;
/// Entries count for at least their bytes, or ones that do nothing could fill the log without a snapshot.
const BYTES_PER_WORK: u64 = 64;
/// An import's pairings count only so much toward a snapshot. They fill neither the log nor memory, and a restart doesn't repeat
/// them, though a validator that catches up does.
const PAIRINGS_PART: u64 = 16;

/// A block in the course of its execution.
struct Run<'a> {
    draft: &'a Draft,
    rules: Rules,
    place: Place,
    lacks_overlap: bool,
    leaves: Leaves,
    work: u64,
    /// The part of that which checks imports' proofs.
    pairing_work: u64,
    bytes: u64,
    /// What its entries have added to [`Side::bytes`].
    growth: u64,
    /// How many old records it has looked at, if any of them went.
    pruned: u64,
    footprint: Footprint,
    concerns: Concerns,
    /// The entry in hand, and whether it is a batch that counts as new.
    entry: Hash,
    is_new: bool,
    served: Vec<Served>,
    unchecked: Vec<Unchecked>,
    /// The offers that are yet to be checked, unless the block is trusted.
    offers: Option<Vec<Claim>>,
}

fn spend(spent: &mut u64, work: u64) -> Result<(), String> {
    *spent += work;
    if *spent > BLOCK_WORK_MAX { Err("the block has too much work".into()) } else { Ok(()) }
}

/// Why a block wasn't kept.
pub enum Failure {
    Invalid(String),
    /// It has these results, and not the expected ones.
    Differs(Results),
}

impl<T: Into<String>> From<T> for Failure {
    fn from(problem: T) -> Failure {
        Failure::Invalid(problem.into())
    }
}

impl Failure {
    pub fn problem(self) -> String {
        match self {
            Failure::Invalid(problem) => problem,
            Failure::Differs(_) => RESULTS_DIFFER.into(),
        }
    }
}

impl Inventory {
    pub(crate) fn execute_block(
        &mut self,
        draft: &Draft,
        (entries, hashes): (&[Entry], &[Hash]),
        checks: Checks,
        expected: Option<&Results>,
    ) -> Result<Execution, Failure> {
        let rules = Rules::of(draft, hashes).ok_or("the block has other entries, or rules that this program lacks")?;
        let open = |entry| Opened::new(&self.network, self.partition, entry).ok_or("an entry is malformed");
        let (mut opened, mut least_work) = (Vec::with_capacity(entries.len()), 0);
        for entry in entries {
            let entry = open(entry)?;
            // The signatures are checked before any batch is decoded, so they must be paid for first.
            spend(&mut least_work, if matches!(entry, Opened::Batch(_)) { SIGNATURE_WORK } else { entry.work() })?;
            opened.push(entry);
        }
        let checked = if checks == Checks::All { &opened[..] } else { &[] };
        let signed = self.signatures.check_block(self.network.scheme(), rules, checked, hashes);
        let result = signed.map_err(Failure::from).and_then(|()| {
            let mut run = self.begin(draft, rules, entries)?;
            run.offers = (checks == Checks::All).then(Vec::new);
            self.read_ahead(&opened);
            let mut batches = Vec::with_capacity(entries.len());
            for (entry, &hash) in opened.into_iter().zip(hashes) {
                let (author, before) = (entry.author().cloned(), run.work);
                (run.entry, run.is_new) = (hash, !rules.dates_batches());
                self.run_entry(&mut run, entry, checks)?;
                let (work, may_be_replay) = (run.work - before, !run.is_new);
                run.served.extend(author.iter().map(|author| Served { author: author.party(), work, may_be_replay }));
                let placed = run.leaves.end_entry(hash, work);
                batches.extend(author.map(|author| (author, placed)));
            }
            if run.offers.as_ref().is_some_and(|offers| !are_signed(self.network.scheme(), offers)) {
                return Err("an offer has a bad signature".into());
            }
            if run.place.trades && !self.market(draft).has_lapsed_holds() {
                self.market(draft).carry_out_orders();
                if self.market(draft).is_restoring() {
                    self.market(draft).restore(run.leaves.next_index().0);
                }
            }
            run.place.trades.then(|| self.market(draft).add_up());
            if run.place.parts.len() < self.sides.len() && rules.sends_shared_units_home() && !run.concerns.is_recovery
            {
                self.end_solo_block(&mut run);
            }
            if let [track] = &mut self.sides[..] {
                let (start, was_recovering) = (track.start().pools.journal, track.start().summary.is_recovering());
                track.state.collect_debts(start, was_recovering || run.concerns.is_recovery);
            }
            self.see_to_idle_units(&mut run);
            self.see_to_parting_accounts(&run);
            self.finish(run, hashes, batches, entries.contains(&Entry::SnapshotRequest), expected)
        });
        self.end_block(result.is_ok());
        result
    }

    /// Does what comes before a block's entries.
    fn begin<'a>(&mut self, draft: &'a Draft, rules: Rules, entries: &[Entry]) -> Result<Run<'a>, String> {
        if draft.is_merge() && !entries.is_empty() {
            return Err("the block is a merge with entries".into());
        }
        let place = self.enter(draft, rules)?;
        let Place { ref parts, trades, follows_merge } = place;
        for entry in entries {
            let Entry::Opening(set) = entry else { continue };
            let link = draft.links.iter().position(|link| link.set == set.id).ok_or("an opening is for another set")?;
            let own = &mut self.sides[parts[link].slot].state.summary.set;
            if !std::mem::replace(own, set.clone()).id.is_unknown() {
                return Err("the side has begun already".into());
            }
        }
        for part in parts {
            let track = &mut self.sides[part.slot];
            if rules.forms_a_star() && !track.start().summary.rules.forms_a_star() {
                track.state.leave_mesh();
            }
        }
        let (pace, mut pruned) = (if entries.is_empty() { Pace::Idle } else { Pace::Busy }, 0);
        // A recovery may bring the confirmations of holds that are overdue by its time.
        let is_recovery = rules.restores_bookings() && entries.iter().any(Approved::is_entry);
        if trades {
            let mut market = self.market(draft);
            market.end_lapsed_holds(follows_merge);
            if pace == Pace::Busy {
                market.book.summary.busy_ms = draft.time_ms;
            }
            if !(market.has_lapsed_holds() || market.may_restore_confirmations() || is_recovery) {
                pruned = if market.prune(pace) { pace.records() } else { 0 };
                market.recount(pace);
                market.expire();
            }
            market.find_owners();
            market.end_suspensions();
            for Track { state: side, .. } in &mut self.sides {
                side.end_quiet();
                side.ask_for_missed_news(draft);
            }
        }
        let mut footprint = Footprint::default();
        if parts.len() < self.sides.len()
            && rules.lets_holds_lapse()
            && !(is_recovery || self.sides[parts[0].slot].state.summary.restoring.is_some())
        {
            let side = &mut self.sides[parts[0].slot].state;
            let extent = |side: &Side| side.extent() + side.summary.lapses.count() * LAPSE_BYTES;
            let before = extent(side);
            side.let_holds_lapse(&mut self.book, draft.time_ms)?;
            footprint.released = extent(side).saturating_sub(before);
        }
        if parts.len() < self.sides.len() && rules.finds_owners_in_steps() {
            self.sides[parts[0].slot].state.find_owners_alone(&mut self.book, parts[0].slot)?;
        }
        for part in parts {
            self.sides[part.slot].state.go_on_welcoming();
            self.sides[part.slot].state.go_on_catching_up();
        }
        let lacks_overlap = trades && validators::lacks_overlap(self.sides.iter().map(|side| &*side.state.summary.set));
        let bytes = entries.iter().map(Entry::size).sum();
        let leaves = Leaves::new(rules, self.config.keep_receipts, entries.len(), bytes);
        self.scratch.meter.begin_block();
        self.scratch.verdicts.asked = 0;
        if rules.dates_batches() {
            parts.iter().for_each(|part| self.sides[part.slot].state.summary.replays.age(draft.time_ms));
            trades.then(|| self.book.state.summary.v3.replays.age(draft.time_ms));
        }
        if rules.keeps_room_for_operators() {
            parts.iter().for_each(|part| self.sides[part.slot].state.summary.v2.pulls.age(draft.time_ms));
        }
        for Track { state: side, .. } in &mut self.sides {
            side.pools.lookups.are_doubtful = side.summary.is_unsettled_at(side.summary.frozen_at);
            side.pools.lookups.skips_inferred = self.scratch.meter.guess.skips_inferred;
            side.pools.lookups.pruned_seem_booked = self.scratch.meter.guess.pruned_seem_booked;
            side.pools.lookups.met_pruned = false;
        }
        let (work, bytes, concerns) = (0, bytes as u64, Concerns::default());
        Ok(Run {
            draft,
            rules,
            place,
            lacks_overlap,
            leaves,
            work,
            pairing_work: 0,
            bytes,
            growth: 0,
            pruned,
            footprint,
            concerns,
            entry: Hash::ZERO,
            is_new: false,
            served: Vec::new(),
            unchecked: Vec::new(),
            offers: None,
        })
    }

    fn end_solo_block(&mut self, run: &mut Run) {
        let track = &mut self.sides[run.place.parts[0].slot];
        let has_settled = track.state.summary.settled != track.start().summary.settled;
        let side = &mut track.state;
        side.summary.outage.count_block(run.bytes + run.work + run.growth);
        side.summary.outage.count_policies(side.summary.v2.policies.copied_bytes(), run.rules);
        if side.summary.outage.is_long(self.config.quota_bytes)
            && side.summary.restoring.is_none()
            && let Some(book) = self.book.mark(&side.summary.book)
        {
            side.summary
                .outage
                .note_age(run.draft.time_ms.saturating_sub(book.summary.time_ms), self.config.quota_bytes);
            side.hush();
            let before = side.extent();
            side.summary.solo_work +=
                side.send_shared_units_home(has_settled, (&book.summary, run.place.parts[0].slot));
            run.footprint.released += side.extent().saturating_sub(before);
        }
    }

    fn see_to_idle_units(&mut self, run: &mut Run) {
        for part in &run.place.parts {
            let track = &mut self.sides[part.slot];
            let (start, settled) = (track.start().pools.journal, track.start().summary.settled);
            let side = &mut track.state;
            side.note_idle_units(start, run.place.trades || side.summary.settled != settled);
            let is_due = side.idle_units_due_ms().is_some_and(|due_ms| due_ms <= run.draft.time_ms);
            if is_due && !run.draft.is_merge() && !run.concerns.is_recovery {
                let before = side.extent();
                side.summary.solo_work += side.send_idle_units_home(run.place.trades);
                run.footprint.released += side.extent().saturating_sub(before);
            }
        }
    }

    fn see_to_parting_accounts(&mut self, run: &Run) {
        for part in run.place.parts.iter().filter(|_| !run.draft.is_merge()) {
            let side = &mut self.sides[part.slot].state;
            let last_joint = || self.book.mark(&side.summary.book).map(|mark| &mark.summary);
            if !side.summary.parting.is_empty()
                && let Some(book) = run.place.trades.then_some(&self.book.state.summary).or_else(last_joint)
            {
                side.see_to_parting_accounts(book, run.draft.height);
            }
        }
    }

    fn market(&mut self, draft: &Draft) -> Market<'_> {
        let ledgers = self.network.ledgers_of(self.partition);
        Market { book: &mut self.book.state, sides: &mut self.sides, ledgers, height: draft.height }
    }

    fn run_entry(&mut self, run: &mut Run, entry: Opened, checks: Checks) -> Result<(), String> {
        spend(&mut run.work, entry.work())?;
        if let Opened::Import(import) = &entry {
            run.pairing_work += import.pairing_work();
        }
        if !self.is_left_to_voters(&entry) {
            self.disputes.believe(&entry);
        }
        let Some(owner) = entry.owner() else {
            return match entry {
                Opened::Batch(batch) if run.place.trades => self.run_batch(run, &batch, 0),
                Opened::Batch(_) => Err("a solo block has a joint batch".into()),
                _ => Ok(()),
            };
        };
        let link = run.draft.links.iter().position(|link| link.set.ledger == owner);
        let link = link.ok_or("a solo block has another ledger's business")?;
        let slot = run.place.parts[link].slot;
        let releases = entry.author().is_some_and(|author| author.operator().is_some());
        if self.sides.len() == 1 {
            return self.run_own_business(run, entry, link, checks);
        }
        if self.lacks_room(&self.sides[slot].state, &entry) {
            return Ok(());
        }
        let (before, size) = (self.sides[slot].state.extent(), self.sides[slot].state.bytes());
        self.run_own_business(run, entry, link, checks)?;
        run.growth += if releases { 0 } else { self.sides[slot].state.bytes().saturating_sub(size) };
        let part = if releases { &mut run.footprint.released } else { &mut run.footprint.other };
        *part += self.sides[slot].state.extent().saturating_sub(before);
        Ok(())
    }

    /// `link` is the position of the entry's ledger among the block's.
    fn run_own_business(&mut self, run: &mut Run, entry: Opened, link: usize, checks: Checks) -> Result<(), String> {
        let Part { slot, next_set, .. } = &mut run.place.parts[link];
        let side = &mut self.sides[*slot].state;
        match entry {
            Opened::Batch(batch) => return self.run_batch(run, &batch, link),
            Opened::Import(import) => {
                run.unchecked.extend(side.import(*import, checks));
                if !side.summary.v2.quotas.recalled.is_empty() {
                    self.answer_recalls(*slot, run.place.trades)?;
                }
            }
            Opened::PeerHandover(carried) => drop(side.learn(&self.network, &carried.handover)),
            Opened::Handover(handover) => {
                if next_set.is_none()
                    && handover.set.id.epoch.checked_sub(1) == Some(side.summary.set.id.epoch)
                    && side.take_handover(handover)
                {
                    *next_set = Some(ValidatorSet::clone(&handover.set));
                }
            }
            Opened::Evidence(_, accusation) if accusation.names_charters() && !run.rules.evidence_names_charters() => {
                return Err("an entry is malformed".into());
            }
            Opened::Evidence(_, accusation) => {
                let evidence = &accusation.evidence;
                let next = validators::without(validators::successor(&side.summary.set, next_set), &evidence.offender);
                let next = next.filter(|set| validators::is_allowed(set, run.rules));
                let is_in_doubt = !(run.rules.evidence_names_charters() || side.network.began_with(evidence.partition));
                let mut guess = || is_in_doubt.then(|| self.scratch.verdicts.next()).flatten();
                if next.is_some() && guess().unwrap_or_else(|| accusation.verify(&side.network)) {
                    *next_set = next;
                }
            }
            Opened::Recovery(approved) => {
                side.recover(&self.book, run.draft, &approved)?;
                side.peers().into_iter().for_each(|peer| side.forget_wishes_of(peer));
                run.concerns.is_recovery = true;
                *next_set = Some(ValidatorSet::clone(&approved.recovery.next_set));
            }
            Opened::Reveal(reveal) => side.reveal(&reveal.key),
            Opened::Page(page) if run.rules.restores_bookings() => side.take_page(page),
            Opened::Invitation(invitation) if run.rules.accepts_invitations() => side.take_invitation(&invitation),
            Opened::Page(_) | Opened::Invitation(_) => return Err("an entry is malformed".into()),
            Opened::Marker => {}
        }
        Ok(())
    }

    fn answer_recalls(&mut self, slot: usize, is_joint: bool) -> Result<(), String> {
        // A solo block knows nothing of the other sides.
        let may_be_shut_out =
            |name: &&String| !is_joint || self.sides.iter().any(|side| side.state.summary.authority.excludes(name));
        let summary = &self.sides[slot].state.summary;
        let recalled = summary.v2.quotas.recalled.iter().map(|(name, _)| name);
        let counted = recalled.filter(may_be_shut_out).cloned().collect();
        let joint = is_joint.then_some(&self.book.state.summary);
        let book = joint.or_else(|| self.book.mark(&summary.book).map(|mark| &mark.summary));
        let book = book.ok_or("the last joint block is unknown")?;
        self.sides[slot].state.return_recalled((book, slot), &counted, is_joint);
        Ok(())
    }

    fn run_batch(&mut self, run: &mut Run, batch: &Batch, link: usize) -> Result<(), String> {
        let work = batch.decode(&self.network, self.partition, &mut self.commands).ok_or("a batch is malformed")?;
        if self.needs_newer_rules(run.rules) {
            return Err("a batch is malformed".into());
        }
        spend(&mut run.work, work)?;
        if self.commands.is_empty() || !self.is_authorized(batch) {
            return Ok(());
        }
        if let Some(all) = &mut run.offers {
            let mut own = offer_claims((&self.network, self.partition), batch, &self.commands).peekable();
            if own.peek().is_some() && !self.signatures.has_checked(batch) {
                all.extend(own);
            }
        }
        if run.rules.dates_batches() && self.note_batch(batch, &run.entry, run.draft.time_ms) {
            run.is_new = true;
            run.growth += REMEMBERED_BYTES;
            run.footprint.other += REMEMBERED_BYTES;
        }
        self.scratch.meter.begin_batch(&batch.head.author, run.is_new, work);
        run.leaves.cuts = run.rules.proves_recoveries().then(|| self.cuts_in(run.draft, batch.owner));
        let height = run.draft.height;
        if batch.owner.is_none() {
            let book = &self.book.state.summary;
            if batch.head.era.0 == book.era && !book.predates_era(batch.date_ms) && self.has_numbered_pools() {
                let permissions = self.permissions(&batch.head.author, run.lacks_overlap);
                let ledgers = self.network.ledgers_of(self.partition);
                let mut market = Market { book: &mut self.book.state, sides: &mut self.sides, ledgers, height };
                market.run(&permissions, &mut self.commands, &mut self.scratch, &mut run.leaves);
            }
            return Ok(());
        }
        if run.rules.refuses_weak_keys() && self.names_weak_key() {
            return Ok(());
        }
        let can_be_voided = self.sides.len() > 1;
        let Part { slot, journal, next_set } = &mut run.place.parts[link];
        let side = &mut self.sides[*slot].state;
        let unsettled = if can_be_voided { side.summary.unsettled_above(0).unwrap_or(*journal) } else { u64::MAX };
        // No verdict comes while a partner is dark, so a solo block waits for none.
        let (is_joint, last_awaited) = (run.place.trades, if run.place.trades { batch.head.era.0 } else { 0 });
        let later = side.summary.unsettled_above(last_awaited).unwrap_or(*journal);
        let awaited = unsettled..if last_awaited >= height { u64::MAX } else { later };
        let (network, partition) = (&self.network, self.partition);
        let book = is_joint.then_some(&self.book.state);
        let last_joint = self.book.mark(&side.summary.book).map(|mark| &mark.summary);
        let era = batch.head.era.0;
        let mut local = Local { network, partition, height, is_joint, side, book, awaited, era, next_set };
        if self.commands[0].body.pull().is_none() {
            local.run(&batch.head.author, &self.commands, &mut self.scratch, &mut run.leaves);
        } else {
            let book = book.map(|book| &book.summary).or(last_joint).ok_or("the last joint block is unknown")?;
            local.serve((&batch.head.author, &self.commands), book, &mut self.scratch, &mut run.leaves);
        }
        Ok(())
    }

    fn permissions<'a>(&mut self, author: &'a Author, lacks_overlap: bool) -> Permissions<'a> {
        let basic_room = self.config.side_bytes_max;
        let name = match *author {
            Author::Account(ref name) => name,
            Author::Operator(ledger) => return Permissions::of(author, ("", operator_number(ledger)), &[], basic_room),
        };
        let account = self.book.state.account_number(name, self.sides.len());
        let permissions = Permissions::of(author, (name, account), &self.sides, basic_room);
        Permissions { barred: permissions.barred.or(self.bar(lacks_overlap)), ..permissions }
    }

    fn finish(
        &mut self,
        run: Run,
        entries: &[Hash],
        batches: Vec<(Author, Placed)>,
        requests_snapshot: bool,
        expected: Option<&Results>,
    ) -> Result<Execution, Failure> {
        let Run {
            draft,
            rules,
            mut place,
            mut leaves,
            work,
            pairing_work,
            bytes,
            pruned,
            mut footprint,
            concerns,
            served,
            unchecked,
            ..
        } = run;
        let mut next_sets = Vec::new();
        for part in &mut place.parts {
            let side = &mut self.sides[part.slot].state;
            side.flush();
            if let Some(set) = part.next_set.take() {
                side.summary.set = Arc::new(set);
                next_sets.push(side.summary.set.clone());
            }
        }
        let Place { ref parts, trades, .. } = place;
        footprint.other += work;
        let extra = if rules.meters_work() { self.scratch.meter.extra() } else { 0 };
        let spared = if rules.discounts_pairings() { pairing_work - pairing_work / PAIRINGS_PART } else { 0 };
        let mut log_work = BLOCK_WORK + (work + extra - spared).max(bytes / BYTES_PER_WORK);
        for (part, link) in parts.iter().zip(&draft.links) {
            let side = &mut self.sides[part.slot];
            footprint.other += side.mark(&link.parent).map_or(0, |mark| side.state.summary.copied_from(&mark.summary));
            match trades {
                true => log_work += std::mem::take(&mut side.state.summary.solo_work),
                false => side.state.summary.solo_work += log_work,
            }
        }
        self.note_doubtful_work(&place);
        let mut making = rules.has_extracts().then(|| self.begin_extracts(draft, &place, entries, &next_sets, batches));
        if making.is_none() {
            trades.then(|| self.note_deadlines());
            for (part, link) in parts.iter().zip(&draft.links) {
                self.sides[part.slot].state.commit_heads(link.set, draft.height);
            }
        }
        let size = making.as_ref().map_or(0, Making::size);
        if size > EXTRACT_BYTES_MAX / 2 {
            // Extracts stay in memory until a snapshot.
            log_work = if rules.slices_extracts() { log_work + size as u64 / BYTES_PER_WORK } else { u64::MAX / 2 };
        }
        footprint.other += size as u64;
        let is_owed = trades && rules.prunes_pools() && self.end_pruning(draft.time_ms);
        log_work = if is_owed { u64::MAX / 2 } else { log_work };
        // A chunk that was pruned stays in memory until a snapshot has it.
        let requests = (u64::from(requests_snapshot || !next_sets.is_empty()) * CHUNK_ITEMS).max(pruned);
        let due = trades && self.count_toward_snapshot(log_work, requests);
        let slots = || parts.iter().map(|part| part.slot);
        let heads = self.root_of_heads(slots());
        let mut commitment = self.commitment(slots(), heads, making.as_ref().map(Making::root));
        let due = match expected.filter(|_| trades && self.is_snapshot_in_doubt()) {
            Some(expected) => expected.channels != commitment.digest(),
            None => due,
        };
        let is_whole = self.book.state.summary.next_lapsed.is_none();
        let freezes = due && is_whole && next_sets.is_empty() && rules.takes_snapshots();
        if freezes && rules.revokes_by_index() {
            self.book.state.summary.indexed = self.book.state.records.len();
        }
        if let Some(making) = making.as_mut().filter(|_| freezes) {
            making.mark_snapshot();
            commitment = self.commitment(slots(), heads, Some(making.root()));
        }

        leaves.hash();
        let tree = Tree::new(std::mem::take(&mut leaves.hashes));
        let (outcome_count, handovers) = (tree.leaf_count(), next_sets.iter().map(|set| set.hash()).collect());
        let results = Results { outcomes: tree.root(), outcome_count, channels: commitment.digest(), handovers };
        if expected.is_some_and(|expected| *expected != results) {
            return Err(Failure::Differs(results));
        }
        let block = Header { draft: draft.clone(), results: results.clone() }.hash();

        let cites_partners = unchecked.iter().any(Unchecked::cites_partners);
        let (is_urgent, changes_keys) = (self.is_urgent(&place), self.changes_keys(&place));
        let (prunes, opens_side) = (self.has_pruned(&place), self.opens_side(&place));
        let concerns = Concerns { prunes, is_urgent, opens_side, changes_keys, cites_partners, ..concerns };
        self.note_block(&place, draft, block);
        let frozen = making.as_ref().filter(|_| freezes).map(|making| self.freeze(draft.height, making.root()));
        let tree = self.history.recent.feeds_gateway().then_some(tree);
        let receipts = self.config.keep_receipts.then(|| Arc::new(Receipts::new(self.partition, block, tree, leaves)));
        making.into_iter().for_each(|making| self.history.keep(block, making, receipts.clone()));
        self.commit_block(
            &place,
            draft,
            block,
            Executed { commitment, unchecked, deciders: 0, receipts, lacking: Vec::new() },
        );
        Ok(Execution { results, next_sets, frozen, footprint, work: served, concerns })
    }

    /// It goes the way of the block's work: to the book, or in a solo block to its side until the next joint one.
    fn note_doubtful_work(&mut self, place: &Place) {
        let (own, book) = (self.scratch.meter.doubtful_work(), &mut self.book.state.summary);
        for part in &place.parts {
            let solo = &mut self.sides[part.slot].state.summary.doubtful_solo_work;
            match place.trades {
                true => book.doubtful_work += std::mem::take(solo),
                false => *solo += own,
            }
        }
        book.doubtful_work += if place.trades { own } else { 0 };
    }
}

impl Inventory {
    /// When the passes need a block of their own.
    pub(crate) fn pruning_due_ms(&self) -> Option<u64> {
        let Book { summary, records, .. } = &self.book.state;
        let own = |Track { state: side, .. }: &Track<Side>| {
            let keys = side.summary.sweep.due_ms(&side.keys, side.has_retired());
            [keys, side.clearing_due_ms(summary.v2.pass.findings())]
        };
        let bookings = summary.sweep.due_ms(records, self.sides.iter().any(|side| side.state.has_retired()));
        let retired_ms = self.sides.iter().map(|side| side.state.summary.v2.retired_ms).max().unwrap_or(0);
        let seeks = self.sides.iter().enumerate().any(|(slot, side)| side.state.seeks_owners(&summary.v2.owners, slot));
        let owners = seeks.then(|| summary.time_ms + STEP_GAP_MS);
        let passes = [bookings, summary.v2.recount.due_ms(retired_ms), owners];
        let step = self.sides.iter().flat_map(own).chain(passes).flatten();
        let step = step.map(|due_ms| due_ms.max(summary.busy_ms.saturating_add(QUIET_MS)));
        step.chain(summary.v2.owed.due_ms()).min()
    }

    /// Notes what a joint block has appended, and says whether a snapshot is owed.
    pub(crate) fn end_pruning(&mut self, now_ms: u64) -> bool {
        self.sides.iter_mut().for_each(|Track { state: side, .. }| side.summary.v2.pass.note(&side.keys, now_ms));
        let Book { summary, records, .. } = &mut self.book.state;
        summary.v2.pass.note(records, now_ms);
        summary.v2.owed.take(now_ms)
    }
}
