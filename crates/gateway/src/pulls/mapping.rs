//! A partition's part in a gateway's [atlases](crate::shared::Atlas). A holder reports, and a base chain runs the rounds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use chimera_inventory::{Shelf, Stir};
use chimera_node::Confirmation;
use chimera_ops::wire::PoolDigest;
use chimera_types::{Height, LedgerId, PartitionId};
use parking_lot::Mutex;

use super::sender::DARK_AFTER_MS;
use crate::shared::{Atlas, FEW, RoundPlan, Shared, Standing};
use crate::view::Context;

/// So often a round sees whether only a few holders have yet to answer. It then ends, and requests visit those.
const STRAGGLER_MS: u64 = 500;

#[derive(Default)]
pub(super) struct Mapper {
    /// Those of the partition's ledgers. There are none at a validator, nor in a listed shared partition.
    atlases: Vec<(LedgerId, Arc<Mutex<Atlas>>)>,
    partition: Option<PartitionId>,
    /// The count of asks when it last looked for its own.
    asks: Option<u64>,
    /// What it has last reported to the atlases that watch some of its pools, and at which committed height.
    reported: BTreeMap<LedgerId, (Option<Standing>, Height)>,
    rounds: Vec<Round>,
    next_round_ms: u64,
    wants_round: bool,
}

struct Round {
    began: Instant,
    next_look_ms: u64,
    gives_up_ms: u64,
    pools: BTreeSet<PoolDigest>,
    is_done: Arc<AtomicBool>,
    confirmation: Confirmation,
}

impl Round {
    /// The heights of the holders that have answered, if it is over.
    fn result(&mut self, now_ms: u64) -> Option<BTreeMap<PartitionId, Height>> {
        (self.is_done.load(SeqCst) || now_ms >= self.next_look_ms).then_some(())?;
        self.next_look_ms = now_ms + STRAGGLER_MS;
        let all = self.confirmation.heights();
        let heights = BTreeMap::from_iter(all.iter().filter_map(|&(holder, height)| Some((holder, height?))));
        (all.len() <= heights.len() + FEW || now_ms >= self.gives_up_ms).then_some(heights)
    }
}

impl Mapper {
    pub fn new(shared: &Shared, partition: PartitionId, ledgers: &[LedgerId]) -> Mapper {
        let takes_part = shared.authority.is_gateway() && (partition.is_opened() || ledgers.len() == 1);
        let mut mapper = Mapper::default();
        mapper.atlases.extend(ledgers.iter().filter(|_| takes_part).map(|&own| (own, shared.atlases.of(own))));
        mapper.partition = Some(partition);
        mapper
    }

    /// Call it before any client can learn of a block.
    pub fn follow_blocks(&mut self, context: &mut Context) {
        match &self.atlases[..] {
            [] => {}
            [(_, atlas)] => match context.replica.app_mut().take_stirs(true) {
                Some(stirs) if stirs.is_empty() => {}
                stirs => atlas.lock().note_base(stirs.as_deref(), Instant::now()),
            },
            _ => self.report(context),
        }
    }

    fn report(&mut self, context: &mut Context) {
        let asks = Some(context.shared.atlases.asks.load(SeqCst));
        let may_be_asked = std::mem::replace(&mut self.asks, asks) != asks;
        if self.reported.is_empty() && !may_be_asked {
            return;
        }
        let stirs = context.replica.app_mut().take_stirs(true);
        let (app, here) = (context.replica.app(), context.partition);
        for &(ledger, ref atlas) in &self.atlases {
            let is_own = |stir: &&Stir| stir.ledger == ledger;
            let own = stirs.as_ref().map(|all| all.iter().filter(is_own).map(|stir| stir.pool));
            let is_stirred = own.clone().is_none_or(|mut own| own.next().is_some());
            let state = || (standing(ledger, context), app.height(None));
            if may_be_asked || self.reported.get(&ledger).is_some_and(|last| is_stirred || *last != state()) {
                let (state, base) = (state(), context.network.base_chain(ledger));
                let look = |pool: &_| match app.shelf(ledger, pool) {
                    Shelf::Bare => (Shelf::Bare, app.last_departure(ledger, pool, base).count),
                    other => (other, 0),
                };
                match atlas.lock().report((here, state.0), own, look) {
                    true => self.reported.insert(ledger, state),
                    false => self.reported.remove(&ledger),
                };
            }
        }
        context.replica.app_mut().take_stirs(!self.reported.is_empty());
    }

    /// Returns whether a round has ended.
    pub fn turn(&mut self, context: &mut Context) -> bool {
        self.follow_blocks(context);
        let (&[(ledger, ref atlas)], Some(node)) = (&self.atlases[..], context.shared.node()) else { return false };
        let (now_ms, count) = (context.now_ms, self.rounds.len());
        self.rounds.retain_mut(|round| {
            let Some(heights) = round.result(now_ms) else { return true };
            atlas.lock().end_round(round.began, &round.pools, &heights);
            context.shared.atlases.round_ends.notify_waiters();
            false
        });
        let has_ended = self.rounds.len() < count;
        self.wants_round = atlas.lock().wants_round();
        if self.wants_round && now_ms >= self.next_round_ms {
            let (began, is_done) = (Instant::now(), Arc::<AtomicBool>::default());
            let RoundPlan { pools, holders, interval_ms } = atlas.lock().begin_round(began);
            (self.wants_round, self.next_round_ms) = (false, now_ms + interval_ms - context.wall_ms % interval_ms);
            let (flag, bell, base) = (is_done.clone(), node.clone(), context.partition);
            let confirmation = node.confirm_by(Some(ledger), holders, move || {
                flag.store(true, SeqCst);
                _ = bell.send(base, ());
            });
            let (next_look_ms, gives_up_ms) = (now_ms + STRAGGLER_MS, now_ms + DARK_AFTER_MS);
            self.rounds.push(Round { began, next_look_ms, gives_up_ms, pools, is_done, confirmation });
        }
        has_ended
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        self.rounds.iter().map(|round| round.next_look_ms).chain(self.wants_round.then_some(self.next_round_ms)).min()
    }
}

fn standing(ledger: LedgerId, context: &Context) -> Option<Standing> {
    let (replica, app) = (&*context.replica, context.replica.app());
    let is_usual = replica.has_started(ledger) && !(context.is_lagging || context.is_shut_out || replica.has_left());
    is_usual.then(|| Standing {
        height: app.height(Some(ledger)),
        received: app.channel(ledger, context.network.base_chain(ledger)).received,
        first_overdue_ms: app.first_overdue_ms(),
        is_joint: replica.is_joint(),
    })
}

/// The partition's next replica may start from any state.
impl Drop for Mapper {
    fn drop(&mut self) {
        match (&self.atlases[..], self.partition) {
            ([(_, atlas)], _) => atlas.lock().note_base(None, Instant::now()),
            (all, Some(here)) => all.iter().for_each(|(_, atlas)| atlas.lock().withdraw(here)),
            _ => {}
        }
    }
}
