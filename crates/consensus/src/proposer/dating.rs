//! Gives a slow block the time at which it will be proposed.
//!
//! A block's time is an input of its execution, and voters judge it by their clocks when the proposal comes. So a block
//! that takes longer than the tolerance must be dated ahead. While stalls are long, a leader holds each new block until its
//! next turn, when the clock shows how long it took, and executes it again if its time is then too far off.

use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Application, Block, CLOCK_TOLERANCE_MS, Draft, Hash, Header};

use super::Lead;
use crate::durations::MARGIN_MAX;
use crate::executor::Built;
use crate::facts::Facts;

/// A block that never takes the same time twice is left to the voters.
const EXECUTIONS_MAX: u32 = 3;

/// A block that is in the tree, and not yet proposed.
#[derive(Clone, Copy)]
pub(super) struct Held {
    block: Hash,
    executions: u32,
}

pub(crate) enum Release {
    Propose(Arc<Block>),
    /// It is held in place of the other, and must be added to the tree.
    Adopt(Box<Built>),
}

/// Whether stalls are so long that a leader makes only one block in a turn, and holds it.
pub(super) fn holds_blocks(facts: Facts) -> bool {
    facts.detector.margin(facts.cx) > MARGIN_MAX
}

impl Lead {
    /// Returns whether the block that was just built must wait for [`Lead::release`].
    pub fn hold(&mut self, facts: Facts, block: &Block) -> bool {
        self.held = holds_blocks(facts).then(|| Held { block: block.header.hash(), executions: 1 });
        self.held.is_some()
    }

    pub fn release(&mut self, facts: Facts, app: &mut dyn Application) -> Result<Option<Release>, String> {
        let (now, tree) = (facts.cx.now, facts.chain.tree());
        let Some((held, node)) = self.held.take().and_then(|held| Some((held, tree.get(&held.block)?))) else {
            return Ok(None);
        };
        let took = now.monotonic - self.built_at;
        let time_after =
            |wait: Duration| (now.wall_ms + wait.as_millis() as u64).max(tree.time_floor_ms(&node.draft().links));
        let is_timely = node.draft().time_ms.abs_diff(time_after(Duration::ZERO)) <= CLOCK_TOLERANCE_MS / 2;
        if is_timely || held.executions >= EXECUTIONS_MAX {
            let is_slow = took.as_millis() as u64 > CLOCK_TOLERANCE_MS / 2;
            self.awaited = is_slow.then(|| (node.height(), now.monotonic + facts.detector.margin(facts.cx)));
            return Ok(Some(Release::Propose(node.block.clone())));
        }
        let (draft, entries) =
            (Draft { time_ms: time_after(took), ..node.draft().clone() }, node.block.entries.clone());
        let execution = app.execute_hashed(&draft, &entries, &node.entry_hashes)?;
        let block = Arc::new(Block { header: Header { draft, results: execution.results.clone() }, entries });
        self.built_at = now.monotonic;
        self.held = Some(Held { block: block.header.hash(), executions: held.executions + 1 });
        Ok(Some(Release::Adopt(Built { block, entry_hashes: node.entry_hashes.clone(), execution }.into())))
    }
}
