//! Reads from any replica: linearizable ones, and those that carry a token.

use chimera_ops::{Author, BookingState, Operation, Place};
use chimera_types::{Height, LedgerId};

use crate::world::{Seat, World};
use crate::{Path, Verdict, ensure};

/// A linearizable read that waits for its barrier.
pub struct Read {
    id: u64,
    ledger: LedgerId,
    /// What had been decided when it began.
    floor: Height,
}

/// A local read that waits for the place in the token of this key's answer.
pub struct TokenRead {
    key: String,
    place: Place,
}

impl World {
    /// Reads with the newest token that the partition has given.
    pub fn begin_token_read(&mut self, seat: Seat) -> Verdict {
        let Some((key, place)) = self.clients.tokens.get(&seat.partition).cloned() else { return Ok(()) };
        if !self.host(seat).replica.app().has_reached(&place) {
            self.coverage.reach(Path::TokenReadWaited);
        }
        self.host(seat).token_reads.push(TokenRead { key, place });
        self.turn(seat)
    }

    /// P4: a read that has reached its token shows the operation that the token came from.
    pub fn finish_token_reads(&mut self, seat: Seat) -> Verdict {
        let host = self.host(seat);
        let ready: Vec<_> =
            host.token_reads.extract_if(.., |read| host.replica.app().has_reached(&read.place)).collect();
        for TokenRead { key, place } in ready {
            let (replica, order) =
                (&self.processes[seat.process].hosts[&seat.partition].replica, &self.clients.orders[&key]);
            let ledgers = self.network.ledgers_of(seat.partition).iter();
            for &ledger in ledgers.filter(|&&ledger| place.ledger.is_none_or(|own| own == ledger)) {
                let (height, ordered) = (replica.decided(ledger).0, self.books.outcomes(&key)[0].height.0);
                ensure!(height >= ordered, "P4: {seat:?} took {key}'s token, of height {ordered}, at {height}");
            }
            if let (Operation::Book(_), Author::Account(account)) = (&order.operation, &order.author) {
                let known = replica.app().read_booking(account, &key).state != BookingState::Unknown;
                let pruned = self.may_seem_pruned(&key, seat);
                ensure!(
                    known || pruned || !self.covers(seat, &order.author)?,
                    "P4: {seat:?} took {key}'s token, and doesn't know that booking"
                );
            }
            self.check_reads(seat)?;
        }
        Ok(())
    }

    pub fn begin_read(&mut self, seat: Seat) -> Verdict {
        self.turn(seat)?;
        let id = self.host(seat).replica.begin_read();
        let ledgers = self.network.ledgers_of(seat.partition).iter().filter(|&&ledger| self.cast.is_sound(ledger));
        let reads: Vec<_> =
            ledgers.map(|&ledger| Read { id, ledger, floor: self.chains.seen(seat.partition, ledger) }).collect();
        self.host(seat).reads.extend(reads);
        self.turn(seat)
    }

    /// P4: a fresh read includes all that any replica had seen decided when it began, and a restarted replica
    /// answers nothing from before its start.
    pub fn finish_reads(&mut self, seat: Seat) -> Verdict {
        let host = self.host(seat);
        let replica = &host.replica;
        for (ledger, floor) in host.backlog.extract_if(.., |(ledger, _)| replica.has_started(*ledger)) {
            let height = replica.app().height(Some(ledger));
            ensure!(
                height >= floor,
                "P4: {seat:?} restarted after height {floor} of ledger {ledger}, and answers at {height}"
            );
        }
        let mut finished = false;
        for Read { ledger, floor, .. } in host.reads.extract_if(.., |read| replica.read_is_fresh(read.id, read.ledger))
        {
            let height = replica.app().height(Some(ledger));
            ensure!(height >= floor, "P4: {seat:?} read ledger {ledger} at height {height}, after {floor} was decided");
            finished = true;
        }
        if !finished {
            return Ok(());
        }
        self.coverage.reach(Path::FreshRead);
        self.check_reads(seat)
    }
}
