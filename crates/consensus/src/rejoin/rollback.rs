//! Finds votes of this validator's key that its log doesn't have.

use std::sync::Arc;

use chimera_types::{Committee, Identity, Kind, LedgerId, Quorum, SetId, Statement, Vote};

use crate::Status;
use crate::context::Context;
use crate::penalties::Penalties;
use crate::safety::voter::Voter;

/// Something that a peer says this key has signed.
pub(crate) enum Claim<'a> {
    Vote(&'a Vote),
    Quorum(&'a Quorum),
}

impl<'a> Claim<'a> {
    pub fn all_in(status: &'a Status) -> impl Iterator<Item = Claim<'a>> {
        status.your_vote.iter().map(Claim::Vote).chain(status.quorums.iter().map(Claim::Quorum))
    }

    /// What was signed, if the log lacks that vote and the signature is real.
    pub fn prove(
        self,
        cx: &Context,
        voter: &Voter,
        penalties: &mut Penalties,
        from: Identity,
    ) -> Option<&'a Statement> {
        match self {
            Claim::Vote(Vote { statement, .. }) | Claim::Quorum(Quorum { statement, .. })
                if cx.members.lines().is_foreign(from, statement) =>
            {
                None
            }
            Claim::Vote(vote) if !unlogged(cx, voter, &vote.statement).is_empty() => {
                penalties.check(cx, from, || is_signed(cx, vote).then_some(&vote.statement))
            }
            Claim::Quorum(quorum) if has_unlogged_vote(cx, voter, quorum) && cx.members.can_afford(quorum) => {
                penalties.check(cx, from, || cx.sets().verify(quorum).ok().map(|_| &quorum.statement))
            }
            _ => None,
        }
    }
}

/// Whether a quorum names this key, for a vote that the log lacks.
pub(crate) fn has_unlogged_vote(cx: &Context, voter: &Voter, quorum: &Quorum) -> bool {
    let has_own_key = |voters: Arc<Committee>| {
        // A partner's set can give this identity another vote key.
        voters.signers_of(quorum).any(|it| it.card.identity == cx.me && it.card.vote_key == cx.config.secret.vote_key())
    };
    !unlogged(cx, voter, &quorum.statement).is_empty() && cx.sets().signatories(quorum).is_ok_and(has_own_key)
}

pub(super) fn is_signed(cx: &Context, vote: &Vote) -> bool {
    vote.signed_by(&cx.config.secret.vote_key(), &cx.config.network, cx.config.partition)
}

/// Whether this validator is in a set, if it has that.
pub(super) fn is_member(cx: &Context, id: SetId) -> Option<bool> {
    cx.sets().get(id).map(|set| set.weight_of(&cx.me) > 0)
}

/// The ledgers for which a vote of this key on `statement` counts, or may.
pub(super) fn counted_for(cx: &Context, statement: &Statement) -> Vec<LedgerId> {
    let ids = statement.ballot.sets.iter().filter(|_| matches!(statement.kind, Kind::OneB | Kind::TwoA));
    let with = |membership| ids.clone().filter(move |&&id| is_member(cx, id) == membership).map(|id| id.ledger);
    let own = Vec::from_iter(with(Some(true)));
    // A set that the log doesn't have may be why this key voted.
    if own.is_empty() { with(None).collect() } else { own }
}

/// Those of them for which it would be later than the log, and than the last rejoin.
pub(super) fn unlogged(cx: &Context, voter: &Voter, statement: &Statement) -> Vec<LedgerId> {
    let is_later = |ledger: &LedgerId| cx.ledgers().contains(ledger) && voter.has_forgotten(*ledger, statement);
    let is_own = |&id: &SetId| is_member(cx, id) == Some(true);
    // Damage may have taken just the handover, and then the log has the vote under one of the ledgers.
    if !statement.ballot.sets.iter().any(is_own) && !statement.ballot.ledgers().all(|ledger| is_later(&ledger)) {
        return Vec::new();
    }
    counted_for(cx, statement).into_iter().filter(is_later).collect()
}

#[cfg(test)]
mod tests {
    use chimera_types::Hash;

    use super::*;
    use crate::Standing;
    use crate::rejoin::Finding;
    use crate::testing::{A, Modules, one_b, peer, quorum};

    #[test]
    fn only_a_real_quorum_with_this_keys_vote_shows_the_log_to_be_old_and_only_once() {
        let (Modules { cx, mut voter, mut penalties, mut rejoin, .. }, []) = Modules::with_blocks(0);
        let statement = Statement { kind: Kind::TwoA, ..one_b(5, Hash::ZERO) };
        let (real, others) = (quorum(statement.clone(), 0..8), quorum(statement.clone(), 1..8));
        let forged = Quorum { signature: others.signature, ..real.clone() };
        let mut proves = |voter: &Voter, q| Claim::Quorum(q).prove(&cx, voter, &mut penalties, peer(1)).is_some();
        assert_eq!([&others, &forged, &real].map(|quorum| proves(&voter, quorum)), [false, false, true]);
        assert_eq!(rejoin.standings.on_unlogged_vote(&cx, &mut voter, &statement), Finding::Rollback);
        assert!(rejoin.standing(A) == Standing::Lost && !proves(&voter, &real));
    }
}
