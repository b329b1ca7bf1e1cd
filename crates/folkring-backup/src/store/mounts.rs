//! Tells a mounted file system from the directory that it covers.

use std::path::Path;

/// Counts the mounts on the path to `directory`, which is 0 if it does not exist. The count includes covered mounts, so a
/// mount over any part of that path increases it, also over another mount.
pub(super) fn count_mount_points(directory: &Path) -> usize {
    let (Ok(path), Ok(mount_table)) = (directory.canonicalize(), std::fs::read("/proc/self/mountinfo"))
    else {
        return 0;
    };
    count_listed_mounts(&String::from_utf8_lossy(&mount_table), &path.to_string_lossy())
}

fn count_listed_mounts(mount_table: &str, path: &str) -> usize {
    // The kernel writes these characters as octal escapes.
    let escaped_path = ['\\', ' ', '\t', '\n'].into_iter().fold(path.to_owned(), |path, character| {
        path.replace(character, &format!("\\{:03o}", character as u8))
    });
    let mount_points = mount_table.lines().filter_map(|line| line.split(' ').nth(4));
    mount_points.filter(|mount_point| Path::new(&escaped_path).starts_with(mount_point)).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_each_mount_on_a_path_once() {
        let [root, top, nested, absent] =
            ["/", "/proc", "/proc/self/fd", "/proc/absent"].map(|path| count_mount_points(path.as_ref()));
        assert!(0 < root && root < top, "/ has {root} mounts and /proc has {top}");
        assert_eq!((nested, absent), (top, 0));
    }

    #[test]
    fn mount_over_a_mount_point_or_its_parent_increases_the_count() {
        let mut mount_table = String::new();
        let counts = ["/", r"/mnt/my\040disk", r"/mnt/my\040disk", "/mnt", "/mnt/my"].map(|mount_point| {
            mount_table += &format!("36 27 0:32 / {mount_point} rw - tmpfs tmpfs rw\n");
            count_listed_mounts(&mount_table, "/mnt/my disk/backups")
        });
        assert_eq!(counts, [1, 2, 3, 4, 4]);
    }
}
