//! Offers of snapshots whose lists no frame holds. A validator sends an [`Outline`], and serves its parts like pieces.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chimera_types::{Hash, Height, Identity, encode};

use super::Certified;
use crate::context::Context;
use crate::durations::LONG_EXTRACT_KEPT;
use crate::{Manifest, Message, Outline};

/// One that has had to go is made again, with the same parts.
const KEPT_MAX: usize = 8;

/// Whom an offer is for.
pub(crate) enum Taker<'a> {
    Validator,
    /// A follower's keys, and what makes their guide to a snapshot.
    Follower(&'a [Identity], &'a mut dyn FnMut(&Manifest) -> Option<Bytes>),
}

struct Kept {
    height: Height,
    keys: Option<Vec<Identity>>,
    parts: Vec<(Hash, Bytes)>,
    /// Use doesn't put this off, since a guide depends on what the keys are entitled to now.
    until: Duration,
}

enum Lists<'a> {
    /// They fit in a message, with this guide.
    Short(Option<Bytes>),
    Long(&'a [(Hash, Bytes)]),
}

/// The parts that peers may be fetching, oldest first.
#[derive(Default)]
pub(crate) struct Outlines(VecDeque<Kept>);

impl Outlines {
    pub fn offer(&mut self, cx: &Context, snapshot: &Certified, taker: &mut Taker) -> Option<Message> {
        let Certified { manifest, quorum } = snapshot.clone();
        Some(match self.lists(cx, &manifest, taker)? {
            Lists::Short(None) => Message::Snapshot { manifest, quorum },
            Lists::Short(Some(guide)) => Message::Export { manifest, quorum, guide },
            Lists::Long(parts) => {
                let (header, parts) = (manifest.header.clone(), parts.iter().map(|(hash, _)| *hash).collect());
                let has_guide = matches!(taker, Taker::Follower(..));
                Message::Outline(Outline { header, quorum, has_guide, parts }.into())
            }
        })
    }

    pub fn part(&mut self, cx: &Context, manifest: &Arc<Manifest>, taker: &mut Taker, hash: &Hash) -> Option<Bytes> {
        let Lists::Long(parts) = self.lists(cx, manifest, taker)? else { return None };
        parts.iter().find(|(own, _)| own == hash).map(|(_, part)| part.clone())
    }

    fn lists(&mut self, cx: &Context, manifest: &Arc<Manifest>, taker: &mut Taker) -> Option<Lists<'_>> {
        let height = manifest.header.draft.height;
        let keys = if let Taker::Follower(keys, _) = taker { Some(keys.to_vec()) } else { None };
        if let Some(at) = self.0.iter().position(|kept| kept.height == height && kept.keys == keys) {
            return Some(Lists::Long(&self.0[at].parts));
        }
        let guide = if let Taker::Follower(_, make) = taker { Some(make(manifest)?) } else { None };
        let timing = cx.config.timing;
        if size_of_val(&manifest.pieces[..]) + guide.as_ref().map_or(0, Bytes::len) <= timing.list_bytes {
            return Some(Lists::Short(guide));
        }
        let whole = Bytes::from(encode(&(manifest, guide)));
        let parts = whole.chunks(timing.part_bytes()).map(|part| (Hash::of_bulk(part), whole.slice_ref(part)));
        if self.0.len() == KEPT_MAX {
            self.0.pop_front();
        }
        self.0.push_back(Kept { height, keys, parts: parts.collect(), until: cx.now.monotonic + LONG_EXTRACT_KEPT });
        self.0.back().map(|kept| Lists::Long(&kept.parts))
    }

    pub fn expire(&mut self, now: Duration) {
        self.0.retain(|kept| now < kept.until);
    }
}
