//! Lets a validator believe a polka without a pairing.
//!
//! With its 1b, a voter sends each aggregator a MAC for every validator of that aggregator's region. The aggregator adds
//! up each recipient's MACs as it adds up the signatures. A right sum shows the recipient that all those voters did vote,
//! so the polka is real and a 2a is safe. It doesn't show that the aggregate signature is good, which matters only when
//! the polka must be shown to a new leader, and is checked then.
//!
//! The 2a votes on a base chain's urgent block have MACs too. Their sum spares a validator the check of that block's imports
//! elsewhere. Its own replica decides nothing on it, since a verdict must rest on a decision that can be proved.

use chimera_types::{Identity, Kind, Mac, MacKeys, Quorum, Statement};

use crate::Message;
use crate::acceptor::Chains;
use crate::aggregator::Aggregator;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::pacemaker::Pacemaker;
use crate::placement::Placement;
use crate::safety::certs::Authenticated;
use crate::safety::chain::Chain;
use crate::safety::tree::Node;

fn keys<'a>(cx: &Context, placement: &'a Placement) -> &'a [Option<MacKeys>] {
    let keys = |peer: Identity| MacKeys::new(cx.config.network.scheme(), &cx.config.secret, &peer);
    placement.mac_keys.get_or_init(|| placement.members().map(keys).collect())
}

/// Whether the votes on a statement have MACs.
pub(crate) fn go_with(cx: &Context, chain: &Chain, statement: &Statement) -> bool {
    let is_for_carriers = || chain.tree().get(&statement.block).is_some_and(Node::only_carriers_need_decision);
    statement.kind == Kind::OneB || (statement.kind == Kind::TwoA && cx.is_base_chain() && is_for_carriers())
}

/// This validator's MACs on such a vote, for the members of an aggregator's region in their order.
pub(crate) fn make(cx: &Context, aggregator: &Identity, statement: &Statement) -> Vec<Mac> {
    let placement = cx.members.placement_of(&statement.ballot.sets);
    let Some((placement, rank)) = placement.and_then(|p| Some((p, p.region_of(aggregator)?))) else {
        return Vec::new();
    };
    let (keys, digest) = (keys(cx, placement), statement.digest(&cx.config.network, cx.config.partition));
    let mac = |&seat: &usize| keys[seat].as_ref().map_or(Mac::default(), |keys| keys.make(&digest));
    placement.regions[rank].seats.iter().map(mac).collect()
}

/// How many a vote for this aggregator must have.
pub(crate) fn expected(cx: &Context, statement: &Statement) -> Option<usize> {
    let placement = cx.members.placement_of(&statement.ballot.sets)?;
    Some(placement.regions[placement.region_of(&cx.me)?].members.len())
}

/// Sends a quorum to each of `to` that this aggregator has MACs for, and leaves the others in `to`.
pub(crate) fn send(cx: &Context, outbox: &mut Outbox, sums: &mut Aggregator, polka: &Quorum, to: &mut Vec<Identity>) {
    let Some(placement) = cx.members.placement_of(&polka.statement.ballot.sets) else { return };
    let Some((rank, macs)) = placement.region_of(&cx.me).zip(sums.macs(polka)) else { return };
    for (member, mac) in placement.regions[rank].members.iter().zip(macs) {
        if let Some(place) = to.iter().position(|peer| peer == member) {
            outbox.send([to.swap_remove(place)], Message::AuthenticatedPolka { polka: polka.clone(), mac });
        }
    }
}

/// `None` if the quorum must be verified after all.
pub(crate) fn check(
    cx: &Context,
    chain: &Chain,
    pacemaker: &Pacemaker,
    polka: &Quorum,
    mac: Mac,
) -> Option<Authenticated> {
    let statement = Some(&polka.statement).filter(|s| go_with(cx, chain, s) && suffice(cx, chain, pacemaker, s))?;
    (statement.kind == Kind::OneB || !cx.serves_captain).then_some(())?;
    Authenticated::check(cx.sets(), keys(cx, cx.members.placement(&statement.ballot)), polka, &[mac])
}

/// MACs serve only for ordinary blocks, and only once a quorum of the same ballot was verified. So every lock has a
/// provable polka of its own rank below it, which buries all older locks.
pub(crate) fn suffice(cx: &Context, chain: &Chain, pacemaker: &Pacemaker, statement: &Statement) -> bool {
    let Statement { kind, ballot, height, block } = statement;
    let ordinary = chain.tree().get(block).is_some_and(|node| {
        node.height() == *height
            && node.draft().sets() == ballot.sets
            && !node.draft().is_merge()
            && node.next_sets.is_empty()
    });
    let proven = |ledger| chain.polka(ledger).is_some_and(|best| Some(best.rank) == ballot.rank(ledger));
    matches!(kind, Kind::OneB | Kind::TwoA)
        && ordinary
        && pacemaker.is_current(cx, ballot)
        && ballot.ledgers().all(proven)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Modules, context, one_b, quorum, verified};

    #[test]
    fn every_voters_mac_stands_for_a_pairing_once_the_ballot_has_a_verified_polka() {
        let (mut modules, [first, second]) = Modules::with_blocks(0);
        let (polka, me) = (quorum(one_b(2, second), 0..8), modules.cx.me);
        let place = modules.cx.members.everyone().regions[0].members.iter().position(|member| *member == me).unwrap();
        let mac_of = |voter| make(&context(voter), &me, &polka.statement)[place];
        let sum = |voters: u8| (0..voters).map(mac_of).fold(Mac::default(), |sum, mac| sum ^ mac);
        let passes = |m: &Modules, voters| check(&m.cx, &m.chain, &m.pacemaker, &polka, sum(voters)).is_some();
        assert!(!passes(&modules, 8));
        modules.chain.raise(&verified(one_b(1, first), 0..8));
        assert!(passes(&modules, 8) && !passes(&modules, 7));
    }
}
