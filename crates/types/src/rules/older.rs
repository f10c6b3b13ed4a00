//! The flags that tell the rules of 0.1.0, 0.2.0 and 0.3.0 apart. Only the replay of a stored block finds one unset.
//!
//! Each says what newer rules do, and its comment what older ones did instead.

use crate::Rules;

impl Rules {
    // Blocks and their order.

    /// Whether a header commits to what each party's gateway is shown of its block. Under `V1` they got whole blocks.
    pub fn has_extracts(self) -> bool {
        self >= Rules::V2
    }

    /// Whether every gateway can fetch an extract in slices, so that a long one only counts toward the next snapshot. Under
    /// `V2` it brought one at once, by which gateways got past the block.
    pub fn slices_extracts(self) -> bool {
        self >= Rules::V3
    }

    /// Whether gateways are told of the caps and suspensions that a solo block changes. Under `V2` they were after the merge.
    pub fn tells_standings_when_solo(self) -> bool {
        self >= Rules::V3
    }

    /// Whether operators' gateways are told that a booking was refused. Under `V2` only its account's were.
    pub fn tells_ledgers_of_refusals(self) -> bool {
        self >= Rules::V3
    }

    // Channels, keys and validator sets.

    /// Whether a batch vouches for the one before together with its signature. Under `V1` it named only the digest, so a
    /// leader could overwrite that signature.
    pub fn links_signatures(self) -> bool {
        self >= Rules::V2
    }

    /// Whether keys for which anybody can sign are without authority. `V1` admitted them.
    pub fn refuses_weak_keys(self) -> bool {
        self >= Rules::V2
    }

    /// Whether a set that has handed over proves only what leads to its handover, and only a base chain sends policy.
    /// `V1` took any item on the word of any set that had ever served.
    pub fn distrusts_retired_sets(self) -> bool {
        self >= Rules::V2
    }

    /// Whether a ledger can change its validators for ever, since a channel keeps only its peer's last sets. `V1` kept
    /// them all, and limited their number.
    pub fn forgets_old_sets(self) -> bool {
        self >= Rules::V2
    }

    /// Whether a change of validators is put off unless the ledger still has the set that it was checked against. `V2`
    /// made it in any set.
    pub fn binds_changes_to_sets(self) -> bool {
        self >= Rules::V3
    }

    /// Whether an approval that carries the ledger's own set gives a base chain its channel to an installed partition.
    /// Under `V2` only the present set could approve, so a channel that was given up was lost with that set.
    pub fn resumes_additions(self) -> bool {
        self >= Rules::V3
    }

    /// Whether a closed channel loses its partners' sets when the ledger gives up that proposal for one that it has no part
    /// in. Under `V2` it kept them, so they may be another proposal's.
    pub fn forgets_abandoned_partners(self) -> bool {
        self >= Rules::V3
    }

    /// Whether taking the keys of an account that the ledger doesn't know is refused. `V2` created one without keys.
    pub fn removes_only_known_accounts(self) -> bool {
        self >= Rules::V3
    }

    /// Whether a base chain keeps new pools and accounts from the partitions that have no use for them. `V1` told all.
    pub fn discloses_on_need(self) -> bool {
        self >= Rules::V2
    }

    /// Whether a new partition is told the ledger's policy over several blocks. `V2` sent it all in one.
    pub fn welcomes_in_steps(self) -> bool {
        self >= Rules::V3
    }

    /// Whether a pool that `set_rules` creates starts private. Under `V2` every partition was told of it.
    pub fn creates_pools_privately(self) -> bool {
        self >= Rules::V3
    }

    /// Whether the runs that bookings split are no part of a side's room, and pulls leave some of that. Under `V2` an
    /// account could fill a side, and its operator's batches and imports then had no effect.
    pub fn keeps_room_for_operators(self) -> bool {
        self >= Rules::V3
    }

    /// Whether a long solo chain sends the free units of shared pools and the unused parts of caps to the base chain.
    /// Under `V2` each sale took a solo block, until the ledger was restricted.
    pub fn sends_shared_units_home(self) -> bool {
        self >= Rules::V3
    }

    // Units, keys of operations, and their answers.

    /// Whether closures and rules pass over a pruned pool, as over any retired one. `V2` refused them, after `create` had
    /// made its other pools.
    pub fn policies_pass_pruned_pools(self) -> bool {
        self >= Rules::V3
    }

    /// Whether legs that compete for a pool try their other choices, and an option that lists a pool twice is refused.
    /// `V1` took legs in order, and took from such a pool twice.
    pub fn tries_every_choice(self) -> bool {
        self >= Rules::V2
    }

    /// Whether the search among competing legs ends early only for a request beyond a stated limit. Under `V2` it ended after
    /// a multiple of the request's own work.
    pub fn completes_searches(self) -> bool {
        self >= Rules::V3
    }

    /// Whether a move or a withdrawal waits for unsettled units, and says what it leaves. `V1` left them in silence, and
    /// so too all beyond its limit, toward which retired pools counted.
    pub fn releases_every_unit(self) -> bool {
        self >= Rules::V2
    }

    /// Whether leaves have format 2, and records keep their time. Under `V1` an outcome had no time of its own.
    pub fn dates_outcomes(self) -> bool {
        self >= Rules::V2
    }

    /// Whether pruning is recorded, and spares early amendments and bookings that changed lately. `V1` pruned those.
    pub fn records_pruning(self) -> bool {
        self >= Rules::V2
    }

    /// Whether retired pools are pruned, and passes go in small steps. `V1` made each retired pool in every partition,
    /// kept it for ever, and pruned a whole chunk of records in a block.
    pub fn prunes_pools(self) -> bool {
        self >= Rules::V2
    }

    /// Whether the work that depends on the state, and what each account stores, are counted and bounded. Under `V1`
    /// only an operation's size counted.
    pub fn meters_work(self) -> bool {
        self >= Rules::V2
    }

    /// Whether looking for a pool's unsettled units counts only its releases as work. Under `V2` all its unsettled effects
    /// counted, which no snapshot holds.
    pub fn counts_only_releases(self) -> bool {
        self >= Rules::V3
    }

    /// Whether finding a pool's units that aren't closed counts as one pass over it, for a booking or a pull. `V2` counted
    /// each run, and again for each option that names the pool.
    pub fn counts_closures_by_pool(self) -> bool {
        self >= Rules::V3
    }

    /// Whether ending or confirming a large booking counts as much work as taking its units did. `V2` counted only reading it.
    pub fn counts_large_amendments(self) -> bool {
        self >= Rules::V3
    }

    /// Whether a sound state can give a valid block other results. That was so only under `V2`, for want of
    /// [`Rules::counts_only_releases`] and [`Rules::revokes_past_pruned_pools`].
    pub fn leaves_results_open(self) -> bool {
        self == Rules::V2
    }

    /// Whether an order to revoke passes over pools that were pruned since. Under `V2` that depended on whether the
    /// replica still had their units in memory.
    pub fn revokes_past_pruned_pools(self) -> bool {
        self >= Rules::V3
    }

    /// Whether a recovery closes the taken units that a lost block may have sold, and those that are booked twice. Before
    /// `V3` the first went on sale when their bookings ended, and the second barred their whole pools.
    pub fn recovery_closes_taken_units(self) -> bool {
        self >= Rules::V3
    }

    /// Whether a recovery that may have lost blocks records where the book ended, so that a feed can refuse a cursor from
    /// beyond. Before `V3` that cursor skipped later changes.
    pub fn recovery_dates_cursors(self) -> bool {
        self >= Rules::V3
    }

    /// Whether what a recovery takes off sale is in the ledger's feed. Under `V2` an import could stock it again unasked.
    pub fn recovery_records_withdrawals(self) -> bool {
        self >= Rules::V3
    }

    /// Whether a recovery gives every side the latest rules, closures and accounts that any has. Under `V2` they stayed
    /// apart, and a cap then held too little or too much.
    pub fn recovery_compares_policies(self) -> bool {
        self >= Rules::V3
    }

    /// Whether an account's batch has a date, and lapses once keys are being pruned. Under `V2` an old cancellation could
    /// end a new booking that had its pruned key.
    pub fn dates_batches(self) -> bool {
        self >= Rules::V3
    }

    // Holds and bookings.

    /// A booking stands until its held replacement is confirmed. It used to end at once.
    pub fn holds_replacements(self) -> bool {
        self >= Rules::V2
    }

    /// A solo ledger frees its units of overdue holds. They used to wait for the merge.
    pub fn lets_holds_lapse(self) -> bool {
        self >= Rules::V2
    }

    /// A held replacement lapses with its original, and its units have that deadline. Under `V2` it kept them until its own.
    pub fn lapses_replacements(self) -> bool {
        self >= Rules::V3
    }

    /// The revocation of a booking is put off until that booking's block is settled. Under `V2` it was taken at once, and
    /// came to nothing if a merge voided the block and the booking was made again.
    pub fn revokes_settled_bookings(self) -> bool {
        self >= Rules::V3
    }

    /// A revocation's outcome lists its own partition among those that it was sent to, so that its token may name the block
    /// by which it was carried out there. Under `V2` it could name only the block with the order.
    pub fn revocations_arrive_at_home(self) -> bool {
        self >= Rules::V3
    }

    /// The holds that have lapsed end over several blocks after a merge, and commands wait. Its child used to end them all.
    pub fn ends_lapses_in_steps(self) -> bool {
        self >= Rules::V3
    }

    /// Where a block has no room for all overdue holds, accounts take turns. Under `V2` the earliest went first, whoever's.
    pub fn expires_accounts_in_turn(self) -> bool {
        self >= Rules::V3
    }

    /// A booking that lacks units is put off while overdue holds have yet to expire. It used to be refused.
    pub fn refusals_await_expiries(self) -> bool {
        self >= Rules::V2
    }

    /// Units of retired pools stop counting against an account's cap. They used to count until they were pruned.
    pub fn retiring_frees_caps(self) -> bool {
        self >= Rules::V2
    }

    /// An account that has no room can still cancel some of a booking's legs. Under `V2` it could cancel only the whole.
    pub fn full_accounts_release_legs(self) -> bool {
        self >= Rules::V3
    }

    /// Each suspension has its own room. Under `V2` it had what the last had left, unless the account had written in between.
    pub fn suspensions_start_afresh(self) -> bool {
        self >= Rules::V3
    }

    /// A hold on a retired pool can't be confirmed. It used to be possible.
    pub fn retiring_bars_confirmation(self) -> bool {
        self >= Rules::V2
    }

    /// Whether a booking is refused for a cap only if the account's units reach it, and for a shared pool only on its
    /// gateway's advice. A pull of quota then says what the account holds, and counts only the account's own releases.
    /// `V2` refused whatever lacked quota or units here, unless the gateway said that it would pull.
    pub fn proves_refusals(self) -> bool {
        self >= Rules::V3
    }

    /// Whether a partition may book again at once what an account has released there under a cap.
    /// Under `V2` that had to be settled, and then pulled through the base chain.
    pub fn reuses_charges(self) -> bool {
        self >= Rules::V3
    }

    /// Whether a booking whose first choice would pass a cap tries its other options and the units that it replaces, and one
    /// that must pass a cap is refused before it pulls. `V2` judged only the first choice, once it had those units.
    pub fn passes_over_capped_options(self) -> bool {
        self >= Rules::V3
    }

    /// Whether the pass that finds whose a newly capped pool's units are takes small steps, in solo blocks too. `V2` read a
    /// whole chunk of records in each joint block.
    pub fn finds_owners_in_steps(self) -> bool {
        self >= Rules::V3
    }

    // Snapshots.

    /// Whether this program can write the state of a block under these rules. It never writes format 1.
    pub fn takes_snapshots(self) -> bool {
        self >= Rules::V2
    }
}
