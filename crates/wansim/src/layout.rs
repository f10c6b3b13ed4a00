//! The validators, the gateways, and the machines that they run on.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_types::{
    Card, GENESIS_FORMAT, Genesis, Ledger, LedgerId, Network, Scheme, Secret, SetId, Validator, ValidatorSet,
};

use crate::fakes::ACCOUNT;

const ROUND_TRIPS: &str = include_str!("../../../reference/round-trips-ms.csv");
const MACHINES_PER_REGION: usize = 5;
const LEDGERS: [&str; 3] = ["air", "hotel", "rail"];

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Validators {
    Tessera,
    TesseraFlat,
    /// Seven validators, of which four are in every ledger.
    Small,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Hardware {
    /// Five machines of eight cores in each region, and one more for its gateway.
    Reference,
    /// One machine of 32 cores, with delay between the regions.
    OneHost,
}

pub struct Process {
    pub name: String,
    pub secret: Secret,
    pub region: usize,
    pub machine: usize,
    /// In each ledger. A gateway has none.
    pub weights: [u32; 3],
}

impl Process {
    pub fn is_gateway(&self) -> bool {
        self.weights == [0; 3]
    }
}

pub struct Layout {
    pub network: Arc<Network>,
    pub regions: Vec<String>,
    pub round_trips_ms: Vec<Vec<u32>>,
    /// The validators in the file's order, and then a gateway for each region.
    pub processes: Vec<Process>,
    pub machines: usize,
    pub cores_per_machine: usize,
}

fn rows(table: &str) -> Vec<BTreeMap<String, String>> {
    let rows = csv::Reader::from_reader(table.as_bytes()).into_deserialize().collect::<Result<_, _>>();
    rows.expect("the reference tables are well formed")
}

fn number(row: &BTreeMap<String, String>, column: &str) -> u32 {
    row[column].parse().expect("the reference tables hold numbers")
}

impl Layout {
    pub fn new(validators: Validators, hardware: Hardware) -> Layout {
        let trips = rows(ROUND_TRIPS);
        let regions: Vec<_> = trips.iter().map(|row| row["region"].clone()).collect();
        let round_trips_ms: Vec<Vec<_>> =
            trips.iter().map(|row| regions.iter().map(|to| number(row, to)).collect()).collect();
        let table = match validators {
            Validators::Tessera => include_str!("../../../reference/tessera.csv"),
            Validators::TesseraFlat => include_str!("../../../reference/tessera-flat.csv"),
            Validators::Small => include_str!("../../../reference/small.csv"),
        };
        let mut processes = Vec::new();
        let mut add = |name: String, region, machine, weights| {
            let secret = Secret::from_seed([processes.len() as u8; 32]);
            let machine = if hardware == Hardware::OneHost { 0 } else { machine };
            processes.push(Process { name, secret, region, machine, weights });
        };
        // Each region's validators are dealt to its machines in the file's order.
        let mut dealt = vec![0; regions.len()];
        for row in rows(table) {
            let region = regions.iter().position(|name| *name == row["region"]).expect("its region has round trips");
            let machine = region * MACHINES_PER_REGION + dealt[region] % MACHINES_PER_REGION;
            dealt[region] += 1;
            add(row["name"].clone(), region, machine, LEDGERS.map(|ledger| number(&row, ledger)));
        }
        for (region, name) in regions.iter().enumerate() {
            add(format!("gateway-{name}"), region, regions.len() * MACHINES_PER_REGION + region, [0; 3]);
        }
        let named = |row: &Vec<u32>| regions.iter().cloned().zip(row.iter().copied()).collect();
        let genesis = Genesis {
            format: GENESIS_FORMAT,
            name: "wansim".into(),
            ledgers: (0..LEDGERS.len()).map(|id| ledger(id, &processes, &regions)).collect(),
            partitions: vec![vec![0], vec![1], vec![2], vec![0, 1], vec![0, 2], vec![1, 2], vec![0, 1, 2]],
            round_trips_ms: regions.iter().cloned().zip(round_trips_ms.iter().map(named)).collect(),
        };
        Layout {
            network: Network::with_scheme(genesis, Scheme::Simulated).expect("the reference networks are valid"),
            machines: processes.iter().map(|process| process.machine + 1).max().unwrap_or(0),
            cores_per_machine: if hardware == Hardware::OneHost { 32 } else { 8 },
            regions,
            round_trips_ms,
            processes,
        }
    }

    /// The greatest share of any ledger's weight that these processes hold.
    pub fn share_of(&self, processes: &[usize]) -> f64 {
        let share = |ledger: usize| {
            let held: u32 = processes.iter().map(|&process| self.processes[process].weights[ledger]).sum();
            f64::from(held) / f64::from(self.processes.iter().map(|process| process.weights[ledger]).sum::<u32>())
        };
        (0..LEDGERS.len()).map(share).fold(0.0, f64::max)
    }
}

fn ledger(id: usize, processes: &[Process], regions: &[String]) -> Ledger {
    let validator = |process: &Process| {
        let address = format!("machine-{}:1", process.machine);
        let card = Card::new(process.name.clone(), regions[process.region].clone(), address, &process.secret);
        Validator { card, weight: process.weights[id] }
    };
    let validators = processes.iter().filter(|process| process.weights[id] > 0).map(validator).collect();
    let id = SetId { ledger: id as LedgerId, epoch: 0 };
    Ledger {
        name: LEDGERS[usize::from(id.ledger)].into(),
        operator: ACCOUNT.identity(),
        accounts: BTreeMap::new(),
        set: Arc::new(ValidatorSet { id, validators, min_margin: 1_000, require_overlap: false }),
    }
}
