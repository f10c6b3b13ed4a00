//! The pools that travelers choose among, and how they choose.

use fastrand::Rng;

const CITIES: [&str; 24] = [
    "Salzburg",
    "Venezia",
    "Innsbruck",
    "Budapest",
    "Ljubljana",
    "München",
    "Praha",
    "Kraków",
    "Trieste",
    "Zürich",
    "Bratislava",
    "Verona",
    "Dresden",
    "Zagreb",
    "Bolzano",
    "Hamburg",
    "Firenze",
    "Genève",
    "Leipzig",
    "Wrocław",
    "Bregenz",
    "Milano",
    "Nürnberg",
    "Klagenfurt",
];
const HOTELS: [&str; 6] = ["Harborline", "Schlossberg", "Old Market", "Lindenhof", "Stationside", "Riverbank"];
const DEPARTURES: usize = 3;
/// Each hotel has two kinds of room, and each departure has two directions and two classes.
const OFFERS_PER_CITY: usize = 12;
const FIRST_DAYS: usize = 45;
const NIGHTS_MAX: usize = 11;
const DAYS: usize = FIRST_DAYS + NIGHTS_MAX;
const SINGLE_LEDGER_SHARE: f32 = 0.08;
const DEARER_SHARE: f32 = 0.2;

pub const NAMED_CITIES: usize = CITIES.len();
pub const POOLS_PER_CITY: usize = Ledger::ALL.len() * OFFERS_PER_CITY * DAYS;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ledger {
    Air,
    Hotel,
    Rail,
}

impl Ledger {
    pub const ALL: [Ledger; 3] = [Ledger::Air, Ledger::Hotel, Ledger::Rail];

    pub fn name(self) -> &'static str {
        ["air", "hotel", "rail"][self as usize]
    }
}

/// What a traveler buys, which decides the partition.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Product {
    TrainAndHotel,
    FlightAndHotel,
    Single,
}

impl Product {
    pub const ALL: [Product; 3] = [Product::TrainAndHotel, Product::FlightAndHotel, Product::Single];

    /// The partition in which this product takes the ledger's units.
    pub fn partition(self, ledger: Ledger) -> &'static str {
        match self {
            Product::TrainAndHotel => "hotel+rail",
            Product::FlightAndHotel => "air+hotel",
            Product::Single => ledger.name(),
        }
    }

    pub fn tag(self) -> &'static str {
        ["train-hotel", "flight-hotel", "single"][self as usize]
    }
}

/// A pool's number. Those of a city are together.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Pool(pub usize);

impl Pool {
    fn at(ledger: Ledger, city: usize, offer: usize, day: usize) -> Pool {
        Pool(((city * Ledger::ALL.len() + ledger as usize) * OFFERS_PER_CITY + offer) * DAYS + day)
    }

    pub fn ledger(self) -> Ledger {
        Ledger::ALL[self.0 / DAYS / OFFERS_PER_CITY % Ledger::ALL.len()]
    }

    /// The name of one of its copies.
    pub fn wing(self, run: &str, wing: u64) -> String {
        self.name(run) + &if wing == 0 { String::new() } else { format!("#{wing}") }
    }

    /// About 45 bytes, with a run's eight.
    fn name(self, run: &str) -> String {
        let (day, offer) = (self.0 % DAYS, self.0 / DAYS % OFFERS_PER_CITY);
        let city = self.0 / POOLS_PER_CITY;
        let district = if city < NAMED_CITIES { String::new() } else { format!(" {}", city / NAMED_CITIES) };
        let city = format!("{}{district}", CITIES[city % NAMED_CITIES]);
        let date = format!("2027-{:02}-{:02}", 7 + day / 31, 1 + day % 31);
        let (number, dearer) = (offer / 2, offer % 2);
        let route = if number % 2 == 0 { format!("Wien-{city}") } else { format!("{city}-Wien") };
        match self.ledger() {
            Ledger::Hotel => format!("{run}/{city}/{}/{}/{date}", HOTELS[number], ["Double", "Suite"][dearer]),
            Ledger::Rail => format!("{run}/MR 62{number} {route}/{date}/{}", ["2nd", "1st"][dearer]),
            Ledger::Air => format!("{run}/AV41{number} {route}/{date}/{}", ["eco", "plus"][dearer]),
        }
    }
}

/// The same number of units from pools that are evenly spaced in the catalogue: nights, or there and back.
#[derive(Debug, Clone, Copy)]
pub struct Leg {
    first: Pool,
    step: usize,
    pools: usize,
    pub count: u16,
}

impl Leg {
    pub fn ledger(&self) -> Ledger {
        self.first.ledger()
    }

    pub fn pools(self) -> impl Iterator<Item = Pool> {
        (0..self.pools).map(move |nth| Pool(self.first.0 + nth * self.step))
    }
}

#[derive(Debug, Clone, Copy)]
pub struct Trip {
    pub product: Product,
    /// By popularity, from 0.
    pub city: usize,
    pub journey: Option<Leg>,
    pub stay: Option<Leg>,
    /// A random number, which chooses among a pool's wings.
    pub lot: u32,
}

impl Trip {
    pub fn partition(&self) -> &'static str {
        self.product.partition(self.journey.map_or(Ledger::Hotel, |journey| journey.ledger()))
    }

    pub fn legs(&self) -> impl Iterator<Item = Leg> + use<> {
        self.journey.into_iter().chain(self.stay)
    }
}

/// Shares that fall with the rank, as running sums.
#[derive(Debug, Clone)]
pub struct Zipf(Vec<f32>);

impl Zipf {
    /// With the exponent 1.
    fn new(count: usize) -> Zipf {
        Zipf::of((1..=count).map(|rank| 1.0 / rank as f32))
    }

    pub fn of(shares: impl IntoIterator<Item = f32>) -> Zipf {
        let sums = shares.into_iter().scan(0.0, |sum, share| {
            *sum += share;
            Some(*sum)
        });
        Zipf(sums.collect())
    }

    pub fn draw(&self, rng: &mut Rng) -> usize {
        let last = self.0.len() - 1;
        let point = rng.f32() * self.0[last];
        self.0[..last].partition_point(|&sum| sum <= point)
    }
}

/// An endless sequence of trips that depends only on its seed.
#[derive(Debug, Clone)]
pub struct Travelers {
    rng: Rng,
    cities: Zipf,
    hotels: Zipf,
    days: Zipf,
}

impl Travelers {
    pub fn new(rng: Rng, cities: usize) -> Travelers {
        Travelers { rng, cities: Zipf::new(cities), hotels: Zipf::new(HOTELS.len()), days: Zipf::new(FIRST_DAYS) }
    }

    pub fn pool_count(&self) -> usize {
        self.cities.0.len() * POOLS_PER_CITY
    }

    /// The next leg on a ledger of this kind.
    pub fn next_leg(&mut self, ledger: Ledger) -> Leg {
        let mut legs = std::iter::repeat_with(|| self.next_trip()).flat_map(|trip| trip.legs());
        legs.find(|leg| leg.ledger() == ledger).expect("trips never end")
    }

    pub fn next_trip(&mut self) -> Trip {
        let rng = &mut self.rng;
        let (city, day) = (self.cities.draw(rng), self.days.draw(rng));
        let party = 1 + binomial(rng, 4, 0.25) as u16;
        let nights = 1 + binomial(rng, NIGHTS_MAX - 1, 0.23);
        let dearer = usize::from(rng.f32() < DEARER_SHARE);
        let room = Pool::at(Ledger::Hotel, city, 2 * self.hotels.draw(rng) + dearer, day);
        let stay = Leg { first: room, step: 1, pools: nights, count: party.div_ceil(2) };

        let carrier = if rng.bool() { Ledger::Rail } else { Ledger::Air };
        let outward = Pool::at(carrier, city, 4 * rng.usize(..DEPARTURES) + dearer, day);
        let journey = Leg { first: outward, step: 2 * DAYS + nights, pools: rng.usize(1..=2), count: party };

        let (product, journey, stay) = match (rng.f32() < SINGLE_LEDGER_SHARE, carrier) {
            (true, _) if rng.u8(..3) == 0 => (Product::Single, None, Some(stay)),
            (true, _) => (Product::Single, Some(journey), None),
            (false, Ledger::Rail) => (Product::TrainAndHotel, Some(journey), Some(stay)),
            (false, _) => (Product::FlightAndHotel, Some(journey), Some(stay)),
        };
        Trip { product, city, journey, stay, lot: rng.u32(..) }
    }
}

fn binomial(rng: &mut Rng, trials: usize, chance: f32) -> usize {
    (0..trials).filter(|_| rng.f32() < chance).count()
}
