//! The rule for witnesses, against every short history of one room and every way to lose the end of it.
//!
//! The room is held, confirmed, booked, cancelled and moved between the hotel's base chain and a shared partition, in joint
//! blocks and in solo ones. Each partition then keeps any prefix of its blocks that its witnesses allow. The real rule says
//! what may be lost, the real audit and inventory recover, and then everyone tries to sell the room again.

#[allow(dead_code, reason = "the inventory's own tests use the rest")]
#[path = "../../inventory/tests/inventory/harness.rs"]
mod harness;

use std::collections::{BTreeMap, BTreeSet};

use chimera_consensus::witnesses::{Loss, Stride, Testimony};
use chimera_inventory::{Approved, Audit, Recovery, reconcile};
use chimera_ops::BookingState;
use chimera_types::{Block, Hash, PartitionId, Rules, ValidatorSet};
use harness::*;
use serde_json::{Value, json};

const HOME: &str = "hotel";
const SHARED: &str = "hotel+rail";
const PLACES: [&str; 2] = [HOME, SHARED];
const HOLD_MS: u64 = 60_000;
const STEPS_MAX: usize = 5;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Book(&'static str),
    Hold(&'static str),
    Confirm,
    Cancel,
    /// The last hold runs out while the partner is dark.
    Lapse,
    /// In a solo block.
    BringHome,
    SendOut,
}

const STEPS: [Step; 9] = {
    use Step::*;
    [Book(HOME), Book(SHARED), Hold(HOME), Hold(SHARED), Confirm, Cancel, Lapse, BringHome, SendOut]
};

/// What has become of the railway's disks.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Partner {
    Intact,
    Wiped,
    /// It has lost them too, was recovered, and has handed over to newcomers, whose disks are intact.
    Newcomers,
}

struct Past {
    world: World,
    /// How many blocks each place had before the room was stocked.
    first: [usize; 2],
    /// The key and partition of each booking.
    bookings: Vec<(String, &'static str)>,
}

/// The railway's stock is never lost.
fn with_seats(rules: Rules) -> World {
    let mut world = World::new(u64::MAX);
    world.set_rules(rules);
    world.stock("rail", "seat", "0-9", SHARED);
    world
}

/// The hotel's chain in a partition.
fn blocks(chain: &Chain) -> Vec<Block> {
    let parent = |block: &&Block| chain.blocks.get(&block.header.draft.link(HOTEL)?.parent);
    let mut blocks = Vec::from_iter(std::iter::successors(chain.blocks.get(&chain.tips[&HOTEL]), parent).cloned());
    blocks.reverse();
    blocks
}

/// Commits an operation, and returns whether it took effect. A marketplace's at home leaves an outage as it is.
fn order(world: &mut World, op: Value) -> bool {
    let parsed = operation(op.clone());
    if parsed.operator().is_none() && parsed.partition(&NETWORK).ok() == NETWORK.partition_named(HOME) {
        return world.order(op).reason.is_none();
    }
    settle(world);
    world.send(op).reason.is_none()
}

fn settle(world: &mut World) {
    let shared = world.main();
    if shared.tips[&HOTEL] != shared.tips[&RAIL] {
        (0..2).for_each(|_| _ = shared.commit(Vec::new()));
    }
    world.carry();
}

fn booking(key: &str, place: &str) -> Value {
    let mut op = trip(key, 1);
    op["legs"].as_array_mut().unwrap().truncate(if place == HOME { 1 } else { 2 });
    op
}

fn amendment(op: &str, key: &str, (booking, place): &(String, &str)) -> Value {
    json!({"op": op, "key": key, "partition": place, "booking": booking})
}

impl Past {
    /// There is none if a step has no effect.
    fn of(steps: &[Step], rules: Rules) -> Option<Past> {
        let mut world = with_seats(rules);
        let first = PLACES.map(|place| blocks(world.chain(place)).len());
        let mut past = Past { world, first, bookings: Vec::new() };
        past.world.stock("hotel", "room", "0-0", SHARED);
        steps.iter().enumerate().all(|(at, &step)| past.take(step, &format!("k{at}"))).then_some(past)
    }

    fn take(&mut self, step: Step, key: &str) -> bool {
        let Past { world, bookings, .. } = self;
        let last = bookings.last().cloned();
        let state = last.as_ref().map(|(key, place)| world.chain(place).state(key));
        match (step, last) {
            (Step::Book(place) | Step::Hold(place), _) => {
                bookings.push((key.into(), place));
                let op = booking(key, place);
                order(world, if step == Step::Book(place) { op } else { with(op, "hold_ms", HOLD_MS) })
            }
            (Step::Confirm, Some(last)) if state == Some(BookingState::Held) => {
                order(world, amendment("confirm", key, &last))
            }
            (Step::Cancel, Some(last)) if state == Some(BookingState::Booked) => {
                order(world, amendment("cancel", key, &last))
            }
            (Step::Lapse, Some((_, SHARED))) if state == Some(BookingState::Held) => {
                world.main().time_ms += 2 * HOLD_MS;
                world.main().solo(HOTEL, Vec::new());
                true
            }
            (Step::BringHome, _) => {
                let batch = world.main().batch(&[move_rooms(key, 1, SHARED, HOME)]);
                let before = world.main().app.channel(HOTEL, NETWORK.base_chain(HOTEL)).sent;
                world.main().solo(HOTEL, vec![batch]);
                let imports = world.imports(HOTEL, SHARED, HOME);
                world.chain(HOME).commit(imports);
                world.main().app.channel(HOTEL, NETWORK.base_chain(HOTEL)).sent > before
            }
            (Step::SendOut, _) => order(world, move_rooms(key, 1, HOME, SHARED)),
            _ => false,
        }
    }

    /// The blocks of each place since the room was stocked.
    fn blocks(&mut self) -> [Vec<Block>; 2] {
        std::array::from_fn(|at| blocks(self.world.chain(PLACES[at])).split_off(self.first[at]))
    }

    /// The booking whose traveler has paid for the room.
    fn owner(&mut self) -> Option<String> {
        let (key, place) = self.bookings.last()?;
        (self.world.chain(place).state(key) == BookingState::Booked).then(|| key.clone())
    }
}

/// A world that has only these blocks.
fn restore(kept: [&[Block]; 2], rules: Rules) -> World {
    let mut world = with_seats(rules);
    // A validator's base chain has the partner's keys from its replica of the source.
    let sets = world.chain(SHARED).sets.clone().into();
    world.chain(HOME).app.learn_sets(&sets);
    for (place, blocks) in PLACES.into_iter().zip(kept) {
        let chain = world.chain(place);
        for Block { header, entries } in blocks {
            let ledgers = Vec::from_iter(header.draft.links.iter().map(|link| link.set.ledger));
            (chain.time_ms, chain.settled) = (header.draft.time_ms - 1, header.draft.settled);
            assert_eq!(chain.try_extend(&ledgers, entries.clone()), Ok(header.hash()));
            chain.decide(&ledgers, header.hash());
        }
    }
    world
}

fn recover(world: &mut World, doubtful: &BTreeSet<PartitionId>) -> Audit {
    let census = |place| {
        let chain = world.chain(place);
        (chain.id, chain.app.census(HOTEL, chain.tips[&HOTEL], &chain.sets).unwrap())
    };
    let audit = reconcile(&NETWORK, &BTreeMap::from(PLACES.map(census)), NETWORK.base_chain(HOTEL), doubtful);
    for place in PLACES {
        let chain = world.chain(place);
        let (set, mut repair) = (chain.sets.latest(HOTEL), audit.repairs[&chain.id].clone());
        // Rules 2 stand for a recovery that closes nothing, and their blocks can't have amends.
        if chain.rules == Rules::V2 {
            repair.amends = Default::default();
        }
        let next_set = ValidatorSet { id: set.id.next(), ..ValidatorSet::clone(set) }.into();
        let recovery = Recovery { ledger: HOTEL, parent: chain.tips[&HOTEL], plan: Hash::ZERO, repair, next_set };
        let operator = secret(110 + HOTEL);
        let signature = NETWORK.scheme().sign(operator, &recovery.digest(&NETWORK));
        chain.solo(HOTEL, vec![Approved { recovery, operator: operator.identity(), signature }.entry()]);
    }
    audit
}

/// Ends every booking but the owner's, and tries to sell the room in each partition, before and after moving it.
fn sells(world: &mut World, past: &Past, owner: Option<&String>, round: &str) -> bool {
    settle(world);
    for place in PLACES {
        world.chain(place).time_ms += 4 * HOLD_MS;
        world.chain(place).commit(Vec::new());
    }
    for other in past.bookings.iter().filter(|(key, _)| Some(key) != owner) {
        order(world, amendment("cancel", &format!("{round}-end-{}", other.0), other));
    }
    [(HOME, SHARED), (SHARED, HOME), (HOME, SHARED)].into_iter().enumerate().any(|(turn, (from, to))| {
        let is_sold = order(world, booking(&format!("{round}-{turn}"), from));
        order(world, move_rooms(&format!("{round}-{turn}"), 1, from, to));
        is_sold
    })
}

/// What the rule makes of each state of the disks that leaves `kept` of `all` the blocks in a partition.
fn verdicts(all: &[Block], kept: usize, partners: &[Partner]) -> Result<Vec<Loss>, String> {
    let [own, rail] = [HOTEL, RAIL].map(|ledger| &*NETWORK.ledger(ledger).set);
    let everyone = |set: &ValidatorSet| BTreeSet::from_iter(set.validators.iter().map(|member| member.card.identity));
    let lost_bundles = all[kept..].iter().filter(|block| block.header.draft.links.len() > 1);
    let mut losses = Vec::from_iter((kept == all.len()).then(|| Loss::of(own, &everyone(own), &[])));
    losses.push(Loss::of(own, &BTreeSet::new(), &[]));
    for &partner in partners {
        let (intact, beyond) = match partner {
            Partner::Intact => (everyone(rail), lost_bundles.clone().map(|_| Stride::Joint).collect()),
            Partner::Wiped => (BTreeSet::new(), Vec::new()),
            Partner::Newcomers => (everyone(rail), vec![Stride::Solo, Stride::Recovery]),
        };
        let loss = Loss::of(own, &BTreeSet::new(), &[Testimony { set: rail, intact, beyond: Some(beyond) }]);
        if loss != Loss::AnyBlock && lost_bundles.clone().next().is_some() {
            return Err(format!("{partner:?} vouch for a bundle that is lost"));
        }
        losses.push(loss);
    }
    Ok(losses)
}

/// Returns how many recoveries of this history it has tried.
fn check(steps: &[Step], mut past: Past, rules: Rules, doubts: fn(Loss) -> bool) -> Result<usize, String> {
    let ([home, shared], owner, mut tried) = (past.blocks(), past.owner(), 0);
    let choices = |all: &[Block], partners| {
        let of_prefix = |kept| verdicts(all, kept, partners).map(|losses| (kept, losses));
        let prefixes = (0..=all.len()).map(of_prefix).collect::<Result<Vec<_>, _>>()?;
        let each =
            prefixes.into_iter().flat_map(|(kept, losses)| losses.into_iter().map(move |loss| (kept, doubts(loss))));
        Ok::<_, String>(BTreeSet::from_iter(each))
    };
    let of_shared = choices(&shared, &[Partner::Intact, Partner::Wiped, Partner::Newcomers])?;
    for at_home in choices(&home, &[])? {
        for &in_shared in &of_shared {
            let mut world = restore([&home[..at_home.0], &shared[..in_shared.0]], rules);
            let doubtful = PLACES.into_iter().zip([at_home.1, in_shared.1]).filter(|(_, is_doubtful)| *is_doubtful);
            let doubtful = BTreeSet::from_iter(doubtful.map(|(place, _)| world.chain(place).id));
            let case =
                format!("{steps:?}, keeping {at_home:?} of {} and {in_shared:?} of {}", home.len(), shared.len());
            let audit = recover(&mut world, &doubtful);
            match (sells(&mut world, &past, owner.as_ref(), "before"), &owner) {
                (true, Some(_)) => return Err(format!("the room is sold twice after {case}")),
                (false, None) if doubtful.is_empty() => return Err(format!("the room is gone after {case}")),
                // The plan's lists bring it back, unless the base chain has forgotten stocking it.
                (false, None) if at_home.0 > 0 => {
                    for (partition, _) in &audit.off_sale {
                        world.stock("hotel", "room", "0-0", &NETWORK.partition_name(*partition));
                    }
                    for (_, lot) in &audit.closed {
                        order(
                            &mut world,
                            json!({"op": "reopen", "key": "reopen", "ledger": "hotel", "pools": [lot.pool], "units": lot.units}),
                        );
                    }
                    if !sells(&mut world, &past, None, "after") {
                        return Err(format!("the lists don't bring the room back after {case}: {audit:?}"));
                    }
                }
                _ => {}
            }
            tried += 1;
        }
    }
    Ok(tried)
}

/// Checks these steps, and every history that begins with them.
fn explore(steps: &[Step], rules: Rules, doubts: fn(Loss) -> bool) -> Result<usize, String> {
    let Some(past) = Past::of(steps, rules) else { return Ok(0) };
    let longer = STEPS.iter().filter(|_| steps.len() < STEPS_MAX).map(|&next| [steps, &[next]].concat());
    std::thread::scope(|scope| {
        let runs = Vec::from_iter(longer.map(|steps| scope.spawn(move || explore(&steps, rules, doubts))));
        let own = check(steps, past, rules, doubts);
        std::iter::once(own).chain(runs.into_iter().map(|run| run.join().unwrap())).sum()
    })
}

#[test]
fn no_recovery_sells_a_paid_room_again_and_the_lists_bring_back_any_other() {
    let tried = explore(&[], Rules::LATEST, Loss::puts_units_in_doubt).unwrap();
    println!("{tried} recoveries");
    assert!(tried > 1_000, "{tried}");
}

fn is_sold_twice(steps: &[Step], rules: Rules, doubts: fn(Loss) -> bool) -> bool {
    check(steps, Past::of(steps, rules).unwrap(), rules, doubts).is_err_and(|breach| breach.contains("sold twice"))
}

#[test]
fn taking_a_partners_word_for_solo_blocks_would_sell_twice() {
    assert!(is_sold_twice(&[Step::BringHome, Step::Book(HOME)], Rules::LATEST, |loss| loss == Loss::AnyBlock));
}

#[test]
fn withdrawing_only_the_free_units_would_sell_twice() {
    use Step::*;
    for steps in [&[Hold(HOME), Confirm][..], &[Book(HOME), Cancel, Book(HOME)]] {
        assert!(is_sold_twice(&[&[BringHome], steps].concat(), Rules::V2, Loss::puts_units_in_doubt));
    }
}
