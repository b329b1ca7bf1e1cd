//! What the recent edits have replaced. A trader's write that was validated before one of them inherits that.

use std::ops::Range;

use folkring_book::Revision;
use folkring_keys::PartialTerms;

use crate::window::Evicted;

/// At 32 bytes and a few wants per edit, a segment lasts about as long as the window's writes.
const SEGMENT_BYTES_PER_ENTRY: usize = 2;

/// The identity or the wants of an offer, at one version of its terms.
#[derive(Clone)]
enum Field {
    /// The range is in the bytes of the edit's segment.
    Replaced(Range<u32>),
    /// It has been unchanged since this earlier version of the terms.
    Unchanged(Revision),
}

#[derive(Default)]
struct Segment {
    /// In ascending order.
    edits: Vec<(Revision, [Field; 2])>,
    bytes: Vec<u8>,
}

pub(crate) struct RecentEdits {
    /// The current segment, then the previous one.
    segments: [Segment; 2],
    max_segment_bytes: usize,
}

/// For the identity and the wants: a version of the terms since which the field has been unchanged.
pub(crate) type FieldVersions = [Revision; 2];

impl RecentEdits {
    pub fn new(window_entry_count: usize) -> Self {
        Self { segments: Default::default(), max_segment_bytes: SEGMENT_BYTES_PER_ENTRY * window_entry_count }
    }

    #[inline]
    pub fn record_edit(&mut self, revision: Revision, replaced_terms: PartialTerms, versions: FieldVersions) {
        let [current, previous] = &mut self.segments;
        if current.bytes.len() + size_of_val(&current.edits[..]) > self.max_segment_bytes {
            std::mem::swap(current, previous);
            current.edits.clear();
            current.bytes.clear();
        }
        let mut store_field = |value: Option<&[u8]>, version| {
            let Some(value) = value else { return Field::Unchanged(version) };
            let start = current.bytes.len() as u32;
            current.bytes.extend_from_slice(value);
            Field::Replaced(start..current.bytes.len() as u32)
        };
        let fields = [
            store_field(replaced_terms.identity, versions[0]),
            store_field(replaced_terms.wants, versions[1]),
        ];
        current.edits.push((revision, fields));
    }

    /// Returns a version since which the field has been unchanged, and its value if that version follows `validated_version`.
    fn find_field(
        &self,
        field_index: usize,
        mut version: Revision,
        validated_version: Revision,
    ) -> Result<(Revision, Option<&[u8]>), Evicted> {
        while version > validated_version {
            let found = self.segments.iter().find_map(|Segment { edits, bytes }| {
                let index = edits.binary_search_by_key(&version, |edit| edit.0).ok()?;
                Some((&edits[index].1[field_index], bytes))
            });
            match found.ok_or(Evicted)? {
                (Field::Replaced(range), bytes) => {
                    return Ok((version, Some(&bytes[range.start as usize..range.end as usize])));
                }
                (&Field::Unchanged(earlier_version), _) => version = earlier_version,
            }
        }
        Ok((version, None))
    }

    /// The newest value of each field that an edit has replaced after `validated_version`, up to `terms_version`.
    pub fn find_terms(
        &self,
        terms_version: Revision,
        validated_version: Revision,
    ) -> Result<(PartialTerms<'_>, FieldVersions), Evicted> {
        let (identity_version, identity) = self.find_field(0, terms_version, validated_version)?;
        let (wants_version, wants) = self.find_field(1, terms_version, validated_version)?;
        Ok((PartialTerms { identity, wants }, [identity_version, wants_version]))
    }
}
