//! The pools' units as a snapshot has them.
//!
//! Neighbours are mostly alike. So from format 4 on a row begins with a bit for each field that differs from the row before,
//! and has only those. That makes a snapshot cheap enough to be taken often, which keeps a restart's replay short.

use std::io;

use borsh::BorshDeserialize;
use chimera_ops::Units;
use chimera_ops::codec::append;
use chimera_ops::wire::PoolDigest;
use chimera_types::Rules;

use crate::pools::packed::{Packed, Spill};
use crate::pools::table::{Row, Table};

const FREE: u8 = 1;
const PRESENT: u8 = 2;
const ISSUED: u8 = 4;
const RETIRED_MS: u8 = 8;
const ALL: u8 = FREE | PRESENT | ISSUED | RETIRED_MS;

pub fn write(table: &Table, numbers: impl Iterator<Item = u32>, rules: Rules, bytes: &mut Vec<u8>) {
    let (mut last, none) = (Row::EMPTY, Spill::default());
    let [free, present, issued] = table.spills().map(|spill| spill.unwrap_or(&none));
    for row in numbers.map(|number| table.row(number)) {
        let mut fields = ALL;
        if rules.saves_rows_as_differences() {
            fields = (u8::from(!row.free.equals(&last.free, free)) * FREE)
                | (u8::from(!row.present.equals(&last.present, present)) * PRESENT)
                | (u8::from(!row.issued.equals(&last.issued, issued)) * ISSUED)
                | (u8::from(row.retired_ms != last.retired_ms) * RETIRED_MS);
            bytes.push(fields);
        }
        (fields & FREE != 0).then(|| append(bytes, &row.free.to_units(free)));
        (fields & PRESENT != 0).then(|| append(bytes, &row.present.to_units(present)));
        (fields & ISSUED != 0).then(|| append(bytes, &row.issued.to_units(issued)));
        (fields & RETIRED_MS != 0).then(|| append(bytes, &row.retired_ms));
        last = row;
    }
}

/// The rows of one blob. Any thread can read them, so that little is left for the one that has the table.
pub struct Rows {
    rows: Vec<(PoolDigest, Row)>,
    spill: Spill,
}

impl Rows {
    pub fn read(mut bytes: &[u8], digests: impl Iterator<Item = PoolDigest>, rules: Rules) -> io::Result<Rows> {
        let (mut rows, mut spill, mut row) = (Vec::with_capacity(digests.size_hint().0), Spill::default(), Row::EMPTY);
        for digest in digests {
            let fields = if rules.saves_rows_as_differences() { u8::deserialize(&mut bytes)? } else { ALL };
            if fields & FREE != 0 {
                row.free = Packed::new(Units::deserialize(&mut bytes)?, &mut spill);
            }
            if fields & PRESENT != 0 {
                row.present = Packed::new(Units::deserialize(&mut bytes)?, &mut spill);
            }
            if fields & ISSUED != 0 {
                row.issued = Packed::new(Units::deserialize(&mut bytes)?, &mut spill);
            }
            if fields & RETIRED_MS != 0 {
                row.retired_ms = Option::deserialize(&mut bytes)?;
            }
            rows.push((digest, row));
        }
        Ok(Rows { rows, spill })
    }

    /// Returns the new pool's number.
    pub fn push_onto(&self, table: &mut Table, at: usize) -> u32 {
        let (digest, row) = &self.rows[at];
        table.push(*digest, row, &self.spill)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    type Fields = ([Units; 3], Option<u64>);

    fn fields_of(table: &Table, pool: u32) -> Fields {
        let sets = [table.free(pool), table.present.get(pool), table.issued.as_ref().unwrap().get(pool)];
        (sets.map(|set| set.to_units()), table.pools[pool].retired_ms())
    }

    /// Every other unit, so the larger sets are spilled.
    fn fields() -> impl Strategy<Value = Fields> {
        let units =
            prop::sample::select(&[0u16, 1, 1, 3, 5, 300][..]).prop_map(|runs| (0..runs).map(|at| 2 * at).collect());
        (prop::array::uniform3(units), prop::option::of(7..9u64))
    }

    proptest! {
        #[test]
        fn rows_come_back_and_a_repeat_takes_a_byte(all in prop::collection::vec(fields(), 1..20)) {
            let (mut table, mut spill, digest) = (Table::new(true), Spill::default(), PoolDigest::of("p"));
            for ([free, present, issued], retired_ms) in all.iter().chain(all.last()).cloned() {
                let [present, issued] = [present, issued].map(|units| Packed::new(units, &mut spill));
                let row = Row { free: Packed::new(free, &mut spill), present, issued, retired_ms };
                table.push(digest, &row, &spill);
            }
            let encode = |count, rules| {
                let mut bytes = Vec::new();
                write(&table, 0..count as u32, rules, &mut bytes);
                bytes
            };
            prop_assert_eq!(encode(all.len() + 1, Rules::V4).len(), encode(all.len(), Rules::V4).len() + 1);
            for rules in [Rules::V3, Rules::V4] {
                let digests = std::iter::repeat_n(digest, all.len() + 1);
                let (rows, mut copy) = (Rows::read(&encode(all.len() + 1, rules), digests, rules).unwrap(), Table::new(true));
                for (at, fields) in all.iter().chain(all.last()).enumerate() {
                    let pool = rows.push_onto(&mut copy, at);
                    prop_assert_eq!(&fields_of(&copy, pool), fields);
                }
                prop_assert_eq!(copy.spilled_runs(), table.spilled_runs());
            }
        }
    }
}
