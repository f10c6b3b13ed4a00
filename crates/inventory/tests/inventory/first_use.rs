//! The partition `air+rail`, which no genesis lists, opens when it is first used. The test plays the gateway.

use chimera_inventory::{Repair, View};
use chimera_ops::wire::{Amount, Body, Command, Key, PoolDigest};
use chimera_ops::*;
use chimera_types::*;
use serde_json::{Value, json};

use crate::harness::*;
use crate::opening::{approve, proposal};
use crate::privacy::{Gateway, acme};

const RIVAL: &str = "rival-tours";

fn rival() -> (Author, u8) {
    (Author::Account(RIVAL.into()), 101)
}

fn operator(ledger: LedgerId) -> (Author, u8) {
    (Author::Operator(ledger), 110 + ledger)
}

fn pair() -> PartitionId {
    PartitionId::opened(&[AIR, RAIL], 0).unwrap()
}

/// Air and rail share ten seats each on their base chains, and admit a second account.
struct Market {
    world: World,
    pair: Chain,
}

impl Market {
    fn new() -> Market {
        let mut market = Market { world: World::new(1), pair: Chain::at_origin(&NETWORK, pair(), 1) };
        market.pair.begin_sides(&[AIR, RAIL]);
        for ledger in ["air", "rail"] {
            market.world.stock(ledger, "seat", "0-9", ledger);
            market.by(ledger, json!({"op": "set_rules", "pools": ["seat"], "rules": {"shared": true}}));
            market.by(ledger, json!({"op": "admit_account", "account": RIVAL, "identities": [secret(101).identity()]}));
        }
        market
    }

    fn base(&mut self, ledger: LedgerId) -> &mut Chain {
        &mut self.world.chains[NETWORK.base_chain(ledger).index()]
    }

    fn by(&mut self, ledger: &str, op: Value) {
        let key = self.world.chain(ledger).time_ms.to_string();
        assert_eq!(self.world.order(with(with(op, "ledger", ledger), "key", key)).reason, None);
        self.carry();
    }

    fn carry(&mut self) {
        let bring = |ledger, from: &Chain, to: &mut Chain| {
            let Some(tip) = from.blocks.get(&from.tips[&ledger]) else { return false };
            let exports = from.app.exports(ledger, &from.proof(tip.header.hash(), &from.ledgers()), &from.sets);
            let own = exports.iter().filter(|export| export.to == to.id);
            let entries =
                Vec::from_iter(own.flat_map(|export| [to.app.imports(export), to.app.reveals(export)].concat()));
            entries.iter().for_each(|entry| _ = to.commit(vec![entry.clone()]));
            !entries.is_empty()
        };
        let mut busy = true;
        while std::mem::take(&mut busy) {
            self.world.carry();
            for ledger in [AIR, RAIL] {
                let base = &mut self.world.chains[NETWORK.base_chain(ledger).index()];
                for step in Vec::from_iter(base.sets.following(&[self.pair.sets.latest(ledger).id])) {
                    self.pair.commit(vec![Entry::Handover(step.handover)]);
                    self.pair.begin_epoch(ledger);
                }
                busy |= bring(ledger, base, &mut self.pair) | bring(ledger, &self.pair, base);
            }
        }
    }

    /// Returns why it was refused or put off.
    fn send(&mut self, at: PartitionId, (author, seed): (Author, u8), body: Body) -> Option<Reason> {
        let chain = if at == pair() { &mut self.pair } else { &mut self.world.chains[at.index()] };
        let command = Command { key: Key::new(&chain.time_ms.to_string()).unwrap(), body };
        let entry =
            BatchSigner::new(NETWORK.clone(), at, author, secret(seed).clone()).seal(chain.app.era(), [&command]).0;
        chain.app.admit(&entry).unwrap();
        let block = chain.commit(vec![entry]);
        let reason = chain.app.receipts(&block).unwrap().receipt(0, 0).unwrap().leaf.verdict.reason;
        self.carry();
        reason
    }

    fn pull_to(&mut self, to: PartitionId, ledger: LedgerId, account: (Author, u8), ask: Ask) -> Option<Reason> {
        let pull = Pull { ledger, to, seniority: Seniority { since_ms: 1_000_000, lot: 0 }, ask };
        self.send(NETWORK.base_chain(ledger), account, Body::Pull(pull.into()))
    }

    fn pull(&mut self, ledger: LedgerId, account: (Author, u8)) -> Option<Reason> {
        let candidates = vec![Candidates { units: Units::every(), lacking: 1 }];
        let need = Need { pools: vec![PoolDigest::of("seat")], count: 1, candidates };
        self.pull_to(pair(), ledger, account, Ask::Units(vec![need]))
    }

    fn move_seats(&mut self, from: &str) -> Option<Reason> {
        let body = MoveBody { pools: vec![PoolDigest::of("seat")], amount: Amount::UpTo(2), to: pair() };
        self.send(NETWORK.partition_named(from).unwrap(), operator(AIR), Body::Move(body))
    }

    fn book(&mut self, account: (Author, u8), ledgers: &[LedgerId], pool: &str, count: u32) -> Option<Reason> {
        let leg = |&ledger: &LedgerId| json!({"ledger": NETWORK.ledger(ledger).name, "pools": [pool], "count": count});
        let op = operation(json!({"op": "book", "key": "k", "legs": Vec::from_iter(ledgers.iter().map(leg))}));
        self.send(NETWORK.combination(ledgers).unwrap(), account, op.compile(&NETWORK, None).unwrap().body)
    }

    fn sides(&mut self, ledger: LedgerId) -> Vec<PartitionId> {
        self.base(ledger).app.known_in(&Author::Operator(ledger))
    }

    fn received(&self) -> u64 {
        self.pair.app.channel(AIR, NETWORK.base_chain(AIR)).received
    }
}

#[test]
fn a_first_bundle_needs_only_its_pulls_and_its_gateways_miss_nothing() {
    let mut market = Market::new();
    let hotels_blocks = market.base(HOTEL).blocks.len();
    assert_eq!([AIR, RAIL].map(|ledger| market.pull(ledger, acme())), [None; 2]);
    assert_eq!(market.book(acme(), &[AIR, RAIL], "seat", 1), None);
    assert_eq!((market.received(), market.base(HOTEL).blocks.len()), (1, hotels_blocks));

    let roles = [acme(), operator(RAIL)];
    let mut gateway = Gateway::of("air+rail", &roles);
    gateway.follow(&market.pair, market.pair.blocks.len() as Height);
    assert!(roles.iter().all(|(party, _)| gateway.app.covers(party)));
    assert_eq!(gateway.app.read_account(AIR, ACCOUNT), market.pair.app.read_account(AIR, ACCOUNT));
}

#[test]
fn a_gateway_that_follows_before_its_account_is_known_has_no_gap() {
    let (mut market, mut gateway) = (Market::new(), Gateway::of("air+rail", &[rival()]));
    market.by("air", json!({"op": "limit_account", "account": RIVAL, "max_units": 7}));
    for ledger in [AIR, RAIL] {
        market.pull(ledger, rival());
        gateway.follow(&market.pair, market.pair.blocks.len() as Height);
    }
    assert!(gateway.app.covers(&rival().0));
    assert_eq!(gateway.app.read_account(AIR, RIVAL).unwrap().max_units, Some(7));
}

/// Both accounts have booked in the pair.
fn shared_market() -> Market {
    let mut market = Market::new();
    for account in [acme(), rival()] {
        assert_eq!([AIR, RAIL].map(|ledger| market.pull(ledger, account.clone())), [None; 2]);
        assert_eq!(market.book(account, &[AIR, RAIL], "seat", 1), None);
    }
    market
}

#[test]
fn a_gateway_is_sent_neither_the_name_nor_a_key_of_a_rival_that_books_beside_it() {
    let mut market = shared_market();
    let keys = [101, 102].map(|seed| secret(seed).identity());
    market.by("air", json!({"op": "admit_account", "account": RIVAL, "identities": keys}));
    for (role, is_told) in [(acme(), false), (rival(), true), (operator(AIR), true)] {
        let [mut early, mut late] = [(); 2].map(|()| Gateway::of("air+rail", std::slice::from_ref(&role)));
        early.follow(&market.pair, market.pair.blocks.len() as Height);
        late.restore(&mut market.pair, 0);
        for gateway in [early, late] {
            assert!(gateway.app.covers(&role.0));
            assert_eq!(gateway.was_sent(RIVAL.as_bytes()), is_told, "{role:?}");
            assert!(!keys.iter().any(|key| gateway.was_sent(&key.0)));
            assert_eq!(
                gateway.app.read_account(AIR, RIVAL),
                market.pair.app.read_account(AIR, RIVAL).filter(|_| is_told)
            );
        }
    }
}

#[test]
fn a_parts_position_does_not_follow_from_the_accounts_names() {
    let mut market = shared_market();
    let position = |_| {
        let block = market.pair.commit(Vec::new());
        let extract = market.pair.app.extract(&block, &[secret(ACCOUNT_SEED).identity()]).unwrap();
        // The public part, the number of leaves and that of the parts come first.
        <(Vec<u8>, u32, u32, u32) as borsh::BorshDeserialize>::deserialize(&mut &extract[..]).unwrap().3
    };
    assert_eq!(std::collections::BTreeSet::from_iter((0..20).map(position)), [3, 4].into());
}

#[test]
fn a_validator_that_withholds_an_accounts_parts_from_the_first_on_is_found_out() {
    let (market, mut gateway) = (shared_market(), Gateway::of("air+rail", &[rival()]));
    let mut headers = Vec::from_iter(market.pair.blocks.values().map(|block| &block.header));
    headers.sort_by_key(|header| header.draft.height);
    let mut apply = |header: &Header| gateway.app.apply(header, &market.pair.app.extract(&header.hash(), &[]).unwrap());
    assert!(headers.into_iter().find_map(|header| apply(header).err()).unwrap().contains("lacks the part"));
}

#[test]
fn a_gateway_whose_key_is_added_later_finds_its_gap_and_has_none_after_a_fresh_start() {
    let (mut market, roles) = (shared_market(), [acme(), (rival().0, 102)]);
    let [mut following, mut restored, mut fresh] = [(); 3].map(|()| Gateway::of("air+rail", &roles));
    following.follow(&market.pair, market.pair.blocks.len() as Height);
    restored.restore(&mut market.pair, 0);
    assert!([&following, &restored].iter().all(|gateway| gateway.app.is_unsure_of(&rival().0)));
    let keys = [101, 102].map(|seed| secret(seed).identity());
    for ledger in ["air", "rail"] {
        market.by(ledger, json!({"op": "admit_account", "account": RIVAL, "identities": keys}));
    }
    let standing = |gateway: &mut Gateway| {
        gateway.follow(&market.pair, market.pair.blocks.len() as Height);
        assert!(!gateway.app.is_unsure_of(&rival().0));
        (gateway.app.covers(&rival().0), gateway.app.has_gap_to_fill())
    };
    assert_eq!(
        [&mut following, &mut restored, &mut fresh].map(standing),
        [(false, true), (false, true), (true, false)]
    );
}

#[test]
fn a_partition_hears_of_an_account_from_its_first_pull_on() {
    let (mut market, keys) = (Market::new(), [secret(101).identity()]);
    assert_eq!([AIR, RAIL].map(|ledger| market.pull(ledger, acme())), [None; 2]);
    market.by("air", json!({"op": "limit_account", "account": RIVAL, "max_units": 7}));
    assert_eq!((market.received(), market.pair.app.read_account(AIR, RIVAL)), (1, None));
    assert!(!market.pair.app.admissions().exclude(RIVAL, &keys));

    assert_eq!([AIR, RAIL].map(|ledger| market.pull(ledger, rival())), [None; 2]);
    crate::capping::restore_all(&mut market.world);
    market.by("air", json!({"op": "suspend_account", "account": RIVAL, "suspended": true}));
    assert_eq!(market.book(rival(), &[AIR, RAIL], "seat", 1), Some(Reason::AccountSuspended));
    market.by("air", json!({"op": "admit_account", "account": RIVAL, "identities": []}));
    assert!(market.pair.app.admissions().exclude(RIVAL, &keys));
}

#[test]
fn a_base_chain_tells_each_party_only_where_it_is_known_itself() {
    let mut market = Market::new();
    market.pull(AIR, rival());
    for (role, known) in [(acme(), vec![]), (rival(), vec![pair()]), (operator(AIR), vec![pair()])] {
        let [mut early, mut late] = [(); 2].map(|()| Gateway::of("air", std::slice::from_ref(&role)));
        let base = market.base(AIR);
        early.follow(base, base.blocks.len() as Height);
        late.restore(base, 0);
        for gateway in [early, late] {
            assert_eq!(gateway.app.known_in(&role.0), known);
            assert_eq!(gateway.app.has_introduced(RIVAL, pair()), role == rival());
        }
    }
}

#[test]
fn a_move_opens_its_destination_also_from_a_sibling() {
    for from in ["air", "air+hotel"] {
        let mut market = Market::new();
        market.world.stock("air", "seat", "10-19", "air+hotel");
        assert_eq!(market.move_seats(from), None);
        assert_eq!(market.pair.app.read_pool(View::Decided, AIR, "seat").free.len(), 2);
        assert_eq!([AIR, RAIL].map(|ledger| market.sides(ledger)), [vec![pair()], vec![]]);
    }
}

#[test]
fn a_ledger_opens_nothing_with_one_that_it_does_not_allow() {
    let mut market = Market::new();
    market.by("air", json!({"op": "leave_partner", "partner": "rail"}));
    assert_eq!([market.pull(AIR, acme()), market.move_seats("air")], [Some(Reason::NotAllowed); 2]);
    assert_eq!((market.sides(AIR), market.base(AIR).pool(AIR, "seat")[0].clone()), (vec![], "0-9".into()));
    market.by("air", json!({"op": "allow_partners", "partners": ["rail"]}));
    assert_eq!(market.pull(AIR, acme()), None);
    market.by("air", json!({"op": "leave_partner", "partner": "rail"}));
    assert_eq!(market.pull(AIR, acme()), Some(Reason::NotAllowed));
}

#[test]
fn a_base_chain_says_whether_it_would_open_a_side_and_opens_none() {
    let mut market = Market::new();
    assert_eq!(market.pull_to(pair(), AIR, acme(), Ask::Consent), None);
    market.by("air", json!({"op": "suspend_account", "account": ACCOUNT, "suspended": true}));
    assert_eq!(market.pull_to(pair(), AIR, acme(), Ask::Consent), Some(Reason::AccountSuspended));
    market.by("air", json!({"op": "leave_partner", "partner": "rail"}));
    assert_eq!(market.pull_to(pair(), AIR, rival(), Ask::Consent), Some(Reason::NotAllowed));
    assert_eq!(market.sides(AIR), []);
}

#[test]
fn a_number_and_a_name_keep_their_meaning_for_a_ledger_that_has_allowed_them() {
    let charter = |name: &str, ledger: LedgerId, min_margin| {
        let set = ValidatorSet { id: SetId { ledger, epoch: 0 }, min_margin, ..(*NETWORK.ledger(HOTEL).set).clone() };
        let ledger = Ledger { name: name.into(), set: set.into(), ..NETWORK.ledger(HOTEL).clone() };
        std::sync::Arc::new(Charter { network: NETWORK.id(), ledger })
    };
    let mut market = Market::new();
    let mut allow = |partner, charter| {
        let list = AllowPartnersBody { partners: vec![partner], charter };
        market.send(NETWORK.base_chain(AIR), operator(AIR), Body::AllowPartners(list.into()))
    };
    let named = |charter: &Charter| (charter.number(), Some(charter.id()));
    let ferry = charter("ferry", 77, 1);
    assert_eq!(allow(named(&ferry), None), Some(Reason::UnknownCharter));
    assert_eq!([allow(named(&ferry), Some(ferry.clone())), allow((9, None), None)], [None; 2]);
    let rivals = [("ferry", 77, 2), ("ferry", 78, 1), ("bus", 77, 1), ("bus", 9, 1), ("bus", RAIL, 1), ("rail", 78, 1)];
    for rival in rivals.map(|(name, number, margin)| charter(name, number, margin)) {
        assert_eq!(allow(named(&rival), Some(rival)), Some(Reason::RivalCharter));
    }
    assert_eq!([allow((77, None), None), allow(named(&ferry), None)], [Some(Reason::RivalCharter), None]);
    let mut unsound = (*charter("bus", 78, 1)).clone();
    std::sync::Arc::make_mut(&mut unsound.ledger.set).validators[0].card.address.push('0');
    assert_eq!(allow(named(&unsound), Some(unsound.into())), Some(Reason::InvalidValidators));

    let (base, side) = (&market.base(AIR).app, PartitionId::opened(&[AIR, 77], 0).unwrap());
    let knowing = |charter| NETWORK.with_charter(&charter, Source::User).unwrap();
    let [own, other] = [knowing(ferry), knowing(charter("ferry", 77, 2))];
    assert_eq!([&own, &other, &NETWORK].map(|network| base.agrees_on(side, network)), [true, false, false]);
    for partition in [side, PartitionId::chartered(77)] {
        assert_ne!(own.domain(partition), other.domain(partition));
        assert_eq!(own.as_of(partition).domain(partition), own.domain(partition));
    }
    assert_eq!((own.domain(pair()), own.as_of(pair()).ledgers().len()), (NETWORK.id(), 3));
}

#[test]
fn the_same_ledgers_never_get_a_second_partition() {
    let open = |market: &mut Market, to| market.pull_to(to, AIR, acme(), Ask::Pools(Vec::new()));
    let mut market = Market::new();
    for to in [pair().with_serial(1), PartitionId::opened(&[AIR, HOTEL], 0).unwrap()] {
        assert_eq!(open(&mut market, to), Some(Reason::Busy));
    }
    let addition = proposal(&market.world, &[AIR, RAIL]);
    assert_eq!(open(&mut market, pair()), None);
    assert_eq!(approve(&mut market.world, &addition, "a", false), Some(Reason::RivalAddition));

    let mut market = Market::new();
    assert_eq!(approve(&mut market.world, &addition, "a", false), None);
    assert_eq!(open(&mut market, pair()), Some(Reason::Busy));
}

#[test]
fn a_part_of_a_cap_comes_back_once_from_a_partition_that_has_not_heard_of_the_account() {
    for account in [acme(), rival()] {
        let mut market = Market::new();
        for (ledger, name) in [(AIR, "air"), (RAIL, "rail")] {
            market.world.stock(name, "box", "0-9", name);
            let rules = if ledger == AIR { json!({"max_per_account": 4}) } else { json!({}) };
            market.by(name, json!({"op": "set_rules", "pools": ["box"], "rules": rules}));
            let stock = StockBody { pools: vec!["box".into()], units: "10-19".parse().unwrap(), to: pair() };
            market.send(NETWORK.base_chain(ledger), operator(ledger), Body::Stock(stock));
        }
        for _ in 0..2 {
            let ask = Ask::Quota(vec![(PoolDigest::of("box"), 4)]);
            market.pull_to(NETWORK.base_chain(AIR), AIR, account.clone(), ask);
        }
        assert_eq!(market.book(account.clone(), &[AIR], "box", 4), None);
        assert_eq!([AIR, RAIL].map(|ledger| market.pull(ledger, account.clone())), [None; 2]);
        assert_eq!(market.book(account, &[AIR, RAIL], "box", 1), Some(Reason::MaxPerAccount));
    }
}

#[test]
fn a_recovery_tells_a_partition_of_no_further_account() {
    let mut market = Market::new();
    market.pull(AIR, rival());
    market.base(AIR).recover(AIR, Hash::ZERO, Repair::default());
    market.base(AIR).commit(Vec::new());
    market.carry();
    assert!(market.received() > 1);
    assert_eq!([ACCOUNT, RIVAL].map(|name| market.pair.app.read_account(AIR, name).is_some()), [false, true]);
}

#[test]
fn a_base_chain_learns_the_keys_of_a_partner_that_opens_later() {
    let mut market = Market::new();
    let mut early = Chain::at_origin(&NETWORK, pair(), 1);
    early.begin_sides(&[AIR]);
    market.base(AIR).app.learn_sets(&early.sets.into());
    market.pull(AIR, acme());
    assert_eq!(market.base(AIR).app.channel(AIR, pair()).unacknowledged, 0);
}

#[test]
fn the_first_transfer_waits_for_a_side_that_has_no_block_yet() {
    let mut market = Market::new();
    market.world.stock("air", "seat", "10-19", "air+rail");
    let (base, mut side) = (market.base(AIR), Chain::at_origin(&NETWORK, pair(), 1));
    let exports = base.app.exports(AIR, &base.proof(base.tips[&AIR], &[AIR]), &base.sets);
    let [import] = &side.app.imports(exports.iter().find(|export| export.to == pair()).unwrap())[..] else { panic!() };
    assert_eq!(side.app.admit(import), Err(Rejection::Early));
    side.begin_sides(&[AIR]);
    side.solo(AIR, vec![import.clone()]);
    assert_eq!(side.app.read_pool(View::Decided, AIR, "seat").free.len(), 10);
}

#[test]
fn an_account_knows_a_side_by_its_alias_until_it_declares_all_members() {
    let (mut market, seat, base) = (Market::new(), PoolDigest::of("seat"), NETWORK.base_chain(AIR));
    let (alias, mut gateway) = (Alias::numbered(AIR, 1).0, Gateway::of("air", &[rival()]));
    assert_eq!(market.pull(AIR, acme()), None);
    for (declared, shown) in [(HOTEL, alias), (RAIL, pair())] {
        assert_eq!(market.pull_to(base, AIR, rival(), Ask::Aliases(vec![AIR, declared])), None);
        let chain = market.base(AIR);
        gateway.follow(chain, chain.blocks.len() as Height);
        let mut fresh = Gateway::of("air", &[rival()]);
        fresh.restore(chain, 0);
        fresh.follow(chain, chain.blocks.len() as Height);
        for app in [&gateway.app, &fresh.app] {
            assert_eq!(app.holders(AIR, &seat), [shown]);
            assert_eq!(app.channel(AIR, shown), chain.app.channel(AIR, pair()));
            assert_eq!(app.may_hide(RIVAL, &[AIR, RAIL]), shown == alias);
        }
    }
    assert_eq!(market.pair.app.read_account(AIR, RIVAL), None);
}

#[test]
fn units_that_are_pulled_to_an_invented_alias_stay_on_the_base_chain() {
    let mut market = Market::new();
    assert_eq!(market.pull_to(pair(), AIR, acme(), Ask::Pools(Vec::new())), None);
    market.by("air", json!({"op": "move", "pools": ["seat"], "count": 10, "from": "air", "to": "air+hotel"}));
    for (number, free) in [(1, [0, 1]), (2, [1, 1])] {
        let candidates = vec![Candidates { units: Units::every(), lacking: 1 }];
        let ask = Ask::Units(vec![Need { pools: vec![PoolDigest::of("seat")], count: 1, candidates }]);
        let (to, seniority) = (Alias::numbered(AIR, number).0, Seniority { since_ms: 1_000_000, lot: 0 });
        let pull = Body::Pull(Pull { ledger: AIR, to, seniority, ask }.into());
        assert_eq!(market.send(NETWORK.partition_named("air+hotel").unwrap(), acme(), pull), None);
        assert_eq!(
            [
                market.base(AIR).app.read_pool(View::Decided, AIR, "seat"),
                market.pair.app.read_pool(View::Decided, AIR, "seat")
            ]
            .map(|pool| pool.free.len()),
            free
        );
    }
    assert_eq!(market.sides(AIR), [pair()]);
}

#[test]
fn a_ledger_that_has_opened_a_partition_can_still_approve_another() {
    let mut market = Market::new();
    assert_eq!(market.pull(AIR, acme()), None);
    let addition = proposal(&market.world, &[HOTEL, RAIL]);
    assert_eq!(approve(&mut market.world, &addition, "a", false), None);
}

#[test]
fn a_leaving_turns_nobody_away_until_it_is_decided() {
    let mut market = Market::new();
    let base = market.base(AIR);
    let leaving = base.batch(&[json!({"op": "leave_partner", "key": "l", "ledger": "air", "partner": "rail"})]);
    let block = base.joint(vec![leaving]);
    assert_eq!(base.app.disallowed(pair()), None);
    base.decide(&[AIR], block);
    assert_eq!(base.app.disallowed(pair()), Some(RAIL));
}

#[test]
fn a_move_from_a_sibling_opens_no_side_with_a_ledger_that_the_base_chain_has_never_allowed() {
    let mut market = Market::new();
    market.world.stock("air", "seat", "10-19", "air+hotel");
    let to = PartitionId::opened(&[AIR, 77], 0).unwrap();
    let body = MoveBody { pools: vec![PoolDigest::of("seat")], amount: Amount::UpTo(2), to };
    assert_eq!(market.send(NETWORK.partition_named("air+hotel").unwrap(), operator(AIR), Body::Move(body)), None);
    assert_eq!(market.sides(AIR), []);
    assert_eq!(market.base(AIR).app.read_pool(View::Decided, AIR, "seat").free.len(), 12);
}

#[test]
fn a_gateway_that_has_yet_to_learn_of_an_addition_uses_up_no_key() {
    let mut market = Market::new();
    market.by("air", json!({"op": "leave_partner", "partner": "rail"}));
    let addition = proposal(&market.world, &[AIR, RAIL]);
    assert_eq!(approve(&mut market.world, &addition, "a", false), None);
    assert_eq!(market.move_seats("air"), Some(Reason::Busy));
}

#[test]
fn only_its_own_validator_can_have_a_base_chain_accept_an_invitation_of_an_allowed_partner() {
    let mut market = Market::new();
    let is_seated = |ledger: LedgerId, seed: &u8| NETWORK.ledger(ledger).set.weight_of(&secret(*seed).identity()) > 0;
    let own = secret((0..100).find(|seed| is_seated(RAIL, seed)).unwrap());
    let base = market.base(RAIL);
    assert_eq!(base.app.acceptance(pair(), secret(101)), None);
    let entry = base.app.acceptance(pair(), own).unwrap();
    let Entry::Application(bytes) = &entry else { unreachable!() };
    let mut forged = bytes.to_vec();
    *forged.last_mut().unwrap() ^= 1;
    let forged = Entry::Application(forged.into());
    assert_eq!(base.app.admit(&forged), Err(Rejection::Invalid));
    assert!(base.app.admit(&entry).is_ok());
    base.commit(vec![forged]);

    market.by("rail", json!({"op": "leave_partner", "partner": "air"}));
    let base = market.base(RAIL);
    assert_eq!(base.app.admit(&entry), Err(Rejection::Invalid));
    base.commit(vec![entry.clone()]);
    assert_eq!(base.app.sides(), []);

    market.by("rail", json!({"op": "allow_partners", "partners": ["air"]}));
    let base = market.base(RAIL);
    base.commit(vec![entry.clone()]);
    assert_eq!((base.app.sides(), base.app.admit(&entry)), (vec![(pair(), 0)], Err(Rejection::Stale)));
}

#[test]
fn a_recall_takes_only_the_placed_units_that_it_asks_for() {
    let mut market = Market::new();
    (0..2).for_each(|_| assert_eq!(market.move_seats("air"), None));
    let (base, seats) = (NETWORK.base_chain(AIR), vec![PoolDigest::of("seat")]);
    let mut placed_after = |ask| {
        assert_eq!(market.pull_to(base, AIR, acme(), ask), None);
        market.pair.pool(AIR, "seat")[0].clone()
    };
    assert_eq!(placed_after(Ask::Recall(pair(), seats.clone())), "0-3");
    let wanted =
        |among: &[u16]| vec![Wanted { pools: seats.clone(), count: 1, among: among.iter().copied().collect() }];
    assert_eq!(placed_after(Ask::RecallSome(pair(), wanted(&[9]))), "0-3");
    assert_eq!(placed_after(Ask::RecallSome(pair(), wanted(&[2, 3, 9]))), "0-1,3");
}

#[test]
fn a_hundred_small_imports_bring_an_opened_partition_no_snapshot() {
    let mut market = Market::new();
    market.pair.app.config.snapshot_work = chimera_inventory::SNAPSHOT_WORK_DEFAULT;
    [AIR, RAIL].into_iter().for_each(|ledger| _ = market.pull(ledger, acme()));
    let (blocks, snapshots) = (market.pair.blocks.len(), market.pair.snapshots.len());
    for change in 0..100 {
        let rules = json!({"shared": true, "min_nights": 2 + change % 2});
        market.by("air", json!({"op": "set_rules", "pools": ["seat"], "rules": rules}));
    }
    assert!(market.pair.blocks.len() >= blocks + 100);
    crate::retention::wait(&mut market.pair, 60_000);
    assert_eq!(market.pair.snapshots.len(), snapshots);
}

#[test]
fn an_opened_partition_with_much_to_save_takes_one_snapshot_when_it_is_idle() {
    let snapshots_after = |refusals: usize| {
        let mut market = Market::new();
        market.pair.app.config.snapshot_work = 400_000;
        [AIR, RAIL].into_iter().for_each(|ledger| _ = market.pull(ledger, acme()));
        let chain = &mut market.pair;
        let cancels = Vec::from_iter((0..refusals).map(|n| amend("cancel", &format!("c{n}"), &format!("b{n}"))));
        cancels.chunks(1_000).for_each(|some| _ = chain.commit(vec![chain.batch(some)]));
        let before = chain.snapshots.len();
        [30_000, 600_000].map(|ms| {
            crate::retention::wait(chain, ms);
            chain.snapshots.len() - before
        })
    };
    assert_eq!([10, 10_000].map(snapshots_after), [[0, 0], [1, 1]]);
}
