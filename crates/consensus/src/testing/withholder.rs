//! A follower's views, fed by a validator that sends no outcomes.

use bytes::Bytes;
use chimera_types::{Applied, Concerns, Execution, Footprint, Hash, Header, Height, Identity, PieceSource, Views};

/// Takes every extract for one that has this entry, and lacks its outcomes.
pub struct Withholder(pub Hash);

impl Withholder {
    /// An extract that drops records.
    pub const PRUNING: &[u8] = b"pruning";
}

impl Views for Withholder {
    fn apply(&mut self, header: &Header, extract: &[u8]) -> Result<Applied, String> {
        let (results, footprint) = (header.results.clone(), Footprint::default());
        let (next_sets, work) = Default::default();
        let concerns = Concerns { prunes: extract == Withholder::PRUNING, ..Concerns::default() };
        let execution = Execution { results, next_sets, frozen: None, footprint, work, concerns };
        Ok(Applied { execution, entries: vec![self.0], has_outcomes: false })
    }

    fn extract(&self, _: &Hash, _: &[Identity]) -> Option<Bytes> {
        None
    }

    fn forget_extracts(&mut self, _: Height) {}

    fn guide(&mut self, _: &[Hash], _: &[Identity], _: PieceSource) -> Option<Bytes> {
        Some(Bytes::new())
    }

    fn exported_piece(&mut self, _: &[Hash], _: &Hash, _: &[Identity], _: PieceSource) -> Option<Bytes> {
        None
    }

    fn recheck(&self, _: &Hash, _: &[u8]) -> Option<Bytes> {
        None
    }

    fn open_guide(&self, _: &[Hash], _: &[u8]) -> Option<(Vec<Bytes>, Vec<Hash>)> {
        None
    }
}
