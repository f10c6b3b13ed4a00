//! The flash sale: for the middle third of the run, a crowd storms one partition.
//!
//! The usual trips go on around it. Their tags say whether they share the crowd's partition, and in which third they are due.

use std::time::Duration;

use fastrand::Rng;

use super::arrivals::Profile;
use super::rush::{Festivals, Holidays, SALE_PARTITION};
use super::trips::{Wish, Wishes};

/// By third, for other partitions and for the crowd's.
type Tags = [[&'static str; 3]; 2];
const TRIP_TAGS: Tags =
    [["bystander-before", "bystander", "bystander-after"], ["neighbour-before", "neighbour", "neighbour-after"]];
const PAYMENT_TAGS: Tags =
    [["confirm-before", "confirm", "confirm-after"], ["payment-before", "payment", "payment-after"]];

pub fn middle_third() -> Profile {
    Profile::of(&[0.0, 1.0, 0.0])
}

pub struct Regulars {
    pub holidays: Holidays,
    pub length: Duration,
}

impl Regulars {
    fn tag(&self, tags: &Tags, partition: &str, due: Duration) -> &'static str {
        let third = (3.0 * due.div_duration_f64(self.length)) as usize;
        tags[usize::from(partition == SALE_PARTITION)][third.min(2)]
    }
}

impl Wishes for Regulars {
    fn next(&mut self, due: Duration, is_hold: bool) -> Wish {
        let wish = self.holidays.next(due, is_hold);
        Wish { tag: self.tag(&TRIP_TAGS, &wish.partition, due), ..wish }
    }

    fn payment_tag(&self, partition: &str, due: Duration) -> &'static str {
        self.tag(&PAYMENT_TAGS, partition, due)
    }
}

pub struct Guests {
    pub festivals: Festivals,
    pub rng: Rng,
}

impl Wishes for Guests {
    fn next(&mut self, _: Duration, _: bool) -> Wish {
        let legs = self.festivals.legs(0, &mut self.rng);
        Wish { legs, partition: SALE_PARTITION.into(), tag: "crowd", ..Wish::default() }
    }

    fn payment_tag(&self, _: &str, _: Duration) -> &'static str {
        "crowd-payment"
    }
}
