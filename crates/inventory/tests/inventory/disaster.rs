//! Two worlds that part at a backup. One goes on and is lost, and the other is recovered with what clients kept of that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_inventory::*;
use chimera_ops::{Author, Lot, Outcome, Units};
use chimera_types::*;
use serde_json::Value;

use crate::harness::*;

/// The partitions whose blocks are lost.
const LOST: [&str; 3] = ["hotel", "rail", "hotel+rail"];

pub type Papers = Vec<(PartitionId, Dossier)>;

pub struct Disaster {
    pub lost: World,
    pub kept: World,
}

pub struct Recovered {
    pub ledger: LedgerId,
    pub audit: Audit,
    pub restoration: Restoration,
    pub appraisals: Vec<Appraisal>,
}

impl Recovered {
    /// The keys of the bookings that it names.
    pub fn named(&self) -> BTreeSet<&str> {
        let all = self.restoration.restored.values().flat_map(|own| own.overtaken.iter().chain(&own.displaced));
        all.map(|(_, key)| key.as_str()).collect()
    }

    /// The units of one pool that are to be restocked, to be reopened, and to stay off sale.
    pub fn lists(&self, pool: &str) -> [String; 3] {
        let units = |list: &Vec<(_, Lot)>| {
            let own = list.iter().filter(|(_, lot)| lot.pool == pool);
            own.fold(Units::default(), |all, (_, lot)| all.union(&lot.units)).into()
        };
        [&self.audit.off_sale, &self.audit.closed, &self.restoration.doubtful.units].map(units)
    }
}

pub fn certificates<'a>(outcomes: impl IntoIterator<Item = &'a Outcome>) -> Papers {
    let mut all = BTreeMap::<_, Dossier>::new();
    for outcome in outcomes {
        let proof = outcome.certificate.as_ref().unwrap().proof.as_ref().unwrap();
        let dossier = all.entry(proof.header.draft.partition).or_default();
        dossier.add_proof(proof);
        dossier.add_outcome(&NETWORK, outcome).unwrap();
    }
    all.into_iter().collect()
}

pub fn certificates_with_operations(history: &[(Value, Outcome)]) -> Papers {
    let mut papers = certificates(history.iter().map(|(_, outcome)| outcome));
    for (op, outcome) in history {
        let (op, own) = (operation(op.clone()), outcome.certificate.as_ref().unwrap());
        papers.iter_mut().for_each(|(_, dossier)| dossier.add_operation(&NETWORK, &op, own.salt, own.operation));
    }
    papers
}

pub fn account() -> (Author, Identity) {
    (Author::Account(ACCOUNT.into()), secret(ACCOUNT_SEED).identity())
}

pub fn operator(ledger: LedgerId) -> (Author, Identity) {
    (Author::Operator(ledger), secret(110 + ledger).identity())
}

/// That of a plan without witnesses, whose kept blocks are all known to be decided.
pub fn edge_of(chain: &Chain, ledger: LedgerId) -> Edge {
    let block = chain.tips[&ledger];
    Edge { ledger, block, decided: chain.height(&block), may_lack_bookings: true }
}

impl Disaster {
    /// With ten units of `room` and of `seat` in `hotel+rail`, ten of `home` in `hotel`, and what is done `before` the backup.
    pub fn after(before: impl Fn(&mut World)) -> Disaster {
        let [lost, kept] = [(); 2].map(|()| {
            let mut world = World::new(1);
            world.stock("hotel", "room", "0-9", "hotel+rail");
            world.stock("hotel", "home", "0-9", "hotel");
            world.stock("rail", "seat", "0-9", "hotel+rail");
            before(&mut world);
            world.chains.iter_mut().for_each(|chain| _ = chain.commit(Vec::new()));
            world
        });
        Disaster { lost, kept }
    }

    /// Commits an operation in the world that is lost, later than all before it.
    pub fn lose(&mut self, op: Value) -> Outcome {
        let now_ms = self.now_ms();
        self.lost.chains.iter_mut().for_each(|chain| chain.time_ms = now_ms);
        self.lost.send(op)
    }

    fn now_ms(&self) -> u64 {
        self.lost.chains.iter().chain(&self.kept.chains).map(|chain| chain.time_ms).max().unwrap()
    }

    /// The disk of a gateway that has followed the lost world, and has a snapshot of its last block, after `spoil`.
    pub fn gateway(&mut self, role: (Author, Identity), spoil: impl Fn(&mut GatewayLog)) -> Papers {
        let dossier = |name| {
            let (chain, keys) = (self.lost.chain(name), [role.1]);
            let mut mirror = Inventory::mirror(NETWORK.clone(), chain.id, chain.app.config.clone(), vec![role.clone()]);
            let mut headers = Vec::from_iter(chain.blocks.values().map(|block| block.header.clone()));
            headers.sort_by_key(|header| header.draft.height);
            let (mut log, mut frozen) = (GatewayLog::default(), None);
            for header in &headers {
                let extract = chain.app.extract(&header.hash(), &keys).unwrap();
                frozen = mirror.apply(header, &extract).unwrap().execution.frozen;
                log.blocks.push(Arc::new(Block { header: header.clone(), entries: vec![Entry::Extract(extract)] }));
            }
            let (header, mut disk) = (headers.pop().unwrap(), BTreeMap::new());
            log.quorums = chain.proof(header.hash(), &chain.ledgers()).quorums;
            let store = |pieces: Vec<bytes::Bytes>, disk: &mut BTreeMap<_, _>| {
                let hashes = Vec::from_iter(pieces.iter().map(|piece| Hash::of_bulk(piece)));
                *disk = hashes.iter().copied().zip(pieces).collect();
                Arc::new(Manifest { header: header.clone(), pieces: hashes })
            };
            let manifest = store(chain.snapshots[&header.hash()].clone(), &mut disk);
            let guide = chain.app.guide(&manifest.pieces, &keys, &mut |hash| disk.get(hash).cloned()).unwrap();
            let quorum = chain.quorum(manifest.statement(), |_| true);
            log.endorsements.insert(header.draft.height, Endorsement { manifest, quorum, guide });
            log.snapshots.insert(header.draft.height, store(pieces(frozen.unwrap()), &mut disk));
            spoil(&mut log);
            let (kept, ledger) = (self.kept.chain(name), role.0.operator().unwrap_or(HOTEL));
            let whole = kept.app.whole_up_to(edge_of(kept, ledger), &kept.sets).unwrap();
            (chain.id, log.into_dossier((&NETWORK, chain.id), whole, &mut |hash| disk.get(hash).cloned()).0)
        };
        let own = role.0.operator().map_or("hotel", |ledger| &NETWORK.ledger(ledger).name);
        [own, "hotel+rail"].map(dossier).into()
    }

    /// Makes a ledger's plan, and decides its recovery in each partition. No page is delivered yet.
    pub fn begin(&mut self, ledger: LedgerId, papers: &Papers) -> Recovered {
        self.begin_altered(ledger, papers, |_| ())
    }

    pub fn begin_altered(&mut self, ledger: LedgerId, papers: &Papers, alter: impl Fn(&mut Recovered)) -> Recovered {
        let (now_ms, mut sides, mut facts) = (self.now_ms(), BTreeMap::new(), BTreeMap::new());
        let (mut contested, mut appraisals) = (BTreeMap::new(), Vec::new());
        let edge = |chain: &Chain| edge_of(chain, ledger);
        let mut chains = Vec::from_iter(self.kept.chains.iter_mut().filter(|chain| chain.tips.contains_key(&ledger)));
        for chain in &mut chains {
            let mut own = Vec::from_iter(papers.iter().filter(|(at, _)| *at == chain.id).map(|(_, own)| own.clone()));
            appraisals.extend(chain.app.examine(edge(chain), &chain.sets, &mut own).unwrap().1);
            // As a signer does, from what the plan carries.
            let mut carried: Vec<Dossier> = borsh::from_slice(&encode(&own)).unwrap();
            let (found, _) = chain.app.examine(edge(chain), &chain.sets, &mut carried).unwrap();
            found.add_units_to(&mut contested);
            facts.insert(chain.id, found);
            sides.insert(chain.id, chain.app.census(ledger, chain.tips[&ledger], &chain.sets).unwrap());
        }
        for chain in &mut chains {
            chain.app.add_kept(edge(chain), facts.get_mut(&chain.id).unwrap(), &contested).unwrap();
        }
        let doubtful = BTreeSet::from(LOST.map(|name| NETWORK.partition_named(name).unwrap()));
        let mut audit = reconcile(&NETWORK, &sides, NETWORK.base_chain(ledger), &doubtful);
        let restoration = weigh(facts, NETWORK.base_chain(ledger), &mut audit);
        let mut plan = Recovered { ledger, audit, restoration, appraisals };
        alter(&mut plan);
        for chain in chains {
            chain.recover(ledger, Hash::of("plan", &(ledger, now_ms)), plan.audit.repairs[&chain.id].clone());
            chain.time_ms = now_ms + 10;
        }
        plan
    }

    /// Whether this evidence is reason enough for a plan of the hotel, although it has its quorum.
    pub fn is_late(&mut self, papers: &Papers) -> bool {
        papers.iter().any(|(partition, dossier)| {
            let chain = &mut self.kept.chains[partition.index()];
            let edge = Edge { may_lack_bookings: false, ..edge_of(chain, HOTEL) };
            let (mut facts, _) = chain.app.examine(edge, &chain.sets, &mut [dossier.clone()]).unwrap();
            chain.app.add_kept(edge, &mut facts, &Default::default()).unwrap();
            facts.has_late_booking()
        })
    }

    /// Gives each side its pages while it is solo.
    pub fn deliver(&mut self, recovered: &Recovered) {
        for (&partition, pages) in &recovered.restoration.pages {
            let chain = &mut self.kept.chains[partition.index()];
            for page in pages {
                chain.app.admit(&page.entry()).unwrap();
                chain.solo(recovered.ledger, vec![page.entry(), page.entry()]);
                assert_eq!(chain.app.admit(&page.entry()), Err(Rejection::Stale));
            }
        }
    }

    /// Merges, and lets every chain finish. Each replica goes through a snapshot whenever there is one.
    pub fn resume(&mut self) {
        for _round in 0..8 {
            for chain in &mut self.kept.chains {
                let block = chain.commit(Vec::new());
                if let Some(pieces) = chain.snapshots.get(&block) {
                    chain.app.restore(&chain.blocks[&block].header, &mut pieces.iter().cloned()).unwrap();
                }
            }
            self.kept.carry();
        }
    }

    /// Recovers the hotel and the railway, each with its evidence, and returns the hotel's plan.
    pub fn recover_each(&mut self, hotels: &Papers, railways: &Papers) -> Recovered {
        let [hotel, _] = [(HOTEL, hotels), (RAIL, railways)].map(|(ledger, papers)| {
            let recovered = self.begin(ledger, papers);
            self.deliver(&recovered);
            recovered
        });
        self.resume();
        hotel
    }

    pub fn recover(&mut self, papers: &Papers) -> Recovered {
        self.recover_each(papers, papers)
    }

    /// Restocks and reopens the hotel's lists as they are.
    pub fn load_lists(&mut self, Recovered { audit, .. }: &Recovered) {
        for (partition, Lot { pool, units }) in &audit.off_sale {
            let outcome = self.kept.stock("hotel", pool, &units.to_string(), &NETWORK.partition_name(*partition));
            assert_eq!(outcome.reason, None);
        }
        for (number, (_, Lot { pool, units })) in audit.closed.iter().enumerate() {
            let (key, units) = (format!("reopen-{number}"), Vec::from_iter(units.iter()));
            let op = serde_json::json!({"op": "reopen", "key": key, "ledger": "hotel", "pools": [pool], "units": units,
                "spare_later": true});
            assert_eq!(self.kept.send(op).reason, None);
        }
    }
}
