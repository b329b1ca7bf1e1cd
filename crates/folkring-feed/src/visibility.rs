//! Solvers must not see `client_reference`, yet frames and chunks are encoded once for all callers. So each has
//! two encodings, which share their bytes when no offer has a reference.

use bytes::Bytes;
use folkring_wire::query::ColumnChunk;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Visibility {
    WithoutReferences,
    WithReferences,
}

impl Visibility {
    pub fn select_columns(self, chunk: ColumnChunk) -> Bytes {
        self.select_prefix(&chunk.columns, chunk.public_length)
    }

    pub fn select_prefix(self, columns: &Bytes, public_length: usize) -> Bytes {
        match self {
            Self::WithoutReferences => columns.slice(..public_length),
            Self::WithReferences => columns.clone(),
        }
    }
}

/// Indexed by [`Visibility`].
#[derive(Clone)]
pub struct Encodings([Bytes; 2]);

impl Encodings {
    pub fn new(has_references: bool, encode: impl Fn(Visibility) -> Bytes) -> Self {
        let without_references = encode(Visibility::WithoutReferences);
        let with_references =
            if has_references { encode(Visibility::WithReferences) } else { without_references.clone() };
        Self([without_references, with_references])
    }

    pub fn get(&self, visibility: Visibility) -> Bytes {
        self.0[visibility as usize].clone()
    }

    pub fn count_bytes(&self) -> usize {
        let [shorter, longer] = self.0.each_ref().map(Bytes::len);
        if shorter == longer { shorter } else { shorter + longer }
    }
}
