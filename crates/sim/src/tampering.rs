//! Alters what no signature covers directly: the signatures of batches and imports, and the quorums that travel with a proposal.
//! Also makes blocks of more signatures than they may have.

use std::sync::Arc;

use borsh::BorshDeserialize;
use chimera_consensus::{Message, Proposal};
use chimera_ops::{Batch, SIGNATURE_WORK};
use chimera_types::{BLOCK_WORK_MAX, Block, Draft, Entry, Hash, LedgerId, Proof, Rules, encode};

use crate::Path;
use crate::retired::IMPORT_TAG;
use crate::world::{Seat, World};

impl World {
    /// A proposal as a liar passes it on, or makes it if it `leads`.
    pub fn tamper(&mut self, seat: Seat, original: &Proposal, leads: bool) -> Option<Message> {
        let overwritten = leads.then(|| self.with_a_signature_overwritten(seat, original)).flatten();
        let invalid = overwritten.or_else(|| leads.then(|| self.overloaded(seat, original)).flatten());
        let spoiled = invalid.or_else(|| leads.then(|| self.with_a_proof_spoiled(seat, original)).flatten());
        let altered = spoiled.or_else(|| self.with_other_quorums(original))?;
        Some(Message::Proposal(Arc::new(altered)))
    }

    /// A later batch of the same signer vouches for the victim. Its gateway would never see it in this block.
    fn with_a_signature_overwritten(&mut self, seat: Seat, original: &Proposal) -> Option<Proposal> {
        let mut block = Block::clone(&original.block);
        let signer = |entry: &Entry| match entry {
            Entry::Application(bytes) => {
                Batch::open(&self.network, seat.partition, bytes).map(|batch| batch.head.signer)
            }
            _ => None,
        };
        let signers: Vec<_> = block.entries.iter().map(signer).collect();
        let victim =
            (0..signers.len()).find(|&at| signers[at].is_some() && signers[at + 1..].contains(&signers[at]))?;
        let Entry::Application(bytes) = &mut block.entries[victim] else { return None };
        *bytes = bytes.iter().enumerate().map(|(at, byte)| byte ^ u8::from(at == 1)).collect();
        let hashes: Vec<Hash> = block.entries.iter().map(Entry::hash).collect();
        block.header.draft.body = Rules::LATEST.body_digest(&hashes);
        // The results depend on every byte of the entries. An inventory that takes the forgery gives the right ones.
        block.header = self.rehearse(seat, block.header.draft.clone(), &block.entries).unwrap_or(block.header);
        self.chains.wrong_blocks.insert(block.header.hash());
        self.coverage.reach(Path::SignatureOverwritten);
        let proposal = self.signed(seat, original, block);
        self.vote_blindly(seat, &proposal);
        Some(proposal)
    }

    /// The import is true, so voters whose replicas have its source's decision take it. The others can't, unless they follow.
    fn with_a_proof_spoiled(&mut self, seat: Seat, original: &Proposal) -> Option<Proposal> {
        let mut entries = original.block.entries.clone();
        entries.iter_mut().find_map(|entry| {
            let Entry::Application(bytes) = entry else { return None };
            let mut rest = bytes.strip_prefix(&[IMPORT_TAG])?;
            let (ledger, mut proof) = <(LedgerId, Proof)>::deserialize(&mut rest).ok()?;
            proof.quorums.first_mut()?.signature.0[0] ^= 1;
            *bytes = [&encode(&(IMPORT_TAG, ledger, proof)), rest].concat().into();
            Some(())
        })?;
        let body = Rules::LATEST.body_digest(&Vec::from_iter(entries.iter().map(Entry::hash)));
        let header = self.rehearse(seat, Draft { body, ..original.block.header.draft.clone() }, &entries)?;
        self.coverage.reach(Path::ProofSpoiled);
        let proposal = self.signed(seat, original, Block { header, entries });
        self.vote_blindly(seat, &proposal);
        Some(proposal)
    }

    /// Copies of one batch, whose signatures alone are more work than a block may have.
    fn overloaded(&mut self, seat: Seat, original: &Proposal) -> Option<Proposal> {
        let is_batch = |entry: &&Entry| matches!(entry, Entry::Application(bytes) if Batch::open(&self.network, seat.partition, bytes).is_some());
        let batch = original.block.entries.iter().find(is_batch).filter(|_| self.dice.percent(30))?;
        let (count, mut header) = ((BLOCK_WORK_MAX / SIGNATURE_WORK) as usize + 1, original.block.header.clone());
        let entries = vec![batch.clone(); count];
        header.draft.body = Rules::LATEST.body_digest(&vec![batch.hash(); count]);
        let header = self.rehearse(seat, header.draft.clone(), &entries).unwrap_or(header);
        self.chains.wrong_blocks.insert(header.hash());
        self.coverage.reach(Path::Overloaded);
        Some(self.signed(seat, original, Block { header, entries }))
    }

    fn with_other_quorums(&mut self, original: &Proposal) -> Option<Proposal> {
        let mut proposal = self.dice.percent(20).then(|| original.clone())?;
        match (self.dice.below(4), &mut proposal.quorums[..]) {
            (_, []) => return None,
            (0, [first, ..]) => first.signers.0.push(0),
            (1, [first, ..]) => first.signature.0[0] ^= 1,
            (2, quorums) => quorums.reverse(),
            _ => proposal.quorums.clear(),
        }
        Some(proposal)
    }
}
