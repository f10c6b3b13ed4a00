//! The trips of a run, and the stock that they need.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use chimera_bench::args::{self, Shape};
use chimera_bench::workload::{LEDGERS, Plan};
use chimera_ops::{Book, Leg, Operation, Stock};

use crate::protocol::lock_of;

const POOLS_PER_STOCKING: usize = 256;
const UNITS_MAX: usize = 65_536;
/// So many that trips meet only in the hot pool.
const TRAINS: usize = 16_384;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Traffic {
    /// The two-ledger bookings of `chimera bench --workload holiday`
    Holiday,
    /// The same arrivals, but each wants a train of its own and a room of one pool, which has enough for all
    HotPool,
}

pub struct Trip {
    pub region: usize,
    pub due: Duration,
    pub book: Book,
}

pub struct Workload {
    run: u32,
    /// In the order in which they fall due.
    pub trips: Vec<Trip>,
    pub stock: Vec<Stock>,
}

impl Workload {
    /// Its pools and keys are fresh, and its stock is in the shared partitions.
    pub fn new(traffic: Traffic, shape: &Shape, regions: usize) -> Result<Workload> {
        let run = fastrand::u32(..);
        let plan = Plan::new(args::Workload::Holiday, &Shape { reads_per_booking: 0.0, ..shape.clone() }, regions, run);
        let mut workload = Workload { run, trips: Vec::new(), stock: Vec::new() };
        for lane in plan.lanes {
            for mut source in lane.sources {
                while let Some(due) = source.due() {
                    if let Operation::Book(book) = source.take().0.op
                        && (traffic == Traffic::HotPool || book.legs.len() == 2)
                    {
                        workload.trips.push(Trip { region: lane.region, due, book });
                    }
                }
            }
        }
        workload.trips.sort_by_key(|trip| trip.due);
        match traffic {
            Traffic::HotPool => workload.aim_at_one_pool()?,
            Traffic::Holiday => {
                let requests = LEDGERS.iter().flat_map(|ledger| plan.pools.stocking(ledger));
                let stock = |op| if let Operation::Stock(stock) = op { Some(stock) } else { None };
                workload.stock.extend(requests.filter_map(|request| stock(request.op)));
            }
        }
        Ok(workload)
    }

    fn aim_at_one_pool(&mut self) -> Result<()> {
        ensure!(self.trips.len() <= UNITS_MAX, "one pool holds {UNITS_MAX} rooms: lower --rate or --seconds");
        let room = format!("{:08x}/Salzburg/Harborline/Double/2027-07-14", self.run);
        let train = |number| format!("{:08x}/MR {number:05} Wien-Salzburg/2027-07-14", self.run);
        let trains: Vec<_> = (0..TRAINS.min(self.trips.len())).map(train).collect();
        let leg = |ledger: &str, pool: &String| Leg {
            ledger: ledger.into(),
            pools: vec![pool.clone()],
            count: Some(1),
            ..Leg::default()
        };
        for (trip, train) in self.trips.iter_mut().zip(trains.iter().cycle()) {
            trip.book.legs = vec![leg("rail", train), leg("hotel", &room)];
        }
        self.add_stock("rail", "hotel+rail", &trains, UNITS_MAX / TRAINS);
        self.add_stock("hotel", "hotel+rail", &[room], UNITS_MAX);
        Ok(())
    }

    pub fn keep_stock_on_base_chains(&mut self) {
        self.stock.iter_mut().for_each(|stock| stock.partition = stock.ledger.clone());
    }

    pub fn add_locks(&mut self) {
        for ledger in LEDGERS {
            let legs = self.trips.iter().flat_map(|trip| &trip.book.legs).filter(|leg| leg.ledger == ledger);
            let locks: BTreeSet<_> = legs.flat_map(|leg| &leg.pools).map(|pool| lock_of(pool)).collect();
            self.add_stock(ledger, ledger, &Vec::from_iter(locks), 1);
        }
    }

    fn add_stock(&mut self, ledger: &str, partition: &str, pools: &[String], units: usize) {
        for pools in pools.chunks(POOLS_PER_STOCKING) {
            self.stock.push(Stock {
                key: format!("extra-{:08x}-{}", self.run, self.stock.len()),
                ledger: ledger.into(),
                pool: None,
                pools: pools.to_vec(),
                units: format!("0-{}", units - 1),
                partition: partition.into(),
            });
        }
    }
}
