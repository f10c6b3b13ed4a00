//! Adds to one log the chain that another has, such as an archive's, while no replica runs on the first.
//!
//! Only blocks, their verified decisions and a certified snapshot are taken. Votes and standing stay the log's own, so a
//! validator gains data by this and never a right to vote.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_types::{Disk, Entry, Hash, Header, Height, Kind, Position, Quorum, Rules, Sets};

use super::{OpenError, Record, Survey};
use crate::leaps::Leaps;
use crate::{Manifest, Timing};

/// How far a log's decided blocks go.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Reach {
    /// The last that a replay gets to.
    pub whole: Height,
    /// The last of all. It is higher if damage has left a hole.
    pub last: Height,
}

/// The chain in a log, without the blocks' entries.
struct Outline {
    survey: Survey,
    blocks: BTreeMap<Hash, (Header, Position)>,
    decisions: Vec<(Quorum, Position)>,
}

impl Outline {
    fn of(disk: &mut impl Disk) -> Result<Outline, OpenError> {
        let mut outline = Outline { survey: Survey::of(disk)?, blocks: BTreeMap::new(), decisions: Vec::new() };
        for &(position, _) in &outline.survey.chain {
            match Record::read(disk, position) {
                Some(Record::Block(block)) => {
                    outline.blocks.entry(block.header.hash()).or_insert((block.header.clone(), position));
                }
                Some(Record::Quorum(quorum)) if quorum.statement.kind == Kind::TwoA => {
                    outline.decisions.push((quorum, position));
                }
                _ => {}
            }
        }
        disk.check().map_err(OpenError::Unread)?;
        Ok(outline)
    }

    /// The blocks that a replay reaches, and its base, with their heights.
    fn reached(&self, disk: &mut impl Disk, sets: &Sets) -> BTreeMap<Hash, Height> {
        let base = self.survey.bases().find(|base| base.pieces.iter().all(|piece| disk.has_piece(piece)));
        let origin = (sets.network().origin(sets.partition()), 0);
        self.descendants([base.map_or(origin, |base| (base.header.hash(), base.header.draft.height))].into())
    }

    /// Adds every block whose parents are among these, or are added.
    fn descendants(&self, mut known: BTreeMap<Hash, Height>) -> BTreeMap<Hash, Height> {
        let mut blocks = Vec::from_iter(&self.blocks);
        blocks.sort_by_key(|(_, (header, _))| header.draft.height);
        for (&hash, (Header { draft, .. }, _)) in blocks {
            if draft.links.iter().all(|link| known.contains_key(&link.parent)) {
                known.insert(hash, draft.height);
            }
        }
        known
    }

    fn reach(&self, reached: &BTreeMap<Hash, Height>) -> Reach {
        let decided = || self.decisions.iter().map(|(decision, _)| &decision.statement.block);
        let base = reached.values().min();
        let whole = decided().filter_map(|block| reached.get(block)).chain(base).copied().max().unwrap_or(0);
        let snapshots = self.survey.certified().map(|(manifest, _)| manifest.header.draft.height);
        let held = decided().filter_map(|block| Some(self.blocks.get(block)?.0.draft.height));
        Reach { whole, last: held.chain(snapshots).fold(whole, Height::max) }
    }

    /// The newest snapshot above a height that every ledger has signed, and whose pieces are all sound.
    fn snapshot_above(
        &self,
        disk: &mut impl Disk,
        sets: &Sets,
        height: Height,
        is_dropped: impl Fn(&Header) -> bool,
    ) -> Option<(&Arc<Manifest>, &Quorum)> {
        let is_certified = |quorum: &Quorum| {
            let signatories = sets.signatories(quorum).map(|voters| voters.quorate_in(quorum));
            signatories.is_ok_and(|ledgers| ledgers == sets.ledgers()) && sets.verify(quorum).is_ok()
        };
        self.survey.certified().rfind(|(manifest, quorum)| {
            manifest.header.draft.height > height
                && !is_dropped(&manifest.header)
                && is_certified(quorum)
                && manifest.pieces.iter().all(|piece| disk.piece(piece).is_some())
        })
    }
}

impl Reach {
    /// `sets` need only name the partition.
    pub fn of(disk: &mut impl Disk, sets: &Sets) -> Result<Reach, OpenError> {
        let outline = Outline::of(disk)?;
        Ok(outline.reach(&outline.reached(disk, sets)))
    }
}

/// Appends to `own` what it lacks of `other`, as far as that follows on without a hole. Returns how far `other` then goes,
/// and how many of its blocks a recovery has dropped.
///
/// `sets` must have the handovers of both. `write` is called after each record and piece, so that few are in memory.
pub fn graft<D: Disk, E: From<OpenError>>(
    own: &mut D,
    other: &mut impl Disk,
    sets: &Sets,
    mut write: impl FnMut(&mut D) -> Result<(), E>,
) -> Result<(Reach, usize), E> {
    let (stock, mut scion) = (Outline::of(own)?, Outline::of(other)?);
    // A partner's recovery may have kept less, and no merge could void the rest once it is settled.
    let mut leaps = Leaps::default();
    sets.first_ids().into_iter().for_each(|first| leaps.note_from(sets, first));
    let is_dropped = |header: &Header| {
        header.draft.links.iter().any(|link| sets.has_ended_without(link.set, header)) || leaps.pass_over(header)
    };
    let dropped = BTreeMap::from_iter(scion.blocks.extract_if(.., |_, (header, _)| is_dropped(header)));
    // This log may end with the proposal of such a block.
    scion.decisions.retain(|(quorum, _)| !dropped.contains_key(&quorum.statement.block));

    // Their decisions couldn't be verified, and the blocks would be given up in silence.
    let links = scion.blocks.values().flat_map(|(header, _)| &header.draft.links);
    if let Some(link) =
        links.into_iter().find(|link| sets.ledgers().contains(&link.set.ledger) && !sets.has_begun(link.set.ledger))
    {
        let name = &sets.network().ledger(link.set.ledger).name;
        let advice = "Start its validators, or give a gateway's data directory too";
        return Err(OpenError::Unread(format!("nothing proves the opening of {name}. {advice}")).into());
    }

    let mut held = stock.reached(own, sets);
    if let Some((manifest, quorum)) = scion.snapshot_above(other, sets, stock.reach(&held).whole, is_dropped) {
        for &hash in &manifest.pieces {
            if own.piece(&hash).is_none() {
                let gone = || OpenError::Unread("a snapshot was replaced while it was read; repeat this".into());
                own.put_piece(hash, other.piece(&hash).ok_or_else(gone)?);
                write(own)?;
            }
        }
        let records = Record::of_snapshot(&Timing::default(), manifest).chain([Record::Quorum(quorum.clone())]);
        records.for_each(|record| _ = record.append_to(own));
        held = stock.descendants([(manifest.header.hash(), manifest.header.draft.height)].into());
    }

    // Each log may fill holes in the other.
    let mut reached = held;
    while let Some(more) = Some(stock.descendants(scion.descendants(reached.clone()))).filter(|more| *more != reached) {
        reached = more;
    }
    let logged = BTreeSet::from_iter(stock.decisions.iter().map(|(quorum, _)| Hash::of("chimera/4/quorum", quorum)));
    let is_new = |quorum: &Quorum| !logged.contains(&Hash::of("chimera/4/quorum", quorum));
    let is_due = |quorum: &Quorum| reached.contains_key(&quorum.statement.block) && is_new(quorum);
    scion.decisions.retain(|(quorum, _)| !is_due(quorum) || sets.verify(quorum).is_ok());

    let is_lacking = |block: &Hash| reached.contains_key(block) && !stock.blocks.contains_key(block);
    let blocks = scion.blocks.iter().filter(|(hash, _)| is_lacking(hash)).map(|(_, &(_, position))| position);
    let decisions = scion.decisions.iter().filter(|(quorum, _)| is_due(quorum)).map(|&(_, position)| position);
    for position in BTreeSet::from_iter(blocks.chain(decisions)) {
        let gone = || OpenError::Unread("a part of the log went while it was read; repeat this".into());
        let record = Record::read(other, position).ok_or_else(gone)?;
        // A replay believes its own log, and would stop for good at such a block.
        if let Record::Block(block) = &record
            && Rules::of(&block.header.draft, &Vec::from_iter(block.entries.iter().map(Entry::hash))).is_none()
        {
            return Err(OpenError::Altered { height: block.header.draft.height }.into());
        }
        record.append_to(own);
        write(own)?;
    }
    Ok((scion.reach(&reached), dropped.len()))
}
