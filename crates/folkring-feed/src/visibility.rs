//! Solvers must not see `client_reference`, yet frames and chunks are encoded once for all callers. So each has
//! two encodings, which share their bytes when no offer has a reference.

use bytes::Bytes;
use folkring_api::columns::compact::Encoder;
use folkring_wire::query::ColumnChunk;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Visibility {
    WithoutReferences,
    WithReferences,
}

impl Visibility {
    pub fn select_columns(self, chunk: ColumnChunk) -> Bytes {
        match self {
            Self::WithoutReferences => chunk.columns.slice(..chunk.public_length),
            Self::WithReferences => chunk.columns,
        }
    }
}

/// Indexed by [`Visibility`].
#[derive(Clone)]
pub struct Encodings([Bytes; 2]);

impl Encodings {
    /// Applies `wrap_columns` to each distinct encoding of the columns, and clears `encoder`.
    pub fn take_from(encoder: &mut Encoder, wrap_columns: impl Fn(Bytes) -> Bytes) -> Self {
        let (columns, public_length) = encoder.take_block();
        let columns = Bytes::from(columns);
        let without_references = wrap_columns(columns.slice(..public_length));
        let with_references =
            if public_length == columns.len() { without_references.clone() } else { wrap_columns(columns) };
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
