//! What counts toward a pool's `min_nights`: the adjoining nights if its name ends with a date, and otherwise any pool.

use jiff::civil::Date;

use crate::name::Name;

/// How many of an option's `pools` count for `pool`, which is one of them.
pub fn length(pool: Name, pools: &[Name]) -> usize {
    let name = pool.as_str();
    let parts = name.len().checked_sub("2027-07-14".len()).and_then(|at| name.split_at_checked(at));
    let dated = |(rest, end): (_, &str)| Some((rest, end.parse::<Date>().ok().filter(|date| date.to_string() == end)?));
    let Some((rest, date)) = parts.and_then(dated) else { return pools.len() };
    let is_listed = |date: &Date| pools.iter().any(|other| other.as_str() == format!("{rest}{date}"));
    let run = |step: fn(Date) -> Result<Date, _>| {
        std::iter::successors(step(date).ok(), |&date| step(date).ok()).take_while(is_listed).count()
    };
    run(Date::yesterday) + 1 + run(Date::tomorrow)
}
