//! The source's part of a pull.

use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_ops::wire::{Body, Command, PoolDigest};
use chimera_ops::{Ask, Author, CountQuery, Held, Need, Pull, Reason, Seniority, Units, Wanted};
use chimera_types::Hash;

use crate::local::{Local, Report};
use crate::policy::claims::{PULL_LIFE_MS, Puller, puller};
use crate::pools::change::Change;
use crate::pools::unit_set::{LISTED_RUNS_MAX, UnitSet};
use crate::pools::work::{RUNS_PER_WORK, lookup_work};
use crate::records::format::Answer;
use crate::records::receipts::{Leaves, Subject};
use crate::records::scratch::Scratch;
use crate::state::book::BookSummary;
use crate::state::openings::first_refusal;
use crate::state::side::Side;

/// By pool: the units that a pull may still take, and how many releases and claims there were to look at.
type Offers = BTreeMap<u32, (UnitSet, usize)>;

impl Local<'_> {
    /// Runs a batch of pulls. One that brings nothing is put off, and its gateway decides what to do next.
    /// `book` is that of the side's last joint block.
    pub fn serve(
        &mut self,
        (author, commands): (&Author, &[Command]),
        book: &BookSummary,
        scratch: &mut Scratch,
        leaves: &mut Leaves,
    ) {
        for Command { key, body } in commands {
            let (pull, account) = match (body, author) {
                (Body::Pull(pull), Author::Account(account)) => (&**pull, account.as_str()),
                (Body::OperatorPull(own), _) => (&own.pull, own.account.as_deref().unwrap_or_default()),
                _ => continue,
            };
            let subject = Subject { author, key, operation: body.digest(&mut scratch.bytes), kind: body.kind() };
            let (before, mut report) = (self.side.pools.work, Report::default());
            let lookups = self.side.pools.lookups.doubtful();
            let served = match scratch.meter.puts_off() || self.side.awaits_bookings_for(subject.kind) {
                true => Err(Reason::Busy),
                false => self.pull((&subject, account, pull), book, &mut report),
            };
            let (index, holds) = (leaves.next_index(), report.holds.into_iter().collect());
            let (answer, digest) =
                (Answer { index, holds, ..Answer::default() }, |_, pool| self.side.pools.digest(pool));
            match served {
                Ok(()) => {
                    let answer = Answer { time_ms: Var(self.side.pools.time_ms), ..answer };
                    leaves.push(&subject, Var(self.height), &answer, digest);
                }
                Err(reason) => leaves.put_off_with(&subject, self.height, reason, answer, digest),
            }
            scratch.meter.count(self.side.pools.work - before);
            scratch.meter.count_doubtful(self.side.pools.lookups.doubtful() - lookups);
        }
    }

    fn pull(
        &mut self,
        (subject, account, pull): (&Subject, &str, &Pull),
        book: &BookSummary,
        report: &mut Report,
    ) -> Result<(), Reason> {
        let (now_ms, summary) = (self.side.pools.time_ms, &mut self.side.summary);
        let (key, puller) = (Hash::of("chimera/2/pull", &(subject.author, subject.key)), puller(subject.author));
        let most = match &pull.ask {
            Ask::Units(needs) => needs.iter().map(|need| need.pools.len() * usize::from(need.count)).sum(),
            Ask::Quota(pools) => pools.len(),
            Ask::Tally(all) => all.len(),
            Ask::Pools(_) => 0,
            // Reads need it, so neither a suspension nor a wrong clock bars it. A repeat changes nothing.
            Ask::Aliases(ledgers) => {
                subject.author.operator().is_none().then(|| summary.openings.aliases.declare(account, ledgers));
                return Ok(());
            }
            Ask::Consent => return self.side.would_open_for(account, pull.to),
            Ask::Recall(_, pools) => pools.len(),
            Ask::RecallSome(_, all) => all.iter().map(Wanted::most).sum(),
        } as u64;
        summary.v2.pulls.age(now_ms);
        let wants_units = matches!(pull.ask, Ask::Units(_));
        let wants_pools =
            matches!(&pull.ask, Ask::Pools(pools) if !pools.is_empty()) && summary.rules.hushes_solo_sides();
        // Quota goes by way of the base chain.
        let base = self.network.base_chain(pull.ledger);
        let first_hop = if wants_units || self.partition == base { self.side.first_stop(pull.to) } else { base };
        let summary = &self.side.summary;
        let is_suspended = match (subject.author, summary.authority.accounts.get(account)) {
            (Author::Account(_), standing) => standing.is_none_or(|account| account.suspended),
            (Author::Operator(_), standing) => standing.is_none() && pull.ask.is_for_quota(),
        };
        let refusals = [
            (pull.seniority.since_ms.abs_diff(now_ms) >= PULL_LIFE_MS, Reason::Expired),
            (summary.v2.pulls.has_served(&key), Reason::KeyReused),
        ];
        first_refusal(refusals)?;
        if subject.author.operator().is_none() {
            self.side.open_for(account, pull.to)?;
        }
        let summary = &self.side.summary;
        let refusals = [
            (is_suspended, Reason::AccountSuspended),
            (most > 0 && !summary.v2.pulls.can_afford(puller, most, now_ms), Reason::AccountLimit),
            (first_hop != self.partition && !summary.serves_pulls_to(first_hop), Reason::Busy),
            (
                (wants_units || wants_pools) && summary.v2.quotas.counts.without_pulls.contains_key(&pull.to),
                Reason::Busy,
            ),
        ];
        first_refusal(refusals)?;
        match &pull.ask {
            Ask::Units(needs) => {
                if self.partition == base && self.side.summary.rules.forms_a_star() {
                    self.side.tell_of_shared(pull.to, needs.iter().flat_map(|need| &need.pools));
                }
                self.send_units(pull, needs, puller, report)?
            }
            Ask::Aliases(_) | Ask::Consent => {}
            Ask::Recall(holder, pools) => self.side.recall_units(self.side.resolve(*holder), pools)?,
            Ask::RecallSome(holder, all) => self.side.recall_wanted(self.side.resolve(*holder), all)?,
            // A repeat changes nothing, so there is no key to keep.
            Ask::Pools(pools) => {
                self.side.tell_of_shared(pull.to, pools);
                return Ok(());
            }
            Ask::Quota(pools) => {
                let slot = self.network.ledgers_of(self.partition).partition_point(|&other| other < pull.ledger);
                if self.side.summary.rules.proves_refusals() {
                    report
                        .holds
                        .extend(pools.iter().filter_map(|(pool, _)| self.side.tally(account, pool, (book, slot))));
                }
                self.side.return_quota((account, pull.to), pools, (book, slot), self.awaited.start)?
            }
            Ask::Tally(all) => {
                report.holds.extend(all.iter().filter_map(|tally| self.side.tally_elsewhere(account, tally)));
                return Err(Reason::MaxPerAccount);
            }
        }
        let summary = &mut self.side.summary;
        summary.v2.pulls.note_served(key);
        let is_deposit = match pull.ask {
            Ask::Units(_) => summary.rules.charges_pulls_in_vain(),
            Ask::Quota(_) => summary.rules.pulls_quota_on_deposit(),
            _ => false,
        };
        match is_deposit {
            true => summary.v2.pulls.take_deposit(puller, most, now_ms),
            false => summary.v2.pulls.charge(puller, most),
        }
        Ok(())
    }

    fn send_units(&mut self, pull: &Pull, needs: &[Need], puller: Puller, report: &mut Report) -> Result<(), Reason> {
        let (claimant, journal) = ((puller, pull.seniority), self.side.pools.mark().journal);
        let mut offers = Offers::new();
        for need in needs {
            let Some(chosen) = self.side.choose(need, claimant, self.awaited.start, &mut offers) else {
                self.side.pools.undo_to(journal);
                report.holds.clear();
                return Err(Reason::SoldOut);
            };
            for (pool, units) in chosen {
                self.side.pools.change(pool, Change::Leave, &units);
                offers.entry(pool).and_modify(|(left, _)| units.runs().iter().for_each(|&run| left.set(run, false)));
                report.holds.push(Held { leg: 0, ledger: pull.ledger, pool: Var(pool.into()), units });
            }
        }
        for held in &report.holds {
            let (pool, lot) = (held.pool.0 as u32, self.side.lot(held));
            let claims = held.units.iter().map(|unit| self.side.summary.v2.pulls.claim_leaving((pool, unit), claimant));
            let claims = claims.collect();
            self.side.send_pulled(pull.to, pool, lot, claims);
        }
        self.side.summary.v2.pulls.urgent_sends += 1;
        Ok(())
    }
}

impl Side {
    /// How many units of a capped pool an account holds here.
    fn tally(&mut self, account: &str, pool: &PoolDigest, (book, slot): (&BookSummary, usize)) -> Option<Held<Var>> {
        let pool = self.pools.find(pool)?;
        let count = self.held_by(book.accounts.get(account).copied(), pool, (book, slot)).len();
        self.as_hold(pool, count)
    }

    fn tally_elsewhere(&self, account: &str, query: &CountQuery) -> Option<Held<Var>> {
        let CountQuery { pool, partition, after, through } = query;
        let pool = self.pools.find(pool)?;
        let count = self.summary.v2.quotas.counts.latest.get(&(pool, account.into(), *partition));
        self.as_hold(pool, count.filter(|count| count.received > *after && count.through <= *through)?.units as usize)
    }

    /// A count is told as that many units from 0 on, which keeps a leaf small.
    fn as_hold(&self, pool: u32, count: usize) -> Option<Held<Var>> {
        let units = Units::every().lowest(count);
        (!units.is_empty()).then(|| Held { leg: 0, ledger: self.ledger, pool: Var(pool.into()), units })
    }

    /// What meets a need, by pool. The blocks that aren't settled start at `unsettled` in the journal.
    fn choose(
        &mut self,
        need: &Need,
        claimant: (Puller, Seniority),
        unsettled: u64,
        offers: &mut Offers,
    ) -> Option<BTreeMap<u32, Units>> {
        let offer = |digest| self.pools.find(digest).filter(|&pool| self.offer(pool, claimant, unsettled, offers));
        let pools = Vec::from_iter(need.pools.iter().map(offer));
        let (mut chosen, mut taken) = (BTreeMap::<u32, Units>::new(), Units::default());
        for candidates in &need.candidates {
            let Some(lacking) = candidates.lacking().map(|at| pools[at]).collect::<Option<Vec<_>>>() else { continue };
            let open = UnitSet::from(candidates.units.without(&taken));
            let sets = Vec::from_iter([&open].into_iter().chain(lacking.iter().map(|pool| &offers[pool].0)));
            for run in UnitSet::lowest_in_all(&sets, usize::from(need.count) - taken.len()).runs() {
                lacking.iter().for_each(|&pool| chosen.entry(pool).or_default().insert(*run));
                taken.insert(*run);
            }
        }
        (taken.len() == usize::from(need.count)).then_some(chosen)
    }

    /// Adds a pool to those that the pull has looked at, and returns whether it is shared.
    fn offer(&mut self, pool: u32, claimant: (Puller, Seniority), unsettled: u64, offers: &mut Offers) -> bool {
        if !self.is_shared(pool) {
            return false;
        }
        let (free, by_pool) = (self.for_sale(pool), self.summary.rules.counts_closures_by_pool());
        let runs = if by_pool { free.run_count().min(LISTED_RUNS_MAX) } else { free.run_count() };
        let (_, seen) = offers.entry(pool).or_insert_with(|| {
            let (releases, effects) = self.pools.releases(pool, unsettled);
            let (barred, claims) = self.summary.v2.pulls.barred(pool, (Some(claimant.0), Some(claimant.1)), self.now());
            let kept = barred.union(&releases.into_iter().map(|(_, run)| run).collect());
            (free.without(&kept).map_or(free, |(rest, _)| rest), effects + claims)
        });
        self.pools.work += lookup_work(runs) + ((runs + *seen) / RUNS_PER_WORK) as u64;
        true
    }
}
