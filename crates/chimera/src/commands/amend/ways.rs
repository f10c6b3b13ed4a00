//! Where the legs on some pools may go, such that nothing changes in the pools that weren't selected.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use chimera_ops::{Destination, Hold, LegOption, nfc};

use crate::commands::control::Pattern;
use crate::commands::output::printable;

pub struct Ways {
    pub pattern: Option<Pattern>,
    pub to: Vec<String>,
    pub same_units: bool,
}

impl Ways {
    fn rename(&self, pool: &str, to: &str) -> String {
        let Some(Pattern::Prefix(text) | Pattern::Containing(text)) = &self.pattern else { return nfc(to).into() };
        nfc(&pool.replacen(text, to, 1)).into()
    }

    /// The pools that take the place of the selected ones. It fails if it is unclear which goes with which.
    pub fn new_pools(&self, selected: &[String]) -> Result<BTreeSet<String>> {
        match &self.pattern {
            _ if self.to.is_empty() => {}
            None => ensure!(
                selected.len() == 1,
                "--to can't tell which of several named pools goes where; select them with --prefix or --containing, \
                 or name one at a time"
            ),
            Some(Pattern::Containing(text)) => {
                if let Some(pool) = selected.iter().find(|pool| pool.find(text) != pool.rfind(text)) {
                    bail!(
                        "{} has {} more than once, so --to can't tell which to replace",
                        printable(pool),
                        printable(text)
                    );
                }
            }
            Some(Pattern::Prefix(_)) => {}
        }
        Ok(self.to.iter().flat_map(|to| selected.iter().map(|pool| self.rename(pool, to))).collect())
    }

    /// A leg keeps its number of units and of pools. The error says why it can't move.
    ///
    /// An option asks for the same in each of its pools. So a leg keeps its units in the other pools only if it asks for those
    /// very numbers in the new ones too.
    pub fn of(&self, holds: &[Hold], is_selected: impl Fn(&Hold) -> bool) -> Result<Option<Destination>, &'static str> {
        if self.to.is_empty() {
            return Ok(None);
        }
        let mut kept = holds.iter().filter(|hold| !is_selected(hold)).map(|hold| &hold.units);
        let units = kept.next();
        if kept.any(|other| Some(other) != units) {
            return Err("it has different units in pools that aren't selected");
        }
        let count = units.is_none().then_some(holds[0].units.len() as u32);
        let option = |to: &String| {
            let new = |hold: &Hold| if is_selected(hold) { self.rename(&hold.pool, to) } else { hold.pool.clone() };
            let pools = Vec::from_iter(holds.iter().map(new));
            let has_as_many = BTreeSet::from_iter(&pools).len() == holds.len();
            has_as_many.then(|| LegOption { pools, count, units: units.cloned(), ..LegOption::default() })
        };
        let any_of = Vec::from_iter(self.to.iter().filter_map(option));
        if any_of.is_empty() {
            return Err("it has the new pool already");
        }
        Ok(Some(Destination { any_of, same_units: self.same_units && count.is_some(), ..Destination::default() }))
    }
}
