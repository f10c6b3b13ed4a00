//! Puts together an offer that came as an outline.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use chimera_types::{Disk, Hash, Identity};

use super::download::{Occasion, Offer};
use super::{Storage, Surroundings};
use crate::Outline;
use crate::context::Context;
use crate::durations::DOWNLOAD_STALL;

/// Its parts are on one peer's word until they are all here, so they stay off the disk.
pub(super) struct Listing {
    occasion: Occasion,
    outline: Outline,
    parts: BTreeMap<Hash, Option<Bytes>>,
    progressed_at: Duration,
}

impl Listing {
    pub fn missing(&self) -> impl Iterator<Item = Hash> {
        self.parts.iter().filter(|(_, part)| part.is_none()).map(|(hash, _)| *hash)
    }

    pub fn lacks(&self, part: &Hash) -> bool {
        self.parts.get(part).is_some_and(Option::is_none)
    }

    pub fn is_whole(&self) -> bool {
        self.missing().next().is_none()
    }

    /// A part that is too long spoils the whole.
    pub fn add(&mut self, cx: &Context, hash: Hash, part: Bytes) {
        self.parts.insert(hash, Some(if part.len() <= cx.config.timing.part_bytes() { part } else { Bytes::new() }));
        self.progressed_at = cx.now.monotonic;
    }

    fn into_offer(self) -> Option<Offer> {
        let parts = self.outline.parts.iter().map(|hash| self.parts[hash].as_deref());
        let (manifest, guide) = borsh::from_slice(&parts.collect::<Option<Vec<_>>>()?.concat()).ok()?;
        Some(Offer { manifest, quorum: self.outline.quorum, guide })
    }
}

impl<D: Disk> Storage<D> {
    /// Returns whether its parts are wanted now.
    pub fn on_outline(&mut self, around: &mut Surroundings, from: Identity, outline: Outline) -> bool {
        let (cx, occasion) = (around.cx, self.take_questions(around, from));
        let (header, length) = (&outline.header, (outline.parts.len() * cx.config.timing.part_bytes()) as u64);
        self.vouchers.note_offer(cx, from, &outline.quorum);
        self.claims.note(cx, from, length);
        let is_newer = self.listing.as_ref().is_none_or(|old| old.outline.header.draft.height < header.draft.height);
        if !is_newer || self.purpose_of(around, occasion, header, &mut outline.quorum.clone()).is_none() {
            return false;
        } else if !self.claims.is_credible(cx, length) {
            self.vouchers.canvass(cx, around.chain, around.outbox, &outline.quorum);
            return false;
        }
        let parts = outline.parts.iter().map(|&hash| (hash, None)).collect();
        self.listing = Some(Listing { occasion, outline, parts, progressed_at: cx.now.monotonic });
        self.review_pieces();
        true
    }

    /// Ends a listing that is whole or has stalled. It fails, with the outline's sender, if the guide was false.
    pub fn end_listing(&mut self, around: &mut Surroundings) -> Result<(), (Identity, String)> {
        let patience = DOWNLOAD_STALL + self.wanted_pieces.slack();
        let has_stalled = |listing: &Listing| around.cx.now.monotonic >= listing.progressed_at + patience;
        let Some(listing) = self.listing.take_if(|own| own.is_whole() || has_stalled(own)) else { return Ok(()) };
        self.review_pieces();
        let occasion = listing.occasion;
        match listing.into_offer() {
            Some(offer) => _ = self.take_offer(around, occasion, offer).map_err(|problem| (occasion.from, problem))?,
            None => around.fetcher.pass_over(occasion.from),
        }
        Ok(())
    }
}
