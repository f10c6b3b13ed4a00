//! Where recoveries may have cut the book's records short. Later records reuse the ordinals of the lost ones.

use std::sync::Arc;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::Hash;

/// A recovery that may have lost blocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    /// That of the records.
    pub end: u64,
    /// It tells two recoveries from one backup apart.
    pub plan: Hash,
}

/// Those of one side, oldest first.
pub type Rewinds = Arc<Vec<Cut>>;

/// Those of every side. It comes last in its value, and takes no bytes if there are none, as under older rules.
#[derive(Default)]
pub struct AllRewinds(pub Vec<Rewinds>);

impl BorshSerialize for AllRewinds {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.0.iter().all(|ends| ends.is_empty()) { Ok(()) } else { self.0.serialize(writer) }
    }
}

impl BorshDeserialize for AllRewinds {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<AllRewinds> {
        let mut rest = Vec::new();
        reader.read_to_end(&mut rest)?;
        if rest.is_empty() { Ok(AllRewinds::default()) } else { borsh::from_slice(&rest).map(AllRewinds) }
    }
}
