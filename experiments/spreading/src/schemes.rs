//! What each process does with what it receives. Validator 0 leads, and validator `i` is in region `i % REGIONS`.

use std::collections::BTreeMap;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_types::Hash;

pub const REGIONS: usize = 5;
pub const VALIDATORS: usize = 105;
/// Any third of the shares gives the block.
const SHARES_NEEDED: usize = VALIDATORS / 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Scheme {
    /// The leader sends the block to everyone.
    Leader,
    /// The leader sends it to a hub in each region, which sends it to the region. This is what Chimera does.
    Hubs,
    /// As with hubs, but down a binary tree within each region.
    Tree,
    /// The leader sends each validator one erasure-coded share, which it sends to everyone.
    Erasure,
    /// Gateways send their batches to everyone, and the leader sends only their order, through hubs.
    Gateways,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Part {
    Batch(Bytes),
    Block(Bytes),
    Order(Hash),
    Share(u16, Bytes),
}

pub type Sends = Vec<(Vec<usize>, Part)>;

/// One validator's progress with one block.
#[derive(Default)]
pub struct Assembly {
    batches: Vec<Bytes>,
    shares: BTreeMap<usize, Bytes>,
    ordered: bool,
    pub whole: bool,
}

impl Scheme {
    pub fn first_receivers(self) -> Vec<usize> {
        if self == Scheme::Gateways { (0..VALIDATORS).collect() } else { vec![0] }
    }

    fn children(self, me: usize) -> Vec<usize> {
        let is_child = |&other: &usize| match self {
            Scheme::Leader | Scheme::Erasure => me == 0,
            _ if other < REGIONS => me == 0,
            Scheme::Hubs | Scheme::Gateways => me == other % REGIONS,
            Scheme::Tree => me == (other / REGIONS - 1) / 2 * REGIONS + other % REGIONS,
        };
        (1..VALIDATORS).filter(is_child).collect()
    }
}

impl Assembly {
    pub fn receive(&mut self, scheme: Scheme, me: usize, part: Part) -> Result<Sends> {
        let mut sends = Sends::new();
        match part {
            Part::Batch(batch) => {
                self.batches.push(batch);
                if me == 0 && self.batches.len() == REGIONS {
                    (self.ordered, sends) = (true, propose(scheme, self.batches.concat().into())?);
                }
            }
            Part::Block(_) => (self.whole, sends) = (true, vec![(scheme.children(me), part)]),
            Part::Order(_) => (self.ordered, sends) = (true, vec![(scheme.children(me), part)]),
            Part::Share(index, ref share) => {
                self.shares.insert(index.into(), share.clone());
                if self.shares.len() == SHARES_NEEDED {
                    self.decode()?;
                }
                if usize::from(index) == me {
                    sends.push(((1..VALIDATORS).filter(|&other| other != me).collect(), part));
                }
            }
        }
        self.whole |= self.ordered && self.batches.len() == REGIONS;
        Ok(sends)
    }

    fn decode(&mut self) -> Result<()> {
        let originals = self.shares.range(..SHARES_NEEDED).map(|(&index, share)| (index, share));
        let recovery = self.shares.range(SHARES_NEEDED..).map(|(&index, share)| (index - SHARES_NEEDED, share));
        reed_solomon_simd::decode(SHARES_NEEDED, VALIDATORS - SHARES_NEEDED, originals, recovery)?;
        self.whole = true;
        Ok(())
    }
}

fn propose(scheme: Scheme, block: Bytes) -> Result<Sends> {
    Ok(match scheme {
        Scheme::Gateways => vec![(scheme.children(0), Part::Order(Hash::of_bulk(&block)))],
        Scheme::Erasure => {
            let size = block.len().div_ceil(SHARES_NEEDED).next_multiple_of(2);
            let mut padded = block.to_vec();
            padded.resize(size * SHARES_NEEDED, 0);
            let recovery = reed_solomon_simd::encode(SHARES_NEEDED, VALIDATORS - SHARES_NEEDED, padded.chunks(size))?;
            let shares = padded.chunks(size).map(<[u8]>::to_vec).chain(recovery).enumerate().skip(1);
            shares.map(|(index, share)| (vec![index], Part::Share(index as u16, share.into()))).collect()
        }
        _ => vec![(scheme.children(0), Part::Block(block))],
    })
}
