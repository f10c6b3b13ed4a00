//! A mirror's snapshots: those that it puts together from a validator's, and its own, which have nearly the same form.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::Author;
use chimera_ops::sections::Flagged;
use chimera_types::{Alias, Frozen, Hash, Header, LedgerId};

use crate::extracts::export::{Directory, Guide, PrivateState, PublicState};
use crate::extracts::frozen::{Audience, FrozenState, later, part};
use crate::extracts::mirror::Mirror;
use crate::extracts::shares;
use crate::inventory::Inventory;
use crate::policy::orders::{Orders, Progress};
use crate::state::book::Book;
use crate::state::side::{Side, Unsettled};
use crate::storage::{Blob, BlobReader, unreadable};
use crate::views::may_have_records;

/// In place of the number of the rules, with which a validator's snapshot begins.
pub const MIRROR_FORMAT: u32 = 1 << 31 | 1;
const MALFORMED: &str = "the snapshot is malformed";

/// The second blob. The public state follows, then each side's pools and keys, and then the book.
#[derive(BorshSerialize, BorshDeserialize)]
struct Contents {
    /// The parties whose records are all here.
    parties: Vec<PrivateState>,
    /// The ledgers whose operator's keys are here.
    with_keys: Vec<LedgerId>,
    /// If the book comes as shares: for each chunk that has any, whether each is an account's. Otherwise it comes whole.
    shares: Option<Vec<Vec<bool>>>,
}

impl Inventory {
    /// The first pieces of this mirror's snapshot, and the hashes of the others, if the guide is that of `snapshot`.
    pub(crate) fn plan_download(&self, snapshot: &[Hash], guide: &[u8]) -> Option<(Vec<Bytes>, Vec<Hash>)> {
        let (Guide { directory, mut indexes }, mirror) = (borsh::from_slice(guide).ok()?, self.mirror.as_ref()?);
        let directory = Directory::read(&directory).filter(|_| snapshot.last() == Some(&Hash::of_bulk(&directory)))?;
        let find = |author: &Author| Some(indexes.swap_remove(indexes.iter().position(|i| i.state.author == *author)?));
        let indexes: Vec<_> = mirror.authors().filter_map(find).collect();
        if !indexes.iter().all(|index| directory.indexes.contains(&index.hash())) {
            return None;
        }
        let with_keys: Vec<_> = indexes.iter().filter_map(|index| index.state.author.operator()).collect();
        let is_wanted = |audience| match audience {
            Audience::Operator(ledger) => with_keys.contains(&ledger),
            other => other == Audience::Public,
        };
        let mut hashes: Vec<_> = directory.pieces(snapshot, is_wanted).copied().collect();
        let shares = indexes.iter().flat_map(|index| index.shares.iter().map(|share| (share, &index.state.author)));
        let mut shares: Vec<_> = shares.collect();
        shares.sort_by_key(|(share, _)| share.chunk);
        hashes.extend(shares.iter().flat_map(|(share, _)| &share.pieces));
        let chunks = shares.chunk_by(|(one, _), (other, _)| one.chunk == other.chunk);
        let shares =
            chunks.map(|chunk| chunk.iter().map(|(_, author)| author.operator().is_none()).collect()).collect();
        let parties = indexes.iter().map(|index| index.state.clone()).collect();
        let contents = Blob::of(&Contents { parties, with_keys, shares: Some(shares) });
        Some((Blob::of(&MIRROR_FORMAT).pieces().chain(contents.pieces()).collect(), hashes))
    }

    /// The block lacked the parts of `lacking`, and so may its undecided ancestors have.
    pub(crate) fn freeze_mirror(&mut self, extracts: Hash, lacking: &[Author]) -> Box<dyn Frozen> {
        let undecided = self.blocks.values().flat_map(|block| &block.lacking);
        let lacking: Vec<_> = undecided.chain(lacking).collect();
        let (book, sides) = (&self.book.state.summary.mirrored, || self.sides.iter().map(|side| &side.state.summary));
        let is_whole =
            |own: &&Author| self.covers(own) && !lacking.contains(own) && book.has_missed(own, sides()) == Some(false);
        let authors = self.mirror.iter().flat_map(Mirror::authors).filter(is_whole);
        let standings = self.standings(true);
        let parties = authors.map(|author| self.private_state(author.clone(), &standings)).collect();
        let with_keys = self.network.ledgers_of(self.partition).to_vec();
        let contents = Contents { parties, with_keys, shares: None };
        let mut parts = vec![later(MIRROR_FORMAT), later(contents), self.public_state(extracts)];
        for side in &mut self.sides {
            parts.extend([
                Box::new(side.state.pools.freeze(self.book.state.summary.rules)),
                part(side.state.keys.freeze()),
            ]);
        }
        parts.push(part(self.book.state.records.freeze()));
        Box::new(FrozenState::of_mirror(parts))
    }

    /// Restores a mirror from the blobs after the first.
    pub(crate) fn thaw_mirror(&self, root: &Header, reader: &mut BlobReader) -> Result<Inventory, String> {
        let Mirror { roles, secrets, .. } = self.mirror.as_ref().ok_or("the snapshot is a gateway's")?;
        let mut mirror = Mirror { secrets: secrets.clone(), ..Mirror::new(roles.clone()) };
        let (Contents { parties, with_keys, shares }, public): (_, PublicState) = (reader.value()?, reader.value()?);
        let (mut book, mut sides) = Inventory::empty_state(&self.network, self.partition, &self.config);
        reader.rules = public.rules;
        public.load_sections(&mut book, &mut sides)?;
        for (slot, (side, saved)) in sides.iter_mut().zip(public.sides).enumerate() {
            side.pools.restore(reader)?;
            if with_keys.contains(&side.ledger) {
                side.keys.restore(reader, None, |_, _| {})?;
            }
            for (Alias(peer), status) in saved.channels {
                side.mirrored_channel(peer).mirror(status);
                side.summary.departures.note_unseen(peer, status.head.sent);
            }
            side.summary.channels.end_block(saved.set.id, root.draft.height, |_| None);
            let Side { summary, ledger, .. } = side;
            (summary.rules, summary.book, summary.settled, summary.set) =
                (public.rules, root.hash(), saved.settled, saved.set);
            summary.unsettled = saved.unsettled.into_iter().map(|height| Unsettled { height, effects: 0..0 }).collect();
            saved.keys.apply(Arc::make_mut(&mut summary.authority), &mut summary.known_since, secrets);
            (summary.v2.policies, summary.v2.orders) = (saved.policies, Orders::counted(saved.revocations.0));
            book.summary.v2.revoking[slot] = Progress::counted(saved.revocations.1);
            let operator = parties.iter().find(|party| party.author == Author::Operator(*ledger));
            summary.v2.pruned = operator.map(|party| party.pruned).unwrap_or_default();
        }
        match shares {
            Some(chunks) => book.restore_shares(reader, chunks, public.end)?,
            None => _ = book.restore_records(reader, None)?,
        }
        let summary = &mut book.summary;
        (summary.rules, summary.era, summary.time_ms) = (public.rules, public.era, public.time_ms);
        (summary.v2.pruned, summary.mirrored.first_deadline_ms) = (public.pruned, public.first_deadline_ms);
        summary.deadlines.apply(&public.deadlines);
        for party in &parties {
            let Flagged(is_full, mut sections) = party.is_full.clone();
            sides[0].summary.openings.mirror(&party.author, &sections.take("sides").map_err(unreadable)?);
            sections.finish().map_err(unreadable)?;
            summary.mirrored.note(&party.standings);
            party.holders.iter().for_each(|holder| summary.mirror_holder(holder));
            summary.mirrored.full.extend(party.holders.iter().filter(|_| is_full).map(|own| own.name.clone()));
        }
        let absent = mirror.authors().filter(|own| parties.iter().all(|party| party.author != **own));
        let (gaps, unknown) = absent.cloned().partition(|author| may_have_records(author, sides.iter()));
        mirror.gaps = gaps;
        if sides[0].is_veiled() {
            summary.mirrored.note_unshown(unknown, root.draft.height);
        }

        let (network, config, place) = (self.network.clone(), self.config.clone(), (root.hash(), root.draft.height));
        let mut restored =
            Inventory::rooted(network, self.partition, config, place, (book, sides), Some(public.extracts));
        restored.mirror = Some(mirror);
        let fits = reader.pieces.next().is_none() && restored.is_rooted_at(root);
        fits.then_some(restored).ok_or_else(|| "the snapshot is not that of this block".into())
    }
}

impl Book {
    fn restore_shares(&mut self, reader: &mut BlobReader, chunks: Vec<Vec<bool>>, end: u64) -> Result<(), String> {
        for kinds in chunks {
            let blobs = kinds.iter().map(|_| reader.blob()).collect::<Result<Vec<_>, _>>()?;
            let of = |is_own: bool| {
                let chosen = blobs.iter().zip(&kinds).filter(|(_, kind)| **kind == is_own);
                chosen.map(|(blob, _)| blob.contents()).collect::<Vec<_>>()
            };
            let records = shares::combine(&of(true), &of(false)).ok_or(MALFORMED)?;
            let last = records.last().map(|(ordinal, _)| ordinal + 1).filter(|&last| last <= end).ok_or(MALFORMED)?;
            self.mirror_records(&records, last).ok_or(MALFORMED)?;
        }
        self.mirror_records(&[], end).ok_or_else(|| MALFORMED.into())
    }
}
