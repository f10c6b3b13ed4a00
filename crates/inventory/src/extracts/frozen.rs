//! The parts of a snapshot, before its own thread encodes them.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::sections::Layout;
use chimera_types::{Frozen, LedgerId, Piece};

use crate::storage::{Blob, Pieces};

/// What the snapshot's thread calls to get some of the pieces.
pub type Part = Box<dyn FnOnce() -> Pieces + Send>;

type Assembly = Box<dyn FnOnce(Vec<(Audience, Pieces)>) -> Pieces + Send>;

pub struct FrozenState {
    pub parts: Vec<(Audience, Part)>,
    pub assemble: Assembly,
}

impl FrozenState {
    /// Nobody else is sent a mirror's snapshot, so it needs no indexes.
    pub fn of_mirror(parts: Vec<Part>) -> FrozenState {
        let assemble =
            Box::new(|parts: Vec<(_, Pieces)>| Box::new(parts.into_iter().flat_map(|(_, pieces)| pieces)) as Pieces);
        FrozenState { parts: parts.into_iter().map(|part| (Audience::Validators, part)).collect(), assemble }
    }
}

impl Frozen for FrozenState {
    /// Starts every part at once, which lets go of the pools long before the pieces are written.
    fn pieces(self: Box<Self>) -> Box<dyn Iterator<Item = Piece>> {
        (self.assemble)(self.parts.into_iter().map(|(audience, part)| (audience, part())).collect())
    }
}

pub fn part(pieces: impl Iterator<Item = Piece> + Send + 'static) -> Part {
    Box::new(|| Box::new(pieces))
}

/// A blob that the snapshot's thread will encode.
pub fn later(value: impl BorshSerialize + Send + 'static) -> Part {
    Box::new(move || Box::new(Blob::of(&value).pieces().map(Piece::from)))
}

/// The same for the named sections of `whole`.
pub fn sections_later<T: Clone + Send + 'static>(layout: Layout<T>, whole: &T) -> Part {
    let whole = whole.clone();
    Box::new(move || later((layout.save)(&whole))())
}

/// Who may have some pieces of a snapshot.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Audience {
    Validators,
    /// The [`super::export::PublicState`], and then each side's pools.
    Public,
    Operator(LedgerId),
    /// Every party's [`super::export::Index`], for validators only.
    Indexes,
}
