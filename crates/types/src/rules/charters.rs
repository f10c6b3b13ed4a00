//! What [`Rules::V5`] changes about charters.

use super::Rules;

impl Rules {
    /// Whether evidence of double signing can name the charters under which it was signed. Before, each replica checked it with
    /// those of its process, so replicas could differ.
    pub fn evidence_names_charters(self) -> bool {
        self >= Rules::V5
    }
}
