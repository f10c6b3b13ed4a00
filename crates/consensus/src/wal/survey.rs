//! The first pass over a log, which finds all that it says apart from blocks and their quorums.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use chimera_types::{Disk, Handover, Hash, Height, Kind, LedgerId, Position, Quorum, Step};

use super::Record;
use crate::acceptor::{Acceptor, Mark};
use crate::{Manifest, Standing};

/// A log that shows no damage, and which this process can't follow. Starting on it could only do harm.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error(
        "the log has a record that this program can't decode, at position {position:#x}: a later version probably wrote \
         it. Start that version; nothing was changed"
    )]
    Undecodable { position: Position },
    #[error(
        "the log's block at height {height} has a quorum, and this program gives it other results. Start the version \
         that wrote the log; nothing was changed"
    )]
    Mismatch { height: Height },
    #[error("its block at height {height} has been altered, or it is a gateway's folder that lacks the file `parties`")]
    Altered { height: Height },
    /// A read couldn't be made. Another start may succeed.
    #[error("{0}")]
    Unread(String),
}

/// The first time that a log came back for a ledger, since it was last lost for any.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Comeback {
    pub ledger: LedgerId,
    /// That ledger's blocks from this height on were made after the loss.
    pub height: Height,
    /// The sides whose openings the log has only after that. Version 0.4.0 left it lost for those.
    pub opened_since: Vec<LedgerId>,
}

impl Comeback {
    pub fn new(ledger: LedgerId, height: Height) -> Comeback {
        Comeback { ledger, height, opened_since: Vec::new() }
    }
}

#[derive(Default)]
pub(crate) struct Survey {
    pub acceptor: Acceptor,
    /// Every vote, not only the highest.
    pub votes: BTreeSet<(LedgerId, Mark)>,
    /// Those that were logged with the last votes.
    pub polkas: Vec<Quorum>,
    /// The quorum of the snapshot that this replica had then.
    pub last_held: Option<Quorum>,
    pub handovers: Vec<Arc<Handover>>,
    pub steps: Vec<Step>,
    pub rivals: BTreeMap<LedgerId, Arc<Handover>>,
    /// The last authenticated polka of each ledger.
    pub authenticated: BTreeMap<LedgerId, Quorum>,
    /// Where all the authenticated polkas are, with their blocks.
    pub authenticated_at: Vec<(Position, Hash)>,
    /// The blocks, quorums and payers to replay, with the blocks' heights.
    pub chain: Vec<(Position, Height)>,
    pub gaps: Vec<Range<Position>>,
    pub repaired: Vec<Range<Position>>,
    /// Where the backup ends that this log was restored from, or 0.
    pub backup_end: Position,
    manifests: BTreeMap<Height, Arc<Manifest>>,
    /// What has been read of a long snapshot's list.
    pieces: Vec<Hash>,
    certificates: BTreeMap<Height, Quorum>,
    lost: Option<Vec<LedgerId>>,
    /// Where the last votes and the last list of lost ledgers are.
    votes_at: Position,
    lost_at: Position,
    /// With the positions of the lists of lost ledgers before and after it. They are equal if the log begins after it.
    comeback: Option<(Comeback, Range<Position>)>,
    /// Where the log first has a set of each ledger.
    first_sets_at: BTreeMap<LedgerId, Position>,
}

impl Survey {
    pub fn of(disk: &mut impl Disk) -> Result<Survey, OpenError> {
        let mut survey = Survey::default();
        for position in disk.recovered() {
            // One that has just become unreadable is among the gaps, or fails the check.
            if let Some(height) = Record::height_of_block(disk, position) {
                survey.chain.push((position, height));
            } else if let Some(bytes) = disk.read(position) {
                survey.add(position, borsh::from_slice(&bytes).or(Err(OpenError::Undecodable { position }))?);
            }
        }
        disk.check().map_err(OpenError::Unread)?;
        survey.gaps = disk.take_damage().gaps;
        Ok(survey)
    }

    fn add(&mut self, position: Position, record: Record) {
        if let Record::Handover(handover) | Record::Step(Step { handover, .. }) = &record {
            self.first_sets_at.entry(handover.set.id.ledger).or_insert(position);
        }
        match record {
            Record::Block(block) => self.chain.push((position, block.header.draft.height)),
            Record::Quorum(quorum) if quorum.statement.kind == Kind::Snapshot => {
                self.certificates.insert(quorum.statement.height, quorum);
            }
            Record::Quorum(_) | Record::Payer(..) => self.chain.push((position, Height::MAX)),
            Record::Voter { votes, lost, polkas, authenticated } => {
                authenticated.into_iter().for_each(|polka| self.add(position, Record::Authenticated(polka)));
                self.polkas = polkas;
                self.last_held = self.polkas.pop_if(|last| last.statement.kind == Kind::Snapshot);
                self.add(position, Record::Votes(votes));
                self.add_lost(position, lost);
            }
            Record::Votes(acceptor) => {
                self.votes.extend(acceptor.marks());
                (self.acceptor, self.votes_at) = (acceptor, position);
            }
            Record::Lost(ledgers) => {
                if !ledgers.is_empty() {
                    self.backup_end = position;
                }
                self.add_lost(position, ledgers);
            }
            Record::Born => self.add(
                position,
                Record::Voter {
                    votes: Acceptor::default(),
                    lost: Vec::new(),
                    polkas: Vec::new(),
                    authenticated: Vec::new(),
                },
            ),
            Record::Handover(handover) => self.handovers.push(handover),
            Record::Step(step) => self.steps.push(step),
            Record::Rival(rival) => _ = self.rivals.insert(rival.set.id.ledger, rival),
            Record::Snapshot(manifest) => _ = self.manifests.insert(manifest.header.draft.height, manifest),
            Record::Authenticated(polka) => {
                self.authenticated_at.push((position, polka.statement.block));
                self.authenticated.extend(polka.statement.ballot.ledgers().map(|l| (l, polka.clone())))
            }
            Record::Repaired(gaps) => self.repaired = gaps,
            Record::Omitted(_) | Record::Endorsement { .. } => {}
            Record::Pieces(0, pieces) => self.pieces = pieces,
            Record::Pieces(_, pieces) => self.pieces.extend(pieces),
            Record::LongSnapshot(header, hash) => {
                let manifest = Manifest { header: *header, pieces: std::mem::take(&mut self.pieces) };
                // Otherwise damage has taken a part, and the whole counts as lost.
                if manifest.statement().block == hash {
                    self.add(position, Record::Snapshot(manifest.into()));
                }
            }
        }
    }

    fn add_lost(&mut self, position: Position, lost: Vec<LedgerId>) {
        let was_lost = |ledger: &LedgerId| self.lost.as_ref().is_none_or(|before| before.contains(ledger));
        if !lost.iter().all(was_lost) {
            self.comeback = None;
        } else if self.comeback.is_none() {
            let mut back = self.acceptor.marks().filter(|(ledger, _)| was_lost(ledger) && !lost.contains(ledger));
            let first =
                back.find_map(|(ledger, _)| Some(Comeback::new(ledger, self.acceptor.votes(ledger).lock?.height)));
            let since = if self.lost.is_some() { self.lost_at } else { position };
            self.comeback = first.map(|first| (first, since..position));
        }
        (self.lost, self.lost_at) = (Some(lost), position);
    }

    /// There is none if a gap may hide a later loss.
    pub fn comeback(&self) -> Option<Comeback> {
        let (comeback, at) = self.comeback.clone().filter(|(_, at)| self.gaps.iter().all(|gap| gap.end <= at.start))?;
        let later = self.first_sets_at.iter().filter(|&(_, &position)| !at.is_empty() && position > at.end);
        Some(Comeback { opened_since: later.map(|(ledger, _)| *ledger).collect(), ..comeback })
    }

    /// Only a gap after the last votes can have held later ones.
    pub fn standing(&self, ledger: LedgerId) -> Standing {
        let has_latest_votes = self.gaps.iter().all(|gap| gap.end <= self.votes_at.min(self.lost_at));
        match &self.lost {
            Some(lost) if has_latest_votes && !lost.contains(&ledger) => Standing::Starting,
            _ => Standing::Lost,
        }
    }

    /// Whether no votes or polkas were logged since this log was restored from a backup.
    pub fn has_backups_polkas(&self) -> bool {
        self.votes_at < self.backup_end
    }

    pub fn highest_snapshot(&self) -> Height {
        self.manifests.keys().chain(self.certificates.keys()).copied().max().unwrap_or(0)
    }

    /// The snapshots that have a quorum, oldest first.
    pub fn certified(&self) -> impl DoubleEndedIterator<Item = (&Arc<Manifest>, &Quorum)> {
        let pairs = self.manifests.iter().filter_map(|(height, own)| Some((own, self.certificates.get(height)?)));
        pairs.filter(|(manifest, quorum)| manifest.statement() == quorum.statement)
    }

    /// The snapshots to start from, best first. The certified ones lead, since peers that fetch one need every block
    /// above it from this log. If there has never been one, they need every block from the origin, and none was dropped.
    pub fn bases(&self) -> impl Iterator<Item = &Arc<Manifest>> {
        let is_open = |height: &Height| !self.certificates.is_empty() && !self.certificates.contains_key(height);
        let uncertified = self.manifests.iter().rev().filter(move |(height, _)| is_open(height));
        self.certified().rev().map(|(manifest, _)| manifest).chain(uncertified.map(|(_, manifest)| manifest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn standing(records: Vec<Record>, gap: Range<Position>) -> Standing {
        let mut survey = Survey { gaps: vec![gap], ..Survey::default() };
        (10..).step_by(10).zip(records).for_each(|(position, record)| survey.add(position, record));
        survey.standing(0)
    }

    #[test]
    fn only_a_gap_that_may_hide_later_votes_costs_the_standing() {
        let voter = |lost: &[LedgerId]| Record::Voter {
            votes: Acceptor::default(),
            lost: lost.to_vec(),
            polkas: Vec::new(),
            authenticated: Vec::new(),
        };
        assert_eq!(standing(vec![Record::Born, voter(&[])], 15..20), Standing::Starting);
        assert_eq!(standing(vec![Record::Born, voter(&[])], 25..30), Standing::Lost);
        assert_eq!(standing(vec![Record::Born, voter(&[0])], 15..20), Standing::Lost);
        assert_eq!(standing(vec![], 0..0), Standing::Lost);
    }

    #[test]
    fn in_a_log_of_version_0_1_0_a_gap_may_hide_that_a_ledger_was_lost() {
        let log = || vec![Record::Lost(Vec::new()), Record::Votes(Acceptor::default())];
        assert_eq!(standing(log(), 5..10), Standing::Starting);
        assert_eq!(standing(log(), 15..20), Standing::Lost);
    }
}
