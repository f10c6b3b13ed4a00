//! Lets any three ledgers play the parts of air, hotel and rail, so that generators can load a larger network.

use std::str::FromStr;
use std::time::Duration;

use chimera_ops::{Operation, Request};

use crate::source::{Lane, Route, Source, Tag};

pub const LEDGERS: [&str; 3] = ["air", "hotel", "rail"];

/// The ledger that plays each of [`LEDGERS`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Cast([String; 3]);

impl FromStr for Cast {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Cast, Self::Err> {
        match text.split(',').collect::<Vec<_>>()[..] {
            [a, b, c] if a != b && b != c && a != c => Ok(Cast([a, b, c].map(String::from))),
            _ => Err("it needs three different ledgers, with commas between them"),
        }
    }
}

impl Cast {
    pub fn is_plain(&self) -> bool {
        self.0 == LEDGERS
    }

    /// The real name of a workload's ledger or partition.
    pub fn name(&self, part: &str) -> String {
        let actor = |part| {
            LEDGERS.iter().zip(&self.0).find(|(known, _)| **known == part).map_or(part, |(_, name)| name.as_str())
        };
        let mut ledgers: Vec<&str> = part.split('+').map(actor).collect();
        ledgers.sort_unstable();
        ledgers.join("+")
    }

    pub fn request(&self, mut request: Request) -> Request {
        let names = match &mut request.op {
            Operation::Book(book) => book.legs.iter_mut().map(|leg| &mut leg.ledger).collect(),
            Operation::Cancel(amend) | Operation::Confirm(amend) => vec![&mut amend.partition],
            Operation::Stock(stock) => vec![&mut stock.ledger, &mut stock.partition],
            Operation::Move(moved) => vec![&mut moved.ledger, &mut moved.from, &mut moved.to],
            Operation::ReadPool(read) => vec![&mut read.ledger, &mut read.partition],
            Operation::ReadBooking(read) => vec![&mut read.partition],
            _ => Vec::new(),
        };
        names.into_iter().for_each(|name| *name = self.name(name));
        request
    }

    pub fn lane(&self, lane: Lane) -> Lane {
        if self.is_plain() {
            return lane;
        }
        let route = match lane.route {
            Route::Operator(ledger) => Route::Operator(self.name(&ledger)),
            other => other,
        };
        let recast = |source| Box::new(Recast(self.clone(), source)) as Box<dyn Source>;
        Lane { route, sources: lane.sources.into_iter().map(recast).collect(), ..lane }
    }
}

struct Recast(Cast, Box<dyn Source>);

impl Source for Recast {
    fn due(&self) -> Option<Duration> {
        self.1.due()
    }

    fn take(&mut self) -> (Request, Tag) {
        let (request, tag) = self.1.take();
        (self.0.request(request), tag)
    }

    fn committed(&mut self, op: &Operation, at: Duration) {
        self.1.committed(op, at);
    }

    fn refused(&mut self, op: &Operation) {
        self.1.refused(op);
    }
}
