//! What [`Rules::V6`] adds for changing a trip.

use crate::Rules;

impl Rules {
    /// A replacement can name only some of its partition's ledgers, and add pools to a leg that it keeps. A change of suppliers has
    /// its intent, its decision's time limit and its finish. Before, such a batch was invalid.
    pub fn changes_trips(self) -> bool {
        self >= Rules::V6
    }
}
