# A revoked token went on working

**Found** on 2027-01-07 by models that tested the operator's tools and the clients, and had written none of the code.

## How it showed

1. `chimera token revoke` printed "Revoked.", and the token still worked, if the file named a ledger that the network lacks. The gateway then couldn't restart either.
2. The same happened when the service read the file through its group, since the command's new file had root's group and mode 0600.
3. A feed that was followed before the revocation showed bookings made up to ten minutes after it.

## Cause

A file that couldn't be loaded, for any reason, left all earlier tokens in force. Roles were checked only when a request was taken in.

## Fix

- A token stays in force only on evidence that the file still lists it. From a faulty file the process keeps those earlier tokens that the TOML library's recovering parser
  still finds under the same role. If the file has changed and can't be read at all, it keeps none.
- A ledger that the network lacks is no fault of the file. Its tokens allow nothing until it is added, and the log says so.
- `chimera token` checks what it writes with the process's own code, and keeps a group that could read the file.
- `http/session.rs` asks for the roles again before it writes answers. A read that came before the token lost a role gets `unauthorized`. A write keeps its outcome, since an error promises that nothing changed.

Dropping every token for any fault was simpler, but one typing error would then stop all bookings. The recovering parser alone proved too little, as a second tester showed: an open quote or a `//` line hid whole tables from it. So in a file that
isn't TOML, a token also stays if it appears outside comments once for each of its roles.

## Cost

A file that becomes unreadable now shuts everybody out, until it is readable again. Each slice of answers costs one more look at the tokens in memory.

## Tests

`a_faulty_tokens_file_leaves_no_revoked_token_in_force`, `a_slip_in_the_tokens_file_locks_out_no_token_that_it_still_has`, `a_gateway_starts_with_a_token_for_a_ledger_that_is_yet_to_be_added` and `a_waiting_read_shows_nothing_to_a_token_that_was_revoked_meanwhile`
in `crates/gateway/tests/api`; `a_tokens_file_stays_readable_for_its_group` and `no_tokens_file_is_written_that_a_process_would_refuse` in `crates/chimera/tests/setup.rs`.

The older test of rotation replaced the file with one that held only an invalid token, and demanded that the token which it no longer listed went on working. That was the bug. Its faulty file now lists the good token too.
