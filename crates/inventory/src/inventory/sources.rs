//! How a voter checks that an import's source is decided. Its own replica of the source mostly [knows](super::decisions), and
//! otherwise it verifies the import's signature.
//!
//! The weight that counts is that of the importing side's own set. But the source's other ledgers have signed in the same sum, so
//! a base chain needs their keys too. It takes those from this validator's replica of the source, and its state knows no partner.
//!
//! A faulty partner can show the validators different sets under one number, so that none can read another's sum. A validator
//! that has met an unreadable one *doubts* that source. Its own imports then enclose the partners' sets, which any voter can
//! check, a few cards at a time. None of this is state, and replicas needn't agree on it. See journal/star.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use chimera_types::{Committee, Hash, LedgerId, PartitionId, Quorum, Rejection, Scheme, Sets, Unproven};

use crate::inventory::decisions::Decisions;
use crate::local::import::Unchecked;

/// A waiting vote asks again at every turn, and each verdict costs a pairing.
const VERDICTS_KEPT: usize = 4_096;
/// Each new card of an enclosed set costs a pairing too. One look at a block checks so many, and the next goes on from there.
const CARDS_PER_LOOK: usize = 16;

#[derive(Default)]
struct Known {
    sets: BTreeMap<PartitionId, Arc<Sets>>,
    doubted: BTreeSet<PartitionId>,
    /// Each side's own set alone, with its decoded keys.
    own: BTreeMap<LedgerId, Arc<Committee>>,
    /// Whether a quorum's signature is right, by a digest.
    verdicts: BTreeMap<Hash, bool>,
}

/// Relayers and voters add to it while they only read the state.
#[derive(Default)]
pub struct Sources {
    known: Mutex<Known>,
    pub decisions: Decisions,
}

impl Sources {
    pub fn sharing(decisions: Decisions) -> Sources {
        Sources { known: Mutex::default(), decisions }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Takes the sets of this validator's replica of another partition, unless newer ones are here.
    pub fn learn(&self, sets: &Arc<Sets>) {
        let (known, source) = (&mut *self.known(), sets.partition());
        let last = |sets: &Sets, ledger| sets.has_begun(ledger).then(|| sets.latest(ledger).id);
        let is_news = |old: &Arc<Sets>| sets.ledgers().iter().any(|&ledger| last(sets, ledger) > last(old, ledger));
        if sets.ledgers().len() > 1 && known.sets.get(&source).is_none_or(is_news) {
            known.sets.insert(source, sets.clone());
        }
    }

    pub fn doubts(&self, source: PartitionId) -> bool {
        self.known().doubted.contains(&source)
    }

    /// For a voter.
    pub fn check_block<'a>(
        &self,
        scheme: Scheme,
        imports: impl Iterator<Item = &'a Unchecked>,
    ) -> Result<(), Unproven> {
        let mut cards = CARDS_PER_LOOK;
        imports.filter(|import| !self.decisions.has_block_of(import)).try_for_each(|import| {
            let known = &mut *self.known();
            known.check(scheme, import, &mut cards).inspect_err(|&unproven| {
                known.doubted.extend((unproven == Unproven::False && import.cites_partners()).then_some(import.source));
            })
        })
    }

    /// For a leader, or whoever would blame it. Anybody may have sent the import, so no card is checked, and no doubt raised.
    ///
    /// The proof itself must be right, for the voters whose replicas of the source lag.
    pub fn screen(&self, scheme: Scheme, import: &Unchecked) -> Result<(), Rejection> {
        let known = &mut *self.known();
        if let Some(sets) = known.sets.get(&import.source).filter(|_| known.doubted.contains(&import.source))
            && with_partners(sets, &import.quorum, import.set.id.ledger) != import.quorum
        {
            return Err(Rejection::Invalid);
        }
        if self.decisions.has_proof_of(import) {
            return Ok(());
        }
        known.check(scheme, import, &mut 0).map_err(|unproven| match unproven {
            Unproven::LacksKeys => Rejection::Early,
            Unproven::False => Rejection::Invalid,
        })
    }
}

/// The quorum with those sets enclosed that the partners of `ledger` could have shown others in another form.
pub fn with_partners(sets: &Sets, quorum: &Quorum, ledger: LedgerId) -> Quorum {
    let mut quorum = quorum.clone();
    sets.enclose(&mut quorum, |id| id.ledger != ledger);
    quorum
}

impl Known {
    fn check(&mut self, scheme: Scheme, import: &Unchecked, cards: &mut usize) -> Result<(), Unproven> {
        let Unchecked { source, domain, set, quorum } = import;
        let digest = Hash::of("chimera/4/import", &(source, domain, set.id, quorum));
        if !self.verdicts.contains_key(&digest) {
            let voters = self.voters(scheme, import, cards)?;
            let is_right =
                voters.quorate_in(quorum).contains(&set.id.ledger) && voters.has_signed(quorum, *domain, *source);
            if self.verdicts.len() >= VERDICTS_KEPT {
                self.verdicts.clear();
            }
            self.verdicts.insert(digest, is_right);
        }
        self.verdicts[&digest].then_some(()).ok_or(Unproven::False)
    }

    /// Those among whom the quorum's signers are places. Each key is proven to be its holder's, so none can cancel another.
    fn voters(&mut self, scheme: Scheme, import: &Unchecked, cards: &mut usize) -> Result<Arc<Committee>, Unproven> {
        let Unchecked { source, set: own, quorum, .. } = import;
        let committee = |sets| Arc::new(Committee::new(scheme, sets));
        if !import.cites_partners() {
            let cached = self.own.remove(&own.id.ledger).filter(|cached| Arc::ptr_eq(&cached.sets()[0], own));
            let alone = cached.unwrap_or_else(|| committee(vec![own.clone()]));
            return Ok(self.own.entry(own.id.ledger).or_insert(alone).clone());
        }
        let (sets, ballot) = (self.sets.get(source).ok_or(Unproven::LacksKeys)?, &quorum.statement.ballot);
        if !ballot.ledgers().eq(sets.ledgers().iter().copied()) {
            return Err(Unproven::False);
        }
        let voters = ballot.sets.iter().map(|&id| match (quorum.enclosed_set(id), sets.get(id)) {
            _ if id == own.id => Ok(own.clone()),
            (Some(set), known) if known.as_ref() != Some(set) => {
                sets.check_cards(set, cards).then(|| set.clone()).ok_or(Unproven::LacksKeys)
            }
            (_, Some(set)) => Ok(set),
            // Waiting won't bring back one that is forgotten.
            _ => Err(if sets.has_retired(id) { Unproven::False } else { Unproven::LacksKeys }),
        });
        let voters = voters.collect::<Result<Vec<_>, _>>()?;
        // The source's replica has decoded these keys already.
        let shared = sets.committee(&ballot.sets).ok().filter(|shared| shared.sets() == voters);
        Ok(shared.unwrap_or_else(|| committee(voters)))
    }
}
