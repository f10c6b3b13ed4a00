//! An opened partition knows only the accounts that have used it. Any other has no units there, and the standing that its
//! ledger's base chain shows.

use chimera_ops::{AccountStanding, Outcome, Token};
use chimera_types::Network;

use super::{Progress, Read};
use crate::reply::Answer;

impl Read {
    /// Goes on at the base chain, if it reads an account. `origin` says which state of its own partition lacks that.
    pub(super) fn ask_base_chain(&mut self, origin: impl FnOnce() -> Outcome) -> Option<Progress> {
        let (read, Read { consistency, assurance, .. }) = (*self.on_base_chain.take()?, &*self);
        let read = Read { origin: Some(origin().into()), consistency: *consistency, assurance: *assurance, ..read };
        Some(Progress::Forward(read.home, read))
    }

    /// Makes the base chain's answer that of the partition which was asked.
    pub(super) fn return_to_origin(&mut self, answer: &mut Answer, network: &Network) {
        if let (Some(origin), Answer::Ready(outcome)) = (self.origin.take(), answer)
            && let Some(AccountStanding { units, .. }) = &mut outcome.account
        {
            (*units, outcome.height) = (0, origin.height);
            let places = origin.token.iter().chain(&outcome.token).flat_map(|token| token.claimed_places(network));
            outcome.token = Some(Token::new(network, places));
        }
    }
}
