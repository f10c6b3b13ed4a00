//! Judges a page of a search. Each row is a read of its pool, and all are of one height: that is the snapshot.

use foldhash::HashMap;

use super::Side;
use crate::history::{Read, SearchPage, View};
use crate::json::{Listing, Row};
use crate::name::Name;
use crate::report::Promise;

/// For each search and each of its cursors, the last pool that was shown before that cursor.
pub type Cursors<'a> = HashMap<(Option<Name>, &'a [Name], Name), Option<Name>>;

pub fn cursors<'a>(reads: impl Iterator<Item = &'a Read>) -> Cursors<'a> {
    let page = |read: &'a Read| if let View::Search(page) = &read.view { Some((read.done_ms, &**page)) } else { None };
    let mut pages: Vec<_> = reads.filter_map(page).collect();
    pages.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut cursors = Cursors::default();
    for (_, page) in pages {
        let last = page.rows.last().map(|row| Some(row.pool)).or_else(|| start(&cursors, page));
        if let Some((next, last)) = page.next.zip(last) {
            let known = cursors.entry((page.prefix, &page.listed, next)).or_default();
            *known = last.max(*known);
        }
    }
    cursors
}

/// The pool after which the page starts, if that is known.
fn start<'a>(cursors: &Cursors<'a>, page: &'a SearchPage) -> Option<Option<Name>> {
    page.cursor.map_or(Some(None), |cursor| cursors.get(&(page.prefix, &*page.listed, cursor)).copied())
}

fn asks_for(page: &SearchPage, pool: Name) -> bool {
    page.prefix.map_or_else(|| page.listed.contains(&pool), |prefix| pool.as_str().starts_with(prefix.as_str()))
}

impl<'a> Side<'a> {
    pub(super) fn search(&mut self, read: &Read, page: &'a SearchPage) {
        for row in &page.rows {
            let [free, booked, pending] =
                [row.free.saturating_add(row.closed), row.booked, row.pending].map(|n| Listing::Count(n.into()));
            self.read_pool(read, row.pool, [&free, &booked, &pending]);
            self.check_closed(row.pool, page.prefix.is_none(), "a prefix finds it");
            self.check_elsewhere(row);
        }
        page.in_all.into_iter().for_each(|in_all| self.check_free_in_all(page, in_all));
        let Some(start) = start(&self.cursors, page) else {
            return self.replay.report.cannot_judge("pages whose cursor no answer in the history gave out");
        };
        let is_in_order = page.rows.array_windows().all(|[one, other]| one.pool < other.pool)
            && page.rows.iter().all(|row| Some(row.pool) > start && asks_for(page, row.pool))
            && page.rows.len() <= page.limit;
        self.replay.report.require(Promise::WholePages, is_in_order, self.line, || {
            "the page is too long, out of order, repeats a pool, or has one that was not asked for".into()
        });

        let last = page.rows.last().map(|row| row.pool);
        let is_left_out = |pool: &Name| {
            let is_covered = Some(*pool) > start && (page.next.is_none() || Some(*pool) < last);
            is_covered && asks_for(page, *pool) && page.rows.iter().all(|row| row.pool != *pool)
        };
        let missing = match page.prefix {
            None => page.listed.iter().copied().find(is_left_out),
            Some(_) => {
                let mut candidates: Vec<_> = self.pool_states.keys().copied().filter(is_left_out).collect();
                candidates.sort_unstable();
                candidates.into_iter().find(|pool| self.surely_has_units(*pool))
            }
        };
        self.replay.report.require(Promise::WholePages, missing.is_none(), self.line, || {
            format!("the page leaves out {}", missing.unwrap_or_default())
        });
    }

    /// The count of `same_units` is exact if the replay knows just as many free units as each row has.
    fn check_free_in_all(&mut self, page: &SearchPage, in_all: u64) {
        let is_known = |row: &Row| {
            let pool_state = &self.pool_states[&row.pool];
            let others = self.loose(row.pool) | pool_state.arriving() | &pool_state.unknown;
            self.doubt(row.pool).is_none() && others.is_empty() && (row.pending, row.closed) == (0, 0)
        };
        let is_exact = page.listed.iter().all(|pool| page.rows.iter().any(|row| row.pool == *pool && is_known(row)));
        let common =
            page.rows.iter().map(|row| self.pool_states[&row.pool].free.clone()).reduce(|all, units| all & units);
        let holds = page.rows.iter().all(|row| in_all <= row.free.into())
            && common.filter(|_| is_exact).is_none_or(|common| common.len() == in_all);
        self.replay.report.require(Promise::TrueReads, holds, self.line, || {
            format!("{in_all} units are said to be free in all of the search's pools")
        });
    }

    fn surely_has_units(&mut self, pool: Name) -> bool {
        self.visit(pool);
        let pool_state = &self.pool_states[&pool];
        self.doubt(pool).is_none() && !(pool_state.free.is_empty() && pool_state.held.is_empty())
    }

    /// This bound is tight in a pool whose units are only moved.
    fn check_elsewhere(&mut self, row: &Row) {
        if row.elsewhere.is_empty() {
            return;
        }
        let Some(most) = self.origins.most_units((self.ledger, row.pool)) else {
            return self
                .replay
                .report
                .cannot_judge("counts of other partitions, in pools whose whole stock is unknown");
        };
        let here = [row.free, row.closed, row.booked, row.pending];
        let counted: u64 = here.iter().chain(row.elsewhere.values()).map(|count| u64::from(*count)).sum();
        let is_other = |name: &Name| *name != self.partition && name.ledgers().any(|own| own == self.ledger);
        let holds = counted <= most && row.elsewhere.keys().all(is_other);
        self.replay.report.require(Promise::CountedOnce, holds, self.line, || {
            let others: Vec<_> = row.elsewhere.keys().map(|name| name.as_str()).collect();
            format!("{} has {most} units, but {counted} are counted here and in {others:?}", row.pool)
        });
    }
}
