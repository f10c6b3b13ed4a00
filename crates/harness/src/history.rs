//! The history file, which a thread of its own writes.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use anyhow::Context;
use serde::Serialize;

const CHUNK_BYTES: usize = 256 << 10;
const CHUNKS_QUEUED_MAX: usize = 1_024;

/// Dropping it waits for its writers to be dropped, and completes the file.
pub struct History {
    chunks: SyncSender<Vec<u8>>,
    keeper: Keeper,
}

struct Keeper(Option<JoinHandle<io::Result<()>>>);

impl History {
    /// Lines wait in memory, compressed, until they take `held_bytes_max` or the history is finished.
    pub fn create(path: &Path, held_bytes_max: usize) -> anyhow::Result<History> {
        let file = File::create(path).with_context(|| format!("cannot write the history to {}", path.display()))?;
        let (chunks, received) = sync_channel(CHUNKS_QUEUED_MAX);
        let thread = std::thread::Builder::new().name("history".into());
        let keeper = thread.spawn(move || keep(received.iter(), file, held_bytes_max))?;
        Ok(History { chunks, keeper: Keeper(Some(keeper)) })
    }

    pub fn writer(&self) -> Writer {
        Writer { chunk: Vec::new(), chunks: self.chunks.clone() }
    }

    /// Like dropping it, but fails if any line could not be written.
    pub fn finish(mut self) -> anyhow::Result<()> {
        drop(self.chunks);
        self.keeper.join().context("cannot write the history")
    }
}

impl Keeper {
    fn join(&mut self) -> io::Result<()> {
        self.0.take().map_or(Ok(()), |thread| thread.join().expect("the history thread does not panic"))
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        let _ = self.join();
    }
}

fn keep(chunks: impl Iterator<Item = Vec<u8>>, mut file: File, held_bytes_max: usize) -> io::Result<()> {
    let mut write = |packed: Vec<u8>| {
        file.write_all(&lz4_flex::block::decompress_size_prepended(&packed).map_err(io::Error::other)?)
    };
    let (mut held, mut held_bytes) = (VecDeque::new(), 0);
    for chunk in chunks {
        let mut packed = lz4_flex::block::compress_prepend_size(&chunk);
        packed.shrink_to_fit();
        held_bytes += packed.len();
        held.push_back(packed);
        while held_bytes > held_bytes_max
            && let Some(oldest) = held.pop_front()
        {
            held_bytes -= oldest.len();
            write(oldest)?;
        }
    }
    held.into_iter().try_for_each(write)
}

/// One attempt, but for its operation.
#[derive(Serialize)]
pub struct Line<'a, O> {
    pub tag: &'a str,
    pub region: &'a str,
    pub due_ms: f64,
    pub sent_ms: f64,
    pub done_ms: f64,
    pub outcome: O,
    /// The account that the client's token stands for, and the key that signs for it, where those matter and are known.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signer: Option<&'a str>,
}

/// One thread's way into the history.
pub struct Writer {
    chunk: Vec<u8>,
    chunks: SyncSender<Vec<u8>>,
}

impl Writer {
    /// Adds a line whose `op` is exactly the JSON that was sent.
    pub fn write(&mut self, op: &[u8], line: &Line<impl Serialize>) {
        self.chunk.extend_from_slice(b"{\"op\":");
        self.chunk.extend_from_slice(op);
        let brace = self.chunk.len();
        serde_json::to_writer(&mut self.chunk, line).expect("an outcome can be written as JSON");
        self.chunk[brace] = b',';
        self.chunk.push(b'\n');
        if self.chunk.len() >= CHUNK_BYTES {
            self.hand_over(Vec::with_capacity(CHUNK_BYTES + CHUNK_BYTES / 16));
        }
    }

    fn hand_over(&mut self, next: Vec<u8>) {
        // The keeper only goes away on a failed write, which `History::finish` reports.
        let _ = self.chunks.send(std::mem::replace(&mut self.chunk, next));
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.hand_over(Vec::new());
    }
}
