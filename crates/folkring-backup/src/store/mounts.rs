//! Tells a mounted file system from the directory that it covers.

use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

/// Counts the mount points on the path to `directory`, which is 0 if it does not exist. A mount over any part of that path
/// increases the count.
pub(super) fn count_mount_points(directory: &Path) -> usize {
    let Ok(path) = directory.canonicalize() else { return 0 };
    // Linux before 5.8 has no mount id, and the device alone misses a bind mount within one file system.
    let read_mount = |path: &Path| {
        let status = statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok()?;
        Some((status.stx_mnt_id, status.stx_dev_major, status.stx_dev_minor))
    };
    let mut mounts = Vec::from_iter(path.ancestors().filter_map(read_mount));
    mounts.dedup();
    mounts.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_each_mount_on_a_path_once() {
        let counts =
            ["/", "/proc", "/proc/self/fd", "/proc/absent"].map(|path| count_mount_points(path.as_ref()));
        assert_eq!(counts, [1, 2, 2, 0]);
    }
}
