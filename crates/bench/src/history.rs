//! The history file. Lines wait in memory, compressed, until the load is over: written at once, their tens of
//! megabytes a second would delay the syncs of validators that share the disk.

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
/// Past this many compressed bytes the oldest lines go to the file during the run.
const HELD_BYTES_MAX: usize = 2 << 30;

pub struct History {
    chunks: SyncSender<Vec<u8>>,
    keeper: JoinHandle<io::Result<()>>,
}

impl History {
    pub fn create(path: &Path) -> anyhow::Result<History> {
        let file = File::create(path).with_context(|| format!("cannot write the history to {}", path.display()))?;
        let (chunks, received) = sync_channel(CHUNKS_QUEUED_MAX);
        let keeper = std::thread::Builder::new().name("history".into()).spawn(move || keep(received.iter(), file))?;
        Ok(History { chunks, keeper })
    }

    pub fn writer(&self) -> Writer {
        Writer { chunk: Vec::new(), chunks: self.chunks.clone() }
    }

    /// Completes the file, once every writer is dropped.
    pub fn finish(self) -> anyhow::Result<()> {
        drop(self.chunks);
        self.keeper.join().expect("the history thread does not panic").context("cannot write the history")
    }
}

fn keep(chunks: impl Iterator<Item = Vec<u8>>, mut file: File) -> io::Result<()> {
    let mut write = |packed: Vec<u8>| {
        file.write_all(&lz4_flex::block::decompress_size_prepended(&packed).map_err(io::Error::other)?)
    };
    let (mut held, mut held_bytes) = (VecDeque::new(), 0);
    for chunk in chunks {
        let mut packed = lz4_flex::block::compress_prepend_size(&chunk);
        packed.shrink_to_fit();
        held_bytes += packed.len();
        held.push_back(packed);
        while held_bytes > HELD_BYTES_MAX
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
