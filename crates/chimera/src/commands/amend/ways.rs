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

    /// Whether a selected pool is a past night, which no leg leaves: it is retired, and so is each that could take its place.
    pub fn is_past(&self, pool: &str, retired: &BTreeSet<String>) -> bool {
        !self.to.is_empty()
            && retired.contains(pool)
            && self.to.iter().all(|to| retired.contains(&self.rename(pool, to)))
    }

    /// Where a leg's units in the pools that it `leaves` may go, and the pools that it keeps. The error says why it can't move.
    ///
    /// A guest doesn't change rooms between nights. So the leg asks for the numbers that it keeps, unless those are `retired`.
    pub fn of(
        &self,
        holds: &[Hold],
        leaves: impl Fn(&Hold) -> bool,
        retired: &BTreeSet<String>,
    ) -> Result<(Option<Destination>, Vec<String>), &'static str> {
        if self.to.is_empty() {
            return Ok((None, Vec::new()));
        }
        let (old, kept): (Vec<_>, Vec<_>) = holds.iter().partition(|hold| leaves(hold));
        let mut coming = kept.iter().filter(|hold| !retired.contains(&hold.pool)).map(|hold| &hold.units);
        let units = coming.next();
        if coming.any(|other| Some(other) != units) {
            return Err("it has different units in pools that aren't selected");
        }
        let count = units.unwrap_or(&old[0].units).len();
        if old.iter().any(|hold| hold.units.len() != count) {
            return Err("it has more units in some pools than in others");
        }
        let (count, keep) =
            (units.is_none().then_some(count as u32), Vec::from_iter(kept.iter().map(|hold| hold.pool.clone())));
        let option = |to: &String| {
            let pools = Vec::from_iter(old.iter().map(|hold| self.rename(&hold.pool, to)));
            let has_as_many = BTreeSet::from_iter(pools.iter().chain(&keep)).len() == holds.len();
            has_as_many.then(|| LegOption { pools, count, units: units.cloned(), ..LegOption::default() })
        };
        let any_of = Vec::from_iter(self.to.iter().filter_map(option));
        if any_of.is_empty() {
            return Err("it has the new pool already");
        }
        Ok((
            Some(Destination { any_of, same_units: self.same_units && count.is_some(), ..Destination::default() }),
            keep,
        ))
    }
}
