//! Judges a history, the record of what clients sent and got back, against Chimera's promises.
//!
//! This crate knows only the public JSON interface. It shares no types and no logic with the code that it judges.
//!
//! Every final answer names its place in a partition, so no search for an order is needed. The checker verifies that
//! the claimed order respects real time, and then replays it. What the history doesn't reveal stays unknown in the
//! replay: the report lists what could not be judged, and never calls it a violation.

mod amending;
mod bookings;
mod changing;
mod command;
mod control;
mod expiry;
mod extending;
mod feed;
mod history;
mod json;
mod keeping;
mod keys;
mod late_replacements;
mod legs;
mod name;
mod order;
mod partial;
mod partners;
mod placement;
mod pool_state;
mod refusals;
mod report;
mod revocations;
mod rulebook;
mod rules;
mod sequels;
mod sharing;
mod side;
mod standing;
mod stays;
mod stock;

pub use command::{Args, run};
pub use history::History;
pub use report::{Promise, Report, Violation};
pub use stock::{Inventory, Scope};

/// Judges `history`, which began with `inventory` in stock and unsold.
pub fn check(history: &History, inventory: &Inventory, scope: Scope) -> Report {
    let mut report = Report::new(history);
    let mut writes = keys::merge_attempts(history, &mut report);
    changing::mark(history, &mut writes);
    partial::mark(&mut writes, &mut report);
    amending::mark(&mut writes);
    revocations::mark(&mut writes);
    amending::end_replacements(&mut writes);
    keeping::mark(&mut writes);
    extending::mark(&mut writes);
    expiry::mark_overdue(history, &mut writes);
    let origins = stock::Origins::new(&writes, inventory, scope, &mut report);
    late_replacements::mark(&mut writes, &origins, &mut report);
    let rules = rulebook::Rulebook::new(&writes, &origins);
    control::check(&writes, &rules, &mut report);
    keeping::check(&writes, &rules, &mut report);
    amending::check(&writes, &mut report);
    extending::check(&writes, &rules, &mut report);
    let mut glimpses = expiry::glimpses(history, &writes);
    let expiries = feed::check(history, &writes, &origins, &glimpses, &mut report);
    glimpses.extend(&expiries);
    expiry::check(&writes, &glimpses, &mut report);
    expiry::check_replacements(&writes, &rules, &mut report);
    let fates = bookings::follow(history, &writes, &expiries, &mut report);
    changing::check(history, &writes, &fates, &rules, &mut report);
    refusals::check(&writes, &mut report);
    control::check_across_partitions(&writes, &fates, &origins, &rules, &mut report);
    report.absorb(sharing::check(history, &writes, &fates, &origins, &rules));
    sequels::check(history, &writes, &fates, &mut report);
    partners::check(&writes, &mut report);
    standing::check(&writes, &fates, &mut report);
    standing::check_reads(history, &writes, &fates, &mut report);
    let (replays, (holds, placements)) = rayon::join(
        || side::replay_all(history, &writes, &fates, &origins),
        || rayon::join(|| legs::check_holds(&writes), || placement::held_in_one_partition(&writes, &fates)),
    );
    report.absorb(holds);
    report.absorb(placements);
    placement::end_together(&writes, &replays, &mut report);
    placement::start_in_one_partition(&replays, &mut report);
    let mut sightings = fates.sightings;
    for replay in replays {
        sightings.extend(replay.sightings);
        report.absorb(replay.report);
    }
    order::check(history, &writes, &sightings, &mut report);
    report
}
