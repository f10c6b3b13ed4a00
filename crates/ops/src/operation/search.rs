//! `search` counts the units of many pools, which it finds by their names.

use serde_json::json;

use super::prelude::*;

bodies! {
    /// Counts the units of the listed `pools`, or of those whose names start with `prefix`, in order of name.
    pub struct Search {
        pub partition: String,
        pub ledger: String,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub pools: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub prefix: Option<String>,
        /// In place of `pools`: only names that have this text. They come in the order in which they were stocked.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub containing: Option<String>,
        /// With `prefix` or `containing`: also the pools that are retired, until they are pruned.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub retired: bool,
        /// With `pools`: the answer's `free` also says how many units are free in all of them.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub same_units: bool,
        /// The `next` of the page before.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub cursor: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub limit: Option<u32>,
    }
}

/// The positions of a search with `containing`, and their texts.
const POSITIONS: std::ops::Range<u64> = 0..10u64.pow(19);
const POSITION_PATTERN: &str = "[+]?0*[0-9]{1,19}";

fn is_position(text: &str) -> bool {
    text.parse().is_ok_and(|position| POSITIONS.contains(&position))
}

impl Search {
    /// What the names that it looks for begin with, unless it lists them.
    pub fn beginning(&self) -> Option<&str> {
        self.prefix.as_deref().or(self.containing.as_ref().map(|_| ""))
    }
}

impl Json for Search {
    fn check(&self) -> Checked {
        match self.beginning() {
            Some(_) if !self.pools.is_empty() => Err(OpError::invalid(
                if self.prefix.is_some() { "prefix" } else { "containing" },
                "can't go with pools",
            )),
            Some(_) if self.same_units => Err(OpError::invalid("same_units", "goes only with pools")),
            Some(prefix) => within("prefix", prefix.len(), PREFIX),
            None => pool_names(&self.pools, POOLS),
        }?;
        match (&self.containing, &self.cursor) {
            (Some(_), Some(cursor)) if !is_position(crate::cursor::position(cursor)) => {
                Err(OpError::invalid("cursor", "is not from a search with containing"))
            }
            (Some(text), _) => within("containing", text.len(), PREFIX),
            (None, cursor) => cursor.as_ref().map_or(Ok(()), |cursor| pool_name("cursor", cursor)),
        }?;
        page_size(self.limit)
    }

    fn constraints() -> Constraints {
        let mut scan = given(&["containing"], &["pools", "same_units"]);
        scan["properties"]["cursor"] = json!({"pattern": crate::cursor::pattern(POSITION_PATTERN)});
        let mut listed = pools(POOLS);
        listed["uniqueItems"] = false.into();
        Constraints::default()
            .field("pools", listed)
            .field("cursor", text(POOL_NAME))
            .field("prefix", text(PREFIX))
            .field("containing", text(PREFIX))
            .any_of([
                given(&["pools"], &["prefix", "containing"]),
                given(&["prefix"], &["pools", "same_units", "containing"]),
                scan,
            ])
    }

    fn partition(&self, network: &Network) -> Result<PartitionId, OpError> {
        partition_named(network, "partition", &self.partition, Some(&self.ledger))
    }

    fn pool_names(&mut self) -> impl Iterator<Item = &mut String> {
        self.prefix.iter_mut().chain(&mut self.containing).chain(&mut self.pools)
    }
}

impl Read for Search {
    fn role(&self) -> Role<'_> {
        Role::Anyone
    }

    fn side(&self) -> Option<&str> {
        Some(&self.ledger)
    }

    fn items(&self) -> u32 {
        match self.pools.len() as u32 {
            0 => self.limit.unwrap_or(PAGE_DEFAULT),
            listed => self.limit.map_or(listed, |limit| limit.min(listed)),
        }
    }
}

#[cfg(test)]
mod tests {
    use regex_automata::meta::Regex;

    #[test]
    fn containing_needs_no_prefix_and_takes_no_pools() {
        let mut search = serde_json::json!({"op": "search", "partition": "a", "ledger": "a", "containing": "07-14"});
        assert!(crate::Request::parse(search.to_string().as_bytes()).is_ok());
        search["pools"] = ["room"].into();
        assert!(crate::Request::parse(search.to_string().as_bytes()).is_err());
    }

    #[test]
    fn a_search_with_containing_takes_just_the_cursors_that_its_schema_does() {
        let (pattern, most) =
            (Regex::new(&crate::cursor::pattern(super::POSITION_PATTERN)).unwrap(), super::POSITIONS.end - 1);
        let numbers = (0..19).flat_map(|digit| [most - 10u64.pow(digit), most, most + 10u64.pow(digit)]);
        for text in numbers.map(|number| number.to_string()).chain(["", "0", "+07", "Graz"].map(String::from)) {
            assert_eq!(pattern.is_match(&text), super::is_position(&text), "{text}");
        }
    }
}
