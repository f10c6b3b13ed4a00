//! What a replica does next, until it has caught up with a ledger and may vote for it.

use chimera_types::{Entry, LedgerId};

use crate::Standing;
use crate::acceptor::Chains;
use crate::durations::REJOIN_PATIENCE;
use crate::facts::Facts;
use crate::mempool::Mempool;
use crate::reader::Reader;

#[derive(Debug, PartialEq)]
pub(crate) enum Step {
    /// It may vote, or needn't, and a read will show when it has caught up.
    Read,
    /// The ledger has decided its marker, and for a lost log a window of blocks after it.
    Resume,
    /// The ledger can't move without it, and no witness shows a vote that its log lacks.
    TrustLog,
    /// It asks the witnesses, and offers its marker.
    Ask,
}

/// Whether this replica has caught up with a ledger since it started, and so may answer clients about it.
pub(crate) fn has_started(facts: Facts, reader: &Reader, ledger: LedgerId) -> bool {
    let (rejoin, fresh) = (facts.rejoin, reader.has_been_fresh(ledger));
    let started = match facts.cx.mine().contains(&ledger) {
        true => rejoin.is_ready(ledger) && (fresh || !rejoin.is_trusted(ledger)),
        false => fresh,
    };
    started
        && !facts.snapshots.has_diverged()
        && !facts.is_on_dropped_fork(ledger)
        && facts.chain.decided(ledger).0 >= rejoin.reached(ledger)
}

/// For a ledger that hasn't started. Peers are asked only if it is time for a `query`.
pub(crate) fn next_step(facts: Facts, reader: &Reader, ledger: LedgerId, query: bool) -> Option<Step> {
    let Facts { cx, chain, pacemaker, rejoin, .. } = facts;
    let (votes, set) = (cx.mine().contains(&ledger), cx.sets().latest(ledger));
    // A snapshot that only a partner has vouched for may be of another past, however high it is.
    let next_link = || chain.tree().get(&chain.decided(ledger).1)?.child_link_under(set.id);
    if !cx.sets().has_begun(ledger) {
        None
    } else if cx.mine().is_empty() && cx.config.partition.is_opened() {
        // A gateway may enter hundreds at once. The reader repeats its round, and slows down when validators are starved.
        (!reader.is_active(cx)).then_some(Step::Read)
    } else if !votes || rejoin.is_ready(ledger) {
        (query && (votes || cx.mine().is_empty() || reader.is_active(cx))).then_some(Step::Read)
    } else if stays_out(facts, ledger) {
        query.then_some(Step::Ask)
    } else if rejoin.resume_at(cx, ledger).is_some_and(|height| chain.decided(ledger).0 >= height) {
        Some(Step::Resume)
    } else if rejoin.standing(ledger) == Standing::Starting
        && rejoin.may_trust_log(set, cx.me, pacemaker.progressed_at(ledger), cx.now.monotonic)
        && facts.has_caught_up(ledger)
        && next_link().is_some()
    {
        Some(Step::TrustLog)
    } else {
        query.then_some(Step::Ask)
    }
}

/// One that has left the epoch can't vote in it anyway, and the blocks of its marker would outdate a recovery's plan.
fn stays_out(facts: Facts, ledger: LedgerId) -> bool {
    facts.rejoin.stays_out || facts.voter.record().has_left(ledger, facts.cx.sets().latest(ledger).id.epoch)
}

pub(crate) fn marker_to_offer(facts: Facts, mempool: &Mempool, ledger: LedgerId) -> Option<Entry> {
    let (rejoin, now) = (facts.rejoin, facts.cx.now.monotonic);
    // A leader that takes over after the marker may not know to pad, and is asked again.
    let padding =
        rejoin.marked_at.contains_key(&ledger) && now < facts.pacemaker.progressed_at(ledger) + REJOIN_PATIENCE / 3;
    let offered = rejoin.markers.get(&ledger).is_some_and(|marker| mempool.contains(marker));
    // Only a quorum of others could decide it. When a whole set starts together, nobody needs one.
    let early = rejoin.standing(ledger) == Standing::Starting
        && rejoin.is_early(now)
        && !rejoin.can_do_without(facts.cx.sets().latest(ledger), facts.cx.me);
    // An intact log is trusted as soon as a restricted ledger rests, so restarts leave the last room to lost ones.
    let spares = rejoin.standing(ledger) == Standing::Starting && facts.is_restricted(ledger);
    // A leader that ordered a repeat and still stops short counts from an earlier one, which this replica has never seen decided.
    let needs_more = rejoin.standing(ledger) == Standing::Lost && rejoin.marked_twice.contains(&ledger);
    let marker = || if needs_more { rejoin.filler(facts.cx, ledger) } else { rejoin.marker(ledger) };
    (!(padding || early || spares || offered || stays_out(facts, ledger)) && facts.has_caught_up(ledger)).then(marker)
}
