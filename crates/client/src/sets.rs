//! Fetching the directory, and validator sets: newer ones by their handovers' signatures, and older ones by the hashes of the newer.

use std::collections::BTreeSet;
use std::sync::Arc;

use chimera_ops::{Outcome, SetHistory, VerifyError};
use chimera_types::{Handover, PartitionId, ProofError, Quorum, SetId, Sets, Step};
use serde::de::DeserializeOwned;

use crate::{Client, Error};

impl Client {
    /// Learns of the ledgers and partitions that were added to the network, and verifies their approvals.
    ///
    /// A call whose answer names one does this by itself.
    pub async fn fetch_directory(&self) -> Result<(), Error> {
        self.follow_directory(None).await
    }

    pub(crate) async fn follow_directory(&self, gateway: Option<usize>) -> Result<(), Error> {
        let path = format!("/v1/directory?after={}", self.network().additions().len());
        self.config.verifier.extend(&self.ask(gateway, &path).await?)?;
        self.config.read_tokens.learn_of(self.network());
        Ok(())
    }

    async fn ask<T: DeserializeOwned>(&self, gateway: Option<usize>, path: &str) -> Result<T, Error> {
        match gateway {
            Some(gateway) => self.get_from(gateway, path).await,
            None => self.get(path).await,
        }
    }

    /// The partition's last validator sets, brought up to date and verified.
    pub async fn sets(&self, partition: PartitionId) -> Result<Sets, Error> {
        self.follow(None, partition).await?;
        Ok(Sets::clone(&self.config.verifier.sets(partition)))
    }

    /// Gives the verifier the sets that an outcome's certificate names, however old or new they are.
    ///
    /// It asks the gateways in turn until it has them, since one that is behind can't tell that it lacks any.
    pub async fn fetch_sets_for(&self, outcome: &Outcome) -> Result<(), Error> {
        for part in outcome.parts() {
            self.fetch_sets_for_part(part).await?;
        }
        Ok(())
    }

    async fn fetch_sets_for_part(&self, outcome: &Outcome) -> Result<(), Error> {
        let proof = outcome.certificate.as_ref().and_then(|certificate| certificate.proof.as_ref());
        let proof = proof.ok_or(VerifyError::Missing)?;
        let partition = proof.header.draft.partition;
        let learn_from = async |gateway| {
            if outcome.is_ahead_of(self.network()) {
                self.follow_directory(Some(gateway)).await?;
            }
            if !self.network().knows(partition) {
                return Err(VerifyError::UnknownPartition.into());
            }
            self.follow(Some(gateway), partition).await
        };
        let mut failure = Ok(());
        for gateway in 0..self.http.gateway_count() {
            let result = learn_from(gateway).await;
            let mut named = proof.quorums.iter().flat_map(|quorum| &quorum.statement.ballot.sets);
            if result.is_ok() && named.all(|&id| self.config.verifier.sets(partition).has_reached(id)) {
                failure = result;
                break;
            }
            failure = failure.and(result);
        }
        failure?;
        for source in self.config.verifier.sources(partition) {
            self.recall_for(source, &proof.quorums).await?;
        }
        Ok(())
    }

    /// Gives the verifier the retired sets that it needs for these quorums.
    async fn recall_for(&self, partition: PartitionId, quorums: &[Quorum]) -> Result<(), Error> {
        let mut sets = Sets::clone(&self.config.verifier.sets(partition));
        let named = quorums.iter().flat_map(|quorum| &quorum.statement.ballot.sets);
        let wanted = BTreeSet::from_iter(named.filter(|&&id| sets.has_retired(id)).flat_map(|&id| [id, id.next()]));
        let mut recalled = Vec::new();
        for id in wanted.into_iter().rev() {
            if id > sets.first(id.ledger).id {
                recalled.push(self.recall(&sets, id).await?);
                sets.trust(recalled[recalled.len() - 1].clone());
            }
        }
        if !recalled.is_empty() {
            self.config.verifier.recall(partition, recalled);
        }
        Ok(())
    }

    /// Shows `each` every handover of a partition from its first sets on. Nothing is verified.
    pub async fn read_history(&self, partition: PartitionId, mut each: impl FnMut(Arc<Handover>)) -> Result<(), Error> {
        let mut after = self.config.verifier.sets(partition).first_ids();
        loop {
            let (page, before) = (self.page(None, partition, &after).await?, after.clone());
            for handover in page.partitions.into_values().flatten() {
                if let Some(id) = after.iter_mut().find(|id| id.next() == handover.set.id) {
                    *id = handover.set.id;
                    each(handover);
                }
            }
            if !page.more || after == before {
                return Ok(());
            }
        }
    }

    /// Learns the partition's new handovers from one gateway, or else from any.
    pub(crate) async fn follow(&self, gateway: Option<usize>, partition: PartitionId) -> Result<(), Error> {
        let sources = self.config.verifier.sources(partition);
        futures_util::future::try_join_all(sources.map(|source| self.follow_listed(gateway, source))).await.map(drop)
    }

    async fn follow_listed(&self, gateway: Option<usize>, partition: PartitionId) -> Result<(), Error> {
        let latest = || self.config.verifier.sets(partition).latest_ids();
        loop {
            let after = latest();
            let page = self.page(gateway, partition, &after).await?;
            // A ledger's handover can come to light after its partner has left the set that it was decided with.
            let (sets, handovers) = (self.config.verifier.sets(partition), page.partitions.values().flatten());
            let new =
                handovers.filter(|handover| !sets.has_reached(handover.set.id)).map(|handover| &handover.decision);
            let late = new.filter(|decision| !sets.forgotten(&decision.statement.ballot).is_empty());
            self.recall_for(partition, &Vec::from_iter(late.cloned())).await?;
            self.config.verifier.follow(&page).map_err(VerifyError::Proof)?;
            if !page.more || latest() == after {
                return Ok(());
            }
        }
    }

    async fn page(&self, gateway: Option<usize>, partition: PartitionId, after: &[SetId]) -> Result<SetHistory, Error> {
        let epochs: Vec<_> = after.iter().map(|id| id.epoch.to_string()).collect();
        let path = format!("/v1/sets?{}&after={}", self.query_for(partition), epochs.join(","));
        self.ask(gateway, &path).await
    }

    /// Walks down to a forgotten step from the nearest that is known.
    async fn recall(&self, sets: &Sets, id: SetId) -> Result<Step, Error> {
        let unknown = || VerifyError::Proof(ProofError::ForgottenSet(id));
        let mut step = sets.in_memory(id.ledger).find(|step| step.id() >= id).ok_or_else(unknown)?.clone();
        let (partition, ledger) = (self.query_for(sets.partition()), &self.network().ledger(id.ledger).name);
        while step.id() != id {
            let (next, line) = step.toward(id.epoch);
            step = self.get(&format!("/v1/sets/step?{partition}&ledger={ledger}&epoch={}", next.epoch)).await?;
            if (step.id(), step.line()) != (next, line) {
                return Err(VerifyError::Proof(ProofError::BadHandover).into());
            }
        }
        Ok(step)
    }

    fn query_for(&self, partition: PartitionId) -> String {
        format!("partition={}", self.network().partition_name(partition).replace('+', "%2B"))
    }
}
