//! Gathers votes into quorums. Shares are added up first and checked once; only a bad sum costs a check of its parts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{
    Ballot, Committee, Evidence, Hash, Height, Identity, Kind, LedgerId, Mac, Quorum, Scheme, Sets, Share, Signers,
    Statement, Vote,
};

use crate::durations::{
    PARTIAL_DELAY, SNAPSHOT_TALLY_LIFETIME, TALLY_LIFETIME, TALLY_SWEEP_INTERVAL, TIMEOUT_LIFETIME, TIMEOUT_REPEAT_MAX,
};
use crate::peers::FailureDetector;
use crate::safety::certs::{Authenticated, Signed, Verified};

/// How many statements one voter may be the first to bring.
const OPENED_PER_VOTER_MAX: usize = 512;

fn lifetime(kind: Kind, detector: &FailureDetector) -> Duration {
    match kind {
        Kind::Timeout => detector.slowed(TIMEOUT_LIFETIME),
        Kind::OneB | Kind::TwoA => TALLY_LIFETIME,
        Kind::Snapshot => SNAPSHOT_TALLY_LIFETIME,
    }
}

struct Tally {
    committee: Arc<Committee>,
    opener: Identity,
    shares: BTreeMap<usize, (Share, Duration)>,
    macs: BTreeMap<usize, Vec<Mac>>,
    /// The ledgers whose quorum was already given out.
    formed: Vec<LedgerId>,
    /// Of how many ledgers over a third was given out.
    vouched: usize,
    /// When timeout votes were last shown to others, and whether they were a quorum.
    shown: Option<(Duration, bool)>,
    /// An unchecked sum was given out, and no bad share has been found since.
    passed_on: bool,
    audited: bool,
}

#[derive(Default)]
pub(crate) struct Aggregator {
    open: BTreeMap<Statement, Tally>,
    opened: BTreeMap<Identity, usize>,
    /// When statements are to be audited.
    due: BTreeMap<Statement, Duration>,
    /// Voters that sent a bad share over their own connection.
    faulty: BTreeSet<Identity>,
    swept_at: Duration,
    /// While all are slow, one ledger's votes trail another's by more, and each partial decision costs everybody a pairing.
    extra_partial_delay: Duration,
}

impl Aggregator {
    /// Counts a vote, and returns whether that leaves a quorum of all the ballot's ledgers to give out.
    pub fn add(&mut self, voter: Identity, vote: &Vote, macs: Option<Vec<Mac>>, sets: &Sets, now: Duration) -> bool {
        let statement = &vote.statement;
        let Some(tally) = self.tally_for(voter, statement, sets) else { return false };
        let Some(member) = tally.committee.index_of(&voter) else { return false };
        tally.shares.insert(member, (vote.share, now));
        let all = statement.ballot.sets.len();
        if tally.formed.len() == all || tally.passed_on {
            return false;
        }
        tally.macs.extend(macs.map(|macs| (member, macs)));
        let quorate = tally.committee.quorate(tally.shares.keys().copied()).len();
        if statement.kind == Kind::TwoA && (tally.formed.len() + 1..all).contains(&quorate) {
            self.audit_at(statement, now + PARTIAL_DELAY + self.extra_partial_delay);
        }
        quorate == all
    }

    fn tally_for(&mut self, voter: Identity, statement: &Statement, sets: &Sets) -> Option<&mut Tally> {
        if self.faulty.contains(&voter) {
            return None;
        }
        if !self.open.contains_key(statement) {
            let committee = sets.voters_on(statement).ok()?;
            committee.index_of(&voter)?;
            let opened = self.opened.entry(voter).or_default();
            if *opened >= OPENED_PER_VOTER_MAX {
                return None;
            }
            *opened += 1;
            let (shares, macs, formed) = Default::default();
            let tally = Tally {
                committee,
                opener: voter,
                shares,
                macs,
                formed,
                vouched: 0,
                shown: None,
                passed_on: false,
                audited: false,
            };
            self.open.insert(statement.clone(), tally);
        }
        self.open.get_mut(statement)
    }

    /// The sum of a complete tally's shares, unchecked. There is none once the tally has been audited.
    pub fn pass_on(&mut self, statement: &Statement, sets: &Sets) -> Option<Authenticated> {
        let tally = self.open.get_mut(statement).filter(|tally| !tally.audited)?;
        let quorum = Authenticated::counted(sets, tally.sum(statement, &tally.listed(), sets)?)?;
        tally.passed_on = true;
        self.due.remove(statement);
        Some(quorum)
    }

    pub fn was_passed_on(&self, statement: &Statement) -> bool {
        self.open.get(statement).is_some_and(|tally| tally.passed_on)
    }

    /// For each validator of this aggregator's region, the sum of the MACs of a polka's signers, if they all sent theirs.
    pub fn macs(&mut self, polka: &Quorum) -> Option<Vec<Mac>> {
        let mut macs = std::mem::take(&mut self.open.get_mut(&polka.statement)?.macs);
        let mut signers = polka.signers.iter();
        let first = macs.remove(&signers.next()?)?;
        signers.try_fold(first, |mut sums, signer| {
            sums.iter_mut().zip(macs.get(&signer)?).for_each(|(sum, &mac)| *sum = *sum ^ mac);
            Some(sums)
        })
    }

    pub fn audit_at(&mut self, statement: &Statement, at: Duration) {
        self.due.entry(statement.clone()).and_modify(|due| *due = at.min(*due)).or_insert(at);
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.due.values().min().copied()
    }

    pub fn take_due(&mut self, now: Duration) -> Vec<Statement> {
        self.due.extract_if(.., |_, at| *at <= now).map(|(statement, _)| statement).collect()
    }

    /// Checks a tally's sum and drops any bad shares. Returns the quorum that is left, if that is news.
    pub fn audit(&mut self, statement: &Statement, sets: &Sets) -> Option<Verified> {
        let tally = self.open.get_mut(statement)?;
        if tally.committee.quorate(tally.shares.keys().copied()).len() <= tally.formed.len() {
            return None;
        }
        let cert = tally.audit(statement, sets, &mut self.faulty)?.into_quorum(sets);
        let cert = cert.filter(|cert| cert.ledgers().len() > tally.formed.len())?;
        if cert.is_complete() {
            self.due.remove(statement);
        } else if statement.kind != Kind::TwoA {
            return None;
        }
        tally.formed = cert.ledgers().to_vec();
        Some(cert)
    }

    /// The checked sum of the votes so far, if they are over a third of more ledgers than when last asked, and no polka.
    pub fn partial_polka(&mut self, statement: &Statement, sets: &Sets) -> Option<Quorum> {
        let tally = self.open.get_mut(statement).filter(|tally| tally.formed.is_empty() && !tally.passed_on)?;
        let vouched = |tally: &Tally| tally.committee.vouched(tally.shares.keys().copied()).len();
        if vouched(tally) <= tally.vouched {
            return None;
        }
        let sum = tally.audit(statement, sets, &mut self.faulty)?;
        (vouched(tally) > tally.vouched).then(|| {
            tally.vouched = vouched(tally);
            sum.into_votes()
        })
    }

    pub fn has_vote(&self, voter: &Identity, statement: &Statement) -> bool {
        let tally = self.open.get(statement);
        tally.is_some_and(|tally| tally.committee.index_of(voter).is_some_and(|seat| tally.shares.contains_key(&seat)))
    }

    /// The checked sum of timeout votes that are over a third of their ledger, unless as much was shown just now.
    pub fn timeouts_to_show(
        &mut self,
        statement: &Statement,
        sets: &Sets,
        detector: &FailureDetector,
        now: Duration,
    ) -> Option<Quorum> {
        let tally = self.open.get_mut(statement)?;
        let is_quorum = !tally.committee.quorate(tally.shares.keys().copied()).is_empty();
        let due = tally.shown.is_none_or(|(at, was_quorum)| {
            now >= at + detector.slowed(TIMEOUT_REPEAT_MAX) || (is_quorum && !was_quorum)
        });
        if !due || tally.committee.vouched(tally.shares.keys().copied()).is_empty() {
            return None;
        }
        tally.shown = Some((now, is_quorum));
        tally.audit(statement, sets, &mut self.faulty).map(Signed::into_votes)
    }

    /// The tallies of 1b votes for other blocks in the ballot and at the height of this one.
    fn rivals_of<'a>(&'a self, this: &'a Statement) -> impl Iterator<Item = (&'a Statement, &'a Tally)> {
        let first = (!self.open.is_empty()).then(|| Statement { block: Hash::ZERO, ..this.clone() });
        let same_place =
            |other: &Statement| (other.kind, &other.ballot, other.height) == (Kind::OneB, &this.ballot, this.height);
        let from_there = first.into_iter().flat_map(|first| self.open.range(first..));
        from_there.take_while(move |(other, _)| same_place(other)).filter(move |(other, _)| *other != this)
    }

    pub fn has_rival_of(&self, statement: &Statement) -> bool {
        self.rivals_of(statement).next().is_some()
    }

    /// Unchecked proof that `voter` has also sent a 1b for another block at this place.
    pub fn double_vote(&self, voter: &Identity, vote: &Vote, sets: &Sets) -> Option<Evidence> {
        self.rivals_of(&vote.statement).find_map(|(other, tally)| {
            let member = tally.committee.index_of(voter)?;
            let other = Vote::new(other.clone(), tally.shares.get(&member)?.0);
            let offender = tally.committee.members()[member].card.vote_key;
            Some(Evidence { partition: sets.partition(), offender, votes: [other, vote.clone()] })
        })
    }

    /// Forgets old shares, and votes on blocks below their ballot's `floor`.
    pub fn sweep(&mut self, floor: impl Fn(&Ballot) -> Height, detector: &FailureDetector, now: Duration) {
        if now < self.swept_at + TALLY_SWEEP_INTERVAL {
            return;
        }
        (self.swept_at, self.extra_partial_delay) = (now, detector.slowed(PARTIAL_DELAY) - PARTIAL_DELAY);
        self.open.retain(|statement, tally| {
            tally.shares.retain(|_, (_, at)| now < *at + lifetime(statement.kind, detector));
            let passed =
                matches!(statement.kind, Kind::OneB | Kind::TwoA) && statement.height < floor(&statement.ballot);
            !passed && !tally.shares.is_empty()
        });
        self.opened.clear();
        for tally in self.open.values() {
            *self.opened.entry(tally.opener).or_default() += 1;
        }
    }
}

impl Tally {
    /// The sum of the good shares. The others are dropped, and their senders added to `faulty`.
    fn audit(&mut self, statement: &Statement, sets: &Sets, faulty: &mut BTreeSet<Identity>) -> Option<Signed> {
        self.audited = true;
        self.checked_sum(statement, &self.listed(), sets).or_else(|| {
            self.passed_on = false;
            let digest = statement.digest(sets.network(), sets.partition());
            for member in bad_signers(sets.network().scheme(), &self.committee, &digest, &self.listed()) {
                faulty.insert(self.committee.members()[member].card.identity);
                self.shares.remove(&member);
            }
            self.checked_sum(statement, &self.listed(), sets)
        })
    }

    fn listed(&self) -> Vec<(usize, Share)> {
        self.shares.iter().map(|(&member, &(share, _))| (member, share)).collect()
    }

    fn sum(&self, statement: &Statement, shares: &[(usize, Share)], sets: &Sets) -> Option<Quorum> {
        let signature = sets.network().scheme().aggregate(shares.iter().map(|(_, share)| share))?;
        let mut signers = Signers::none(self.committee.members().len());
        shares.iter().for_each(|&(member, _)| signers.insert(member));
        Some(Quorum::new(statement.clone(), signers, signature))
    }

    fn checked_sum(&self, statement: &Statement, shares: &[(usize, Share)], sets: &Sets) -> Option<Signed> {
        Signed::check(sets, &self.committee, self.sum(statement, shares, sets)?)
    }
}

/// The members whose shares aren't their signatures on the digest, by bisection.
pub(crate) fn bad_signers(
    scheme: Scheme,
    committee: &Committee,
    digest: &Hash,
    shares: &[(usize, Share)],
) -> Vec<usize> {
    let mut signers = Signers::none(committee.members().len());
    shares.iter().for_each(|&(member, _)| signers.insert(member));
    let sum = scheme.aggregate(shares.iter().map(|(_, share)| share));
    if sum.is_some_and(|sum| committee.signed(&signers, digest, &sum)) {
        return Vec::new();
    } else if shares.len() <= 1 {
        return signers.iter().collect();
    }
    let (left, right) = shares.split_at(shares.len() / 2);
    [left, right].into_iter().flat_map(|half| bad_signers(scheme, committee, digest, half)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{A, B, JOINT, NETWORK, joint_ballot, secret};

    fn statement(kind: Kind, height: Height) -> Statement {
        Statement { kind, ballot: joint_ballot(0), height, block: Hash::ZERO }
    }

    fn sets() -> Sets {
        Sets::new(NETWORK.clone(), JOINT)
    }

    /// Adds a vote that `voter` sent and `signer` signed.
    fn add(aggregator: &mut Aggregator, statement: &Statement, voter: u8, signer: u8) -> bool {
        let share = secret(signer).share(Scheme::Simulated, &statement.digest(&NETWORK, JOINT));
        let vote = Vote::new(statement.clone(), share);
        aggregator.add(secret(voter).identity(), &vote, None, &sets(), Duration::ZERO)
    }

    #[test]
    fn a_bad_share_spoils_one_sum_and_its_sender_counts_no_more() {
        let (mut aggregator, polka) = (Aggregator::default(), statement(Kind::OneB, 1));
        let votes = [(0, 9), (1, 1), (2, 2), (4, 4), (5, 5), (6, 6)];
        assert_eq!(votes.iter().position(|&(voter, signer)| add(&mut aggregator, &polka, voter, signer)), Some(5));
        assert!(aggregator.audit(&polka, &sets()).is_none());
        assert_eq!([0, 3].map(|voter| add(&mut aggregator, &polka, voter, voter)), [false, true]);
        assert_eq!(aggregator.audit(&polka, &sets()).unwrap().ledgers(), [A, B]);
        assert!(aggregator.audit(&polka, &sets()).is_none());
    }

    #[test]
    fn one_ledgers_decision_waits_a_moment_for_its_partner_and_its_polka_for_good() {
        let (mut aggregator, statements) = (Aggregator::default(), [Kind::OneB, Kind::TwoA].map(|k| statement(k, 1)));
        for statement in &statements {
            assert!(!(0..3).any(|voter| add(&mut aggregator, statement, voter, voter)));
        }
        assert!(aggregator.take_due(PARTIAL_DELAY / 2).is_empty());
        assert_eq!(aggregator.take_due(PARTIAL_DELAY), statements[1..]);
        assert_eq!(statements.map(|statement| aggregator.audit(&statement, &sets()).is_some()), [false, true]);
    }

    #[test]
    fn a_voter_opens_a_bounded_number_of_tallies_and_an_outsider_none() {
        let mut aggregator = Aggregator::default();
        for height in 0..2 * OPENED_PER_VOTER_MAX as Height {
            add(&mut aggregator, &statement(Kind::OneB, height), 0, 0);
            add(&mut aggregator, &statement(Kind::TwoA, height), 9, 9);
        }
        assert_eq!(aggregator.open.len(), OPENED_PER_VOTER_MAX);
        aggregator.sweep(|_| Height::MAX, &FailureDetector::default(), TALLY_SWEEP_INTERVAL);
        add(&mut aggregator, &statement(Kind::OneB, 0), 0, 0);
        assert_eq!(aggregator.open.len(), 1);
    }
}
