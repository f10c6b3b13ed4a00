# `amend` moved legs, and said that it didn't know

- **Found by** a tester (a model).
- **How it showed.** Without a partner's charter the command moved that partner's bundles, called them pending, and exited with 4. No repeat could verify them.
- **Cause.** The list of bookings needs no charter, but an amendment's certificate is signed by both ledgers. A gateway's word is no source for a charter.
- **Fix.** It sends nothing for such a leg, lists it with what to install, and exits with 1. The same key then finishes the work.
- **Test.** `amend_changes_no_leg_whose_outcome_it_could_not_verify` in `chimera/tests/service/charters.rs`.
- **Cost.** Those legs wait for the charter.
