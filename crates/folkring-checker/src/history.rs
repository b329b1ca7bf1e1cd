//! Opens histories and decodes their blocks on demand, so that a history may be larger than memory.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;

use rayon::prelude::*;
use serde::de::DeserializeOwned;

use crate::Error;
use crate::event::{Event, FeedEvent, Header};
use crate::excerpt::expand_excerpt;
use crate::format::{BLOCK_PREFIX_LENGTH, BlockKind, MAGIC, encode_block_prefix, strip_version};
use crate::json_lines::convert_json_lines;
use crate::writer::HistoryWriter;

/// A mapped file or a buffer.
pub(crate) type FileContent = Box<dyn AsRef<[u8]> + Send + Sync>;

pub(crate) fn map_file(path: &Path) -> io::Result<FileContent> {
    let file = File::open(path)?;
    // SAFETY: a history is checked after its recorder has closed it, and nothing modifies it afterwards.
    Ok(Box::new(unsafe { memmap2::Mmap::map(&file)? }))
}

/// The events of one recorder, in the binary format.
pub(crate) struct History {
    pub header: Header,
    bytes: FileContent,
    payloads: Vec<(BlockKind, Range<usize>)>,
}

impl History {
    pub fn from_events(header: &Header, events: &[Event]) -> Result<Self, Error> {
        let mut bytes = Vec::new();
        let mut writer = HistoryWriter::new(&mut bytes, header)?;
        events.iter().for_each(|event| writer.record_event(event));
        drop(writer);
        Self::from_bytes(Box::new(bytes))
    }

    /// Accepts the binary and the JSON-lines format.
    pub fn from_bytes(bytes: FileContent) -> Result<Self, Error> {
        let content = (*bytes).as_ref();
        let Some(versioned) = content.strip_prefix(MAGIC) else {
            return Self::from_bytes(Box::new(convert_json_lines(content)?));
        };
        let payloads = find_payloads(content, content.len() - strip_version(versioned)?.len())?;
        let Some((BlockKind::Header, range)) = payloads.first() else {
            return Err(Error::Format("the first block is not a header".into()));
        };
        let header: Header = postcard::from_bytes(&content[range.clone()])?;
        if header.partition.index >= header.partition.count {
            return Err(Error::Format(format!("index is not below count in {:?}", header.partition)));
        }
        Ok(Self { header, bytes, payloads })
    }
}

/// Visits the events of a history file, each recorder's in their order, and returns the header.
/// An excerpt is visited as one transaction for each of its revisions.
pub fn visit_history(path: &Path, mut visit_event: impl FnMut(Event)) -> Result<Header, Error> {
    let histories = [History::from_bytes(map_file(path)?)?];
    let mut result = Ok(());
    for block in &Recording::new(&histories).blocks {
        match block.kind {
            BlockKind::Header => {}
            BlockKind::Attempt => block.visit_events(|_, attempt| visit_event(Event::Attempt(attempt)))?,
            BlockKind::Read => block.visit_events(|_, read| visit_event(Event::Read(read)))?,
            BlockKind::Restriction => {
                block.visit_events(|_, period| visit_event(Event::Restriction(period)))?
            }
            BlockKind::Feed => block.visit_events(|_, event| match event {
                FeedEvent::Excerpt(excerpt) if result.is_ok() => {
                    result = expand_excerpt(&excerpt, |transaction| {
                        visit_event(Event::Feed(FeedEvent::Transaction(transaction.clone())));
                    });
                }
                event => visit_event(Event::Feed(event)),
            })?,
        }
    }
    result.map(|()| histories[0].header.clone())
}

fn find_payloads(content: &[u8], mut offset: usize) -> Result<Vec<(BlockKind, Range<usize>)>, Error> {
    let create_error = |offset| Error::Format(format!("the block at byte {offset} is truncated or corrupt"));
    let mut payloads = Vec::new();
    while offset < content.len() {
        let start = offset + BLOCK_PREFIX_LENGTH;
        let prefix = content.get(offset..start).ok_or_else(|| create_error(offset))?;
        let end = start + u32::from_le_bytes([prefix[1], prefix[2], prefix[3], prefix[4]]) as usize;
        match BlockKind::ALL.get(usize::from(prefix[0])) {
            Some(&kind) if end <= content.len() => payloads.push((kind, start..end)),
            _ => return Err(create_error(offset)),
        }
        offset = end;
    }
    payloads.par_iter().try_for_each(|(kind, range)| {
        let offset = range.start - BLOCK_PREFIX_LENGTH;
        let is_intact = content[offset..range.start] == encode_block_prefix(*kind, &content[range.clone()]);
        if is_intact { Ok(()) } else { Err(create_error(offset)) }
    })?;
    Ok(payloads)
}

/// The position of one encoded event in a [`Recording`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location {
    block_index: u32,
    offset: u32,
}

pub(crate) struct Block<'a> {
    pub history_index: usize,
    index: u32,
    kind: BlockKind,
    payload: &'a [u8],
}

impl Block<'_> {
    /// Decodes each event in order. `T` must be the event type of the block's kind.
    pub fn visit_events<T: DeserializeOwned>(
        &self,
        mut visit_event: impl FnMut(Location, T),
    ) -> Result<(), Error> {
        let mut remainder = self.payload;
        while !remainder.is_empty() {
            let offset = (self.payload.len() - remainder.len()) as u32;
            let (event, next) = postcard::take_from_bytes(remainder)?;
            visit_event(Location { block_index: self.index, offset }, event);
            remainder = next;
        }
        Ok(())
    }
}

/// The histories of one partition, which are checked together against one feed.
pub(crate) struct Recording<'a> {
    blocks: Vec<Block<'a>>,
}

impl<'a> Recording<'a> {
    pub fn new(histories: &'a [History]) -> Self {
        let mut blocks = Vec::new();
        for (history_index, history) in histories.iter().enumerate() {
            for (kind, range) in &history.payloads {
                let payload = &(*history.bytes).as_ref()[range.clone()];
                blocks.push(Block { history_index, index: blocks.len() as u32, kind: *kind, payload });
            }
        }
        Self { blocks }
    }

    pub fn list_blocks(&self, kind: BlockKind) -> Vec<&Block<'a>> {
        self.blocks.iter().filter(|block| block.kind == kind).collect()
    }

    pub fn get_history_index(&self, location: Location) -> usize {
        self.blocks[location.block_index as usize].history_index
    }

    pub fn decode_event<T: DeserializeOwned>(&self, location: Location) -> T {
        let payload = self.blocks[location.block_index as usize].payload;
        postcard::from_bytes(&payload[location.offset as usize..])
            .expect("a location comes from `visit_events`, which decoded the same bytes")
    }
}
