//! Verifies dossiers against the kept chain, keeps what holds, and reads the facts from that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Author, Leaf};
use chimera_types::{
    Card, Hash, Header, Height, Kind, LedgerId, Proof, ProofError, Quorum, SetId, Sets, ValidatorSet, merkle,
};
use rpds::VectorSync;

use crate::channels::heads::{Commitment, Heads};
use crate::evidence::dossier::{Dossier, Endorsement, Exhibit, Whole};
use crate::evidence::earlier::EarlierLosses;
use crate::evidence::facts::{Context, Facts, Sight};
use crate::evidence::gateway::pool_names;
use crate::extracts::export::{Directory, Guide};
use crate::extracts::extract::{Extract, Party, Public};
use crate::extracts::sparse;
use crate::inventory::Inventory;
use crate::records::format::head_of;
use crate::records::receipts::abridged;
use crate::state::side::SideMark;
use crate::storage::PREFIX_BYTES;

/// Where a recovery cuts one of its ledger's chains.
#[derive(Clone, Copy)]
pub struct Edge {
    pub ledger: LedgerId,
    /// The last block that is kept.
    pub block: Hash,
    /// The height of the last that is known to be decided. Lost blocks may have had any later one.
    pub decided: Height,
    /// Whether no ledger's witnesses vouch for the bookings.
    pub may_lack_bookings: bool,
}

/// Why some papers prove nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    /// The signatures are wrong for this network.
    Forged,
    /// They don't match the hashes in their block.
    Altered,
    /// Nothing shows that all of the partition's ledgers decided their block.
    Undecided,
    UnknownSet(SetId),
    /// Too many of its signers have left, and their keys may have leaked since.
    RetiredSet(SetId),
    /// They give a pool by a number that a missing block gave it.
    UnknownPool,
}

/// What one dossier was worth. It counts certificates and records, and for flaws also blocks and snapshots.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Appraisal {
    pub proven: u64,
    /// Certificates of blocks that are kept anyway.
    pub stale: u64,
    pub flaws: BTreeMap<Flaw, u64>,
}

impl Appraisal {
    fn note(&mut self, flaw: Flaw, count: usize) {
        if count > 0 {
            *self.flaws.entry(flaw).or_default() += count as u64;
        }
    }
}

/// The ledger's pools by number, as of some block.
#[derive(Clone, Default)]
struct Numbering {
    pools: VectorSync<PoolDigest>,
    /// If not, a missing block may have made more, and so later ones have no known number.
    is_whole: bool,
}

struct Examiner<'a> {
    edge: Edge,
    /// The last block that is known to be decided.
    decided: (Hash, &'a SideMark),
    /// The heights of that one and of the later kept blocks.
    tail: BTreeMap<Hash, Height>,
    sure_up_to: Option<Height>,
    earlier: EarlierLosses,
    known: &'a Sets,
    /// By the sets that a header links.
    signers: BTreeMap<Vec<SetId>, Result<Sets, Flaw>>,
    numberings: BTreeMap<Hash, Numbering>,
    facts: Facts,
    appraisal: Appraisal,
}

impl Inventory {
    pub fn whole_up_to(&self, edge: Edge, sets: &Sets) -> Option<Whole> {
        let kept = &self.side(edge.ledger)?.mark(&edge.block)?.summary;
        let (cuts, earlier) = (&kept.rewinds, EarlierLosses::of(edge.ledger, kept, sets));
        let height = cuts.iter().map(|cut| cut.height - 1).chain(self.sure_up_to(edge)).fold(edge.decided, Height::min);
        Some(Whole { height, knows_pools: cuts.is_empty(), earlier })
    }

    /// The height above which a partner's recovery may keep fewer blocks. A merge then voids them, so they count as lost too.
    pub(super) fn sure_up_to(&self, edge: Edge) -> Option<Height> {
        let kept = self.side(edge.ledger)?.mark(&edge.block)?;
        (edge.may_lack_bookings && self.sides.len() > 1).then_some(kept.summary.settled)
    }

    /// Takes all that proves nothing out of the dossiers, and returns what the rest proves. `sets` are this partition's.
    pub fn examine(&mut self, edge: Edge, sets: &Sets, dossiers: &mut [Dossier]) -> Option<(Facts, Vec<Appraisal>)> {
        let names = if dossiers.is_empty() { Vec::new() } else { self.pool_names_at(edge)? };
        let side = self.side(edge.ledger)?;
        let line = side.ancestors(edge.block).into_iter().filter_map(|block| Some((block, side.height(&block)?)));
        let tail = BTreeMap::from_iter(line.filter(|&(_, height)| height >= edge.decided));
        let (&decided, _) = tail.iter().min_by_key(|&(_, height)| height)?;
        let (kept, decided) = (side.mark(&edge.block)?, (decided, side.mark(&decided)?));
        let (may_lack_bookings, follows_cut) = (edge.may_lack_bookings, !kept.summary.rewinds.is_empty());
        let (ledger, is_shared) = (edge.ledger, self.sides.len() > 1);
        let facts = Facts { ledger, is_shared, may_lack_bookings, follows_cut, ..Facts::default() };
        let (signers, numberings, appraisal) = Default::default();
        let (sure_up_to, earlier) = (self.sure_up_to(edge), EarlierLosses::of(ledger, &kept.summary, sets));
        let mut examiner =
            Examiner { edge, decided, tail, sure_up_to, earlier, known: sets, signers, numberings, facts, appraisal };
        examiner.number(self.network.origin(self.partition), std::iter::empty());
        examiner.number(edge.block, names.into_iter());
        // The lost chain may part from any of these, and give the next numbers to other pools.
        for &block in examiner.tail.keys() {
            let mut numbering = examiner.numberings[&edge.block].clone();
            (side.mark(&block)?.pools.count..kept.pools.count).for_each(|_| _ = numbering.pools.drop_last_mut());
            examiner.numberings.insert(block, numbering);
        }
        let operations = dossiers.iter().flat_map(|dossier| &dossier.operations);
        examiner.facts.operations =
            operations.map(|body| (abridged(&body.digest(&mut Vec::new())), body.clone())).collect();
        let appraisals = dossiers.iter_mut().map(|dossier| examiner.examine(dossier)).collect();
        let mut facts = examiner.facts;
        self.search_kept(edge, &mut facts).map(|()| (facts, appraisals))
    }

    fn pool_names_at(&mut self, edge: Edge) -> Option<Vec<String>> {
        let side = self.slot(edge.ledger).map(|slot| &mut self.sides[slot])?;
        let names = side.seek(edge.block).then(|| {
            let pools = &side.state.pools;
            let name = |pool| if pools.is_pruned(pool) { String::new() } else { pools.name_text(pool) };
            (0..pools.mark().count).map(name).collect()
        });
        side.rest();
        names
    }
}

impl Examiner<'_> {
    fn learn_name(&mut self, name: String) -> PoolDigest {
        let digest = PoolDigest::of(&name);
        self.facts.pools.insert(digest, name);
        digest
    }

    fn number(&mut self, block: Hash, names: impl Iterator<Item = String>) {
        let pools = names.map(|name| self.learn_name(name)).collect();
        self.numberings.insert(block, Numbering { pools, is_whole: true });
    }

    /// Whether the kept chain may lack the block at this height on the chain of `header`.
    fn may_lack(&self, header: &Header, height: Height) -> bool {
        (self.is_of_last_epochs(header) && height > self.edge.decided)
            || self.earlier.lost_from(header).is_some_and(|first| first <= height)
    }

    /// Whether no handover that is known to be decided on the kept chain has ended the epoch of `header`.
    fn is_of_last_epochs(&self, header: &Header) -> bool {
        let kept = self.decided.1.summary.set.id;
        header.draft.link(self.edge.ledger).is_some_and(|link| kept.is_unknown() || link.set.epoch >= kept.epoch)
    }

    /// Whether a decided block must descend from the last that is known to be, and isn't one that an earlier recovery has lost.
    fn continues(&self, header: &Header) -> bool {
        (self.is_of_last_epochs(header) && header.draft.height > self.edge.decided)
            && self.earlier.lost_from(header).is_none()
    }

    /// Takes in a block that the ledger has decided, before its contents are read.
    fn enter(&mut self, header: &Header, is_committed: bool) {
        self.facts.reads_sequel = self.continues(header);
        self.facts.follows_cut |= self.earlier.include_opening_of(header);
        if let Some(link) = header.draft.link(self.edge.ledger).filter(|_| self.facts.reads_sequel) {
            let place = (header.hash(), header.draft.height, link.parent);
            self.facts.refutation.note_decided(&self.tail, place, is_committed);
        }
    }

    /// The same, or that a merge may void it.
    fn is_lost(&self, header: &Header, height: Height) -> bool {
        self.may_lack(header, height) || self.sure_up_to.is_some_and(|sure| height > sure)
    }

    /// The sets that a header names, as if they had always served. A recovery has ended their epochs below a lost block.
    fn signers_of(&mut self, header: &Header) -> Result<&Sets, Flaw> {
        let known = self.known;
        let set_of = |&ledger: &LedgerId| {
            let id = header.draft.link(ledger).map_or(known.latest(ledger).id, |link| link.set);
            // A lost recovery, or a change of weights, has left the same keys. Their quorum is as good under any number.
            let latest = known.latest(ledger);
            let renumbered = || (id > latest.id).then(|| ValidatorSet { id, ..ValidatorSet::clone(latest) }.into());
            known.get(id).or_else(|| known.on_base_chain(id)).or_else(renumbered).ok_or(Flaw::UnknownSet(id))
        };
        let all = || known.ledgers().iter().map(set_of).collect::<Result<_, _>>();
        let make = || Ok(Sets::starting(known.network().clone(), known.partition(), all()?));
        self.signers.entry(header.draft.sets()).or_insert_with(make).as_ref().map_err(|flaw| *flaw)
    }

    /// For a quorum that doesn't verify.
    fn why_unsigned(&self, header: &Header) -> Flaw {
        let is_unknown = |&id: &SetId| self.known.get(id).or_else(|| self.known.on_base_chain(id)).is_none();
        header.draft.sets().into_iter().find(is_unknown).map_or(Flaw::Forged, Flaw::UnknownSet)
    }

    /// The keys of validators that have left may have leaked. So once any has, those of a quorum that remain must weigh more
    /// than the faulty can. A correct one has then executed the block, and voted to decide it.
    fn check_retirement(&mut self, header: &Header, quorum: &Quorum) -> Result<(), Flaw> {
        let (known, kept) = (self.known, &self.decided.1.summary.set);
        let present = if kept.id.is_unknown() { known.first(kept.id.ledger) } else { kept };
        let sets = self.signers_of(header)?;
        let old = sets.latest(present.id.ledger);
        if old.id >= present.id || old.validators.iter().all(|own| present.weight_of(&own.card.identity) > 0) {
            return Ok(());
        }
        let voters = sets.signatories(quorum).or(Err(Flaw::Forged))?;
        let signers = voters.signers_of(quorum).map(|member| &member.card);
        let remains = |card: &&Card| {
            present
                .validators
                .iter()
                .any(|own| (own.card.identity, own.card.vote_key) == (card.identity, card.vote_key))
        };
        let has_correct = present.has_correct_among(signers.filter(remains).map(|card| card.identity));
        has_correct.then_some(()).ok_or(Flaw::RetiredSet(old.id))
    }

    /// Adds the ledgers that its own quorums show to have decided a block, and keeps only the quorums that did.
    fn count_deciders(&mut self, exhibit: &mut Exhibit, deciders: &mut BTreeSet<LedgerId>) -> Result<(), Flaw> {
        let quorums = std::mem::take(&mut exhibit.quorums);
        let of_kind = |kind| quorums.iter().filter(move |quorum: &&Quorum| quorum.statement.kind == kind).cloned();
        let alone = of_kind(Kind::TwoA).map(|decision| vec![decision]);
        let with_polka = |decision: Quorum| of_kind(Kind::OneB).map(move |polka| vec![polka, decision.clone()]);
        let (all, mut flaw) = (self.known.ledgers(), Flaw::Undecided);
        for quorums in alone.chain(of_kind(Kind::TwoA).flat_map(with_polka)) {
            if deciders.len() == exhibit.header.draft.links.len() {
                break;
            }
            let proof = Proof { header: exhibit.header.clone(), descendants: Vec::new(), quorums };
            match proof.verify(self.signers_of(&exhibit.header)?) {
                Ok(proven) => {
                    let decision = &proof.quorums[proof.quorums.len() - 1];
                    if (proven.overlap || proven.decided_by.contains(&self.edge.ledger))
                        && let Err(retired) = self.check_retirement(&proof.header, decision)
                    {
                        flaw = retired;
                        continue;
                    }
                    deciders.extend(if proven.overlap { all } else { &proven.decided_by });
                    exhibit.quorums.extend(proof.quorums);
                }
                Err(ProofError::Malformed) => {}
                Err(_) => flaw = self.why_unsigned(&proof.header),
            }
        }
        if deciders.len() == all.len() { Ok(()) } else { Err(flaw) }
    }

    fn examine(&mut self, dossier: &mut Dossier) -> Appraisal {
        dossier.pools.iter().for_each(|name| _ = self.learn_name(name.clone()));
        let mut exhibits = Vec::from_iter(std::mem::take(&mut dossier.blocks).into_values());
        exhibits.sort_by_key(|exhibit| Reverse(exhibit.header.draft.height));
        // From the top down, since a decision covers the block's ancestors. A whole log then takes one pairing.
        let (mut inherited, mut decided) = (BTreeMap::<Hash, BTreeSet<LedgerId>>::new(), Vec::new());
        for mut exhibit in exhibits {
            let (block, header) = (exhibit.header.hash(), &exhibit.header);
            let is_own = header.draft.link(self.edge.ledger).is_some();
            if is_own && !self.is_lost(header, header.draft.height) && exhibit.extract.is_none() {
                self.appraisal.stale += exhibit.leaves.len() as u64;
                continue;
            }
            let mut deciders = inherited.remove(&block).unwrap_or_default();
            let verdict = self.count_deciders(&mut exhibit, &mut deciders);
            let links = &exhibit.header.draft.links;
            for link in links.iter().filter(|link| deciders.contains(&link.set.ledger)) {
                inherited.entry(link.parent).or_default().insert(link.set.ledger);
            }
            if let Err(flaw) = verdict {
                // Every gateway's log has blocks that were voided, or were the last. A solo block has no bookings.
                let is_joint = links.len() == self.known.ledgers().len();
                let leaves = std::mem::take(&mut exhibit.leaves).len();
                let extracts = usize::from(exhibit.extract.is_some() && flaw != Flaw::Undecided);
                self.appraisal.note(flaw, if is_joint || flaw != Flaw::Undecided { leaves + extracts } else { 0 });
            }
            let is_ours = deciders.contains(&self.edge.ledger);
            decided.extend((!deciders.is_empty()).then_some((block, exhibit, is_ours, verdict.is_ok())));
        }
        dossier.snapshots.retain(|(endorsement, pieces)| {
            self.read_snapshot(endorsement, pieces).map_err(|flaw| self.appraisal.note(flaw, 1)).is_ok()
        });
        // A pool keeps its number in all later blocks, so a snapshot numbers those of its ancestors too.
        for (block, exhibit, ..) in &decided {
            if let Some((link, later)) = exhibit.header.draft.link(self.edge.ledger).zip(self.numberings.get(block)) {
                let numbering = Numbering { is_whole: false, ..later.clone() };
                self.numberings.entry(link.parent).or_insert(numbering);
            }
        }
        for (block, mut exhibit, is_ours, is_committed) in decided.into_iter().rev() {
            if is_ours {
                self.enter(&exhibit.header, is_committed);
            }
            self.read_leaves(&mut exhibit);
            let header = &exhibit.header;
            let is_false = |(heads, extract): &mut (Heads, Bytes)| {
                self.read_extract(header, heads, extract, is_committed).is_none()
            };
            let altered = exhibit.extract.take_if(is_false);
            self.appraisal.note(Flaw::Altered, altered.iter().len());
            dossier.blocks.insert(block, exhibit);
        }
        std::mem::take(&mut self.appraisal)
    }

    fn read_leaves(&mut self, Exhibit { header, leaves, .. }: &mut Exhibit) {
        let (before, mut climber) =
            (leaves.len(), merkle::Climber::new(header.results.outcomes, header.results.outcome_count));
        leaves.retain(|leaf| climber.reaches_root(merkle::leaf(&leaf.bytes), leaf.position, &leaf.path));
        self.appraisal.note(Flaw::Altered, before - leaves.len());
        for leaf in leaves.iter().filter_map(|leaf| Leaf::read(&leaf.bytes)) {
            // A repeated key's leaf has the height of its first answer.
            match self.may_lack(header, leaf.height.0) {
                true => self.appraisal.proven += 1,
                false => self.appraisal.stale += 1,
            }
            if self.is_lost(header, leaf.height.0) {
                self.facts.read_leaf(leaf, header.draft.time_ms);
            }
        }
    }

    /// That of a block's parent. After a gap it is that of the last decided block, if the block must be a descendant of that.
    fn numbering_before(&self, header: &Header) -> Numbering {
        let (draft, Some(link)) = (&header.draft, header.draft.link(self.edge.ledger)) else {
            return Numbering::default();
        };
        let (block, decided) = self.decided;
        let follows = (self.is_of_last_epochs(header) && !self.earlier.include_opening_of(header))
            && (draft.time_ms >= decided.time_ms && draft.height > self.edge.decided + 1);
        match (self.numberings.get(&link.parent), self.numberings.get(&block)) {
            (Some(exact), _) => exact.clone(),
            (None, Some(kept)) if follows => Numbering { is_whole: false, ..kept.clone() },
            _ => Numbering::default(),
        }
    }

    /// Fails unless it is the block's.
    fn read_extract(&mut self, header: &Header, heads: &Heads, extract: &[u8], is_committed: bool) -> Option<()> {
        let (extract, links): (Extract, _) = (borsh::from_slice(extract).ok()?, &header.draft.links);
        let Public { rules, sides, heads: root, .. } = borsh::from_slice(&extract.public).ok()?;
        let commitment = match rules.has_tree_of_heads() {
            true => Commitment::Tree { root, extracts: extract.root()? },
            false => Commitment::List { heads: heads.clone(), extracts: Some(extract.root()?) },
        };
        (commitment.digest() == header.results.channels).then_some(())?;
        let mut numbering = self.numbering_before(header);
        let own = links.iter().zip(sides).find(|(link, _)| link.set.ledger == self.edge.ledger);
        for name in own.filter(|_| numbering.is_whole).into_iter().flat_map(|(_, news)| news.new_pools) {
            numbering.pools.push_back_mut(self.learn_name(name));
        }
        // A snapshot or another source may have given all of it.
        let known = self.numberings.entry(header.hash()).or_default();
        if !known.is_whole && (numbering.is_whole || numbering.pools.len() > known.pools.len()) {
            *known = numbering;
        }
        for (position, part) in extract.parts.iter().filter(|_| is_committed) {
            let (sight, lists) = match &part.party {
                Party::Account { holder, .. } => (Sight::Account, vec![(holder, &part.records)]),
                Party::Ledger { legs, .. } => {
                    let ledger = links.get((*position as usize).checked_sub(1)?)?.set.ledger;
                    (Sight::Ledger(ledger), legs.iter().map(|(holder, records)| (holder, records)).collect())
                }
            };
            for (holder, records) in lists {
                self.read_records(header, sight, records.bytes.as_deref().unwrap_or_default(), |_| Some(&holder.name));
            }
        }
        Some(())
    }

    /// `records` must be verified.
    fn read_records<'n>(
        &mut self,
        header: &Header,
        sight: Sight,
        records: &[u8],
        name: impl Fn(u64) -> Option<&'n String>,
    ) {
        // A pool keeps its number in all later blocks.
        let block = if self.may_lack(header, header.draft.height) { header.hash() } else { self.edge.block };
        let numbering = self.numberings.get(&block).cloned().unwrap_or_default();
        let (pool, mut context) = (|number: u64| numbering.pools.get(number as usize).copied(), Context::default());
        for (_, record) in sparse::records(records) {
            let head = head_of(record).filter(|head| self.is_lost(header, head.height.0));
            let is_lacking = head.as_ref().is_some_and(|head| self.may_lack(header, head.height.0));
            let Some(account) = head.and_then(|head| name(head.name.account.0)) else { continue };
            match self.facts.read_record((account, sight), (record, header.draft.time_ms), pool, &mut context) {
                Some(()) => self.appraisal.proven += u64::from(is_lacking),
                None => self.appraisal.note(Flaw::UnknownPool, 1),
            }
        }
    }

    fn read_snapshot(
        &mut self,
        Endorsement { manifest, quorum, guide }: &Endorsement,
        pieces: &[Bytes],
    ) -> Result<(), Flaw> {
        let (header, sets) = (&manifest.header, self.signers_of(&manifest.header)?);
        if manifest.statement() != quorum.statement || !sets.verify(quorum).is_ok_and(|signed| signed == sets.ledgers())
        {
            return Err(self.why_unsigned(header));
        }
        self.check_retirement(header, quorum)?;
        self.enter(header, true);
        let Guide { directory, indexes } = borsh::from_slice(guide).or(Err(Flaw::Altered))?;
        let is_last = manifest.pieces.last() == Some(&Hash::of_bulk(&directory));
        let directory = Directory::read(&directory).filter(|_| is_last).ok_or(Flaw::Altered)?;
        let pieces = BTreeMap::from_iter(pieces.iter().map(|piece| (Hash::of_bulk(piece), piece)));
        let mut unused = BTreeSet::from_iter(pieces.keys().copied());
        let mut piece = |hash: &Hash| pieces.get(hash).map(|&piece| piece.clone()).inspect(|_| _ = unused.remove(hash));
        let mut names = self.known.ledgers().iter().zip(pool_names((&directory, manifest), &mut piece));
        match names.find(|(ledger, _)| **ledger == self.edge.ledger).and_then(|(_, names)| names) {
            Some(names) => self
                .number(header.hash(), (0..names.len()).map(|pool| String::from_utf8_lossy(&names.get(pool)).into())),
            None => {
                _ = self
                    .numberings
                    .insert(header.hash(), Numbering { is_whole: false, ..self.numbering_before(header) })
            }
        }
        for index in indexes.iter().filter(|index| directory.indexes.contains(&index.hash())) {
            let sight =
                if let Author::Operator(ledger) = index.state.author { Sight::Ledger(ledger) } else { Sight::Account };
            let accounts =
                index.state.holders.iter().filter_map(|holder| Some((u64::from(holder.number?), &holder.name)));
            let accounts = BTreeMap::from_iter(accounts);
            for share in &index.shares {
                let blob = share.pieces.iter().map(&mut piece).collect::<Option<Vec<_>>>().unwrap_or_default().concat();
                let records = blob.get(PREFIX_BYTES..).unwrap_or_default();
                self.read_records(header, sight, records, |number| accounts.get(&number).copied());
            }
        }
        self.appraisal.note(Flaw::Altered, unused.len());
        Ok(())
    }
}
