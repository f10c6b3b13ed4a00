//! What the proven amendments of one booking come to. Each has all of its leg's units, so the last one of a leg is enough.

use chimera_ops::Held;
use chimera_ops::wire::PoolDigest;

use crate::evidence::attested::{Attested, Moment};
use crate::evidence::facts::Move;
use crate::records::amended::Amended;

/// Oldest first. A leg that the kept blocks have amended has only their last amendment, and later ones.
pub struct Moves(Vec<Move>);

/// Units that a booking got at one moment.
pub struct Taking {
    pub moment: Moment,
    pub holds: Vec<Held<PoolDigest>>,
    pub is_lost: bool,
    /// It is the booking itself, and no amendment.
    pub is_first: bool,
    /// The legs that got no others later, as bits.
    pub lasting: u8,
}

/// The holds after the `last` amendment of each leg.
fn moved<'a>(first: &[Held<PoolDigest>], last: impl Fn(u8) -> Option<&'a Move>) -> Vec<Held<PoolDigest>> {
    let now = |leg: &[Held<PoolDigest>]| last(leg[0].leg).map_or(leg, |own| &own.change.holds).to_vec();
    first.chunk_by(|one, other| one.leg == other.leg).flat_map(now).collect()
}

impl Moves {
    /// For a booking of this time with these holds. Earlier ones are of an earlier use of the key.
    pub fn of(mut all: Vec<Move>, mut attested: Vec<Attested>, made_ms: u64, holds: &[Held<PoolDigest>]) -> Moves {
        attested.sort_by_key(|own| own.moment);
        for attested in attested {
            let earlier = || all.iter().filter(|own| own.moment().0 >= made_ms && own.moment() <= attested.moment);
            let last = |leg| earlier().filter(|own| own.change.leg == leg).max_by_key(|own| own.moment());
            let unproven = attested.amendments(&moved(holds, last));
            all.extend(unproven.into_iter().map(|change| Move { change, is_lost: true }));
        }
        all.retain(|own| own.moment().0 >= made_ms && holds.iter().any(|held| held.leg == own.change.leg));
        all.sort_by_key(|own| (own.moment(), own.change.leg, own.is_lost));
        // One attestation may show several legs to have moved.
        all.dedup_by_key(|own| (own.moment(), own.change.leg));
        let kept = Vec::from_iter(all.iter().filter(|own| !own.is_lost).map(|own| (own.change.leg, own.moment())));
        all.retain(|own| kept.iter().all(|&(leg, moment)| leg != own.change.leg || moment <= own.moment()));
        Moves(all)
    }

    pub fn into_all(self) -> Vec<Move> {
        self.0
    }

    pub fn lost(&self) -> impl Iterator<Item = &Move> {
        self.0.iter().filter(|own| own.is_lost)
    }

    /// The last one of any of these legs.
    pub fn last(&self, legs: u8) -> Option<&Move> {
        self.0.iter().rfind(|own| legs >> own.change.leg & 1 == 1)
    }

    /// What has become of the booking's `first` holds.
    pub fn holds(&self, first: &[Held<PoolDigest>]) -> Vec<Held<PoolDigest>> {
        moved(first, |leg| self.last(1 << leg))
    }

    /// The booking's own, and then those of its amendments.
    pub fn takings(&self, moment: Moment, first: &[Held<PoolDigest>], is_lost: bool) -> Vec<Taking> {
        let is_kept_move = |leg| self.0.iter().any(|own| own.change.leg == leg && !own.is_lost);
        let holds = first.iter().filter(|held| !is_kept_move(held.leg)).cloned().collect();
        let unmoved = |later: &[Move]| later.iter().fold(u8::MAX, |legs, own| legs & !(1 << own.change.leg));
        let taking = |(at, own): (usize, &Move)| Taking {
            moment: own.moment().max(moment),
            holds: own.change.holds.clone(),
            is_lost: own.is_lost,
            is_first: false,
            lasting: 1 << own.change.leg & unmoved(&self.0[at + 1..]),
        };
        let first = Taking { moment, holds, is_lost, is_first: true, lasting: unmoved(&self.0) };
        [first].into_iter().chain(self.0.iter().enumerate().map(taking)).collect()
    }

    /// One for each leg, which does what all of its lost ones did.
    pub fn merged(&self) -> Vec<Amended<PoolDigest>> {
        let mut all = Vec::<Amended<_>>::new();
        for mut change in self.lost().map(|own| own.change.clone()) {
            if let Some(earlier) = all.iter().position(|earlier| earlier.leg == change.leg).map(|at| all.remove(at)) {
                (change.waives, change.mark) = (change.waives || earlier.waives, change.mark.or(earlier.mark));
            }
            all.push(change);
        }
        all
    }
}
