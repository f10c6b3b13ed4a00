//! How rules 5 carry out a recovery's lists, and how rules 6 prove recoveries and take late evidence.

use super::Rules;

impl Rules {
    /// A leaf names the recoveries that its chains have come through. Before, that part of a token was its gateway's word.
    pub fn proves_recoveries(self) -> bool {
        self >= Rules::V6
    }

    /// A base chain that has been recovered remembers which units its orders to revoke have covered.
    pub fn remembers_revoked_units(self) -> bool {
        self >= Rules::V6
    }

    /// A list can confirm a hold that has expired since an earlier recovery lost its confirmation.
    pub fn restores_expired_holds(self) -> bool {
        self >= Rules::V6
    }

    /// Orders to revoke wait for the lost changes of kept bookings, which may have left their pools by then.
    pub fn revokes_after_lost_changes(self) -> bool {
        self >= Rules::V5
    }

    /// The units of a booking that didn't come back are withdrawn and closed everywhere, and not only closed on their side.
    pub fn withdraws_overruled_units(self) -> bool {
        self >= Rules::V5
    }

    /// The reopening of a recovery's list lifts no closure that came after the recovery's own.
    pub fn lists_spare_later_closures(self) -> bool {
        self >= Rules::V5
    }

    /// A side records the epoch and the time of its opening, so that tokens can tell it from one that a recovery has lost.
    pub fn records_epoch_of_opening(self) -> bool {
        self >= Rules::V5
    }

    /// A side that has left sends its free units home although its list awaits the partner.
    pub fn leavers_await_no_list(self) -> bool {
        self >= Rules::V5
    }

    /// A ledger can list a booking of which it has no leg left.
    pub fn restores_bookings_without_own_legs(self) -> bool {
        self >= Rules::V5
    }

    /// The key of a confirmation doesn't come back once its hold has expired.
    pub fn restores_no_void_confirmations(self) -> bool {
        self >= Rules::V5
    }

    /// A restored cancel of legs may be older than the booking's open replacement, which ends only if a list says so or
    /// it has one of their units.
    pub fn restored_cancels_spare_replacements(self) -> bool {
        self >= Rules::V5
    }

    /// A list can end a held replacement ahead of its original, and give a kept leg its deadline or none. One that
    /// can't have its units comes back revoked, so that its key isn't forgotten.
    pub fn restores_replacements_exactly(self) -> bool {
        self >= Rules::V5
    }
}
