//! A gateway's side of extracts: it checks each against its header, and applies it.
//!
//! A block may be applied on a faulty leader's word alone, and is then undone. So whatever an extract says must leave the
//! state such that it can be.

use std::collections::BTreeSet;
use std::sync::Arc;

use chimera_ops::Author;
use chimera_types::{Alias, Applied, BLOCK_WORK_MAX, Concerns, Execution, Footprint, Header, Served};

use crate::extracts::extract::{BookNews, Extract, Holder, Part, Party, Public, Sequel, SideNews};
use crate::extracts::keys::Keys;
use crate::extracts::mirror::{Mirror, Stir};
use crate::extracts::{effects, shares};
use crate::inventory::{Executed, Inventory};
use crate::policy::expiry::{DUE_AT_ONCE_MS, EXPIRY_POOLS_MAX};
use crate::policy::orders::{Orders, Progress};
use crate::policy::rewinds::end_retelling;
use crate::records::format::Ordinal;
use crate::records::receipts::Receipts;
use crate::state::side::Side;
use crate::storage::CHUNK_ITEMS;
use crate::views::{may_have_records, speaks_for};

const MALFORMED: &str = "the extract is malformed";
/// More than a block's operations append, with the empty records that close chunks early.
const OPERATIONS_RECORDS_MAX: Ordinal = BLOCK_WORK_MAX / 2 + 16 * CHUNK_ITEMS;
/// For a merge's child under rules 2, which ends all the holds that have lapsed.
const LAPSED_RECORDS_MAX: Ordinal = 1 << 22;
/// What undoing a block keeps for each record, and what a deadline takes.
const RECORD_BYTES: u64 = 32;
const DEADLINE_BYTES: u64 = 128;

impl Side {
    fn mirror(&mut self, news: SideNews, Mirror { secrets, stirs, .. }: &mut Mirror) -> Result<(), String> {
        if !self.pools.try_pruning(&news.pruned) {
            return Err("the extract prunes pools that aren't retired".into());
        }
        self.pools.expect(&news.new_pools);
        if !news.new_pools.iter().all(|name| self.pools.create(name)) {
            return Err("the extract has a pool that is too long or not new".into());
        }
        let effects = effects::unpack(&news.effects).ok_or(MALFORMED)?;
        if !self.pools.try_changes(&effects) {
            return Err("the extract has a change that is impossible".into());
        }
        *stirs = stirs.take().and_then(|mut stirs| {
            let gaining = self.summary.holders.gaining(&news.star.holders)?;
            let touched = effects.chunk_by(|one, next| one.0 == next.0).map(|own| (own[0].0, false));
            let all = touched.chain(gaining.into_iter().filter(|&pool| self.pools.has(pool)).map(|pool| (pool, true)));
            let ledger = self.ledger;
            stirs.extend(all.map(|(pool, has_new_holder)| Stir {
                ledger,
                pool: self.pools.digest(pool),
                has_new_holder,
            }));
            Some(stirs)
        });
        let mut sends = Vec::new();
        for (Alias(peer), status) in news.channels {
            let channel = self.mirrored_channel(peer);
            sends.extend((status.head.sent > channel.head.sent).then_some((peer, status.head.sent)));
            channel.mirror(status);
        }
        let summary = &mut self.summary;
        news.next_set.or(news.star.first_set).into_iter().for_each(|set| summary.set = set);
        if !matches!(news.keys, Keys::Unchanged) {
            news.keys.apply(Arc::make_mut(&mut summary.authority), &mut summary.known_since, secrets);
        }
        news.policies.into_iter().for_each(|(pool, policy)| summary.v2.policies.set(pool, policy));
        summary.v2.orders = Orders::counted(news.orders.0);
        news.star.siblings.into_iter().for_each(|(peer, sibling)| *summary.siblings.get_mut(peer) = sibling);
        summary.holders.mirror(news.star.holders);
        (summary.has_left, summary.hearing) = (news.star.has_left, news.hearing);
        if news.is_retold {
            end_retelling(&mut summary.rewinds);
        }
        news.lapsed.into_iter().for_each(|hold| summary.lapses.insert(hold.0, self.pools.time_ms));
        self.note_departures(&effects, sends);
        Ok(())
    }
}

impl Inventory {
    /// Whether it has all of a party's records. A validator does.
    pub fn covers(&self, author: &Author) -> bool {
        let sides = self.sides.iter().map(|side| &side.decided().summary);
        self.mirror.as_ref().is_none_or(|mirror| {
            mirror.authors().any(|own| own == author)
                && !mirror.gaps.contains(author)
                && self.book.decided().summary.mirrored.has_missed(author, sides) != Some(true)
        })
    }

    /// Whether this is a mirror of an opened partition that can't tell if it covers an account. Either some side has yet to hear
    /// of that, or it has never had this mirror's keys for it.
    pub fn is_unsure_of(&self, author: &Author) -> bool {
        let mut sides = self.sides.iter().map(|side| &side.decided().summary.authority.accounts);
        let Author::Account(name) = author else { return false };
        self.mirror.is_some() && self.sides[0].state.is_veiled() && !sides.all(|known| known.contains_key(name))
    }

    /// Whether a key that was out of favour for a while is accepted again. A mirror must then start from an empty disk.
    pub fn has_gap_to_fill(&self) -> bool {
        let can_fill = |mirror: &Mirror, own| !self.covers(own) && self.is_entitled(&mirror.keys_of(own), own);
        self.mirror.iter().any(|mirror| mirror.authors().any(|own| can_fill(mirror, own)))
    }

    /// For tests, which play a faulty leader. The next extract says that its block has appended this many more records.
    pub fn feign_records(&mut self, count: Ordinal) {
        let book = &mut self.book.state;
        book.mirror_records(&[], book.records.len() + count);
    }

    pub(crate) fn apply_extract(&mut self, header: &Header, bytes: &[u8]) -> Result<Applied, String> {
        let extract = borsh::from_slice(bytes).or(Err(MALFORMED))?;
        let result = self.mirror_block(header, extract);
        self.end_block(result.is_ok());
        result
    }

    fn mirror_block(&mut self, header: &Header, extract: Extract) -> Result<Applied, String> {
        let (draft, block) = (&header.draft, header.hash());
        let root = extract.root().ok_or("the extract does not match its own hashes")?;
        let Public { rules, sides, book, heads, sequel } = borsh::from_slice(&extract.public).or(Err(MALFORMED))?;
        let place = self.enter(draft, rules)?;
        let next_sets: Vec<_> = sides.iter().filter_map(|side| side.next_set.clone()).collect();
        let follows = |(news, link): (&SideNews, &chimera_types::Link)| {
            news.next_set.as_ref().is_none_or(|set| set.id.ledger == link.set.ledger && set.check_shape().is_ok())
        };
        if (sides.len(), book.is_some()) != (draft.links.len(), place.trades)
            || !sides.iter().zip(&draft.links).all(follows)
            || !next_sets.iter().map(|set| set.hash()).eq(header.results.handovers.iter().copied())
        {
            return Err(MALFORMED.into());
        }
        let has_accounts = place.trades || sequel.concerns_accounts();
        let shown = self.find_parts((header, has_accounts), extract.parts.iter())?;
        let parties = self.mirror.iter().flat_map(Mirror::authors).count();
        let is_owed = |(position, part): &&(u32, Part)| {
            shown.iter().take(parties).any(|(_, own)| own.is_some_and(|own| std::ptr::eq(own, part)))
                && self
                    .find_parts((header, has_accounts), extract.parts.iter().filter(|(other, _)| other != position))
                    .is_err()
        };
        let positions: Vec<_> = extract.parts.iter().filter(is_owed).map(|(position, _)| *position).collect();
        let mirror = self.mirror.as_mut().ok_or("a validator takes no extracts")?;
        for (part, news) in place.parts.iter().zip(sides) {
            self.sides[part.slot].state.mirror(news, mirror)?;
        }
        if let Sequel::RewindTo(cut, tail) = &sequel {
            Arc::make_mut(&mut self.sides[place.parts[0].slot].state.summary.tails).insert(cut.plan, tail.clone());
        }
        if let Sequel::Rewind(cut) | Sequel::RewindTo(cut, _) = &sequel {
            // A recovery takes back the counts of channels too.
            mirror.stirs = None;
            Arc::make_mut(&mut self.sides[place.parts[0].slot].state.summary.rewinds).push(cut.clone());
        }
        for (part, link) in place.parts.iter().zip(&draft.links) {
            self.sides[part.slot].state.summary.channels.end_block(link.set, draft.height, |_| None);
        }
        place.trades.then(|| self.book.state.summary.heads = heads);
        let commitment = self.commitment(place.parts.iter().map(|part| part.slot), heads, Some(root));
        if commitment.digest() != header.results.channels {
            return Err("the extract is not that of this block".into());
        }

        let own = || shown.iter().filter_map(|(_, part)| *part);
        let mut bytes = 0;
        // Later keys don't fit on a past that is missing, and are of no use without it.
        for (author, part) in Vec::from_iter(shown.iter().filter(|(author, _)| self.covers(author))) {
            if let (Some(slot), Some(part)) = (author.operator().and_then(|ledger| self.slot(ledger)), part) {
                bytes += mirror_keys(&mut self.sides[slot].state, part, draft.time_ms)?;
            }
        }
        for (author, news) in shown.iter().filter_map(|(author, part)| Some((author, part.as_ref()?.sides.as_ref()?))) {
            self.sides[place.parts[0].slot].state.summary.openings.mirror(author, news);
        }
        for ((ledger, name), standing) in own().flat_map(|part| &part.standings) {
            let link = draft.links.iter().position(|link| link.set.ledger == *ledger).ok_or(MALFORMED)?;
            let (told, limits) = (
                &mut self.sides[place.parts[link].slot].state.summary.told_limits,
                (standing.suspended, standing.max_units),
            );
            if told.get(name) != Some(&limits) {
                told.insert_mut(name.clone(), limits);
            }
        }
        if let Some(news) = book {
            if place.follows_merge || self.book.state.summary.mirrored.first_deadline_ms == Some(DUE_AT_ONCE_MS) {
                let ended_at = (news.first_deadline_ms != Some(DUE_AT_ONCE_MS)).then_some(draft.height);
                self.sides.iter_mut().for_each(|side| side.state.summary.lapses.end_at(ended_at));
            }
            // Expiries and lapses share one such step, and each side's revocations have one.
            let steps = (1 + self.sides.len()) * 2 * EXPIRY_POOLS_MAX;
            let ends_all = place.follows_merge && !rules.ends_lapses_in_steps();
            let records_max = if ends_all { LAPSED_RECORDS_MAX } else { OPERATIONS_RECORDS_MAX + steps as u64 };
            bytes += self.mirror_book(news, own().collect(), records_max)?;
        }
        let batches: Vec<_> = extract.parts.iter().flat_map(|(_, part)| part.batches.iter().cloned()).collect();
        let entries = batches.iter().map(|placed| placed.entry).collect();
        let work = shown.iter().flat_map(|(author, part)| {
            part.iter().flat_map(|part| &part.batches).map(|placed| (author.party(), placed.work.0))
        });
        let work = work.map(|(author, work)| Served { author, work, may_be_replay: true }).collect();
        let has_outcomes = extract.outcomes.is_some();
        let receipts = Receipts::mirrored(self.partition, header, batches, extract.outcomes);
        let receipts = Some(Arc::new(receipts.ok_or("the outcomes are not those of this block")?));

        let exists = |author: &Author| {
            (place.trades || author.operator().is_some())
                && may_have_records(author, self.sides.iter().map(|side| &side.state))
        };
        let absent = shown.iter().filter(|(_, part)| part.is_none()).map(|(author, _)| author.clone());
        let (lacking, unknown): (Vec<_>, Vec<_>) = absent.partition(exists);
        if place.trades && self.sides[0].state.is_veiled() {
            self.book.state.summary.mirrored.note_unshown(unknown, draft.height);
        }
        let concerns = Concerns { prunes: self.has_pruned(&place), ..Concerns::default() };
        self.note_block(&place, draft, block);
        let frozen = (sequel == Sequel::Snapshot && place.trades && next_sets.is_empty())
            .then(|| self.freeze_mirror(root, &lacking));
        self.commit_block(
            &place,
            draft,
            block,
            Executed { commitment, unchecked: Vec::new(), deciders: 0, receipts, lacking },
        );
        if let Some(mirror) = &mut self.mirror {
            mirror.applied.insert(block, (draft.height, root, positions));
        }
        let (results, footprint) = (header.results.clone(), Footprint { released: 0, other: bytes });
        let execution = Execution { results, next_sets, frozen, footprint, work, concerns };
        Ok(Applied { execution, entries, has_outcomes })
    }

    /// The part of each of this mirror's parties that the block concerns. One may be absent only if its keys were not
    /// accepted before the block.
    fn find_parts<'a>(
        &self,
        (header, has_accounts): (&Header, bool),
        parts: impl Iterator<Item = &'a (u32, Part)> + Clone,
    ) -> Result<Vec<(Author, Option<&'a Part>)>, String> {
        let (mirror, links) = (self.mirror.as_ref().ok_or("a validator takes no extracts")?, &header.draft.links);
        let sides = links.iter().filter_map(|link| self.side(link.set.ledger));
        let authorities = sides.map(|side| (side.state.ledger, &*side.start().summary.authority));
        let mut shown = Vec::new();
        for author in mirror.authors() {
            let part = match author {
                Author::Account(name) if has_accounts => parts.clone().find(|(_, part)| part.account() == Some(name)),
                Author::Operator(own) if let Some(link) = links.iter().position(|link| link.set.ledger == *own) => {
                    parts.clone().find(|(position, _)| *position as usize == 1 + link)
                }
                _ => continue,
            };
            if part.is_none() && speaks_for(&mirror.keys_of(author), author, authorities.clone()) {
                return Err(format!("the extract lacks the part of {author:?}"));
            }
            shown.push((author.clone(), part.map(|(_, part)| part)));
        }
        // Legs are left out in favour of an account's part, which is of no use unless it is applied.
        let is_applied =
            |name: &str| shown.iter().any(|(_, part)| part.is_some_and(|part| part.account() == Some(name)));
        let legs = shown.iter().filter_map(|(_, part)| *part).flat_map(Part::legs);
        let extra = legs.filter(|(holder, legs)| legs.bytes.is_none() && !is_applied(&holder.name));
        let extra = BTreeSet::from_iter(extra.map(|(holder, _)| Some(holder.name.as_str())));
        let spare = parts.clone().map(|(_, part)| part).filter(|part| extra.contains(&part.account()));
        let spare: Vec<_> =
            spare.filter_map(|part| Some((Author::Account(part.account()?.into()), Some(part)))).collect();
        Ok(shown.into_iter().chain(spare).collect())
    }

    /// Returns about how much memory it took.
    fn mirror_book(&mut self, news: BookNews, parts: Vec<&Part>, records_max: Ordinal) -> Result<u64, String> {
        let book = &mut self.book.state;
        let (mut own, mut legs) = (Vec::new(), Vec::new());
        for part in parts {
            book.summary.mirrored.note(&part.standings);
            if let Party::Account { holder, is_full } = &part.party {
                own.extend(part.records.bytes.as_deref());
                book.summary.mirror_holder(holder);
                if *is_full != book.summary.mirrored.full.contains(&holder.name) {
                    let full = &mut book.summary.mirrored.full;
                    _ = if *is_full { full.insert(holder.name.clone()) } else { full.remove(&holder.name) };
                }
            }
            for (holder, records) in part.legs() {
                legs.extend(records.bytes.as_deref());
                book.summary.mirror_holder(holder);
            }
        }
        let count = news.end.0.checked_sub(book.records.len()).filter(|&count| count <= records_max);
        let (count, records) = count.zip(shares::combine(&own, &legs)).ok_or(MALFORMED)?;
        book.mirror_records(&records, news.end.0).ok_or(MALFORMED)?;
        let summary = &mut book.summary;
        summary.deadlines.apply(&news.deadlines);
        summary.v2.recount = news.recount;
        summary.v2.revoking.iter_mut().zip(news.revoked).for_each(|(own, done)| *own = Progress::counted(done.0));
        (summary.v2.pruned, summary.mirrored.first_deadline_ms) = (news.pruned, news.first_deadline_ms);
        Ok(count * RECORD_BYTES + news.deadlines.len() as u64 * DEADLINE_BYTES)
    }
}

impl crate::state::book::BookSummary {
    pub(crate) fn mirror_holder(&mut self, Holder { name, number }: &Holder) {
        if let Some(number) = number.filter(|number| self.accounts.get(name) != Some(number)) {
            Arc::make_mut(&mut self.accounts).insert(name.clone(), number);
        }
    }
}

fn mirror_keys(side: &mut Side, part: &Part, time_ms: u64) -> Result<u64, String> {
    let (Party::Ledger { end, pruned, .. }, Some(bytes)) = (&part.party, &part.records.bytes) else {
        return Err(MALFORMED.into());
    };
    let count = end.0.checked_sub(side.keys.len()).filter(|&count| count <= OPERATIONS_RECORDS_MAX);
    let (count, records) = count.zip(shares::combine(&[bytes], &[])).ok_or(MALFORMED)?;
    side.keys.mirror(&records, end.0, time_ms, |_, _| {}).ok_or(MALFORMED)?;
    side.summary.v2.pruned = *pruned;
    Ok(count * RECORD_BYTES)
}
