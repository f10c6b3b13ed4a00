# Crashes alone could leave a verdict to the merge

**Found** by a model that read the code, and shown by a test. It wasn't seen on real processes.

**How it showed.** A solo ledger stopped recording a verdict, so the holds of the last joint blocks couldn't lapse until its partner returned.

**Cause.** A verdict is given up once it has failed under leaders with a third of the weight, since a faulty partner must then be hiding it. Leaders that had crashed while it was open counted too.

**Fix.** A leader whose connection has broken doesn't count. One that only falls silent [still did](hung-leaders-give-verdict-up.md).

**Cost.** None was found.

**Test.** `no_verdict_is_given_up_for_leaders_that_have_crashed` in `consensus/src/pacemaker/tests.rs`.
