//! Feeds: the pages, from whichever nodes, must join into one sequence, which must be just what the history did.

mod changes;
mod moves;
mod statements;

use std::collections::BTreeMap;

use foldhash::HashMap;
use rayon::prelude::*;

use crate::expiry::Glimpse;
use crate::history::{FeedPage, History, Read, View};
use crate::json::Chain;
use crate::keys::Write;
use crate::name::Name;
use crate::report::{Promise, Report};
use crate::stock::Origins;

/// One list of a feed: its items, each with the first read that showed it, and how many precede each page's end.
struct Sequence<'a, T> {
    items: Vec<(&'a T, &'a Read)>,
    pages: Vec<(&'a Read, &'a FeedPage, usize)>,
}

/// Returns what the feeds show of expiries, whose heights no other answer gives.
pub fn check<'a>(
    history: &'a History,
    writes: &[Write],
    origins: &Origins,
    glimpses: &[Glimpse],
    report: &mut Report,
) -> Vec<Glimpse<'a>> {
    let mut feeds = BTreeMap::<_, Vec<(&Read, &FeedPage)>>::new();
    for read in &history.reads {
        if let View::Feed(page) = &read.view {
            let account = page.account.filter(|_| page.ledger.is_none());
            feeds.entry((read.chain.partition, page.ledger, account)).or_default().push((read, page));
        }
    }
    let judge = |((partition, ledger, account), mut pages): (_, Vec<(&'a Read, _)>)| {
        let mut report = Report::default();
        pages.sort_by(|a, b| a.0.done_ms.total_cmp(&b.0.done_ms));
        let expected = changes::Expected::new(partition, account, writes, glimpses);
        let changes = Sequence::join(&pages, |page| &page.changes, &mut report);
        changes.check_audience(ledger, account, &mut report);
        expected.explain(&changes, ledger, origins, &mut report);
        expected.find(&changes, ledger, &mut report);
        statements::check(&changes, Chain { partition, ledger }, account, writes, &mut report);
        if ledger.is_some() {
            let moves = Sequence::join(&pages, |page| &page.moves, &mut report);
            moves::check(&moves, Chain { partition, ledger }, writes, origins, &mut report);
        }
        (report, changes.expiries(partition))
    };
    let mut expiries = Vec::new();
    for (found, shown) in feeds.into_par_iter().map(judge).collect::<Vec<_>>() {
        report.absorb(found);
        expiries.extend(shown);
    }
    expiries
}

impl FeedPage {
    /// The height up to which no change comes after a page that was read at `height`.
    fn passed(&self, height: u64) -> u64 {
        let before_last = self.changes.last().map_or(0, |change| change.height.saturating_sub(1));
        // A solo ledger's last move may lie above bookings that still await their verdict.
        let ends_at_a_move = self.moves.last().is_some_and(|last| last.height == height);
        if self.more || ends_at_a_move { before_last } else { height }
    }
}

impl<'a, T: PartialEq> Sequence<'a, T> {
    /// Takes the pages in the order in which they arrived.
    fn join(pages: &[(&'a Read, &'a FeedPage)], list: fn(&FeedPage) -> &[T], report: &mut Report) -> Self {
        let mut sequence = Self { items: Vec::new(), pages: Vec::new() };
        let mut positions = HashMap::<Option<Name>, usize>::from_iter([(None, 0)]);
        for &(read, page) in pages {
            let Some(&start) = positions.get(&page.cursor) else {
                report.cannot_judge("pages whose cursor no answer in the history gave out");
                continue;
            };
            let (known, shown) = (&sequence.items[start..], list(page));
            let end = start + shown.len();
            let agrees = known.iter().zip(shown).all(|((known, _), item)| *known == item)
                && *positions.entry(Some(page.next)).or_insert(end) == end;
            report.require(Promise::TrueFeeds, agrees && shown.len() <= page.limit, read.line, || {
                "the page is too long, or disagrees with an earlier one about what follows or precedes a cursor".into()
            });
            if agrees {
                let new = shown.iter().skip(known.len());
                sequence.items.extend(new.map(|item| (item, read)));
                sequence.pages.push((read, page, end));
            }
        }
        sequence
    }
}
