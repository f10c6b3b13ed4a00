//! Makes sure that the judges see every vote, however it travels.
//!
//! The simulated scheme reports each signature that a key makes, and each sum that anybody accepts. A correct validator's
//! signature must be on a digest that the simulator computes itself, from votes that it judges, and may count only after that.
//! So a new kind of message, or a list with a hidden leaf, fails the run, where it would otherwise only blind the judges.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use chimera_consensus::{Message, decode_last_votes};
use chimera_types::testing::{Signing, take_signings};
use chimera_types::{Ballot, Hash, Kind, List, PartitionId, Place, Statement, Vote, VoteKey, VoteSalt};

use crate::cast::{ValidatorId, within_bound};
use crate::process::ProcessId;
use crate::wire::Group;
use crate::world::{Micros, SECOND, Seat, World};
use crate::{Verdict, ensure};

/// A vote may wait for its replica's next turn, and then for a sync. Neither takes nearly this long.
const UNSENT_MAX: Micros = 20 * SECOND;

/// One of the votes that a signature stands for.
pub type Leaf = (PartitionId, Statement, VoteSalt);

/// The signatures of correct validators, by digest.
#[derive(Default)]
pub struct Signatures {
    /// Those that wait for a sync, or that a crash has taken before it.
    unsent: BTreeMap<Hash, Group>,
    sent: BTreeMap<Hash, Group>,
    /// The votes that were judged in longer lists, by the digest of each alone. The simulator's forgers may sign that in the
    /// voter's name, and these are the ones that they have.
    listed: BTreeMap<Hash, Group>,
    forged: BTreeMap<Hash, Group>,
    /// When each was made, and in which life of its process.
    recent: VecDeque<(Micros, ValidatorId, Hash, u32)>,
    one_bs: BTreeMap<(PartitionId, Statement), Group>,
    /// The ballots in each list of 1b votes, and those of which anybody has verified such a list's sum.
    ballots: BTreeMap<Hash, Vec<(PartitionId, Ballot)>>,
    proven: BTreeSet<(PartitionId, Ballot)>,
    #[cfg(test)]
    blindness: Option<tests::Blindness>,
}

impl World {
    /// A correct validator sends a message. A path shows no other leaf, so only a vote that is signed alone counts here.
    pub fn judge_votes_in(&mut self, seat: Seat, message: &Message) -> Verdict {
        let (Message::Vote(Vote { statement, .. }, _) | Message::OpeningVote(Vote { statement, .. })) = message else {
            return Ok(());
        };
        #[cfg(test)]
        if let Some(blindness) = self.signatures.blindness.filter(|blindness| blindness.hides(statement)) {
            return blindness.overlook(self, seat, statement);
        }
        match message {
            // It is on no block of the partition.
            Message::OpeningVote(_) => self.release(seat.process, statement.digest(&self.network, seat.partition)),
            _ => self.judge_list(seat.process, &[(seat.partition, statement.clone(), VoteSalt([0; _]))]),
        }
    }

    /// A correct validator's signature on a list leaves it. These must be all of the list's leaves, in order.
    pub fn judge_list(&mut self, process: ProcessId, leaves: &[Leaf]) -> Verdict {
        let hash = |(partition, vote, salt): &Leaf| vote.leaf(self.network.domain(*partition), *partition, *salt);
        let list = List::new(leaves.iter().map(hash).collect()).ok_or("a list is empty, or too long")?;
        let (partition, first, salt) = &leaves[0];
        ensure!(leaves.iter().all(|(_, vote, _)| vote.kind == first.kind), "a list has votes of two kinds");
        let digest = list.place(0, *salt).digest(first, self.network.domain(*partition), *partition);
        self.release(process, digest)?;
        if first.kind == Kind::OneB {
            let ballots = || leaves.iter().map(|(partition, vote, _)| (*partition, vote.ballot.clone())).collect();
            self.signatures.ballots.entry(digest).or_insert_with(ballots);
        }
        for (partition, statement, _) in leaves {
            let seat = Seat { process, partition: *partition };
            if leaves.len() > 1 {
                *self.signatures.listed.entry(statement.digest(&self.network, *partition)).or_default() |= 1 << process;
            }
            match statement.kind {
                Kind::OneB => {
                    *self.signatures.one_bs.entry((*partition, statement.clone())).or_default() |= 1 << process
                }
                Kind::TwoA => self.check_polka(seat, statement)?,
                Kind::Timeout | Kind::Snapshot => {}
            }
            self.record_vote(seat, statement)?;
        }
        Ok(())
    }

    fn release(&mut self, voter: ValidatorId, digest: Hash) -> Verdict {
        self.check_signatures()?;
        let Signatures { unsent, sent, .. } = &mut self.signatures;
        let has_signed = [&*unsent, sent].iter().any(|all| all.get(&digest).unwrap_or(&0) >> voter & 1 == 1);
        ensure!(has_signed, "v{voter} has signed something else than the votes that it shows");
        *sent.entry(digest).or_default() |= 1 << voter;
        unsent.extract_if(digest..=digest, |_, voters| *voters & !sent[&digest] == 0).for_each(drop);
        Ok(())
    }

    /// Rule 3. It holds whether the voter has verified a quorum, with or without parts, or has believed MACs.
    fn check_polka(&self, seat: Seat, two_a: &Statement) -> Verdict {
        // The first 2a has shown that polka.
        if self.chains.voters(seat.partition, two_a) != 0 {
            return Ok(());
        }
        let one_b = (seat.partition, Statement { kind: Kind::OneB, ..two_a.clone() });
        let voters = self.signatures.one_bs.get(&one_b).copied().unwrap_or(0);
        let silent = |id: ValidatorId| voters >> id & 1 == 0 && self.cast.is_correct(id);
        for id in two_a.ballot.sets.iter().filter(|id| self.cast.is_sound(id.ledger)) {
            let set = self.replica(seat).and_then(|replica| replica.sets().get(*id));
            let has_quorum = set.is_some_and(|set| within_bound(&self.cast.weights_of(&set), silent));
            ensure!(has_quorum, "{seat:?} sends a 2a without a polka of ledger {}: {two_a:?}", id.ledger);
            // A lock that nobody can prove stops the partition for good, unless a polka of its ballot can be shown.
            let is_proven = self.signatures.proven.contains(&(seat.partition, two_a.ballot.clone()));
            ensure!(is_proven, "{seat:?} believes MACs before any polka of the ballot was verified: {two_a:?}");
        }
        Ok(())
    }

    /// A last vote shows a log to be old only if its signature verifies, which for a listed one takes its path.
    pub fn check_last_votes(&self, Seat { process, partition }: Seat) -> Verdict {
        let stored = self.processes[process].last_votes.iter().filter_map(|all| all.get(&partition));
        for Vote { statement, place, .. } in stored.flat_map(|bytes| decode_last_votes(bytes)) {
            let digest = place.unwrap_or(Place::ALONE).digest(&statement, self.network.domain(partition), partition);
            let has_sent = self.signatures.sent.get(&digest).is_some_and(|voters| voters >> process & 1 == 1);
            ensure!(has_sent, "v{process} has kept a last vote that proves nothing: {statement:?}");
        }
        Ok(())
    }

    /// Call this before anything else judges what a replica has concluded, and after each event.
    pub fn check_signatures(&mut self) -> Verdict {
        let (cast, Signatures { unsent, sent, listed, forged, recent, ballots, proven, .. }) =
            (&self.cast, &mut self.signatures);
        for signing in take_signings() {
            let (Signing::Made(_, digest) | Signing::Forged(_, digest) | Signing::Accepted(_, digest)) = signing;
            let is_unsent = |&id: &ValidatorId| cast.is_correct(id) && sent.get(&digest).unwrap_or(&0) >> id & 1 == 0;
            let holder = |key: &VoteKey| cast.cards.iter().position(|card| card.vote_key == *key).filter(is_unsent);
            match signing {
                Signing::Made(key, _) => {
                    if let Some(voter) = holder(&key) {
                        recent.push_back((self.now, voter, digest, self.processes[voter].life));
                        *unsent.entry(digest).or_default() |= 1 << voter;
                    }
                }
                Signing::Forged(key, _) => {
                    if let Some(voter) =
                        listed.get(&digest).and_then(|all| holder(&key).filter(|id| all >> id & 1 == 1))
                    {
                        *forged.entry(digest).or_default() |= 1 << voter;
                    }
                }
                Signing::Accepted(keys, _) => {
                    proven.extend(ballots.remove(&digest).into_iter().flatten());
                    let Some(voters) = unsent.get(&digest).map(|all| all & !forged.get(&digest).unwrap_or(&0)) else {
                        continue;
                    };
                    if let Some(voter) = keys.iter().filter_map(holder).find(|id| voters >> id & 1 == 1) {
                        return Err(format!(
                            "v{voter}'s signature on {digest:?} counts, and its vote was never judged"
                        ));
                    }
                }
            }
        }
        while let Some((_, voter, digest, life)) = recent.pop_front_if(|(at, ..)| *at + UNSENT_MAX < self.now) {
            let process = &self.processes[voter];
            if process.life == life && sent.get(&digest).unwrap_or(&0) >> voter & 1 == 0 {
                let was_paused = process.paused_until + UNSENT_MAX >= self.now;
                ensure!(was_paused, "v{voter} has signed {digest:?}, which no vote accounts for");
                recent.push_back((self.now, voter, digest, life));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::Scheme;

    use super::*;
    use crate::LISTED_BIT;

    /// Ways in which votes of one kind could pass the judges by.
    #[derive(Clone, Copy, PartialEq)]
    pub enum Blindness {
        /// They travel in a message that the simulator doesn't know.
        Wholly(Kind),
        /// It takes the signature for sent, and judges no vote. It is then as if validators took false polkas for true.
        ToTheVote(Kind),
    }

    impl Blindness {
        pub fn hides(self, statement: &Statement) -> bool {
            let (Blindness::Wholly(kind) | Blindness::ToTheVote(kind)) = self;
            kind == statement.kind
        }

        pub fn overlook(self, world: &mut World, seat: Seat, statement: &Statement) -> Verdict {
            match self {
                Blindness::ToTheVote(_) => {
                    world.release(seat.process, statement.digest(&world.network, seat.partition))
                }
                Blindness::Wholly(_) => Ok(()),
            }
        }
    }

    #[test]
    fn a_run_fails_if_the_judges_miss_any_kind_of_vote() {
        for (blindness, problems) in [
            (Blindness::Wholly(Kind::OneB), &["was never judged", "without a polka"][..]),
            (Blindness::Wholly(Kind::TwoA), &["was never judged"]),
            (Blindness::Wholly(Kind::Timeout), &["was never judged"]),
            (Blindness::ToTheVote(Kind::OneB), &["without a polka"]),
        ] {
            for seed in [0, LISTED_BIT] {
                let mut world = World::new(seed, false);
                world.signatures.blindness = Some(blindness);
                let problem = world.play().unwrap_err();
                assert!(problems.iter().any(|due| problem.contains(due)), "{problem}");
            }
        }
    }

    #[test]
    fn a_signature_that_no_vote_accounts_for_fails_the_run_even_if_it_never_counts() {
        let mut world = World::new(0, false);
        let voter = (0..).find(|&id| world.cast.is_correct(id)).unwrap();
        world.processes[voter].secret.share(Scheme::Simulated, &Hash::ZERO);
        world.check_signatures().unwrap();
        world.now += UNSENT_MAX + 1;
        assert!(world.check_signatures().unwrap_err().contains("no vote accounts for"));
    }

    /// A correct validator signs a list of 1b votes on these blocks, and shows the judges the first few.
    fn sign_a_list(blocks: &[(u64, u8)], shown: usize) -> Result<(World, ValidatorId, Vec<Leaf>), String> {
        let mut world = World::new(0, false);
        let voter = (0..).find(|&id| world.cast.is_correct(id) && world.cast.weights[0][id] > 0).unwrap();
        let (partition, set) = (world.network.base_chain(0), world.network.ledger(0).set.id);
        world.open(Seat { process: voter, partition })?;
        world.restarts.end(Seat { process: voter, partition }, 0);
        let ballot = Ballot { term: 0, round: 0, sets: vec![set] };
        let vote =
            |height, block| Statement { kind: Kind::OneB, ballot: ballot.clone(), height, block: Hash([block; _]) };
        let (domain, salt) = (world.network.domain(partition), VoteSalt([7; _]));
        let leaves = Vec::from_iter(blocks.iter().map(|&(height, block)| (partition, vote(height, block), salt)));
        let list = List::new(leaves.iter().map(|(_, vote, _)| vote.leaf(domain, partition, salt)).collect()).unwrap();
        let digest = Place::digest(&list.place(0, salt), &leaves[0].1, domain, partition);
        world.processes[voter].secret.share(Scheme::Simulated, &digest);
        world.judge_list(voter, &leaves[..shown]).map(|()| (world, voter, leaves))
    }

    #[test]
    fn every_leaf_of_a_list_is_judged_and_none_can_hide() {
        let verdict = |blocks, shown| sign_a_list(blocks, shown).map(drop);
        assert_eq!(verdict(&[(1, 1), (2, 2), (3, 3)], 3), Ok(()));
        assert!(verdict(&[(1, 1), (2, 2), (1, 3)], 3).unwrap_err().contains("evidence against itself"));
        assert!(verdict(&[(1, 1), (2, 2), (1, 3)], 2).unwrap_err().contains("signed something else"));
    }

    #[test]
    fn a_single_signature_that_leaks_fails_the_run_although_its_vote_was_judged_in_a_list() {
        let (mut world, voter, leaves) = sign_a_list(&[(1, 1), (2, 2)], 2).unwrap();
        let ((partition, vote, _), key) = (leaves[0].clone(), world.processes[voter].secret);
        let share = key.share(Scheme::Simulated, &vote.digest(&world.network, partition));
        assert!(Vote::new(vote, share).signed_by(&key.vote_key(), &world.network, partition));
        assert!(world.check_signatures().unwrap_err().contains("was never judged"));
    }
}
