//! Assembles a term's timeout certificate from one quorum of timeout votes for each ledger.
//!
//! A validator that votes for a term has voted for those before it too. So a ledger's quorum for a later term stands for
//! the earlier ones, and only each ledger's highest is kept.

use std::collections::BTreeMap;

use chimera_types::{Ballot, LedgerId, Quorum};

use crate::context::Context;

/// How many terms and rounds beyond the latest handover an older set's quorum may lead.
const RETIRED_VIEWS_MAX: u32 = 16;
/// The same for the set that made it, which may have gone on for days while a faulty validator hid the decision.
const OUTGOING_VIEWS_MAX: u32 = 1 << 20;

/// A set that has retired may have lost its keys, so it can't send a ledger far. It can't be ignored either: those
/// who followed its certificate in time would wait for the rest for ever.
pub(super) fn is_credible(cx: &Context, ballot: &Ballot, ledger: LedgerId) -> bool {
    let Some(((epoch, term, round), handover)) = ballot.rank(ledger).zip(cx.sets().last_handover(ledger)) else {
        return true;
    };
    let last = &handover.decision.statement.ballot;
    let views_max = match handover.set.id.epoch.saturating_sub(epoch) {
        0 => return true,
        1 => OUTGOING_VIEWS_MAX,
        _ => RETIRED_VIEWS_MAX,
    };
    term <= last.term.saturating_add(views_max) && round <= last.round.saturating_add(views_max)
}

#[derive(Default)]
pub(super) struct TermQuorums(BTreeMap<LedgerId, Quorum>);

impl TermQuorums {
    fn get(&self, cx: &Context, ledger: LedgerId) -> Option<&Quorum> {
        self.0.get(&ledger).filter(|quorum| is_credible(cx, &quorum.statement.ballot, ledger))
    }

    /// Whether a quorum for this ballot, of one ledger, would be the highest.
    pub fn is_news(&self, cx: &Context, ballot: &Ballot) -> bool {
        let ledger = ballot.sets[0].ledger;
        is_credible(cx, ballot, ledger)
            && self.get(cx, ledger).is_none_or(|kept| kept.statement.ballot.term < ballot.term)
    }

    pub fn insert(&mut self, cx: &Context, quorum: Quorum) {
        if self.is_news(cx, &quorum.statement.ballot) {
            self.0.insert(quorum.statement.ballot.sets[0].ledger, quorum);
        }
    }

    /// The highest term that any ledger has voted for.
    pub fn highest(&self, cx: &Context) -> u32 {
        self.0.keys().filter_map(|&ledger| self.get(cx, ledger)).map(|it| it.statement.ballot.term).max().unwrap_or(0)
    }

    /// The highest term that each of these ledgers has voted for, with the proof.
    pub fn certificate(&self, cx: &Context, ledgers: &[LedgerId]) -> Option<(u32, Vec<Quorum>)> {
        let quorums: Vec<_> = ledgers.iter().map(|&ledger| self.get(cx, ledger).cloned()).collect::<Option<_>>()?;
        Some((quorums.iter().map(|quorum| quorum.statement.ballot.term).min()?, quorums))
    }
}
