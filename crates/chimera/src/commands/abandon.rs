//! `chimera directory abandon`: a ledger takes back its approval of a proposal that can never be installed.
//!
//! Until then it opens no partition of the same ledgers, since a key could book in both. Its own chain can't tell an abandoned
//! proposal from one that is about to be installed, so the other ledgers' validators are asked.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chimera_node::roll::{Response, call_from_outside};
use chimera_ops::{Approval, Approve, Operation, Proposal};
use chimera_types::{Addition, Network, ValidatorSet};

use super::output::{EXIT_REFUSED, show};
use super::target::Operator;

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);

pub async fn run(proposal: &Proposal, force: bool, by: &Operator) -> Result<ExitCode> {
    let ((connection, ledger, key), addition) = (by.connect().await?, &*proposal.addition);
    let (network, status) = (&connection.network, connection.status().await?);
    ensure!(
        addition.previous == network.head(),
        "the proposal doesn't follow the last addition that is installed here"
    );
    let own = status.ledgers.iter().find(|own| own.name == ledger).context("the gateway doesn't follow that ledger")?;
    let said = own.testimony.as_ref().context("no quorum of the ledger has said what it has approved")?;
    if said.approved.as_ref().is_none_or(|last| last.addition != addition.hash()) {
        eprintln!("{ledger} has no approval of this proposal to take back.");
        return Ok(ExitCode::SUCCESS);
    }
    let (_, missing) = proposal.check(network).map_err(anyhow::Error::msg)?;
    let mut is_dead = force;
    for other in missing.iter().filter_map(|name| network.ledger_named(name)) {
        let known = connection.sets_with(other, &status).await?;
        let set = known.as_ref().map_or(&addition.sets[usize::from(other)], |known| known.latest(other));
        is_dead = is_dead || has_let_it_pass(network, set, addition)?;
    }
    if !is_dead {
        eprintln!(
            "Refused: the proposal may yet be installed. A ledger that hasn't approved it must change its validators first."
        );
        return Ok(EXIT_REFUSED.into());
    }
    let (Addition { previous, partition, .. }, set) = (addition.clone(), own.set.hash());
    let approval =
        Approval { addition: Approval::NOTHING, previous, partition, set, partners: Vec::new(), replace: true };
    let outcome = connection.send(Operation::Approve(Approve { key, ledger, approval })).await?;
    show(&outcome, by.target.json)
}

/// A ledger approves only while it has the set that the proposal names.
fn has_let_it_pass(network: &Network, set: &ValidatorSet, addition: &Addition) -> Result<bool> {
    let (ledger, cards) = (set.id.ledger, Vec::from_iter(set.validators.iter().map(|validator| &validator.card)));
    let named = addition.sets[usize::from(ledger)].id;
    let says_so = |Response { presence, particulars, .. }: &Response| {
        let last = particulars.iter().find(|said| said.ledger == ledger).map(|said| &said.approved);
        presence.seat(ledger).is_some_and(|seat| seat.set > named && seat.votes)
            && last.is_some_and(|last| last.as_ref().is_none_or(|last| last.partition < addition.partition))
    };
    let answers = call_from_outside(network, network.base_chain(ledger), &cards, None, ANSWER_WAIT_MAX)?;
    Ok(set.has_correct_among(answers.iter().filter(|(_, answer)| says_so(answer)).map(|(validator, _)| *validator)))
}
