//! The offline verifier: a block's proof costs a pairing, and each of its outcomes a few hashes.

use std::sync::{Arc, Mutex, PoisonError};

use chimera_types::merkle::Climber;
use chimera_types::{
    Hash, Header, Height, LedgerId, Network, PROOF_QUORUMS_MAX, PartitionId, Proof, ProofError, Proven, SetId, Sets,
    merkle,
};

use crate::codec::{List, Var};
use crate::wire::{Key, PoolDigest};
use crate::*;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error("the outcome has no certificate, or the certificate has no proof")]
    Missing,
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("the ledgers that decided the block are too few for the assurance that the outcome claims")]
    Assurance,
    #[error("the certificate does not prove this outcome: {0}")]
    Outcome(&'static str),
    #[error("the certificate is for another operation")]
    Operation,
    #[error("the outcome has only overlap assurance, which the operation did not accept")]
    Overlap,
    #[error("the certificate is not that account's")]
    Account,
    #[error("the certificate is signed by validators that had retired before the operation was sent")]
    Retired,
    #[error("the outcome names a partition that is unknown: a ledger's charter or a newer directory is needed")]
    UnknownPartition,
    #[error("the directory is not this network's: {0}")]
    Directory(String),
}

/// What an outcome must answer. Whatever is left out may be anything.
#[derive(Debug, Clone, Copy, Default)]
pub struct Expected<'a> {
    pub op: Option<&'a Operation>,
    /// The least assurance that will do.
    pub assurance: Option<Assurance>,
    /// The account whose outcome it must be. An operator's `op` must name it.
    pub account: Option<&'a str>,
}

/// A bare operation asks for full assurance, as it does when it is sent.
impl<'a> From<Option<&'a Operation>> for Expected<'a> {
    fn from(op: Option<&'a Operation>) -> Expected<'a> {
        Expected { op, assurance: op.map(|_| Assurance::Full), account: None }
    }
}

impl<'a> From<&'a Request> for Expected<'a> {
    fn from(request: &'a Request) -> Expected<'a> {
        Expected { op: Some(&request.op), assurance: Some(request.assurance.unwrap_or_default()), account: None }
    }
}

/// Checks that the certificate proves exactly this outcome, and that it is the one that is expected.
///
/// `sets` are those of the outcome's partition. Whose operation it was is proven too: see [`Certificate::author`].
pub fn verify<'a>(outcome: &Outcome, expected: impl Into<Expected<'a>>, sets: &Sets) -> Result<(), VerifyError> {
    let proof = outcome.certificate.as_ref().and_then(|certificate| certificate.proof.as_ref());
    ProvenBlock::verify(proof.ok_or(VerifyError::Missing)?, sets)?.check(outcome, expected)
}

/// The sets that a verified certificate rests on, and that have since handed over to others.
///
/// Their keys can sign any past that they like, so such a certificate is only as good as the retired validators' word.
pub fn retired_sets(certificate: &Certificate, sets: &Sets) -> Vec<SetId> {
    let quorums = certificate.proof.iter().flat_map(|proof| &proof.quorums);
    let matters = |id: &SetId| certificate.scope().is_none_or(|ledger| ledger == id.ledger);
    let voters = quorums.flat_map(|quorum| &quorum.statement.ballot.sets).copied().filter(matters);
    let mut retired: Vec<_> = voters.filter(|&id| sets.has_retired(id)).collect();
    retired.sort_unstable();
    retired.dedup();
    retired
}

impl Outcome {
    /// Whether it names a partition that must have been added since.
    pub fn is_ahead_of(&self, network: &Network) -> bool {
        let proof = self.certificate.as_ref().and_then(|certificate| certificate.proof.as_ref());
        let is_unknown = |name: &String| match proof {
            Some(proof) => network.partition_named(name).is_none() && !network.knows(proof.header.draft.partition),
            None => network.combination_named(name).is_none(),
        };
        self.partition.as_ref().is_some_and(is_unknown)
            || self.token.as_ref().is_some_and(|token| token.is_ahead_of(network))
    }

    /// Checks that it has a `replaced` if `op` is a change of suppliers which it commits, and that any is the finish of that very change.
    /// The two certificates must each have been verified. It may instead pass over the old partition, and so claim nothing of it.
    pub fn check_finish(&self, op: Option<&Operation>, network: &Network) -> Result<(), VerifyError> {
        let is_due = |book: &Book| book.changes_suppliers() && self.reason.is_none();
        let Some(finish) = &self.replaced else {
            let salt = self.certificate.as_ref().and_then(|own| own.salt);
            let names_old = |TripChange { old, .. }| self.passed_over == [network.partition_name(old).to_string()];
            return match op {
                Some(Operation::Book(book)) if is_due(book) && book.change(network, salt).is_ok_and(names_old) => {
                    Ok(())
                }
                Some(Operation::Book(book)) if is_due(book) => {
                    Err(VerifyError::Outcome("it lacks the old booking's outcome"))
                }
                Some(_) if self.reason.is_none() && !self.passed_over.is_empty() => {
                    Err(VerifyError::Outcome("it has fields that can't be proven"))
                }
                _ => Ok(()),
            };
        };
        let (own, other) = self.certificate.as_ref().zip(finish.certificate.as_ref()).ok_or(VerifyError::Missing)?;
        let answers = |op: &Operation| {
            let Operation::Book(book) = op else { return false };
            let is_of = |TripChange { old, booking, .. }| {
                wire::Body::Finish(FinishBody { booking, is_booked: true }).digest(&mut Vec::new()) == other.operation
                    && finish.partition.as_deref() == Some(&network.partition_name(old))
            };
            is_due(book) && book.change(network, own.salt).is_ok_and(is_of)
        };
        let key = self.key.as_deref().and_then(Key::new).map(|key| FinishBody::key(&key, true).to_string());
        let belongs = (self.reason.is_none() && (own.op, other.op) == (Some(OpKind::Book), Some(OpKind::Finish)))
            && (&own.author, &key) == (&other.author, &finish.key)
            && self.passed_over.is_empty()
            && op.is_none_or(answers);
        if belongs { Ok(()) } else { Err(VerifyError::Outcome("the old booking's outcome is of another change")) }
    }

    /// Itself, and the outcome in `replaced`.
    pub fn parts(&self) -> impl Iterator<Item = &Outcome> {
        [self].into_iter().chain(self.replaced.as_deref())
    }

    /// Parses an outcome that is to be verified as it stands, so that it may have no field that would be ignored.
    pub fn parse_exact(json: &str) -> Result<Outcome, serde_json::Error> {
        // A map would hide a repeated field, so the text is parsed twice.
        let outcome: Outcome = serde_json::from_str(json)?;
        let fields: serde_json::Map<_, _> = serde_json::from_str(json)?;
        let known = serde_json::to_value(&outcome)?;
        let is_empty = |value: &serde_json::Value| value.is_null() || value.as_array().is_some_and(Vec::is_empty);
        if let Some(finish) = fields.get("replaced").filter(|finish| !finish.is_null()) {
            Outcome::parse_exact(&finish.to_string())?;
        }
        match fields.iter().find(|(name, value)| known.get(name).is_none() && !is_empty(value)) {
            Some((name, _)) => {
                Err(serde::de::Error::custom(format_args!("the certificate does not cover the field {name:?}")))
            }
            None => Ok(outcome),
        }
    }
}

/// A block whose proof was verified.
#[derive(Debug, Clone)]
pub struct ProvenBlock {
    network: Arc<Network>,
    partition: PartitionId,
    height: Height,
    hash: Hash,
    climber: Arc<Mutex<Climber>>,
    proven: Proven,
}

impl ProvenBlock {
    pub fn verify(proof: &Proof, sets: &Sets) -> Result<ProvenBlock, ProofError> {
        let quorums = proof.quorums.iter().take(PROOF_QUORUMS_MAX);
        if let Some(id) = quorums.flat_map(|quorum| sets.forgotten(&quorum.statement.ballot)).next() {
            return Err(ProofError::ForgottenSet(id));
        }
        Ok(ProvenBlock {
            proven: proof.verify(sets)?,
            network: sets.network().clone(),
            partition: sets.partition(),
            height: proof.header.draft.height,
            hash: proof.header.hash(),
            climber: Arc::new(Climber::new(proof.header.results.outcomes, proof.header.results.outcome_count).into()),
        })
    }

    /// Equals [`Certificate::block`] in the block's certificates.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn proven(&self) -> &Proven {
        &self.proven
    }

    /// Like [`verify`], with this block in place of the certificate's own proof.
    pub fn check<'a>(&self, outcome: &Outcome, expected: impl Into<Expected<'a>>) -> Result<(), VerifyError> {
        self.check_in(&self.network, outcome, expected.into())
    }

    /// The same in the network as it has grown since, whose partitions an operator's outcome may name.
    pub fn check_in(&self, network: &Network, outcome: &Outcome, expected: Expected) -> Result<(), VerifyError> {
        let Expected { op, assurance, account } = expected;
        let certificate = outcome.certificate.as_ref().ok_or(VerifyError::Missing)?;
        let leaf = leaf_in((self.hash, self.partition, self.height), network, outcome, certificate)
            .map_err(VerifyError::Outcome)?;
        let mut bytes = Vec::with_capacity(512);
        leaf.write(&mut bytes);
        let (hash, climber) = (merkle::leaf(&bytes), || self.climber.lock().unwrap_or_else(PoisonError::into_inner));
        if !climber().reaches_root(hash, certificate.position, &certificate.path) {
            return Err(VerifyError::Outcome("the block has no such leaf"));
        }
        let assured = match (certificate.scope(), outcome.assurance.unwrap_or_default()) {
            (Some(ledger), _) => self.proven.decided_by.contains(&ledger),
            (None, Assurance::Full) => self.proven.full,
            (None, Assurance::Overlap) => self.proven.full || self.proven.overlap,
        };
        if !assured {
            return Err(VerifyError::Assurance);
        }
        if assurance == Some(Assurance::Full) && outcome.assurance == Some(Assurance::Overlap) {
            return Err(VerifyError::Overlap);
        }
        let concerns = |account: &str| match &leaf.author {
            Author::Account(author) => author == account,
            Author::Operator(_) => op.is_some_and(|op| names_account(op, account)),
        };
        if !account.is_none_or(concerns) {
            return Err(VerifyError::Account);
        }
        let answers = |op: &Operation| {
            let operator = leaf.author.operator().map(|ledger| network.ledger(ledger).name.as_str());
            let same =
                |command: wire::Command| command.key == leaf.key && command.body.digest(&mut bytes) == leaf.operation;
            let (partition, command) = match op {
                // A change ends there if the old booking doesn't allow it.
                Operation::Book(book) if certificate.op == Some(OpKind::Intent) && outcome.reason.is_some() => {
                    book.change(network, certificate.salt).ok().map(|change| (change.old, change.intent)).unzip()
                }
                _ => (op.partition(network).ok(), op.compile(network, certificate.salt).ok()),
            };
            partition == Some(self.partition.with_serial(0)) && op.operator() == operator && command.is_some_and(same)
        };
        if op.is_none_or(answers) { Ok(()) } else { Err(VerifyError::Operation) }
    }
}

/// The leaf that an outcome claims in the block of this header. Nothing is verified yet.
pub fn claimed_leaf(network: &Network, outcome: &Outcome, header: &Header) -> Result<Leaf, &'static str> {
    let certificate = outcome.certificate.as_ref().ok_or("it has no certificate")?;
    leaf_in((header.hash(), header.draft.partition, header.draft.height), network, outcome, certificate)
}

/// The leaf that the outcome claims. Every field goes into it, or is checked here as far as it can be.
fn leaf_in(
    (hash, partition_id, block_height): (Hash, PartitionId, Height),
    network: &Network,
    outcome: &Outcome,
    certificate: &Certificate,
) -> Result<Leaf, &'static str> {
    let Outcome { key, partition, status, reason, leg, effect, holds, expires_ms, moved, pages, epoch, .. } = outcome;
    let Certificate { format, block, author, operation, sent, .. } = certificate;
    let require = |holds: bool, problem| if holds { Ok(()) } else { Err(problem) };
    let notes = notes(outcome, certificate)?;
    require(*block == hash, "the proof is of another block")?;
    require(partition.as_deref() == Some(&network.partition_name(partition_id)), "the partition differs")?;
    require(*status == if reason.is_some() { Status::Refused } else { Status::Committed }, "the status differs")?;
    require(*reason != Some(Reason::KeyReused) && is_plain_write(outcome), "it has fields that can't be proven")?;
    // [`Outcome::check_finish`] judges that of a committed booking.
    let may_pass_over = reason.map_or(certificate.op == Some(OpKind::Book), Reason::can_be_pulled_for);
    require(outcome.passed_over.is_empty() || may_pass_over, "it has fields that can't be proven")?;

    let (height, index) = outcome.height.zip(outcome.index).ok_or("it has no height and index")?;
    let place = Place::new(partition_id, certificate.scope(), height);
    require(height <= block_height && place.fits(network), "its place is not in this block's past")?;
    // Further places say where an operator's transfers arrived. Their heights are only the gateway's word.
    let is_arrival = |at: &Place| at.ledger == author.operator() && sent.iter().any(|sent| sent.to == at.partition);
    // So are the recoveries, if the certificate's format has none.
    let is_own = |at: &Place| *at == Place { cuts: certificate.cuts().unwrap_or(at.cuts), ..place };
    let names_place = |token: &Token| {
        token.answered_places(network).is_ok_and(|places| is_own(&places[0]) && places[1..].iter().all(is_arrival))
    };
    require(outcome.token.as_ref().is_none_or(names_place), "the token names another block")?;

    let business = Business { moved: moved.clone(), pages: *pages, epoch: *epoch, sent: sent.clone() };
    let is_business = author.operator().is_some() && certificate.op.is_none_or(|op| !op.is_joint());
    let fits_author = match is_business {
        false => business == Business::default(),
        true => effect.is_none_or(|effect| effect == Effect::Superseded) && expires_ms.is_none(),
    };
    require(fits_author, "its author can have no such outcome")?;
    let holds: List<_> =
        holds.iter().map(|hold| held(network, hold)).collect::<Option<_>>().ok_or("a hold is malformed")?;
    let has_agreed = |ledger: LedgerId| match author.operator() {
        Some(own) => ledger == own,
        None => network.ledgers_of(partition_id).contains(&ledger),
    };
    require(holds.iter().all(|held| has_agreed(held.ledger)), "it holds units of a ledger that had no say")?;
    let business = is_business.then(|| Box::new(business));
    let stated = outcome.statement.as_ref().map(|turnover| {
        require(certificate.op == Some(OpKind::Statement), "it has fields that can't be proven")?;
        let ledger = network.ledger_named(&turnover.ledger).filter(|&ledger| has_agreed(ledger));
        let ledger = ledger.ok_or("it is the statement of a ledger that had no say")?;
        Ok::<_, &str>(Box::new(Stated { ledger, account: turnover.account.clone(), total: turnover.total() }))
    });
    let leaf = Leaf {
        author: author.clone(),
        key: key.as_deref().and_then(Key::new).ok_or("it has no valid key")?,
        operation: *operation,
        height: Var(height),
        index: Var(index.into()),
        verdict: Verdict { reason: *reason, leg: *leg, effect: *effect, expires_ms: *expires_ms, business },
        holds,
        notes,
        stated: stated.transpose()?,
    };
    require(*format == u32::from(leaf.format()), "the certificate's format is unknown, or its fields are another's")?;
    Ok(leaf)
}

fn held(network: &Network, hold: &Hold) -> Option<Held<PoolDigest>> {
    let ledger = network.ledger_named(&hold.ledger)?;
    let units = hold.units.is_sorted_by(|a, b| a < b).then(|| hold.units.iter().copied().collect())?;
    Some(Held { leg: hold.leg, ledger, pool: PoolDigest::of(&hold.pool), units })
}

/// What the outcome claims of the part of a leaf that format 1 lacks.
fn notes(outcome: &Outcome, certificate: &Certificate) -> Result<Option<Notes>, &'static str> {
    // A leaf has one spelling for each of these, and so must the outcome.
    if [outcome.time_ms, outcome.pruned_ms].contains(&Some(0)) || outcome.more == Some(false) {
        return Err("it has a field that should be left out");
    }
    let [time_ms, pruned_ms] = [outcome.time_ms, outcome.pruned_ms].map(|ms| Var(ms.unwrap_or(0)));
    let remarks =
        Remarks { pruned_ms, more: outcome.more.is_some(), unsettled: outcome.unsettled, terms: outcome.terms };
    let (operator, cuts) = (certificate.author.operator(), certificate.cuts());
    match (certificate.scope, certificate.op) {
        (None, None) if time_ms.0 == 0 && cuts.is_none() && remarks == Remarks::default() => Ok(None),
        (Some(Scope::Own), _) if operator.is_none() => Err("an account's outcome needs every ledger"),
        (Some(scope), Some(op)) if !op.sender().may_be(operator) || (op.is_joint() && scope != Scope::All) => {
            Err("its author can have no such outcome")
        }
        (Some(scope), Some(op)) => Ok(Some(Notes { scope, op, time_ms, remarks, put_off: false, cuts })),
        _ => Err("it has fields that can't be proven"),
    }
}

/// The pattern names every field, so that a new one doesn't compile until it is either barred or proven.
fn is_plain_write(outcome: &Outcome) -> bool {
    matches!(
        outcome,
        Outcome {
            error: None,
            // Another block proves this; see [`Outcome::check_finish`].
            replaced: None,
            free: None,
            booked: None,
            pending: None,
            closed: None,
            rules: None,
            capacity: None,
            booking: None,
            bookings: None,
            account: None,
            pools: None,
            options: None,
            changes: None,
            moves: None,
            next: None,
            // These go into the leaf, or are checked against the proof.
            key: _,
            partition: _,
            status: _,
            reason: _,
            leg: _,
            effect: _,
            height: _,
            index: _,
            time_ms: _,
            pruned_ms: _,
            assurance: _,
            holds: _,
            expires_ms: _,
            terms: _,
            statement: _,
            moved: _,
            pages: _,
            unsettled: _,
            epoch: _,
            more: _,
            token: _,
            certificate: _,
            // These are the gateway's word.
            line: _,
            passed_over: _,
        }
    )
}

/// Whether an operator's operation is about this account. All that concern one have it in the same field.
fn names_account(op: &Operation, account: &str) -> bool {
    serde_json::to_value(op).is_ok_and(|fields| fields["account"] == account)
}
