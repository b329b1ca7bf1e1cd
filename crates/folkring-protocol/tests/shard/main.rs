//! Shard replicas against a scripted log, compared with a model that keeps everything.

mod archive;
mod background;
mod cluster;
mod copies;
mod expiry;
mod generator;
mod id_probe;
mod movement;
mod recovery;
mod restored_horizon;
mod retention;
mod scrub;
mod time_floors;
mod unstable_slices;
mod verification;
mod write_volume;
