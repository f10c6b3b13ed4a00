//! Gathers votes into quorums. Shares are added up first and checked once; only a bad sum costs a check of its parts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{
    Committee, Evidence, Height, Identity, Kind, LedgerId, Quorum, Seal, Sets, Share, Signers, Statement, Vote,
};

/// How many statements one voter may be the first to bring.
const OPENED_PER_VOTER_MAX: usize = 512;
/// How long one ledger's 2a quorum waits for the others', so that in good times there is one quorum to verify.
const PARTIAL_DELAY: Duration = Duration::from_millis(150);

fn lifetime(kind: Kind) -> Duration {
    match kind {
        // Wishes of different minorities, long apart, must not add up to a ticket.
        Kind::Wish => Duration::from_secs(4),
        Kind::OneB | Kind::TwoA => Duration::from_secs(60),
        Kind::Snapshot => Duration::from_secs(600),
    }
}

struct Tally {
    committee: Arc<Committee>,
    opener: Identity,
    shares: BTreeMap<usize, (Share, Duration)>,
    seals: BTreeMap<usize, Vec<Seal>>,
    /// The ledgers whose quorum was already given out.
    formed: Vec<LedgerId>,
}

#[derive(Default)]
pub(crate) struct Tallies {
    open: BTreeMap<Statement, Tally>,
    opened: BTreeMap<Identity, usize>,
    /// Statements with a quorum of some of their ledgers, and when to stop waiting for the rest.
    partial: BTreeMap<Statement, Duration>,
    /// Voters that sent a bad share over their own connection.
    liars: BTreeSet<Identity>,
}

impl Tallies {
    /// Counts a vote, and returns the verified quorum of all the ballot's ledgers that it completes.
    pub fn add(
        &mut self,
        voter: Identity,
        vote: &Vote,
        seals: Option<Vec<Seal>>,
        sets: &Sets,
        now: Duration,
    ) -> Option<(Quorum, Vec<LedgerId>)> {
        let statement = &vote.statement;
        if self.liars.contains(&voter) {
            return None;
        }
        if !self.open.contains_key(statement) {
            let committee = sets.voters(&statement.ballot).ok()?;
            committee.index_of(&voter)?;
            let opened = self.opened.entry(voter).or_default();
            if *opened >= OPENED_PER_VOTER_MAX {
                return None;
            }
            *opened += 1;
            let tally =
                Tally { committee, opener: voter, shares: BTreeMap::new(), seals: BTreeMap::new(), formed: Vec::new() };
            self.open.insert(statement.clone(), tally);
        }
        let tally = self.open.get_mut(statement)?;
        let member = tally.committee.index_of(&voter)?;
        tally.shares.insert(member, (vote.share, now));
        let all = statement.ballot.sets.len();
        if tally.formed.len() == all {
            return None;
        }
        tally.seals.extend(seals.map(|seals| (member, seals)));
        let quorate = tally.committee.quorate(tally.shares.keys().copied()).len();
        if quorate == all {
            return self.form(statement, sets);
        }
        if statement.kind == Kind::TwoA && quorate > tally.formed.len() && !self.partial.contains_key(statement) {
            self.partial.insert(statement.clone(), now + PARTIAL_DELAY);
        }
        None
    }

    /// For each validator of this hub's region, the sum of the seals of a polka's signers, if they all sent theirs.
    pub fn seals(&mut self, polka: &Quorum) -> Option<Vec<Seal>> {
        let mut seals = std::mem::take(&mut self.open.get_mut(&polka.statement)?.seals);
        let mut signers = polka.signers.iter();
        let first = seals.remove(&signers.next()?)?;
        signers.try_fold(first, |mut sums, signer| {
            sums.iter_mut().zip(seals.get(&signer)?).for_each(|(sum, &seal)| *sum = *sum ^ seal);
            Some(sums)
        })
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.partial.values().min().copied()
    }

    /// The verified decisions of ledgers that have waited long enough for their partners.
    pub fn overdue(&mut self, sets: &Sets, now: Duration) -> Vec<(Quorum, Vec<LedgerId>)> {
        let due: Vec<_> = self.partial.extract_if(.., |_, at| *at <= now).collect();
        due.iter().filter_map(|(statement, _)| self.form(statement, sets)).collect()
    }

    fn form(&mut self, statement: &Statement, sets: &Sets) -> Option<(Quorum, Vec<LedgerId>)> {
        let tally = self.open.get_mut(statement)?;
        let mut shares: Vec<_> = tally.shares.iter().map(|(&member, &(share, _))| (member, share)).collect();
        let quorum = match tally.sum(statement, &shares, sets) {
            Some(quorum) => quorum,
            None => {
                for member in tally.culprits(statement, &shares, sets) {
                    self.liars.insert(tally.committee.members()[member].card.identity);
                    tally.shares.remove(&member);
                }
                shares.retain(|(member, _)| tally.shares.contains_key(member));
                tally.sum(statement, &shares, sets)?
            }
        };
        let ledgers = sets.weigh(&quorum).ok().filter(|ledgers| ledgers.len() > tally.formed.len())?;
        let complete = ledgers.len() == statement.ballot.sets.len();
        if complete {
            self.partial.remove(statement);
        } else if statement.kind != Kind::TwoA {
            return None;
        }
        tally.formed.clone_from(&ledgers);
        Some((quorum, ledgers))
    }

    /// Proof that `voter` has also sent a 1b for another block at this place.
    pub fn double_vote(&self, voter: &Identity, vote: &Vote, sets: &Sets) -> Option<Evidence> {
        let this = &vote.statement;
        let first = Statement { block: chimera_types::Hash::ZERO, ..this.clone() };
        let same_place =
            |other: &Statement| (other.kind, &other.ballot, other.height) == (Kind::OneB, &this.ballot, this.height);
        let mut rivals =
            self.open.range(first..).take_while(|(other, _)| same_place(other)).filter(|(other, _)| *other != this);
        let evidence = rivals.find_map(|(other, tally)| {
            let member = tally.committee.index_of(voter)?;
            let other = Vote { statement: other.clone(), share: tally.shares.get(&member)?.0 };
            let offender = tally.committee.members()[member].card.vote_key;
            Some(Evidence { partition: sets.partition(), offender, votes: [other, vote.clone()] })
        })?;
        evidence.verify(sets.network()).then_some(evidence)
    }

    /// Forgets old shares, and votes on blocks below `root`.
    pub fn sweep(&mut self, root: Height, now: Duration) {
        self.open.retain(|statement, tally| {
            tally.shares.retain(|_, (_, at)| now < *at + lifetime(statement.kind));
            let passed = matches!(statement.kind, Kind::OneB | Kind::TwoA) && statement.height < root;
            !passed && !tally.shares.is_empty()
        });
        self.opened.clear();
        for tally in self.open.values() {
            *self.opened.entry(tally.opener).or_default() += 1;
        }
    }
}

impl Tally {
    fn sum(&self, statement: &Statement, shares: &[(usize, Share)], sets: &Sets) -> Option<Quorum> {
        let signature = sets.network().scheme().aggregate(shares.iter().map(|(_, share)| share))?;
        let mut signers = Signers::none(self.committee.members().len());
        shares.iter().for_each(|&(member, _)| signers.insert(member));
        let signed = self.committee.signed(&signers, &statement.digest(sets.network(), sets.partition()), &signature);
        signed.then(|| Quorum::new(statement.clone(), signers, signature))
    }

    /// The members with bad shares, by bisection of shares whose sum is bad.
    fn culprits(&self, statement: &Statement, shares: &[(usize, Share)], sets: &Sets) -> Vec<usize> {
        if shares.len() <= 1 {
            return shares.iter().map(|&(member, _)| member).collect();
        }
        let (left, right) = shares.split_at(shares.len() / 2);
        let bad = [left, right].into_iter().filter(|half| self.sum(statement, half, sets).is_none());
        bad.flat_map(|half| self.culprits(statement, half, sets)).collect()
    }
}
