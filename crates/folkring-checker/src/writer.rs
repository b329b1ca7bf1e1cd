//! Records events in the binary format without slowing a load generator.
//!
//! Each thread owns a clone of the writer and encodes into its own buffers. It takes the shared lock once
//! per block, to append it to the file.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use serde::Serialize;

use crate::event::{Attempt, Event, FeedEvent, Header, Read};
use crate::format::{BlockKind, FORMAT_VERSION, MAGIC, encode_block_prefix};

const BLOCK_LENGTH: usize = 64 * 1024;

struct Output<W> {
    destination: W,
    /// The first error of a write or flush. Nothing is written after it.
    error: Option<io::Error>,
}

/// Appends events to one history. A clone appends to the same history through its own buffers.
/// Dropping a writer flushes it; call [`Self::flush`] on the last one to learn of any write error.
pub struct HistoryWriter<W: Write = File> {
    output: Arc<Mutex<Output<W>>>,
    buffers: [Vec<u8>; BlockKind::ALL.len()],
}

impl HistoryWriter {
    pub fn create(path: &Path, header: &Header) -> io::Result<Self> {
        Self::new(File::create(path)?, header)
    }
}

impl<W: Write> HistoryWriter<W> {
    pub fn new(mut destination: W, header: &Header) -> io::Result<Self> {
        destination.write_all(MAGIC)?;
        destination.write_all(&[FORMAT_VERSION])?;
        let output = Arc::new(Mutex::new(Output { destination, error: None }));
        let mut writer = Self { output, buffers: Default::default() };
        writer.append_value(BlockKind::Header, header);
        writer.flush()?;
        Ok(writer)
    }

    pub fn record_event(&mut self, event: &Event) {
        match event {
            Event::Attempt(attempt) => self.record_attempt(attempt),
            Event::Feed(event) => self.record_feed_event(event),
            Event::Read(read) => self.record_read(read),
            Event::Restriction(restriction) => self.append_value(BlockKind::Restriction, restriction),
        }
    }

    pub fn record_attempt(&mut self, attempt: &Attempt) {
        self.append_value(BlockKind::Attempt, attempt);
    }

    pub fn record_feed_event(&mut self, event: &FeedEvent) {
        self.append_value(BlockKind::Feed, event);
    }

    pub fn record_read(&mut self, read: &Read) {
        self.append_value(BlockKind::Read, read);
    }

    /// Writes this writer's buffers, and returns the first error of any clone.
    pub fn flush(&mut self) -> io::Result<()> {
        for kind in BlockKind::ALL {
            self.write_block(kind);
        }
        let Output { destination, error } = &mut *lock_output(&self.output);
        if error.is_none() {
            // A buffered destination reports a failed write only here, and possibly only once.
            *error = destination.flush().err();
        }
        error.as_ref().map_or(Ok(()), |error| Err(io::Error::new(error.kind(), error.to_string())))
    }

    fn append_value(&mut self, kind: BlockKind, value: &impl Serialize) {
        let buffer = &mut self.buffers[kind as usize];
        append_encoded(buffer, value);
        if buffer.len() >= BLOCK_LENGTH {
            self.write_block(kind);
        }
    }

    fn write_block(&mut self, kind: BlockKind) {
        let payload = &mut self.buffers[kind as usize];
        if payload.is_empty() {
            return;
        }
        let prefix = encode_block_prefix(kind, payload);
        let Output { destination, error } = &mut *lock_output(&self.output);
        if error.is_none() {
            *error = destination.write_all(&prefix).and_then(|()| destination.write_all(payload)).err();
        }
        payload.clear();
    }
}

pub(crate) fn append_encoded(buffer: &mut Vec<u8>, value: &impl Serialize) {
    *buffer = postcard::to_extend(value, std::mem::take(buffer)).expect("encoding into a vector cannot fail");
}

fn lock_output<W>(output: &Mutex<Output<W>>) -> MutexGuard<'_, Output<W>> {
    output.lock().unwrap_or_else(PoisonError::into_inner)
}

impl<W: Write> Clone for HistoryWriter<W> {
    fn clone(&self) -> Self {
        Self { output: Arc::clone(&self.output), buffers: Default::default() }
    }
}

impl<W: Write> Drop for HistoryWriter<W> {
    fn drop(&mut self) {
        // The shared output keeps the error for the `flush` of another clone.
        let _ = self.flush();
    }
}
