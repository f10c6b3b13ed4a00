//! A snapshot is a series of blobs. Each starts a new piece, so that an unchanged blob gives the same pieces again.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_ops::codec::append;
use chimera_ops::sections::Layout;
use chimera_types::{PIECE_BYTES_MAX, Piece, Rules, Workers};

pub const PREFIX_BYTES: usize = 8;
/// Workers share this many blobs at a time.
const BLOBS_AT_ONCE: u64 = 64;

pub type Pieces = Box<dyn Iterator<Item = Piece> + Send>;

/// Bytes behind their total length, as a `u64`.
#[derive(Clone)]
pub struct Blob(Bytes);

impl Blob {
    pub fn build(capacity: usize, fill: impl FnOnce(&mut Vec<u8>)) -> Blob {
        let mut bytes = Vec::with_capacity(PREFIX_BYTES + capacity);
        bytes.resize(PREFIX_BYTES, 0);
        fill(&mut bytes);
        Blob::behind_prefix(bytes)
    }

    /// The contents follow [`PREFIX_BYTES`] of room for their length.
    pub fn behind_prefix(mut bytes: Vec<u8>) -> Blob {
        let length = bytes.len() as u64;
        bytes[..PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
        Blob(bytes.into())
    }

    pub fn of(value: &impl BorshSerialize) -> Blob {
        Blob::build(0, |bytes| append(bytes, value))
    }

    /// Takes back what [`Blob::whole`] gave.
    pub fn from_whole(bytes: Bytes) -> Blob {
        Blob(bytes)
    }

    /// The length and the contents.
    pub fn whole(&self) -> &[u8] {
        &self.0
    }

    pub fn contents(&self) -> &[u8] {
        &self.0[PREFIX_BYTES..]
    }

    pub fn pieces(self) -> impl Iterator<Item = Bytes> {
        let length = self.0.len();
        (0..length).step_by(PIECE_BYTES_MAX).map(move |start| self.0.slice(start..length.min(start + PIECE_BYTES_MAX)))
    }
}

pub fn unreadable(error: std::io::Error) -> String {
    format!("the snapshot can't be read: {error}")
}

pub struct BlobReader<'a> {
    pub pieces: &'a mut dyn Iterator<Item = Bytes>,
    pub workers: Workers,
    /// Those under which the snapshot was taken, which give its format.
    pub rules: Rules,
}

impl BlobReader<'_> {
    pub fn blob(&mut self) -> Result<Blob, String> {
        let mut piece = || self.pieces.next().ok_or("the snapshot ends early");
        let mut bytes = piece()?;
        let length = u64::from_le_bytes(*bytes.first_chunk().ok_or("a piece of the snapshot is too short")?);
        if (bytes.len() as u64) < length {
            let mut joined = bytes.to_vec();
            while (joined.len() as u64) < length {
                joined.extend_from_slice(&piece()?);
            }
            bytes = joined.into();
        }
        if bytes.len() as u64 == length { Ok(Blob(bytes)) } else { Err("a piece of the snapshot is too long".into()) }
    }

    /// Opens the next `count` blobs, each with its position and on any thread, and takes the results in order.
    pub fn blobs<R: Send>(
        &mut self,
        count: u64,
        open: impl Fn(u64, Blob) -> Result<R, String> + Sync,
        mut take: impl FnMut(R),
    ) -> Result<(), String> {
        let workers = self.workers.only_if(count > 1);
        for first in (0..count).step_by(BLOBS_AT_ONCE as usize) {
            let blobs = (first..count.min(first + BLOBS_AT_ONCE)).map(|position| Ok((position, self.blob()?)));
            let blobs = blobs.collect::<Result<Vec<_>, String>>()?;
            for opened in workers.map(blobs.into_iter(), |(position, blob)| open(position, blob)) {
                take(opened?);
            }
        }
        Ok(())
    }

    pub fn value<T: BorshDeserialize>(&mut self) -> Result<T, String> {
        borsh::from_slice(self.blob()?.contents()).map_err(|error| format!("the snapshot is malformed: {error}"))
    }

    /// Takes a blob of named sections into their fields.
    pub fn sections<T>(&mut self, layout: &Layout<T>, whole: &mut T) -> Result<(), String> {
        (layout.load)(whole, self.value()?).map_err(unreadable)
    }

    /// A value that snapshots have had since `rules`, or its default if this one is older.
    pub fn since<T: BorshDeserialize + Default>(&mut self, rules: Rules) -> Result<T, String> {
        if self.rules >= rules { self.value() } else { Ok(T::default()) }
    }
}
