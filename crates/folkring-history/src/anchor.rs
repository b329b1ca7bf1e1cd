//! Tells the archive from another directory at its location, such as the mount point of an unmounted file system.
//!
//! Writes to such a directory succeed and can be read back. So a write counts only if an anchor, an object that the
//! archive is known to have, is readable both before and after it.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use folkring_storage::ObjectStore;

/// Fails with `NotFound` if the location responds, but lacks the anchor.
pub fn check_anchor(store: &dyn ObjectStore, anchor_name: &str) -> io::Result<()> {
    store.read_range(anchor_name, 0..1).map(drop).map_err(|error| match error.kind() {
        kind @ io::ErrorKind::NotFound => io::Error::new(
            kind,
            format!("the archive's object {anchor_name} is missing; is its file system mounted? {error}"),
        ),
        _ => error,
    })
}

#[derive(Debug)]
pub struct AnchoredStore {
    store: Arc<dyn ObjectStore>,
    anchor_name: OnceLock<String>,
}

impl AnchoredStore {
    /// Without `anchor_name`, the first written object becomes the anchor, so that all are in one directory.
    pub fn new(store: Arc<dyn ObjectStore>, anchor_name: Option<String>) -> Self {
        Self { store, anchor_name: anchor_name.map(OnceLock::from).unwrap_or_default() }
    }
}

impl ObjectStore for AnchoredStore {
    fn write_object(&self, name: &str, contents: Bytes) -> io::Result<()> {
        if let Some(anchor_name) = self.anchor_name.get() {
            check_anchor(&*self.store, anchor_name)?;
        }
        self.store.write_object(name, contents)?;
        check_anchor(&*self.store, self.anchor_name.get_or_init(|| name.to_owned()))
    }

    fn read_range(&self, name: &str, offsets: Range<u64>) -> io::Result<Bytes> {
        self.store.read_range(name, offsets)
    }

    fn count_bytes(&self, directory: &str) -> io::Result<u64> {
        self.store.count_bytes(directory)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use folkring_storage::MemoryObjectStore;

    use super::*;

    /// Sends the requests whose indexes are in `outage` to `mount_point`.
    #[derive(Debug, Default)]
    struct UnmountedStore {
        archive: MemoryObjectStore,
        mount_point: MemoryObjectStore,
        outage: Range<usize>,
        request_count: AtomicUsize,
    }

    impl UnmountedStore {
        fn select_store(&self) -> &MemoryObjectStore {
            let is_unmounted = self.outage.contains(&self.request_count.fetch_add(1, Relaxed));
            if is_unmounted { &self.mount_point } else { &self.archive }
        }
    }

    impl ObjectStore for UnmountedStore {
        fn write_object(&self, name: &str, contents: Bytes) -> io::Result<()> {
            self.select_store().write_object(name, contents)
        }

        fn read_range(&self, name: &str, offsets: Range<u64>) -> io::Result<Bytes> {
            self.select_store().read_range(name, offsets)
        }

        fn count_bytes(&self, directory: &str) -> io::Result<u64> {
            self.select_store().count_bytes(directory)
        }
    }

    #[test]
    fn verified_write_succeeds_only_in_the_archive_whenever_an_outage_begins_and_ends() {
        for outage in (0..=4).flat_map(|start| (start..=4).map(move |end| start..end)) {
            let store = Arc::new(UnmountedStore { outage: outage.clone(), ..Default::default() });
            store.archive.write_object("anchor", "1".into()).unwrap();
            let anchored_store = AnchoredStore::new(store.clone(), Some("anchor".into()));
            let result = folkring_storage::write_verified_object(&anchored_store, "part", "2".into());
            assert_eq!(result.is_ok(), outage.is_empty(), "{outage:?}");
            assert_eq!(
                store.mount_point.objects.lock().len(),
                usize::from(outage.start == 1 && outage.end > 1)
            );
        }
    }
}
