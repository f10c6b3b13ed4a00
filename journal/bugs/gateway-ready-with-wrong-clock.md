# A gateway with a wrong clock said that it was ready

**Found** by a model that listed what the documents promise and what they admit.

**How it showed.** `/readyz` was 200 at a gateway whose clock was minutes off, so a balancer went on using it. Such a gateway shows live holds as pending, or overdue ones as held.

**Cause.** `wrong_clock` made only validators unready. One ledger's word was enough for that trouble, and it must not take every ledger's gateways out of service.

**Fix.** The trouble makes any node unready. A gateway has it only if no ledger with a quorum agrees with its clock.

**Cost.** A gateway whose clock drifts by 2.5 s leaves its balancer. It still answers whoever asks it.

**Tests.** `a_gateway_is_not_ready_while_its_clock_is_wrong` in `crates/chimera/tests/service/health.rs`, and the test in `crates/gateway/src/troubles.rs`.
