//! What [`Rules::V5`] and later ones change about pulls.

use crate::Rules;

impl Rules {
    /// A pull of quota takes only a deposit out of an account's budget. Before, it was charged like units that nobody booked.
    pub fn pulls_quota_on_deposit(self) -> bool {
        self >= Rules::V5
    }

    /// A pull can just ask whether a base chain would open a side. Before, validators were asked outside any block, and so
    /// could answer ahead of a suspension or a leaving that they had been sent.
    pub fn orders_consents(self) -> bool {
        self >= Rules::V6
    }

    /// The units that a booking has pulled wait for it only until it is served. Before, one that had taken a junior's unit
    /// kept its own from that booking, and from all later ones, for a second.
    pub fn served_bookings_waive_claims(self) -> bool {
        self >= Rules::V6
    }

    /// An account that has pulled a unit in vain too often may do so again once that has rested for some seconds. Before, it
    /// had to wait for one or two minutes, until those pulls were forgotten.
    pub fn rests_units_between_pulls(self) -> bool {
        self >= Rules::V6
    }

    /// A booking's advice can have it put off, in place of passing over an option whose units may be elsewhere. Before, it
    /// got a later option if another booking had taken the units that it counted on.
    pub fn keeps_options_in_order(self) -> bool {
        self >= Rules::V6
    }
}
