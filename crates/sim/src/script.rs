//! The course of a run, and the progress that each part of it must show.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use chimera_inventory::{LAPSE_WAIT_MS, View};
use chimera_ops::{Author, Book, Leg, Operation, PoolRules, Reason};
use chimera_types::{Application, CLOCK_TOLERANCE_MS, Height, LedgerId, PartitionId};

use crate::books::{Unit, units_of};
use crate::clients::Order;
use crate::stuffing::SMALL_ROOM_BYTES;
use crate::theme::Theme;
use crate::wire::{Group, Traffic, group};
use crate::workload::{POOLS, pool_named};
use crate::world::{MS, Micros, SECOND, Seat, World};
use crate::{Path, Verdict, ensure};

/// How long each step of progress may take once the network behaves. Timeouts may have backed off to 16 s by then.
const PATIENCE: Micros = 90 * SECOND;
const HOLD_MS: u64 = 2_000;
const POLL_INTERVAL: Micros = 100 * MS;

impl World {
    pub fn play(&mut self) -> Verdict {
        self.trace_cast();
        self.heal()?;
        self.order_stock();
        if self.timing.beat.is_some() && self.dice.percent(75) {
            self.outlast_a_flapping_anchor()?;
        }
        if self.timing.beat.is_some() && self.dice.percent(60) {
            self.make_a_faulty_captain()?;
        }
        self.rage(10 * SECOND)?;
        self.heal()?;
        if let Some(newcomer) = self.cast.newcomer.take() {
            self.admit_the_newcomer(newcomer)?;
        }
        if self.cast.rogue.is_some() || self.dice.percent(30) {
            self.survive_an_outage()?;
            self.heal()?;
        }
        self.open_the_rest()?;
        if self.cast.rogue.is_none() {
            self.read_while_partners_are_dark()?;
            if self.has_changes && self.dice.percent(20) {
                self.outlast_a_removal()?;
            }
        }
        self.calm_down()?;
        if self.timing.beat.is_some() && self.cast.adversaries.is_empty() {
            self.book_in_convoys()?;
            self.outlive_a_captain()?;
        }
        if self.has_leaving {
            self.leave_and_return()?;
        }
        if self.cast.rogue.is_none() && (self.theme == Theme::Age || self.dice.percent(5)) {
            self.grow_old()?;
        }
        if matches!(self.theme, Theme::Sabotage { sets: false })
            || (self.theme == Theme::Chance && self.dice.percent(12))
        {
            self.withstand_a_exhaustion()?;
        } else {
            if self.cast.rogue.is_none() {
                self.withstand_meddlers()?;
            }
            if self.dice.percent(40) {
                self.withstand_decay()?;
            }
            self.withstand_tricks()?;
        }
        if self.read_cold.load(Relaxed) {
            self.coverage.reach(Path::ColdRead);
        }
        self.check_deeds()?;
        self.check_restores()?;
        self.check_verdicts()
    }

    /// P7: a flood holds nobody else up, and a hold ends in time although nothing else happens.
    fn withstand_meddlers(&mut self) -> Verdict {
        self.withstand_schemers()?;
        let partition = self.any_partition();
        if self.dice.percent(15) {
            self.withstand_floods(partition)?;
        }
        if !self.faulty_leaders().is_empty() {
            for partition in self.partitions() {
                let hold = Book { hold_ms: Some(HOLD_MS), ..self.bundle(partition) };
                self.order(Operation::Book(hold));
            }
            self.demand("holds are answered", |world| world.all_answered(|_| true))?;
            self.faulty_leaders().into_iter().for_each(|id| self.processes[id].clock_lie_ms = -3_600_000);
            let due_ms = self.processes[self.cast.cards.len()].now(self.now).wall_ms + HOLD_MS;
            self.demand("P7: holds end on quiet partitions", |world| {
                let is_overdue = |&partition: &_| world.gateway(partition).due_ms().is_some_and(|ms| ms <= due_ms);
                world.partitions().find(is_overdue).map_or(Ok(()), |at| Err(format!("one lives on in {at}")))
            })?;
        }
        Ok(())
    }

    /// These need so much to come together that chance would hardly ever bring them.
    fn withstand_tricks(&mut self) -> Verdict {
        if self.timing.room_bytes == SMALL_ROOM_BYTES {
            self.withstand_a_full_queue()?;
        }
        if self.dice.percent(50) {
            self.withstand_an_inflated_extract()?;
        }
        if self.cast.rogue.is_none() {
            self.withstand_a_drip()?;
        }
        self.withstand_a_smuggler()?;
        if self.cast.rogue.is_none() && self.dice.percent(60) {
            self.withstand_false_state()?;
        }
        Ok(())
    }

    /// Retires a pool and lets a week pass, so that a second storm meets pruned keys and cold records.
    fn grow_old(&mut self) -> Verdict {
        self.cast.ledgers().for_each(|ledger| self.order_retirement(ledger));
        self.demand("pools are retired", |world| world.all_answered(|_| true))?;
        self.cast.ledgers().try_for_each(|ledger| self.await_transfers("retirements arrive", ledger))?;
        let partition = self.any_partition();
        self.fill_a_chunk(partition, None)?;
        if self.dice.percent(50) {
            let ledger = self.dice.pick(&self.network.ledgers_of(partition));
            self.fill_a_chunk(partition, Some(ledger))?;
        }
        self.let_days_pass();
        self.repeat_orders_in(partition);
        self.rage(4 * SECOND)?;
        self.heal()?;
        self.repeat_orders_in(partition);
        self.calm_down()
    }

    /// P6: adversaries do their best to fill a partition. Its replicas stay small, a ledger brings its units home, and
    /// if its partners were only dark, they merge again.
    fn withstand_a_exhaustion(&mut self) -> Verdict {
        let ledger = self.any_sound_ledger();
        let suits = |partition: &PartitionId| {
            let ledgers = self.network.ledgers_of(*partition);
            ledgers.len() > 1 && self.cast.rogue.is_none_or(|rogue| ledgers.contains(&rogue))
        };
        let suitable: Vec<_> = self.partitions_of(ledger).into_iter().filter(suits).collect();
        // In a wide network, the Byzantine ledger may be no partner of this one.
        if suitable.is_empty() && self.network.ledgers().len() > 4 {
            return Ok(());
        }
        let (partition, home) = (self.dice.pick(&suitable), self.network.base_chain(ledger));
        self.order_all_moved(ledger, home, partition);
        self.demand("units are sent out", |world| world.all_answered(|order| order.partition == home))?;
        self.await_transfers("units arrive", ledger)?;
        self.begin_exhaustion(partition, ledger)?;
        self.storm.spare_disks();
        self.storm.begin(self.now, self.dice.within(SECOND..4 * SECOND));
        while self.now < self.storm.until {
            self.strike()?;
            self.gorge();
            self.run_for(self.storm.mean_gap)?;
        }
        self.heal()?;
        self.demand("validators are changed", |world| world.all_answered(|order| order.weights.is_some()))?;
        if self.cast.rogue.is_none() {
            self.darken_all_but(ledger);
        }
        // This goal is the adversaries' own, and they ask for one window of needless blocks at each poll.
        let sending = self.markers_needed() / self.timing.window * POLL_INTERVAL;
        self.demand_within(PATIENCE + sending, "the adversaries are sated", World::is_sated)?;
        self.check_holdings()?;
        let restricted = self.coverage.count(Path::Restricted) > 0;
        self.bring_home(ledger)?;
        self.check_holdings()?;
        self.reconnect();
        if restricted {
            self.coverage.reach(Path::CameHomeRestricted);
        }
        if self.cast.rogue.is_none() {
            self.end_exhaustion();
            self.calm_down()?;
            if restricted {
                self.coverage.reach(Path::MergedRestricted);
            }
        }
        Ok(())
    }

    /// A storm damages disks everywhere, and all of them end whole.
    fn withstand_decay(&mut self) -> Verdict {
        self.storm.add_decay();
        self.rage(6 * SECOND)?;
        self.heal()?;
        self.calm_down()?;
        let sound = self.partitions().filter(|&partition| self.is_sound(partition));
        let sides = sound.flat_map(|partition| self.network.ledgers_of(partition).iter().map(move |&l| (partition, l)));
        let seats: BTreeSet<_> = sides.flat_map(|(partition, ledger)| self.witnesses(partition, ledger)).collect();
        self.await_whole_disks(&Vec::from_iter(seats))
    }

    pub fn rage(&mut self, longest: Micros) -> Verdict {
        self.storm.begin(self.now, self.dice.within(2 * SECOND..longest));
        let order_gap = self.dice.pick(&[40 * MS, 100 * MS, 300 * MS]);
        let mut strike_at = self.now + self.dice.within(0..SECOND);
        while self.now < self.storm.until {
            if self.now >= strike_at {
                self.strike()?;
                strike_at = self.now + self.dice.within(0..2 * self.storm.mean_gap);
            }
            (0..self.dice.pick(&[1, 1, 3])).try_for_each(|_| self.order_something())?;
            if self.timing.beat.is_some() && self.dice.percent(15) {
                self.order_in_every_shared_partition();
            }
            self.sabotage();
            self.lie_about_terms();
            self.merge_needlessly();
            self.send_orders()?;
            let gap = self.dice.within(0..2 * order_gap);
            self.run_for(gap)?;
        }
        Ok(())
    }

    /// P5 and P6: whatever its partners do, a ledger brings its free units home and sells them.
    fn survive_an_outage(&mut self) -> Verdict {
        let ledger = self.any_sound_ledger();
        self.trace(|| format!("ledger {ledger} is on its own"));
        if self.cast.rogue.is_none() && self.dice.percent(40) {
            return self.outlast_holds(ledger);
        }
        if self.cast.rogue.is_none() || self.dice.percent(30) {
            self.darken_all_but(ledger);
        }
        self.bring_home(ledger)?;
        self.reconnect();
        Ok(())
    }

    /// P6: the partners go dark amid holds, changes and confirmations, and stay so until the holds have lapsed.
    fn outlast_holds(&mut self, ledger: LedgerId) -> Verdict {
        self.demand("every operation is answered", |world| world.all_answered(|_| true))?;
        for partition in self.partitions_of(ledger) {
            for _ in 0..3 {
                let hold_ms = Some(self.dice.within(2_000..4_000));
                let hold = Book { hold_ms, ..self.bundle(partition) };
                self.order(Operation::Book(hold));
            }
        }
        for _ in 0..self.dice.within(5..20) {
            let partition = self.dice.pick(&self.partitions_of(ledger));
            self.order_for_an_account(partition);
            self.send_orders()?;
            self.run_for(POLL_INTERVAL)?;
        }
        self.darken_all_but(ledger);
        self.run_for(10 * SECOND)?;
        self.demand("P6: verdicts are recorded", |world| world.verdicts_are_recorded(ledger))?;
        let since_ms = self.processes[self.cast.cards.len()].now(self.now).wall_ms;
        self.run_for((LAPSE_WAIT_MS + CLOCK_TOLERANCE_MS) * MS)?;
        self.bring_home(ledger)?;
        self.check_holds_came_home(ledger, since_ms)?;
        self.reconnect();
        Ok(())
    }

    pub fn any_sound_ledger(&mut self) -> LedgerId {
        self.dice.any(self.cast.ledgers().filter(|&ledger| self.cast.is_sound(ledger))).unwrap_or(0)
    }

    pub fn darken_all_but(&mut self, ledger: LedgerId) {
        self.isolate(self.needless_for(ledger), Traffic::All, Micros::MAX);
    }

    pub fn needless_for(&self, ledger: LedgerId) -> Group {
        let needed =
            |id| self.chains.has_served(id, ledger) || self.live_weights(ledger).any(|weights| weights[id] > 0);
        group((0..self.processes.len()).filter(|&id| self.processes[id].validator.is_some_and(|id| !needed(id))))
    }

    pub fn bring_home(&mut self, ledger: LedgerId) -> Verdict {
        let home = self.network.base_chain(ledger);
        // A revocation in a shared partition needs every ledger.
        let is_own = |order: &Order| order.owner() == Some(ledger) && !matches!(order.operation, Operation::Revoke(_));
        let concerned = |order: &Order| (is_own(order) && !order.is_unsettled) || order.partition == home;
        self.demand("P5: the ledger's own business is done", |world| world.all_answered(concerned))?;
        // A pull, or a move that was put off, can still send units out behind the moves home. Those are then repeated.
        let put_off = |world: &World| {
            let orders = world.clients.orders.iter().filter(|(_, order)| is_own(order) && order.is_unsettled);
            Vec::from_iter(orders.map(|(key, _)| key.clone()))
        };
        let mut pulls_late = self.exhaustion.is_none() && self.dice.percent(70);
        loop {
            let waiting = put_off(self);
            self.forget_seen_pulls(ledger);
            self.await_transfers("P6: transfers arrive", ledger)?;
            let partitions = self.partitions_of(ledger);
            partitions.iter().filter(|&&from| from != home).for_each(|&from| self.order_all_moved(ledger, from, home));
            self.demand("P6: the moves home are ordered", |world| world.all_answered(concerned))?;
            if std::mem::take(&mut pulls_late) {
                self.pull_behind_the_moves(ledger)?;
            }
            self.await_transfers("P6: the moves home arrive", ledger)?;
            let have_run = Vec::from_iter(waiting.iter().filter(|key| !self.books.outcomes(key).is_empty()));
            let moved =
                have_run.iter().flat_map(|key| self.books.outcomes(key)).flat_map(|leaf| units_of(leaf, ledger));
            let late = BTreeSet::from_iter(moved.chain(self.pulls.units().filter(|unit| unit.0 == ledger)));
            self.check_all_came_home(ledger, &late)?;
            let is_home = |unit: Unit| self.books.places.get(&unit) == Some(&home);
            if have_run.is_empty() && late.into_iter().all(is_home) {
                break;
            }
            if !self.pulls.units().filter(|unit| unit.0 == ledger).all(is_home) {
                self.coverage.reach(Path::PulledBehindMoves);
            }
            self.demand("P6: moves that were put off are answered", |world| {
                have_run.iter().try_for_each(|key| world.is_answered(key))
            })?;
        }
        self.sell_a_unit(ledger, home)
    }

    fn sell_a_unit(&mut self, ledger: LedgerId, home: PartitionId) -> Verdict {
        self.await_witnesses(home, ledger)?;
        let free = |name: &&str| {
            let pool = self.gateway(home).read_pool(View::Decided, ledger, name);
            let PoolRules { min_pools, max_per_account, sell_until_ms, ref offer_keys, stop_sell, .. } = pool.rules;
            !pool.free.is_empty()
                && (min_pools, max_per_account, sell_until_ms) == (None, None, None)
                && offer_keys.is_none()
                && !stop_sell
        };
        let Some(pool) = POOLS.into_iter().find(free) else { return Ok(()) };
        let units = self.gateway(home).read_pool(View::Decided, ledger, pool).free;
        let name = self.network.ledger(ledger).name.clone();
        let leg = Leg { ledger: name, pools: vec![pool.into()], count: Some(1), ..Leg::default() };
        let key = self.clients.next_key();
        self.order(Operation::Book(Book { key: key.clone(), legs: vec![leg], ..Book::default() }));
        self.demand("P6: a unit is sold at home", |world| world.all_answered(|order| order.partition == home))?;
        let verdict = self.books.outcomes(&key).first().map(|leaf| &leaf.verdict);
        let was_pulled = |unit| self.pulls.units().any(|pulled| pulled == (ledger, pool_named(pool), unit));
        let is_right = |reason| reason == Reason::SoldOut && units.iter().all(was_pulled);
        ensure!(
            verdict.is_some_and(|verdict| verdict.reason.is_none_or(is_right)),
            "P6: {key} for a free unit got {verdict:?}"
        );
        self.coverage.reach(Path::SoldAlone);
        Ok(())
    }

    /// Every operation gets its answer, every replica catches up and votes again, and every unit is accounted for.
    pub fn calm_down(&mut self) -> Verdict {
        let rogue = self.cast.rogue;
        let sound: Vec<_> = self.partitions().filter(|&partition| self.is_sound(partition)).collect();
        let promised = |order: &Order| {
            let own = order.owner().filter(|_| !matches!(order.operation, Operation::Revoke(_)));
            // A move that was rightly put off needs a verdict, which a Byzantine partner may never give.
            let own = own.filter(|_| !order.is_unsettled);
            own.map_or(sound.contains(&order.partition), |ledger| rogue != Some(ledger))
        };
        self.demand("every operation is answered", |world| world.all_answered(promised))?;
        self.demand("pulls are over", World::pulls_are_over)?;
        for &partition in &sound {
            let bundle = self.bundle(partition);
            self.order(Operation::Book(bundle));
        }
        self.demand("new bundles are answered", |world| world.all_answered(promised))?;
        for ledger in self.cast.ledgers().filter(|&ledger| rogue != Some(ledger)) {
            // Carrying them out needs every partner.
            let sweeps = if rogue.is_none() { self.open_sweeps(ledger) } else { 0 };
            self.await_transfers("transfers arrive", ledger)?;
            self.await_sweeps(ledger, sweeps)?;
            self.demand("idle units go home", |world| world.idle_units_are_home(ledger))?;
            self.demand("counts are met", |world| world.counts_are_met(ledger))?;
            self.forget_seen_pulls(ledger);
            self.await_transfers("they arrive", ledger)?;
            let mut places = self.books.places.clone();
            self.demand("handovers are recorded", |world| world.handovers_have_arrived(ledger))?;
            for partition in self.partitions_of(ledger) {
                self.await_witnesses(partition, ledger)?;
                // A move that was put off can commit during any of these waits.
                while places != self.books.places {
                    places.clone_from(&self.books.places);
                    self.await_transfers("late moves arrive", ledger)?;
                    self.await_witnesses(partition, ledger)?;
                }
                for seat in self.witnesses(partition, ledger) {
                    self.check_reads(seat)?;
                    self.check_stock(seat, ledger)?;
                }
            }
        }
        for &partition in &sound {
            self.demand("accounts are known where all admit them", |world| world.check_keys(partition))?;
            let witnesses = self.witnesses(partition, self.network.ledgers_of(partition)[0]);
            let seat = self.dice.pick(&witnesses);
            if self.replica(seat).is_some() {
                self.host(seat).reads.clear();
                self.begin_read(seat)?;
                self.demand("a read is answered", |world| {
                    ensure!(world.processes[seat.process].hosts[&partition].reads.is_empty(), "{seat:?} waits");
                    Ok(())
                })?;
            }
        }
        Ok(())
    }

    /// Runs until the goal is met.
    pub fn demand(&mut self, goal: &str, met: impl Fn(&World) -> Verdict) -> Verdict {
        self.demand_within(PATIENCE, goal, met)
    }

    fn demand_within(&mut self, patience: Micros, goal: &str, met: impl Fn(&World) -> Verdict) -> Verdict {
        let deadline = self.now + patience;
        while let Err(obstacle) = met(self) {
            ensure!(self.now < deadline, "no progress toward \"{goal}\": {obstacle}");
            self.sabotage();
            self.lie_about_terms();
            self.merge_needlessly();
            self.gorge();
            self.send_orders()?;
            self.run_for(POLL_INTERVAL)?;
        }
        self.trace(|| format!("reached: {goal}"));
        Ok(())
    }

    pub fn all_answered(&self, wanted: impl Fn(&Order) -> bool) -> Verdict {
        let open =
            self.clients.orders.iter().find(|(_, order)| !order.answered && wanted(order) && self.can_be_signed(order));
        open.map_or(Ok(()), |(key, order)| Err(format!("{key} waits in partition {}", order.partition)))
    }

    pub fn gateway_seat(&self, partition: PartitionId) -> Seat {
        Seat { process: self.cast.cards.len(), partition }
    }

    pub fn gateway(&self, partition: PartitionId) -> &chimera_inventory::Inventory {
        self.processes[self.cast.cards.len()].hosts[&partition].replica.app()
    }

    /// The gateways and the ledger's correct validators.
    pub fn witnesses(&self, partition: PartitionId, ledger: LedgerId) -> Vec<Seat> {
        let weights = self.chains.latest_weights(ledger);
        // In a new partition, a Byzantine ledger needn't admit any account.
        let is_new = partition.is_opened() || self.network.addition_of(partition).is_some();
        let admits_accounts = !is_new || self.is_sound(partition);
        let counts = |process: &usize| match self.processes[*process].validator {
            Some(id) => weights[id] > 0 && self.cast.is_correct(id),
            None => admits_accounts || self.acts_for(*process, &Author::Operator(ledger)),
        };
        (0..self.processes.len()).filter(counts).map(|process| Seat { process, partition }).collect()
    }

    fn await_transfers(&mut self, goal: &str, ledger: LedgerId) -> Verdict {
        let heights: Vec<_> =
            self.partitions_of(ledger).into_iter().map(|p| (p, self.chains.seen(p, ledger))).collect();
        self.demand(goal, |world| world.transfers_have_arrived(ledger, &heights))
    }

    /// Whether a gateway has reached these heights, and shows nothing on its way between their partitions.
    fn transfers_have_arrived(&self, ledger: LedgerId, heights: &[(PartitionId, Height)]) -> Verdict {
        for (&(from, goal), &(to, _)) in heights.iter().flat_map(|from| heights.iter().map(move |to| (from, to))) {
            let height = self.gateway(from).height(Some(ledger));
            ensure!(height >= goal, "g0 is at height {height} in partition {from}");
            let (sent, received) =
                (self.gateway(from).channel(ledger, to).sent, self.gateway(to).channel(ledger, from).received);
            ensure!(sent == received, "{received} of ledger {ledger}'s {sent} have come from partition {from} to {to}");
        }
        Ok(())
    }

    /// The goal is what has been decided by now, since an adversary can keep a chain growing.
    fn await_witnesses(&mut self, partition: PartitionId, ledger: LedgerId) -> Verdict {
        let goal = self.chains.seen(partition, ledger);
        self.demand("replicas catch up", |world| world.have_reached(partition, ledger, goal))
    }

    /// Whether every witness has the ledger's latest set and the block at `goal`, and is ready.
    fn have_reached(&self, partition: PartitionId, ledger: LedgerId, goal: Height) -> Verdict {
        for seat in self.witnesses(partition, ledger) {
            let replica = self.replica(seat).ok_or_else(|| format!("{seat:?} isn't running"))?;
            let height = replica.decided(ledger).0;
            let weights = self.cast.weights_of(replica.sets().latest(ledger));
            ensure!(weights == *self.chains.latest_weights(ledger), "{seat:?} has an old set of ledger {ledger}");
            ensure!(height >= goal, "{seat:?} is at height {height} of ledger {ledger}'s {goal}");
            ensure!(replica.has_started(ledger), "{seat:?} isn't ready for ledger {ledger}");
        }
        Ok(())
    }
}
