//! A round that seeks units of shared pools.
//!
//! A booking is let be refused only if no choice serves it even when every unit in doubt counts as free: those of blocks
//! that may be dropped or voided, those on their way, and all of a source whose present state the gateway hasn't seen.
//! Only a pool's holders can have any, so it looks at the base chain first, which [names](super::listing) those. It also says
//! which of the pools that the booking's partition lacks are shared.
//! It can't see a source that is closed to the account, or an opened one that the account hasn't used,
//! so the ledger's validators look at that in its place.

use chimera_inventory::{Headrooms, Listing, Plan, Sight, Supply, first_available, plan, short_leg};
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Ask, Grounds, Reason, Units};
use chimera_types::{LedgerId, PartitionId, Transit};

use super::promises::Promises;
use super::recalling::Recalls;
use super::sender::Heard;
use super::strangers::is_opening;
use super::task::{Peers, PullTask, Step};
use crate::shared::{Closure, Looks, Pool};
use crate::view::Context;

/// All that might have served a booking, and can't.
pub(super) struct Lack {
    own: Vec<Option<Units>>,
    possible: Vec<(PartitionId, Supply)>,
    /// The partitions that seem closed, and that validators have looked at in its place.
    surveyed: Vec<PartitionId>,
    /// The search was cut short, but there is nowhere to pull from.
    is_left_to_block: bool,
}

fn sources_of<'a>(ledger: LedgerId, all: impl IntoIterator<Item = &'a (PartitionId, LedgerId)>) -> Vec<PartitionId> {
    all.into_iter().filter(|(_, own)| *own == ledger).map(|&(source, _)| source).collect()
}

impl PullTask {
    /// At home: the ledgers of which the booking names a pool that is shared, or may be.
    pub(super) fn lacking_ledgers(&mut self, context: &Context) -> Vec<LedgerId> {
        let (app, mut ledgers) = (context.replica.app(), context.ledgers().to_vec());
        ledgers.retain(|&ledger| {
            !(app.shared_pools(self.bundle(), ledger).is_empty() && app.lacking_pools(self.bundle(), ledger).is_empty())
        });
        ledgers
    }

    pub(super) fn seek_units(&mut self, peers: Peers, context: &Context) {
        let ledgers = self.lacking_ledgers(context);
        let mut sources = self.begin_round(ledgers.iter().copied(), Closure::Confirmed, peers, context);
        for ledger in ledgers {
            let base = context.network.base_chain(ledger);
            if base != self.home && !sources.contains(&(base, ledger)) {
                sources.extend(self.add_openings((ledger, peers.all(ledger)), peers, context));
            }
        }
        sources.sort_unstable_by_key(|&(source, ledger)| (source != context.network.base_chain(ledger), source));
        let look = |(source, ledger)| (source, Step::Look(ledger));
        self.steps.push((self.home, Step::Decide));
        self.steps.extend(sources.into_iter().rev().map(look));
        if let [ledger] = context.ledgers()[..] {
            let more = self.look_up_pools(ledger, peers, context);
            self.steps.extend(more.into_iter().rev().map(look));
        }
    }

    /// At home: has the base chains tell of the booking's shared pools that it lacks, if any is `needed`, and returns that.
    pub(super) fn fetch_policies(&mut self, needed: impl Fn(&Listing) -> bool, context: &mut Context) -> bool {
        let mut steps = Vec::new();
        for &ledger in context.ledgers().iter() {
            let lacking = context.replica.app().lacking_pools(self.bundle(), ledger);
            let Some((listings, sent)) = self.round.listings.get(&ledger) else { continue };
            let lacking = listings.iter().filter(|(pool, _)| lacking.contains(pool));
            if lacking.clone().any(|(_, listing)| needed(listing)) {
                // A mirror takes every partition for told of a pool from before rules 4.
                let is_all_here = context.replica.app().received_so_far(ledger, sent.from) >= sent.count;
                let untold = Vec::from_iter(
                    lacking.filter(|(_, listing)| is_all_here || !listing.is_told).map(|(&pool, _)| pool),
                );
                steps.push(match untold.is_empty() {
                    true => (sent.from, (self.home, Step::Await(*sent))),
                    false => (sent.from, (sent.from, Step::Ask(ledger, Ask::Pools(untold)))),
                });
            }
        }
        if steps.is_empty() {
            return false;
        }
        // A refusal will need these reads.
        context.ledgers().iter().for_each(|&ledger| _ = self.is_up_to_date(ledger, context));
        self.doubt(Reason::Busy, steps.iter().map(|&(base, _)| base));
        self.next_round(Step::SeekUnits);
        self.steps.extend(steps.into_iter().map(|(_, step)| step));
        true
    }

    /// A sibling's units come by way of the base chain.
    pub(super) fn hear_of_units(&mut self, ledger: LedgerId, heard: &Heard, context: &Context) {
        self.round.along.iter_mut().for_each(|(open, _)| *open = open.saturating_sub(heard.result.is_ok().into()));
        self.pulling().is_rebuffed |= heard.result.is_err() && context.partition == context.network.base_chain(ledger);
        let stop = heard.result.ok().map(|transit| (transit.to, ledger));
        let stop = stop.filter(|stop| self.round.followed.contains(stop));
        self.steps.extend(stop.map(|(base, _)| (base, Step::FollowOn(ledger))));
        self.hear(ledger, heard, context);
    }

    /// Returns the further sources that the gateway follows, which only a base chain names.
    pub(super) fn look(
        &mut self,
        ledger: LedgerId,
        can_pull: bool,
        peers: Peers,
        context: &mut Context,
    ) -> Vec<(PartitionId, LedgerId)> {
        let here = context.partition;
        if self.is_up_to_date(ledger, context) {
            self.round.heard.insert((here, ledger));
        }
        let app = context.replica.app();
        // The round may have begun before the gateway noted that a ledger here has removed the account.
        let signer = context.shared.authority.signers.get(&self.write.operator);
        let can_pull = can_pull && signer.is_some_and(|(author, secret)| app.may_sign(author, &secret.identity()));
        let Sight { pullable, possible } = app.sight(self.bundle(), ledger, context.wall_ms);
        // A gateway that is turned away keeps the last state that it was shown.
        let counts = self.round.heard.contains(&(here, ledger)) || !self.round.suspects.contains(&(here, ledger));
        let more = match here == context.network.base_chain(ledger) {
            true if counts => self.look_up_pools(ledger, peers, context),
            true => self.add_openings((ledger, peers.all(ledger)), peers, context),
            false => Vec::new(),
        };
        if counts {
            self.note_channels(ledger, context);
        }
        let round = &mut self.round;
        if here == self.home {
            return more;
        }
        if pullable != possible {
            round.unsettled.insert(here, app.latest_height(ledger));
        }
        let possible = counts.then_some((&mut round.possible, possible));
        for (supplies, more) in possible.into_iter().chain(can_pull.then_some((&mut round.pullable, pullable))) {
            let known = supplies.entry(here).or_insert_with(|| vec![Units::default(); more.len()]);
            known.iter_mut().zip(more).filter(|(_, more)| !more.is_empty()).for_each(|(known, more)| *known = more);
        }
        more
    }

    /// At home, once it has looked at every source: lays out the next steps, or has the booking sent.
    pub(super) fn decide(&mut self, promises: &mut Promises, peers: Peers, context: &mut Context) {
        let account = &self.write.account(context);
        if self.write.operator.is_none() && is_opening(context) {
            return self.open_and_pull(peers, context);
        }
        if !context.replica.is_joint() || self.write.is_foregone(context) {
            return self.advise(true);
        }
        let own = context.replica.app().own_supply(account, self.bundle());
        let (attempt, pullable) = (self.pulling().rounds - 1, Vec::from_iter(std::mem::take(&mut self.round.pullable)));
        if !self.rule_out_earlier_options(&own, &pullable, peers, context) {
            return;
        }
        let headrooms = self.headrooms(context);
        // A sibling's free units may be those that its own bookings have just pulled.
        let is_base = |(source, _): &&(PartitionId, Supply)| context.network.ledgers_of(*source).len() == 1;
        let bases = Vec::from_iter(pullable.iter().filter(is_base).cloned());
        let tries_bases = !(self.pulling().is_rebuffed || bases.is_empty() || self.has_rival_legs);
        let (home, bundle) = (self.home, &*self.bundle());
        let from_bases = || {
            let first = first_available(bundle, (&own, &headrooms), &pullable);
            let spare = promises.spare(home, &bundle.pools, first);
            plan(bundle, (&spare, &headrooms), &bases, attempt).ok()
        };
        let planned = plan(bundle, (&own, &headrooms), &pullable, attempt);
        match planned.map(|anywhere| tries_bases.then(from_bases).flatten().unwrap_or(anywhere)) {
            Ok(plan) if plan.is_empty() => self.advise(true),
            // Only its own partition judges the rules, before units are pulled in vain.
            Ok(_) if self.fetch_policies(|pool| pool.may_bar, context) => {}
            Ok(plan) => {
                self.doubt(Reason::Busy, plan.keys().map(|&(source, _)| source));
                let Some(plan) = self.heed_caps(plan, (&own, &pullable), peers, context) else { return };
                self.pull(plan, &pullable, promises);
            }
            Err(_) => {
                // A recall is judged like a pull, since it takes units from where the operator has placed them.
                if let Some(recalls) = self.plan_recalls(&self.silent(), (&own, &headrooms), &pullable, context) {
                    self.doubt(Reason::Busy, recalls.holders());
                    if self.fetch_policies(|_| true, context)
                        || self.heed_caps(Plan::new(), (&own, &pullable), peers, context).is_none()
                    {
                        return;
                    }
                }
                self.refuse_unless_in_doubt(own, &pullable, peers, context)
            }
        }
    }

    pub(super) fn refuse_unless_in_doubt(
        &mut self,
        own: Vec<Option<Units>>,
        pullable: &[(PartitionId, Supply)],
        peers: Peers,
        context: &mut Context,
    ) {
        let headrooms = self.headrooms(context);
        let Some(Lack { own, possible, surveyed, is_left_to_block }) =
            self.prove_lack((own, &headrooms), pullable, peers, context)
        else {
            return;
        };
        self.pulling().closed = self.round.closed.iter().map(|&(source, _)| source).chain(surveyed).collect();
        let is_capped = !(is_left_to_block || headrooms.is_empty())
            && plan(self.bundle(), (&own, &Headrooms::default()), &possible, 0) != Err(Reason::SoldOut);
        let (app, account) = (context.replica.app(), &self.write.account(context));
        let short_leg = if is_left_to_block || is_capped { None } else { short_leg(self.bundle(), &own, &possible) };
        let grounds =
            Some(Grounds { short_leg, ..app.grounds(account, self.bundle(), is_capped.then_some(&headrooms)) });
        self.advise(false);
        self.bundle().advice.iter_mut().for_each(|advice| advice.grounds = grounds.clone());
    }

    /// At home: shows that no units serve the options that `own` doesn't bar, or else lays out what may remove the doubt.
    pub(super) fn prove_lack(
        &mut self,
        (mut own, headrooms): (Vec<Option<Units>>, &Headrooms<PoolDigest>),
        pullable: &[(PartitionId, Supply)],
        peers: Peers,
        context: &mut Context,
    ) -> Option<Lack> {
        // Its block would blame the first pool that it doesn't know.
        if self.fetch_policies(|_| true, context) {
            return None;
        }
        context.ledgers().iter().for_each(|&ledger| _ = self.look(ledger, false, peers, context));
        let (app, home, free) = (context.replica.app(), self.home, own.clone());
        app.widen(&mut own, self.bundle(), context.wall_ms);
        if own != free {
            self.round.unsettled.insert(home, app.latest_height(context.ledgers()[0]));
        }
        self.note_units_coming_home(context);
        let (silent, moving) = (self.silent(), self.on_their_way());
        let mut unseen: Supply = vec![Units::default(); own.len()];
        let (mut of_silent, mut surveyed) = (Vec::new(), Vec::new());
        for &ledger in context.ledgers() {
            for (at, pool) in self.shared_pools(ledger, context) {
                if self.round.gaps.contains_key(&(ledger, pool)) {
                    of_silent.push(at);
                    continue;
                }
                let mut sources = sources_of(ledger, &silent);
                sources.retain(|&source| self.may_hold(source, (ledger, pool), context));
                if sources.is_empty() {
                    continue;
                }
                match self.surveyed_units(&sources, (ledger, at, pool), context) {
                    Some(free) => {
                        unseen[at] = free;
                        surveyed.extend(sources.iter().filter(|source| !source.is_opened()))
                    }
                    None => of_silent.push(at),
                }
            }
        }
        of_silent.into_iter().chain(moving.iter().map(|&(at, _)| at)).for_each(|at| unseen[at] = Units::every());
        let possible = Vec::from_iter(std::mem::take(&mut self.round.possible).into_iter().chain([(home, unseen)]));
        let verdict = plan(self.bundle(), (&own, headrooms), &possible, 0);

        let mut behind = self.unasked(context);
        for &ledger in context.ledgers().iter() {
            let lacks_pool = !app.lacking_pools(self.bundle(), ledger).is_empty();
            let places = [home].into_iter().chain(lacks_pool.then(|| context.network.base_chain(ledger)));
            behind.extend(places.map(|place| (place, ledger)).filter(|place| !self.round.heard.contains(place)));
        }
        let silent = Vec::from_iter(silent.into_iter().filter(|_| verdict != Err(Reason::SoldOut)).chain(behind));
        // With nowhere to pull from, the block's own search has the last word.
        let is_left_to_block =
            verdict == Err(Reason::TooComplex) && self.round.sources.is_empty() && self.round.gaps.is_empty();
        let recalls = self.plan_recalls(&silent, (&free, headrooms), pullable, context);
        if (verdict == Err(Reason::SoldOut) || is_left_to_block) && silent.is_empty() && recalls.is_none() {
            return Some(Lack { own, possible, surveyed, is_left_to_block });
        }
        let unsettled = std::mem::take(&mut self.round.unsettled);
        let unheard = silent.iter().map(|&(source, _)| source).chain(moving.iter().map(|(_, transit)| transit.to));
        let unheard = unheard.chain(recalls.iter().flat_map(Recalls::holders));
        match (Vec::from_iter(unheard), verdict) {
            (unheard, _) if !(unheard.is_empty() && self.round.gaps.is_empty()) => self.doubt(Reason::Busy, unheard),
            (_, Err(reason)) => self.doubt(reason, []),
            _ => self.doubt(Reason::Unsettled, unsettled.keys().copied()),
        }
        // Only a block can tell whether an operator's key has an answer already. If it has none, the write is put off.
        if self.write.operator.is_some() && self.write.put_off.is_none() && self.pulling().rounds > 1 {
            self.advise(true);
            return None;
        }
        self.next_round(Step::SeekUnits);
        recalls.into_iter().for_each(|recalls| self.recall(recalls, context));
        let may_confirm = |source: &_| self.round.followed.contains(source) && !self.round.suspects.contains(source);
        let visited = silent.into_iter().filter(|source| source.0 == home || may_confirm(source));
        let mut waits = Vec::from_iter(visited.map(|(source, ledger)| (source, Step::Confirm(ledger, 0))));
        let ledger_in = |place: PartitionId| self.round.heard.iter().find(|(own, _)| *own == place);
        waits.extend(
            unsettled.into_iter().filter_map(|(at, height)| Some((at, Step::Confirm(ledger_in(at)?.1, height)))),
        );
        waits.extend(moving.into_iter().map(|(_, transit)| (transit.to, Step::AwaitDecided(transit))));
        let is_only_doubt = waits.is_empty();
        self.steps.extend(waits);
        self.lay_out_wait_for_holders(is_only_doubt, context);
        None
    }

    /// Whether a source may have units of a pool. Validators survey a pool only in its own holders.
    fn may_hold(&self, source: PartitionId, (ledger, pool): Pool, context: &Context) -> bool {
        source == context.network.base_chain(ledger)
            || self.round.holders.get(&(ledger, pool)).is_none_or(|holders| holders.binary_search(&source).is_ok())
    }

    /// The units of the pool at this position that may be free in the `unseen` sources, if the gateway can follow none of those and they are
    /// known to hide no others.
    fn surveyed_units(
        &mut self,
        unseen: &[PartitionId],
        (ledger, at, digest): (LedgerId, usize, PoolDigest),
        context: &Context,
    ) -> Option<Units> {
        let (since, round) = (self.pulling().begun, &self.round);
        let is_unused = |source: PartitionId| source.is_opened() && !round.followed.contains(&(source, ledger));
        // One inquiry on the base chain serves the bookings of all partitions.
        let base = unseen.iter().copied().any(is_unused).then(|| context.network.base_chain(ledger));
        if let Some(base) = base {
            context.shared.surveys.want(base, (ledger, digest), since);
            context.shared.exclusions.want_inquiry(base);
        }
        if !unseen.iter().all(|&source| is_unused(source) || round.suspects.contains(&(source, ledger))) {
            return None;
        }
        context.shared.surveys.want(base.unwrap_or(self.home), (ledger, digest), since);
        let transits = Vec::from_iter(round.transits.iter().filter(|(own, _)| *own == at).map(|&(_, transit)| transit));
        let seen = sources_of(ledger, &round.heard);
        let (surveys, set) = (&context.shared.surveys, context.replica.sets().latest(ledger));
        let free = unseen.iter().filter_map(|&holder| surveys.free((holder, (ledger, digest)), since, set));
        let counted = free.fold(Units::default(), |all, one| all.union(&one));
        let looks =
            Looks { since, seen: &seen, unseen, transits: &transits, received: &round.received, counted: &counted };
        match surveys.complete(&looks, (ledger, digest), set) {
            true => Some(counted),
            false => surveys.at_most(&looks, (ledger, digest), set),
        }
    }

    /// The transits whose destinations had not received them. Those to a source that wasn't seen change nothing.
    fn on_their_way(&self) -> Vec<(usize, Transit)> {
        let is_due = |(_, Transit { ledger, from, to, count }): &(usize, Transit)| {
            self.round.received.get(&(*ledger, *from, *to)).is_some_and(|received| received < count)
        };
        self.round.transits.iter().copied().filter(is_due).collect()
    }
}
