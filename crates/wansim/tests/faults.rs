//! Bounds on the longest wait and on the views, in ms of the simulated clock. `README.md` has the figures.

use chimera_wansim::{Fault, Hardware, Report, Scenario, Transport, Validators, run};

fn brief() -> Scenario {
    Scenario { seconds: 4, ..Scenario::default() }
}

/// The waits from 3 s after the fault on must be `settled` again.
#[track_caller]
fn holds(scenario: Scenario, fault: Fault, terms: usize, longest: u64, settled: u64) {
    is_within(&run(&scenario, fault), terms, longest, settled);
}

#[track_caller]
fn is_within(report: &Report, terms: usize, longest: u64, settled: u64) {
    let within = report.terms <= terms && report.longest <= longest && report.p99_settled <= settled;
    assert!(within && report.unfinished == 0 && report.solo_rounds == 0, "\n{}\n{report}", Report::HEADINGS);
}

#[test]
fn losing_nearly_a_third_of_the_machines_costs_a_repair_and_no_view() {
    holds(brief(), Fault::CutThird, 0, 1_000, 460);
}

#[test]
fn so_does_losing_a_third_of_equal_validators_when_messages_overtake_each_other() {
    let (validators, transport) = (Validators::TesseraFlat, Transport::Datagrams);
    let report =
        run(&Scenario { validators, transport, loss_per_mille: 10, seed: 1, ..brief() }, Fault::CutRandomValidators);
    // Who is cut off depends on every packet before. A term is allowed only if a leader is among them.
    is_within(&report, report.leaders_hit.min(1) + report.terms_passed_over.min(1), 1_500, 500);
}

#[test]
fn a_silent_leader_costs_one_term() {
    holds(brief(), Fault::SilentLeader, 1, 750, 350);
}

#[test]
fn so_does_its_whole_region() {
    holds(brief(), Fault::CutRegion, 1, 850, 450);
}

#[test]
fn so_does_the_leader_with_nearly_a_third() {
    holds(Scenario { seed: 3, ..brief() }, Fault::CutLeaderAndMore, 1, 1_500, 460);
}

#[test]
fn a_leader_that_is_stopped_hands_off() {
    holds(brief(), Fault::StopLeader, 1, 500, 350);
}

#[test]
fn a_leader_that_cannot_hear_hands_off() {
    holds(brief(), Fault::LeaderDeaf, 1, 850, 350);
}

#[test]
fn a_gateway_that_loses_only_the_leader_goes_through_its_successor() {
    holds(brief(), Fault::GatewayLink, 0, 600, 350);
}

#[test]
fn a_surge_on_noisy_machines_deposes_nobody() {
    holds(Scenario { noisy: true, rate: 60_000, ..brief() }, Fault::Surge, 0, 700, 400);
}

#[test]
fn an_aggregator_on_a_slow_machine_is_replaced() {
    let scenario = Scenario { noisy: true, seconds: 5, settle_seconds: 4, ..Scenario::default() };
    holds(scenario, Fault::AggregatorQuarterSpeed, 0, 550, 345);
}

#[test]
fn disks_that_hang_together_depose_nobody_and_starved_threads_few() {
    let (validators, hardware) = (Validators::Small, Hardware::OneHost);
    let starved = Scenario { validators, hardware, rate: 1_000, seconds: 30, stall_ms: 2_000, ..Scenario::default() };
    holds(Scenario { together: true, disks: true, ..starved.clone() }, Fault::None, 0, 2_500, 2_500);
    holds(starved, Fault::None, 4, 6_000, 6_000);
}

/// Heartbeats, probes and statuses at their usual rates would take a leader's thread several times over.
#[test]
fn validators_with_a_fiftieth_of_their_speed_settle_on_a_leader_and_commit_everything() {
    holds(
        Scenario { slowness: 50, rate: 20, seconds: 40, settle_seconds: 20, ..brief() },
        Fault::Starve,
        6,
        20_000,
        8_000,
    );
}

/// Air has a quorum without them, so they rejoin it by a marker, and until then hotel can't vote in a joint ballot.
#[test]
fn bundles_resume_soon_after_two_of_four_shared_validators_restart() {
    let scenario = Scenario { validators: Validators::Small, partition: "air+hotel".into(), rate: 1_000, ..brief() };
    let report = run(&scenario, Fault::RestartThird);
    assert!(report.terms == 1 && report.gap <= 3_500 && report.unfinished == 0, "\n{}\n{report}", Report::HEADINGS);
}

/// More is offered than the links can carry in the time, so the backlog stays. It must not cost a view or stop the blocks.
#[test]
fn an_import_over_narrow_links_deposes_nobody() {
    let report = run(&Scenario { mbit: 200, ..brief() }, Fault::Bulk);
    assert!(report.terms == 0 && report.solo_rounds == 0 && report.gap <= 1_000, "\n{}\n{report}", Report::HEADINGS);
}

#[test]
fn imports_over_narrow_links_cost_no_timeout_vote() {
    let report = run(&Scenario { mbit: 200, rate: 5_000, transport: Transport::Datagrams, ..brief() }, Fault::Import);
    assert!(report.timeouts == 0 && report.unfinished == 0, "\n{}\n{report}", Report::HEADINGS);
}

#[test]
fn a_partner_that_goes_dark_three_times_delays_own_business_no_more_each_time() {
    let scenario = Scenario { rate: 500, seconds: 20, transport: Transport::Datagrams, ..Scenario::default() };
    let report = run(&scenario, Fault::DarkPartner);
    assert!(report.alone <= 2_300 && report.resumed <= 1_500, "\n{}\n{report}", Report::HEADINGS);
}

/// The links carry about 31,000 bookings a second. Without admission, bookings wait for longer than the sale lasts.
#[test]
fn ten_times_what_validators_can_order_leaves_them_at_work_and_bookings_prompt() {
    let scenario =
        Scenario { validators: Validators::Small, mbit: 100, seconds: 9, settle_seconds: 8, times: 25, ..brief() };
    let [open, gated] = [false, true].map(|admission| run(&Scenario { admission, ..scenario.clone() }, Fault::Sale));
    let is_prompt = gated.p99 < 1_000 && gated.p99_settled < 400 && gated.unfinished == 0;
    let is_at_work = gated.committed_per_s * 10 >= open.committed_per_s * 9 && gated.terms == 0;
    assert!(is_prompt && is_at_work && open.p99 > 4_000, "\n{}\n{open}\n{gated}", Report::HEADINGS);
}

/// On one core they commit only about twice a second.
#[test]
fn validators_that_are_short_of_cpu_keep_bookings_prompt_too() {
    let (validators, hardware, transport) = (Validators::Small, Hardware::OneHost, Transport::Datagrams);
    let sale = Scenario { rate: 10_000, times: 30, admission: true, seconds: 13, settle_seconds: 12, ..brief() };
    let report = run(&Scenario { validators, hardware, transport, cores: Some(1), ..sale }, Fault::Sale);
    let is_prompt = report.p99 < 1_000 && report.p99_settled < 400 && report.unfinished == 0;
    assert!(is_prompt && report.terms == 0, "\n{}\n{report}", Report::HEADINGS);
}

/// The flood's first seconds count too.
#[test]
fn a_flood_raises_another_accounts_p99_by_at_most_21_percent() {
    let scenario = Scenario { transport: Transport::Datagrams, ..brief() };
    let [calm, flooded] = [Fault::None, Fault::FloodOfWork].map(|fault| run(&scenario, fault));
    assert!(flooded.p99 * 100 <= calm.p99 * 121 && flooded.terms == 0, "\n{}\n{calm}\n{flooded}", Report::HEADINGS);
}
