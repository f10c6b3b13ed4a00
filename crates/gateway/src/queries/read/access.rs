//! What a read is told if the ledgers don't accept the key that it needs.
//!
//! Validators send a gateway a party's records only while they accept its key for that party, and nothing at all once they
//! accept none of its keys. Its replica then stands still, and no barrier is ever confirmed, so a read must wait for neither.

use chimera_ops::{Author, Consistency, Operation};

use super::{Progress, Read, Subject};
use crate::errors;
use crate::reply::Answer;
use crate::shared::Claim;
use crate::troubles::shut_out;
use crate::view::ReadView;

impl Read {
    /// The end of a read at a gateway that is [shut out](ReadView::is_shut_out).
    pub fn exclusion(&self, view: ReadView) -> Option<Progress> {
        if !view.is_shut_out {
            return None;
        }
        let refusal = Answer::error(None, errors::records_not_shown());
        match self.owner(view) {
            Some(Author::Account(_)) if view.refuses_account() => Some(Progress::Unadmitted(Claim::OwnKey, refusal)),
            Some(Author::Operator(ledger)) if view.has_dropped_operator(ledger) => Some(Progress::Answer(refusal)),
            // A `latest` one is right whenever a quorum confirms it, whatever a partner says of this gateway.
            _ => (self.consistency == Consistency::Local)
                .then(|| Progress::Answer(Answer::error(None, shut_out(view.shared, view.partition)))),
        }
    }

    pub(super) fn without_records_of(&self, owner: &Author, view: ReadView) -> Progress {
        let (app, operator) = (view.replica.app(), owner.operator());
        let (error, claim) = match view.shared.authority.signers.get(&operator) {
            // It is about to start afresh, and fetch those that it has missed.
            Some((_, secret)) if app.may_sign(owner, &secret.identity()) => (errors::behind(), None),
            Some(_) if operator.is_some_and(|ledger| !app.knows_operators_of(ledger)) => (errors::not_joined(), None),
            Some(_) if operator.is_none() => (errors::records_not_shown(), Some(Claim::OwnKey)),
            _ => (errors::records_not_shown(), None),
        };
        self.conclude(Answer::error(None, error), claim)
    }

    /// Whether an account may have booked in this opened partition under other keys than this gateway's. Only the base chains
    /// can tell that it hasn't.
    pub(super) fn may_be_veiled(owner: &Author, view: ReadView) -> bool {
        let (shared, base) = (view.shared, |&ledger: &_| view.network.base_chain(ledger));
        let can_tell = |base| shared.runs(base) && !shared.health.is_turned_away_from(base);
        view.replica.app().is_unsure_of(owner) && !shared.sides.strangers(view.partition).iter().map(base).any(can_tell)
    }

    /// `lacking` is what the answer says isn't admitted.
    pub(super) fn conclude(&self, answer: Answer, lacking: Option<Claim>) -> Progress {
        match lacking.filter(|_| self.consistency == Consistency::Latest) {
            Some(claim) => Progress::Unadmitted(claim, answer),
            None => Progress::Answer(answer),
        }
    }

    /// The account that it reads, if it reads one.
    pub(super) fn account_claim(&self, view: ReadView) -> Option<Claim> {
        let Operation::ReadAccount(read) = self.op()? else { return None };
        let name = read.account.as_ref().or(view.shared.authority.account.as_ref())?;
        Some(Claim::Account(name.clone()))
    }

    /// Whose records it reads, if anybody's.
    pub(super) fn owner(&self, view: ReadView) -> Option<Author> {
        let account = || view.shared.authority.account.clone().map(Author::Account);
        let op = match &self.subject {
            Subject::Other(op) => op,
            Subject::Probe(_) if view.ledgers().len() == 1 || self.side.is_none() => return account(),
            _ => return None,
        };
        match (op.operator_role(), &**op) {
            (Some(name), _) => view.network.ledger_named(name).map(Author::Operator),
            (None, Operation::Feed(_) | Operation::ReadBooking(_) | Operation::ReadAccount(_)) => account(),
            _ => None,
        }
    }
}
