//! Replays a file of operations.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chimera_ops::{Operation, Request};
use serde::Deserialize;

use crate::routes::Routes;
use crate::source::{Lane, Route, Source, Tag};

/// Each tag has figures of its own.
const TAGS_MAX: usize = 1_024;
/// A week.
const AT_MS_MAX: f64 = 604_800_000.0;
/// Rates are taken over at least this long, so that a trace of one instant has some.
const LENGTH_MIN: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
struct Line {
    at_ms: f64,
    region: Option<String>,
    tag: Option<String>,
    #[serde(flatten)]
    request: Request,
}

struct Replay(VecDeque<(Duration, Request, Tag)>);

impl Source for Replay {
    fn due(&self) -> Option<Duration> {
        self.0.front().map(|(due, ..)| *due)
    }

    fn take(&mut self) -> (Request, Tag) {
        self.0.pop_front().map(|(_, request, tag)| (request, tag)).expect("an operation is due")
    }
}

/// Checks the whole file, and returns its lanes and its length.
pub fn load(path: &Path, routes: &Routes) -> Result<(Vec<Lane>, Duration)> {
    let file = std::fs::File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut lanes: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let (mut tags, mut length) = (BTreeSet::new(), LENGTH_MIN);
    let mut add = |text: String| {
        let text = text.trim_start_matches('\u{feff}').trim();
        if text.is_empty() {
            return Ok(());
        }
        let Line { at_ms, region, tag, request } = serde_json::from_str(text)?;
        ensure!((0.0..=AT_MS_MAX).contains(&at_ms), "at_ms must be from 0 to {AT_MS_MAX}");
        let unknown = || format!("there is no gateway in that region, only in {}", routes.regions.join(", "));
        let region = region.map_or(Some(0), |name| routes.regions.iter().position(|known| *known == name));
        let (region, route) = (region.with_context(unknown)?, route_of(&request.op));
        let (due, tag) = (Duration::from_secs_f64(at_ms / 1e3), tag.unwrap_or_else(|| "untagged".into()));
        tags.insert(tag.clone());
        ensure!(tags.len() <= TAGS_MAX, "a trace has at most {TAGS_MAX} different tags");
        routes.config(region, &route)?;
        length = length.max(due);
        lanes.entry((region, route, request.op.is_read())).or_default().push((due, request, Tag::from(tag)));
        Ok(())
    };
    for (text, number) in BufReader::new(file).lines().zip(1u64..) {
        text.map_err(Into::into).and_then(&mut add).with_context(|| format!("{}, line {number}", path.display()))?;
    }
    ensure!(!lanes.is_empty(), "{} has no operations", path.display());
    let lanes = lanes.into_iter().map(|((region, route, _), mut operations)| {
        operations.sort_by_key(|(due, ..)| *due);
        Lane { origin: region, route, sources: vec![Box::new(Replay(operations.into()))] }
    });
    Ok((lanes.collect(), length))
}

fn route_of(op: &Operation) -> Route {
    let ledger = match op {
        Operation::Feed(feed) => feed.ledger.as_deref(),
        _ => op.operator(),
    };
    ledger.map_or(Route::Gateways, |ledger| Route::Operator(ledger.into()))
}
