//! The parts of the status that tell whether old keys are still needed.

use chimera_node::particulars::{Approved, Particulars};
use chimera_types::{Epoch, LedgerId, Network, PartitionId, SetId, Validator, ValidatorSet};

use crate::router::Report;
use crate::status::{ApprovedAddition, Testimony};

fn said<'a>(report: &'a Report, set: &ValidatorSet, validator: &Validator) -> Option<&'a Particulars> {
    report.particulars.get(&(set.id.ledger, validator.card.identity))
}

/// An added shared partition waits for each company to install it, which says nothing about a ledger's health. A
/// marketplace is shown none of its blocks until every ledger has admitted it there, so the validators' word counts too.
/// So does a handover, since the newcomers may have no block yet.
pub(super) fn has_begun(network: &Network, (id, report): (PartitionId, &Report), ledger: LedgerId) -> bool {
    let sides = &report.status.ledgers;
    network.began_with(id)
        || sides.len() == 1
        || sides.iter().any(|side| side.set.ledger == ledger && side.decided > 0)
        || report.sets.first(ledger).id < report.sets.latest(ledger).id
        || report.particulars.values().any(|said| said.ledger == ledger && said.has_begun)
}

/// How many sides a `base` chain has that this node can't follow, or has yet to hear of.
pub(super) fn hidden_sides(base: &Report, set: &ValidatorSet) -> Option<u32> {
    let told = || base.particulars.iter().map(|(&(_, validator), said)| (validator, said.side_count));
    let own = base.side_count?;
    let is_vouched = |&count: &u32| set.has_correct_among(told().filter(|one| one.1 >= count).map(|one| one.0));
    let count = told().map(|one| one.1).filter(|&count| count > own).filter(is_vouched).max().unwrap_or(own);
    Some(count.saturating_sub(base.sides.len() as u32))
}

/// What a quorum of those who vote has said, on the `base` chain and in all the ledger's `partitions`.
pub(super) fn testimony(
    network: &Network,
    set: &ValidatorSet,
    (base, partitions): (&Report, &[&Report]),
    votes: impl Fn(&Validator) -> bool,
) -> Option<Testimony> {
    let approval = |v: &Validator| said(base, set, v).filter(|_| votes(v)).map(|said| &said.approved);
    let mut approvals: Vec<_> = set.validators.iter().filter_map(approval).collect();
    approvals.dedup();
    let approved = approvals.into_iter().find(|&one| set.is_quorum(|v| approval(v) == Some(one)))?;
    let has_all = |v: &Validator| {
        votes(v) && partitions.iter().all(|report| said(report, set, v).is_some_and(|said| said.has_all_handovers))
    };
    let lacking = set.validators.iter().filter(|v| !has_all(v)).map(|v| v.card.name.clone());
    let pending = |Approved { partition, addition, sets }: Approved| {
        let known = sets.iter().filter_map(|id| Some((network.find_ledger(id.ledger)?, id.epoch)));
        ApprovedAddition { partition, addition, epochs: known.map(|(of, epoch)| (of.name.clone(), epoch)).collect() }
    };
    Some(Testimony {
        has_handovers: set.is_quorum(has_all),
        lacking_handovers: lacking.collect(),
        approved: approved.clone().filter(|last| last.partition >= network.partitions().end).map(pending),
    })
}

/// Whether a quorum says that the partition has recorded `set` at the end of each of its channels.
pub(super) fn has_recorded(report: &Report, set: &ValidatorSet) -> bool {
    let is_current = |said: &Particulars| said.oldest_trusted.is_some_and(|oldest| oldest >= set.id.epoch);
    set.is_quorum(|validator| said(report, set, validator).is_some_and(is_current))
}

/// The last set that a ledger's partners in a partition are known to have, if too few of its members remain to lead them to
/// `present`. The partners may have replaced their own validators too, and then neither side could find the other.
pub(super) fn last_shared_epoch(
    report: &Report,
    present: &ValidatorSet,
    votes: impl Fn(&Validator) -> bool,
) -> Option<Epoch> {
    let (sets, ledger) = (&report.sets, present.id.ledger);
    // Every partner has decided the blocks up to the committed one.
    let is_shared = |epoch| {
        let handover = sets.handover(SetId { ledger, epoch });
        handover.map(|handover| handover.header.draft.height <= report.status.committed)
    };
    let (mut shared, mut unshared) = (sets.first(ledger).id.epoch, sets.latest(ledger).id.epoch);
    // A member that hasn't opened its side may never do so. It is brought the base chain's handovers, like any partner.
    let has_partners = sets.ledgers().len() > 1 && sets.ledgers().iter().all(|&member| sets.has_begun(member));
    if !has_partners || shared >= unshared || is_shared(unshared) == Some(true) {
        return None;
    }
    while shared + 1 < unshared {
        let middle = shared.midpoint(unshared);
        // A handover that this node no longer keeps is older than its snapshot, which is of a committed block.
        if is_shared(middle).unwrap_or(true) { shared = middle } else { unshared = middle }
    }
    let known = sets.get(SetId { ledger, epoch: shared });
    let remains =
        |v: &Validator| votes(v) && known.iter().flat_map(|set| &set.validators).any(|old| old.card == v.card);
    // With more than a third, one of them is correct.
    (3 * present.weight_if(remains) <= present.weight_if(|_| true)).then_some(shared)
}
