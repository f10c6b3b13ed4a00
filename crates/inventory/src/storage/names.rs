//! An append-only list of names. Neighbors are mostly alike, so most are kept as their difference from an earlier one.

use chimera_ops::limits::POOL_NAME_BYTES_MAX;
use chimera_types::Piece;
use smallvec::SmallVec;

use super::{BlobReader, Chunks};

/// The first of this many names is kept whole, and is the model for the others.
const FAMILY_NAMES: u32 = 16;

pub type NameBytes = SmallVec<[u8; POOL_NAME_BYTES_MAX]>;

/// An item says how many bytes the name shares with its model's start and with its end, and has the bytes between.
#[derive(Default)]
pub struct Names(Chunks);

fn shared<'a>(one: impl Iterator<Item = &'a u8>, other: impl Iterator<Item = &'a u8>) -> u8 {
    one.zip(other).take(u8::MAX.into()).take_while(|(one, other)| one == other).count() as u8
}

impl Names {
    pub fn len(&self) -> u32 {
        self.0.len() as u32
    }

    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }

    pub fn get(&self, number: u32) -> NameBytes {
        let (item, model) = (self.0.get(number.into()), self.0.get((number - number % FAMILY_NAMES).into()));
        let (Some((&[start, end], middle)), Some(model)) = (item.split_first_chunk(), model.get(2..)) else {
            return NameBytes::new();
        };
        let mut name = NameBytes::from_slice(&model[..model.len().min(start.into())]);
        name.extend_from_slice(middle);
        name.extend_from_slice(&model[model.len().saturating_sub(end.into())..]);
        name
    }

    pub fn push(&mut self, name: &[u8]) {
        // Beyond the end is the empty name, which is the model of a model.
        let model = self.get(self.len() - self.len() % FAMILY_NAMES);
        let start = shared(name.iter(), model.iter());
        let rest = &name[start.into()..];
        let end = shared(rest.iter().rev(), model.iter().rev());
        self.0.push(0, |bytes| {
            bytes.extend([start, end]);
            bytes.extend_from_slice(&rest[..rest.len() - usize::from(end)]);
        });
    }

    pub fn pop(&mut self) -> Vec<u8> {
        let name = self.get(self.len().saturating_sub(1));
        self.0.pop();
        name.to_vec()
    }

    pub fn freeze(&self) -> impl Iterator<Item = Piece> + Send + use<> {
        self.0.freeze()
    }

    pub fn restore(&mut self, reader: &mut BlobReader) -> Result<(), String> {
        self.0.restore(reader, None, |_, _| Ok(()), drop)
    }
}
