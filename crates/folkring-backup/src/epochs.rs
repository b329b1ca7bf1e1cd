//! Gives each restore of an archive an epoch of its own; see [`folkring_book::epoch`].
//!
//! A restore reserves its epoch number by creating `restores/NUMBER.json`, which fails if that object exists. A restored
//! cluster has another archive, whose restores do not see those records. So the numbers are divided into generations:
//! the restores of an original cluster take 1 to 32, the restores of those clusters 33 to 60, and so on. Among the
//! archives of one cluster, the [record on this host](crate::local_epochs) decides which free number comes first.
//! That record also keeps a restore of an earlier generation's archive from returning to lower numbers.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use folkring_book::Revision;
use folkring_book::epoch::{MAX_EPOCH_NUMBER, build_restore_epoch, get_epoch_number};

use crate::local_epochs::{LocalEpochs, find_record_path, link_record};
use crate::{Archive, Catalog};

const RECORD_PREFIX: &str = "restores";

/// Each generation has the remaining numbers divided by this, which permits a chain of 31 restores.
const GENERATION_DIVISOR: u32 = 8;
/// The inverse of the golden ratio, whose multiples have evenly distributed fractions.
const START_STEP: f64 = 0.618;

/// The automatic numbers for restores of a cluster in epoch `parent_number`, in the order of their use. The clusters of
/// one generation start as far apart as possible in the next one.
fn list_automatic_numbers(parent_number: u32) -> Vec<u32> {
    let get_next =
        |Range::<u32> { end, .. }| end..end + (MAX_EPOCH_NUMBER + 1 - end).div_ceil(GENERATION_DIVISOR);
    let mut generation: Range<u32> = 0..1;
    while generation.end <= parent_number {
        generation = get_next(generation);
    }
    let start_fraction = (f64::from(parent_number - generation.start) * START_STEP).fract();
    let mut numbers = Vec::from_iter(get_next(generation));
    let start_index = (start_fraction * numbers.len() as f64) as usize;
    numbers.rotate_left(start_index);
    numbers
}

pub struct EpochReservation {
    pub epoch: u32,
    /// `None` if the archive is read-only.
    record_name: Option<String>,
    local_record_path: Option<PathBuf>,
}

impl EpochReservation {
    /// Reserves `requested_number`, or else the first free number, for a restore of `revision`. Only a requested number
    /// is used without a record.
    pub async fn create(
        archive: &Archive,
        catalog: &Catalog,
        revision: Revision,
        requested_number: Option<u32>,
    ) -> Result<Self> {
        let local_record_path = find_record_path(archive.get_cluster_id());
        Self::reserve_epoch(archive, catalog, revision, requested_number, local_record_path).await
    }

    async fn reserve_epoch(
        archive: &Archive,
        catalog: &Catalog,
        revision: Revision,
        requested_number: Option<u32>,
        local_record_path: Option<PathBuf>,
    ) -> Result<Self> {
        let newest_revision = catalog.get_newest_revision();
        let first_number = newest_revision.epoch() + 1;
        ensure!(
            first_number <= MAX_EPOCH_NUMBER,
            "revision {newest_revision} is in the last epoch, {MAX_EPOCH_NUMBER}"
        );
        let recorded_names = archive.list_names(RECORD_PREFIX).await?;
        // A missing or read-only home directory must not prevent a restore.
        let mut local_epochs = local_record_path.as_deref().and_then(|path| LocalEpochs::open(path).ok());
        let mut source_number = newest_revision.epoch();
        if let Some(epochs) = &mut local_epochs {
            source_number = source_number.max(epochs.max_source_number);
            epochs.max_source_number = source_number;
        }
        let mut numbers = list_automatic_numbers(source_number);
        if let Some(number) = requested_number {
            ensure!(
                (first_number..=MAX_EPOCH_NUMBER).contains(&number),
                "--epoch {number} is outside the range {first_number} to {MAX_EPOCH_NUMBER}"
            );
            numbers = vec![number];
        }
        if let Some(epochs) = &local_epochs {
            epochs.sort_by_last_use(&mut numbers);
        }
        let record = serde_json::json!({ "revision": revision }).to_string();
        for &number in numbers.iter().filter(|number| !recorded_names.contains(&format!("{number}.json"))) {
            let name = format!("{RECORD_PREFIX}/{number}.json");
            let record_name = match archive.create_object(&name, record.clone().into()).await {
                Ok(true) => Some(name),
                Ok(false) => continue,
                Err(_) if requested_number.is_some() => None,
                Err(error) => bail!(
                    "{error:#}; to restore from a read-only archive, pass --epoch with a number that no other restore \
                     of this cluster has used ({number} is the first that the archive does not record)"
                ),
            };
            let _ = local_epochs.map(|epochs| epochs.add_number(number));
            return Ok(Self {
                epoch: build_restore_epoch(number, rand::random()),
                record_name,
                local_record_path,
            });
        }
        match requested_number {
            Some(number) => bail!(
                "an earlier restore has used --epoch {number}, as {RECORD_PREFIX}/{number}.json records"
            ),
            None => bail!(
                "earlier restores have used all {} automatic epochs; delete the objects in {RECORD_PREFIX}/ of \
                 restores whose clusters never served a client",
                numbers.len()
            ),
        }
    }

    /// Lets the restores of the new cluster's archives on this host share the record of this one.
    pub fn record_cluster(&self, restored_cluster_id: &str) {
        if let Some(path) = &self.local_record_path {
            // As for the record itself, a failure must not prevent the restore.
            let _ = link_record(path, restored_cluster_id);
        }
    }

    /// Frees the number of a restore that created no cluster. If that fails, the number only stays unused.
    pub async fn cancel_reservation(self, archive: &Archive) {
        if let Some(name) = self.record_name {
            let _ = archive.delete_object(&name).await;
        }
        if let Some(path) = self.local_record_path {
            let _ = LocalEpochs::open(&path)
                .and_then(|epochs| epochs.remove_number(get_epoch_number(self.epoch)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn reserve_number(archive: &Archive, requested_number: Option<u32>) -> Result<u32, String> {
        let catalog = Catalog::read(archive).await.unwrap();
        let result =
            EpochReservation::reserve_epoch(archive, &catalog, Revision(0), requested_number, None).await;
        result.map(|reservation| get_epoch_number(reservation.epoch)).map_err(|error| error.to_string())
    }

    #[tokio::test]
    async fn concurrent_restores_get_different_numbers_of_one_generation() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open_for_cluster(directory.path().to_str().unwrap(), "cluster").await.unwrap();
        let mut numbers =
            futures::future::try_join_all((0..32).map(|_| reserve_number(&archive, None))).await.unwrap();
        numbers.sort_unstable();
        assert_eq!(numbers, Vec::from_iter(1..=32));
        for (requested_number, expected) in
            [(None, "used all 32"), (Some(3), "has used"), (Some(256), "outside the range")]
        {
            assert!(reserve_number(&archive, requested_number).await.unwrap_err().contains(expected));
        }
        assert_eq!(reserve_number(&archive, Some(129)).await, Ok(129));
    }

    #[test]
    fn restores_of_a_cluster_and_of_its_ancestors_have_no_common_number() {
        for select_number in [<[u32]>::first, <[u32]>::last] {
            let (mut numbers, mut all_numbers, mut chain_length) = (list_automatic_numbers(0), Vec::new(), 0);
            while let Some(&number) = select_number(&numbers) {
                all_numbers.extend(std::mem::replace(&mut numbers, list_automatic_numbers(number)));
                assert!(numbers.iter().all(|&child_number| child_number > number));
                chain_length += 1;
            }
            all_numbers.sort_unstable();
            assert_eq!((all_numbers, chain_length), (Vec::from_iter(1..=MAX_EPOCH_NUMBER), 31));
        }
    }

    #[test]
    fn first_ten_restores_of_two_restores_have_no_common_number() {
        let [first, second] = [1, 2].map(list_automatic_numbers);
        assert!(first[..10].iter().all(|number| !second[..10].contains(number)));
    }

    #[tokio::test]
    async fn archive_that_refuses_the_record_needs_a_requested_number() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open_for_cluster(directory.path().to_str().unwrap(), "cluster").await.unwrap();
        // Unlike a file mode, this also stops a privileged process.
        std::fs::write(directory.path().join(RECORD_PREFIX), "").unwrap();
        assert!(reserve_number(&archive, None).await.unwrap_err().contains("pass --epoch"));
        assert_eq!(reserve_number(&archive, Some(5)).await, Ok(5));
    }
}
