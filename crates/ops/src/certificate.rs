//! Certificates, and how a leaf becomes the outcome that carries one.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_types::{Handover, Hash, LedgerId, Network, PartitionId, Proof};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::leaf::FORMAT_WITH_CUTS;
use crate::wire::{Body, PoolDigest, PoolRef};
use crate::*;

/// Together with its outcome's other fields, all that is needed to rebuild a leaf and climb to a decided header.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Certificate {
    /// That of the leaf: 1 in a block that 0.1.0 made, 2 up to 0.5.0, and 3 since.
    pub format: u32,
    /// The hash of the header.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    #[serde(with = "crate::hash_text")]
    pub block: Hash,
    /// Left out in a stream, if the last proof that the stream carried for `block` serves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<Object>))]
    pub proof: Option<Arc<Proof>>,
    pub author: Author,
    /// Absent in format 1, where an account's outcome has `all` and an operator's `own`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<Scope>,
    /// Absent in format 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub op: Option<OpKind>,
    /// From format 3 on: the recoveries that the outcome's token names, if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub recoveries: Option<Cuts>,
    /// The operation's digest.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    #[serde(with = "crate::hash_text")]
    pub operation: Hash,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub salt: Option<Salt>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sent: Vec<Sent>,
    /// The leaf's position in this block. For a repeated key it differs from the outcome's `index`.
    pub position: u32,
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    #[serde(with = "crate::hash_text::list")]
    pub path: Vec<Hash>,
}

impl Certificate {
    /// The one ledger whose decision proves the outcome. With `None` it takes all of the partition's.
    pub fn scope(&self) -> Option<LedgerId> {
        deciding_ledger(&self.author, self.scope)
    }

    /// The recoveries that it claims, unless its format has none.
    pub fn cuts(&self) -> Option<Cuts> {
        self.recoveries.or((self.format == u32::from(FORMAT_WITH_CUTS)).then(Cuts::default))
    }

    /// The block that the certificate claims, unverified.
    pub fn place(&self, network: &Network) -> Result<Place, &'static str> {
        let draft = &self.proof.as_ref().ok_or("is a certificate without its proof: send the token")?.header.draft;
        let place = Place::new(draft.partition, self.scope(), draft.height);
        if place.may_fit(network) { Ok(place) } else { Err("is not a certificate of this network") }
    }
}

fn deciding_ledger(author: &Author, scope: Option<Scope>) -> Option<LedgerId> {
    author.operator().filter(|_| scope != Some(Scope::All))
}

/// A leaf and its way to the root of an executed block.
#[derive(Debug, Clone)]
pub struct Receipt {
    pub partition: PartitionId,
    pub block: Hash,
    pub leaf: Leaf,
    pub position: u32,
    pub path: Vec<Hash>,
}

/// All that an outcome needs of its operation: the pools that it may hold. Each is a digest, a length and a name.
#[derive(Debug, Clone, Default)]
pub struct PoolNames(Vec<u8>);

impl PoolNames {
    /// For an operation as [`Request::parse`] returned it.
    pub fn of(op: &Operation) -> PoolNames {
        PoolNames::with(op, op.holdable_pools().map(|name| PoolDigest::of(name)))
    }

    /// The same without hashing, given what [`Operation::compile`] made of the operation.
    pub fn of_compiled(op: &Operation, body: &Body) -> PoolNames {
        let Body::Book(bundle) = body else { return PoolNames::of(op) };
        let digest = |pool: &PoolRef| if let PoolRef::Digest(digest) = pool { Some(*digest) } else { None };
        PoolNames::with(op, bundle.pools.iter().map_while(digest))
    }

    fn with(op: &Operation, digests: impl Iterator<Item = PoolDigest>) -> PoolNames {
        let size = |name: &String| size_of::<PoolDigest>() + 1 + name.len();
        let mut names = PoolNames(Vec::with_capacity(op.holdable_pools().map(size).sum()));
        op.holdable_pools().zip(digests).for_each(|(name, digest)| names.push(digest, name.as_bytes()));
        names
    }

    /// Adds a pool, such as one of a leg that is kept.
    #[inline]
    pub fn push(&mut self, digest: PoolDigest, name: &[u8]) {
        if let Ok(length) = u8::try_from(name.len()) {
            self.0.extend_from_slice(&digest.0);
            self.0.push(length);
            self.0.extend_from_slice(name);
        }
    }

    fn iter(&self) -> impl Iterator<Item = (PoolDigest, &[u8])> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (digest, [length, after @ ..]) = rest.split_first_chunk()? else { return None };
            let name;
            (name, rest) = after.split_at(usize::from(*length));
            Some((PoolDigest(*digest), name))
        })
    }

    /// Has the booking that these are of give each pool by its digest again, which is the same on every chain.
    pub fn lengthen(&self, body: &mut Body) {
        let Body::Book(bundle) = body else { return };
        bundle.pools.iter_mut().zip(self.iter()).for_each(|(pool, (digest, _))| *pool = PoolRef::Digest(digest));
    }

    fn by_digest(&self) -> SmallVec<[(PoolDigest, &[u8]); 16]> {
        let mut names = SmallVec::from_iter(self.iter());
        names.sort_unstable_by_key(|&(digest, _)| digest);
        names
    }
}

impl Receipt {
    /// The answer to `op`, the operation that gave this leaf, as [`Request::parse`] returned it.
    pub fn outcome(
        self,
        network: &Network,
        op: &Operation,
        salt: Option<Salt>,
        assurance: Assurance,
        proof: Option<Arc<Proof>>,
    ) -> Outcome {
        self.outcome_with(network, &PoolNames::of(op), salt, assurance, proof)
    }

    /// Like [`Receipt::outcome`], for one who kept only the operation's pool names.
    pub fn outcome_with(
        self,
        network: &Network,
        names: &PoolNames,
        salt: Option<Salt>,
        assurance: Assurance,
        proof: Option<Arc<Proof>>,
    ) -> Outcome {
        let Receipt { partition, block, leaf, position, path } = self;
        if leaf.is_put_off() {
            let pending = Outcome::pending(&leaf.key.to_string(), &network.partition_name(partition));
            return Outcome { reason: leaf.verdict.reason, ..pending };
        }
        let format = leaf.format().into();
        let Leaf { author, key, operation, height, index, verdict, holds, notes, stated } = leaf;
        if verdict.reason == Some(Reason::KeyReused) {
            return Outcome::error(Some(&key.to_string()), OpError::key_reused());
        }
        let names = if holds.is_empty() { SmallVec::new() } else { names.by_digest() };
        let name = |pool: &PoolDigest| match names.binary_search_by_key(pool, |&(digest, _)| digest) {
            Ok(index) => String::from_utf8(names[index].1.to_vec()).unwrap_or_default(),
            Err(_) => pool.to_string(),
        };
        let hold = |held: &Held<PoolDigest>| Hold {
            leg: held.leg,
            ledger: network.ledger(held.ledger).name.clone(),
            pool: name(&held.pool),
            units: held.units.iter().collect(),
        };
        let Business { moved, pages, epoch, sent } = verdict.business.map(|business| *business).unwrap_or_default();
        let (scope, op) = notes.map(|notes| (notes.scope, notes.op)).unzip();
        let (time_ms, remarks) = notes.map(|notes| (notes.time_ms, notes.remarks)).unwrap_or_default();
        let cuts = notes.and_then(|notes| notes.cuts).unwrap_or_default();
        let token =
            Token::new(network, [Place { partition, ledger: deciding_ledger(&author, scope), height: height.0, cuts }]);
        Outcome {
            key: Some(key.to_string()),
            partition: Some(network.partition_name(partition).into()),
            status: if verdict.reason.is_some() { Status::Refused } else { Status::Committed },
            reason: verdict.reason,
            leg: verdict.leg,
            effect: verdict.effect,
            height: Some(height.0),
            index: Some(index.0 as u32),
            time_ms: Some(time_ms.0).filter(|&ms| ms > 0),
            pruned_ms: Some(remarks.pruned_ms.0).filter(|&ms| ms > 0),
            more: remarks.more.then_some(true),
            unsettled: remarks.unsettled,
            terms: remarks.terms,
            assurance: Some(assurance),
            holds: holds.iter().map(hold).collect(),
            expires_ms: verdict.expires_ms,
            statement: stated.map(|stated| {
                let Stated { ledger, account, total: Total { count, hash } } = *stated;
                Turnover { ledger: network.ledger(ledger).name.clone(), account, count, hash }.into()
            }),
            moved,
            pages,
            epoch,
            token: Some(token),
            certificate: Some(Certificate {
                format,
                block,
                proof,
                author,
                scope,
                op,
                recoveries: (cuts.count > 0).then_some(cuts),
                operation,
                salt,
                sent,
                position,
                path,
            }),
            ..Outcome::default()
        }
    }
}

/// The answer to `GET /v1/sets`: each partition's handovers, in an order in which [`chimera_types::Sets`] adopts them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SetHistory {
    #[cfg_attr(feature = "openapi", schema(value_type = BTreeMap<String, Vec<Object>>))]
    pub partitions: BTreeMap<String, Vec<Arc<Handover>>>,
    /// The network's additions, for a verifier that has only the genesis. `/v1/sets` gives them without `partition`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory: Option<crate::Directory>,
    /// Later handovers follow.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub more: bool,
}
