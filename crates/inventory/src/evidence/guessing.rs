//! Finds the operations of certificates that came without them.
//!
//! Only its operation says whether a booking is revoked by leg, which booking it replaced, and which hold was extended. A
//! certificate has the operation's digest, and its outcome shows nearly all of the rest. So the planner tries the operations
//! that could have had this outcome. One with the right digest is as good as the marketplace's own copy, and signers check it
//! in the same way. A traveler, an offer or an option that wasn't taken can't be guessed.

use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::codec::Var;
use chimera_ops::limits::{HOLD, LEGS_MAX};
use chimera_ops::wire::{Body, Bundle, Choice, Key, PoolDigest, PoolRef, Want};
use chimera_ops::{Author, Effect, ExtendBody, Held, Keep, Leaf, OpKind};
use chimera_types::{Hash, LedgerId, Sets};

use crate::evidence::dossier::{Dossier, Whole};
use crate::evidence::examining::Edge;
use crate::inventory::Inventory;
use crate::records::format::Ordinal;
use crate::records::live::Live;
use crate::state::book::Book;
use crate::state::side::Side;

/// For one dossier, which takes some seconds. Any booking may have replaced any other, so there is no natural end.
const GUESSES_MAX: usize = 1 << 24;
/// More for each certificate, so that the cheap guesses are made for any number of them.
const GUESSES_PER_RIDDLE: usize = 64;

/// A certified booking or extension.
struct Riddle {
    account: String,
    time_ms: u64,
    is_booking: bool,
    leaf: Leaf,
}

/// A booking that a later operation may have named.
struct Earlier {
    key: Key,
    made_ms: u64,
    /// If it is a hold.
    expires_ms: Option<u64>,
    is_replacement: bool,
    /// By leg.
    ledgers: [Option<LedgerId>; LEGS_MAX],
    clues: Vec<Clue>,
}

/// What makes it likely that an operation named a booking.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Clue {
    /// A replacement often has a unit of its original.
    Unit(PoolDigest, u16),
    /// A hold's length is nearly always in whole seconds.
    Millisecond(u64),
    /// A replacement of a hold gets no more time than that has.
    Expiry(u64),
}

/// One account's bookings, oldest first.
#[derive(Default)]
struct Candidates {
    /// Those of its open riddles. No others are noted, since there may be millions of bookings.
    wanted: BTreeSet<Clue>,
    all: Vec<Earlier>,
    by_clue: BTreeMap<Clue, Vec<usize>>,
}

/// The rounds of guesses, from the cheapest on.
#[derive(Clone, Copy)]
enum Round {
    Alone,
    ByClue,
    /// Many holds may share a deadline, so this clue has a round of its own.
    ByExpiry,
    Any,
    /// Of extensions, and then of bookings.
    CutShort,
    CutShortByHold,
}

/// How an operation may have asked for one leg.
#[derive(Clone)]
enum Asked {
    Bought(Want),
    Kept(Keep),
}

type Guesses<'a> = Box<dyn Iterator<Item = Body> + 'a>;

impl Inventory {
    /// Adds the operations that it finds to the dossiers, and returns how many each still lacks. Nothing need be verified yet,
    /// since a false leaf only wastes guesses.
    pub fn guess_operations(&mut self, edge: Edge, sets: &Sets, dossiers: &mut [Dossier]) -> Option<Vec<usize>> {
        let whole = self.whole_up_to(edge, sets)?;
        let given = dossiers.iter().flat_map(|dossier| &dossier.operations);
        let mut known = BTreeMap::from_iter(given.map(|body| (body.digest(&mut Vec::new()), body.clone())));
        let riddles = Vec::from_iter(dossiers.iter().map(|dossier| riddles_in(dossier, &whole)));
        let mut budgets = Vec::from_iter(riddles.iter().map(|own| GUESSES_MAX + GUESSES_PER_RIDDLE * own.len()));
        let mut candidates = BTreeMap::new();
        for round in [Round::Alone, Round::ByClue, Round::ByExpiry, Round::Any, Round::CutShort, Round::CutShortByHold]
        {
            let is_open = |dossier: &Dossier, known: &BTreeMap<Hash, Body>, Riddle { leaf, .. }: &Riddle| {
                !known.contains_key(&leaf.operation) && !dossier.salted.contains(&leaf.operation)
            };
            if matches!(round, Round::ByClue | Round::CutShort) {
                let all = dossiers.iter().zip(&riddles);
                let open = all.flat_map(|(dossier, own)| own.iter().filter(|riddle| is_open(dossier, &known, riddle)));
                candidates = self.candidates(edge, open, riddles.iter().flatten(), &known)?;
            }
            for ((dossier, own), budget) in dossiers.iter_mut().zip(&riddles).zip(&mut budgets) {
                for riddle in own {
                    if is_open(dossier, &known, riddle)
                        && let Some(body) = riddle.solve(round, candidates.get(&riddle.account), budget)
                    {
                        dossier.operations.push(body.clone());
                        known.insert(riddle.leaf.operation, body);
                    }
                }
            }
        }
        let lacking = riddles.iter().map(|own| BTreeSet::from_iter(own.iter().map(|riddle| &riddle.leaf.operation)));
        Some(lacking.map(|own| own.into_iter().filter(|digest| !known.contains_key(digest)).count()).collect())
    }

    /// The kept and the `lost` bookings of the accounts that have `open` riddles.
    fn candidates<'a>(
        &mut self,
        edge: Edge,
        open: impl Iterator<Item = &'a Riddle>,
        lost: impl Iterator<Item = &'a Riddle>,
        known: &BTreeMap<Hash, Body>,
    ) -> Option<BTreeMap<String, Candidates>> {
        let mut all = BTreeMap::<_, Candidates>::new();
        open.for_each(|riddle| all.entry(riddle.account.clone()).or_default().wanted.extend(riddle.clues()));
        if all.is_empty() {
            return Some(all);
        }
        let slot = self.slot(edge.ledger)?;
        let side = &mut self.sides[slot];
        let is_there = side.seek(edge.block) && self.book.seek(side.state.summary.book);
        if is_there {
            add_kept(&side.state, &self.book.state, &mut all);
        }
        self.end_block(true);
        for Riddle { account, time_ms, leaf, .. } in lost.filter(|riddle| riddle.is_booking) {
            let Some(own) = all.get_mut(account) else { continue };
            let is_replacement = known.get(&leaf.operation).is_none_or(|body| body.booking().is_some());
            own.add((&leaf.key, *time_ms), (leaf.verdict.expires_ms, is_replacement), &leaf.holds, |held| {
                Some(held.pool)
            });
        }
        all.values_mut().for_each(Candidates::sort);
        is_there.then_some(all)
    }
}

fn add_kept(side: &Side, book: &Book, all: &mut BTreeMap<String, Candidates>) {
    let numbered = all.iter_mut().filter_map(|(name, own)| Some((u64::from(*book.summary.accounts.get(name)?), own)));
    let (mut all, open, mut next) = (BTreeMap::from_iter(numbered), BTreeSet::from_iter(book.holds.all()), 0);
    let pool = |held: &Held<Var>| (held.ledger == side.ledger).then(|| side.pools.digest(held.pool.0 as u32));
    while next < book.records.len() {
        next = book.records.visit_bookings(next..Ordinal::MAX, |ordinal, head, answer| {
            if let Some(own) = all.get_mut(&head.name.account.0).filter(|_| !answer.holds.is_empty()) {
                let hold = open.contains(&ordinal).then(|| Live::at(&book.records, ordinal, Ordinal::MAX)).flatten();
                let expires_ms = hold.as_ref().map(|hold| hold.hold_until.0).or(answer.verdict.expires_ms);
                let is_replacement = hold.is_some_and(|hold| hold.link.is_some());
                own.add((&head.name.key, answer.time_ms.0), (expires_ms, is_replacement), &answer.holds, pool);
            }
            true
        });
    }
}

/// Those from above the height up to which the kept chain is `whole`.
fn riddles_in(dossier: &Dossier, whole: &Whole) -> Vec<Riddle> {
    let leaves = dossier.blocks.values().flat_map(|exhibit| {
        let kept = if whole.holds_for(&exhibit.header) { whole.height } else { 0 };
        exhibit.leaves.iter().filter_map(|leaf| Leaf::read(&leaf.bytes)).filter(move |leaf| leaf.height.0 > kept)
    });
    let riddle = |leaf: Leaf| {
        let (Author::Account(account), notes) = (leaf.author.clone(), leaf.notes?) else { return None };
        let is_booking = notes.op == OpKind::Book && !leaf.holds.is_empty();
        let is_worth = is_booking || leaf.verdict.effect == Some(Effect::Extended);
        is_worth.then_some(Riddle { account, time_ms: notes.time_ms.0, is_booking, leaf })
    };
    leaves.filter_map(riddle).collect()
}

impl Candidates {
    fn add<P>(
        &mut self,
        (key, made_ms): (&Key, u64),
        (expires_ms, is_replacement): (Option<u64>, bool),
        holds: &[Held<P>],
        pool: impl Fn(&Held<P>) -> Option<PoolDigest>,
    ) {
        let ledgers = std::array::from_fn(|leg| Some(holds.iter().find(|held| usize::from(held.leg) == leg)?.ledger));
        let named = holds.iter().filter_map(|held| Some((pool(held)?, &held.units)));
        let units = named.flat_map(|(pool, units)| units.iter().map(move |unit| Clue::Unit(pool, unit)));
        let clues =
            units.chain(expires_ms.into_iter().flat_map(|at| [Clue::Millisecond(made_ms % 1_000), Clue::Expiry(at)]));
        let clues = clues.filter(|clue| self.wanted.contains(clue)).collect();
        self.all.push(Earlier { key: key.clone(), made_ms, expires_ms, is_replacement, ledgers, clues });
    }

    fn sort(&mut self) {
        self.all.sort_by(|one, other| (one.made_ms, one.key.encoded()).cmp(&(other.made_ms, other.key.encoded())));
        self.all.dedup_by(|one, other| (one.made_ms, &one.key) == (other.made_ms, &other.key));
        for (at, own) in self.all.iter_mut().enumerate() {
            own.clues.drain(..).for_each(|clue| self.by_clue.entry(clue).or_default().push(at));
        }
    }

    /// Those that were made by this time, newest first.
    fn before(&self, time_ms: u64) -> impl Iterator<Item = &Earlier> {
        self.all[..self.all.partition_point(|own| own.made_ms <= time_ms)].iter().rev()
    }

    /// The same, of those with this clue.
    fn with(&self, clue: Clue, time_ms: u64) -> impl Iterator<Item = &Earlier> + use<'_> {
        let own = self.by_clue.get(&clue).map_or(&[][..], Vec::as_slice);
        own[..own.partition_point(|&at| self.all[at].made_ms <= time_ms)].iter().rev().map(|&at| &self.all[at])
    }
}

impl Riddle {
    fn clues(&self) -> Vec<Clue> {
        match self.is_booking {
            true => {
                let units = self.legs().filter_map(|leg| Some(Clue::Unit(leg[0].pool, leg[0].units.iter().next()?)));
                units.chain(self.leaf.verdict.expires_ms.map(Clue::Expiry)).collect()
            }
            false => vec![Clue::Millisecond(self.leaf.verdict.expires_ms.unwrap_or(0) % 1_000)],
        }
    }

    fn solve(&self, round: Round, candidates: Option<&Candidates>, budget: &mut usize) -> Option<Body> {
        let earlier: Box<dyn Iterator<Item = Option<&Earlier>>> = match (round, self.is_booking) {
            (Round::Alone, true) => Box::new(std::iter::once(None)),
            (Round::Alone | Round::ByExpiry | Round::CutShortByHold, false) | (Round::CutShort, true) => return None,
            (Round::ByExpiry | Round::CutShortByHold, true) => {
                Box::new(candidates?.with(Clue::Expiry(self.leaf.verdict.expires_ms?), self.time_ms).map(Some))
            }
            (Round::ByClue, _) => {
                let candidates = candidates?;
                let clues = self.clues().into_iter().filter(|clue| !matches!(clue, Clue::Expiry(_)));
                Box::new(clues.flat_map(|clue| candidates.with(clue, self.time_ms)).map(Some))
            }
            (Round::Any | Round::CutShort, _) => Box::new(candidates?.before(self.time_ms).map(Some)),
        };
        // Guesses are counted, and not timed, so that a plan doesn't depend on its machine.
        let mut scratch = Vec::new();
        for earlier in earlier.filter(|own| own.is_none_or(|own| own.key != self.leaf.key)) {
            *budget = budget.checked_sub(1)?;
            for body in self.guesses(round, earlier) {
                *budget = budget.checked_sub(1)?;
                if body.digest(&mut scratch) == self.leaf.operation {
                    return Some(body);
                }
            }
        }
        None
    }

    fn guesses<'a>(&'a self, round: Round, earlier: Option<&'a Earlier>) -> Guesses<'a> {
        let is_cut_short = matches!(round, Round::CutShort);
        match earlier {
            _ if self.is_booking => {
                Box::new(self.lengths(round, earlier).flat_map(move |hold_ms| self.bookings(earlier, hold_ms)))
            }
            Some(hold) if hold.expires_ms.is_some() && (hold.is_replacement || !is_cut_short) => {
                self.extensions(hold, is_cut_short)
            }
            _ => Box::new(std::iter::empty()),
        }
    }

    /// Those that a booking may have asked for. If it expires with its original, that of the original is likeliest.
    fn lengths(&self, round: Round, original: Option<&Earlier>) -> Box<dyn Iterator<Item = u64>> {
        let expires_ms = self.leaf.verdict.expires_ms;
        let since = |time_ms| expires_ms.unwrap_or(0).saturating_sub(time_ms).min(HOLD.most as u64);
        let hold =
            original.filter(|own| expires_ms.is_some() && own.expires_ms == expires_ms && own.made_ms < self.time_ms);
        match round {
            Round::CutShortByHold => Box::new(whole_seconds_from(since(self.time_ms))),
            _ => Box::new([since(self.time_ms)].into_iter().chain(hold.map(|hold| since(hold.made_ms)))),
        }
    }

    /// A replacement gets no more time than its original can be cancelled in, so it may have asked for any greater length.
    fn extensions<'a>(&self, hold: &'a Earlier, is_cut_short: bool) -> Guesses<'a> {
        let given_ms = self.leaf.verdict.expires_ms.unwrap_or(0).saturating_sub(hold.made_ms).min(HOLD.most as u64);
        let body = |hold_ms| Body::Extend(ExtendBody { booking: hold.key.clone(), hold_ms: Var(hold_ms) });
        match is_cut_short {
            true => Box::new(whole_seconds_from(given_ms).map(body)),
            false => Box::new(std::iter::once(body(given_ms))),
        }
    }

    fn legs(&self) -> impl Iterator<Item = &[Held<PoolDigest>]> {
        self.leaf.holds.chunk_by(|one, other| one.leg == other.leg).take(LEGS_MAX)
    }

    /// Every way to ask for just these legs, in place of the `original`.
    fn bookings<'a>(&'a self, original: Option<&'a Earlier>, hold_ms: u64) -> Guesses<'a> {
        let legs = Vec::from_iter(self.legs().map(|leg| (leg, ways_to_ask(leg, original))));
        let count = legs.iter().fold(2u64, |count, (_, ways)| count.saturating_mul(ways.len() as u64));
        Box::new((0..count).map(move |mut number| {
            let mut pick = |among: usize| {
                let digit = number % among as u64;
                number /= among as u64;
                digit as usize
            };
            let mut bundle = Bundle {
                terms: self.leaf.notes.and_then(|notes| notes.remarks.terms).map(Box::new),
                hold_ms: Var(hold_ms),
                replaces: original.map(|original| original.key.clone().into()),
                revokes_by_leg: pick(2) == 1,
                ..Bundle::default()
            };
            for (holds, ways) in &legs {
                match ways[pick(ways.len())].clone() {
                    Asked::Kept(keep) => bundle.kept.push(keep),
                    Asked::Bought(want) => {
                        let (leg, pools) = (bundle.choices.len() as u8, holds.len() as u8);
                        bundle.choices.push(Choice { leg, ledger: holds[0].ledger, pools, want });
                        bundle.pools.extend(holds.iter().map(|held| PoolRef::Digest(held.pool)));
                    }
                }
            }
            Body::Book(bundle)
        }))
    }
}

fn whole_seconds_from(least_ms: u64) -> impl Iterator<Item = u64> {
    (least_ms.next_multiple_of(1_000)..=HOLD.most as u64).step_by(1_000)
}

fn ways_to_ask(holds: &[Held<PoolDigest>], original: Option<&Earlier>) -> Vec<Asked> {
    let Held { leg, ledger, ref units, .. } = holds[0];
    let (count, are_alike) = (units.len() as u8, holds.iter().all(|held| held.units == *units));
    let mut ways = vec![Asked::Bought(Want::Lowest(count))];
    if are_alike {
        ways.extend([Want::Same(count), Want::Units(units.clone())].map(Asked::Bought));
    }
    // Any leg on this ledger may have been moved to these units.
    let ledgers = original.iter().flat_map(|original| original.ledgers).zip(0..);
    for (_, from) in ledgers.filter(|(own, _)| *own == Some(ledger)) {
        for pools in [Vec::new(), holds.iter().map(|held| held.pool).collect()] {
            let keep = |units| Asked::Kept(Keep { leg, ledger, from, pools: pools.clone(), units });
            ways.extend([keep(None)].into_iter().chain(are_alike.then(|| keep(Some(units.clone())))));
        }
    }
    ways
}
