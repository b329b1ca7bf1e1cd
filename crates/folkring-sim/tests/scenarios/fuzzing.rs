//! Seeded mutation fuzzing of the decoders, with the messages and files of a running cluster as the corpus.
//! `FOLKRING_FUZZ_FACTOR` multiplies the number of inputs.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use folkring_sim::{MILLISECOND, MessageFate, SimulationConfig};
use folkring_storage::FileSystem;
use folkring_wire::Message;
use folkring_wire::codec::encode_value;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::fixture::{Fixture, read_file};

fn scale_input_count(input_count: u64) -> u64 {
    input_count * std::env::var("FOLKRING_FUZZ_FACTOR").map_or(1, |factor| factor.parse().unwrap())
}

fn mutate_bytes(random: &mut ChaCha8Rng, bytes: &mut Vec<u8>) {
    for _ in 0..random.random_range(1..=3) {
        // Headers are near the start.
        let max_start = bytes.len() >> random.random_range(0..6);
        let start = random.random_range(0..=max_start);
        let range = start..bytes.len().min(start + (1 << random.random_range(0..12)));
        match random.random_range(0..6) {
            0 => bytes[range].fill(0),
            1 => bytes[range].fill(u8::MAX),
            2 => bytes[range].fill_with(|| random.random()),
            3 => bytes.truncate(start),
            4 => drop(bytes.drain(range)),
            _ => drop(bytes.splice(start..start, bytes[range].to_vec())),
        }
    }
}

fn start_cluster(seed: u64) -> Fixture {
    let mut config = SimulationConfig::new(seed, 3, 1);
    config.shrink_retention();
    Fixture::new(config)
}

#[test]
fn mutated_message_is_an_error_or_survives_a_round_trip() {
    let (mut fixture, corpus) = (start_cluster(0), Rc::new(RefCell::new(BTreeMap::new())));
    let recorded = corpus.clone();
    fixture.cluster.network.set_filter(move |envelope| {
        let bytes = encode_value(&envelope.message);
        // The first byte is the variant.
        recorded.borrow_mut().insert((bytes[0], bytes.len().ilog2()), bytes);
        MessageFate::Deliver
    });
    for node_id in [fixture.list_sequencers()[0], fixture.get_replicas()[0]] {
        fixture.run_workload(150, 20 * MILLISECOND);
        fixture.cycle_power([node_id]);
        fixture.cluster.get_damaged_disk(node_id).wipe_disk();
        fixture.wait_until_healthy();
    }
    let (random, mut outcome_counts) = (&mut ChaCha8Rng::seed_from_u64(0), [0; 2]);
    for original in corpus.borrow().values() {
        for _ in 0..scale_input_count(500) {
            let mut bytes = original.clone();
            mutate_bytes(random, &mut bytes);
            let reencode =
                |bytes: &[u8]| postcard::from_bytes::<Message>(bytes).map(|message| encode_value(&message));
            let result =
                reencode(&bytes).map(|encoded| assert_eq!(reencode(&encoded).unwrap().len(), encoded.len()));
            outcome_counts[usize::from(result.is_ok())] += 1;
        }
    }
    assert!(outcome_counts.iter().all(|&count| count > 1_000), "{outcome_counts:?}");
}

#[test]
fn node_with_a_mutated_log_checkpoint_or_history_file_recovers() {
    for seed in 0..scale_input_count(30) {
        println!("seed {seed}");
        let (mut fixture, random) = (start_cluster(seed), &mut ChaCha8Rng::seed_from_u64(seed));
        fixture.run_workload(100, 20 * MILLISECOND);
        for node_id in [fixture.list_sequencers()[seed as usize % 2], fixture.get_replicas()[0]] {
            fixture.cycle_power([node_id]);
            let disk = fixture.cluster.get_damaged_disk(node_id);
            let name = disk.list_files().unwrap().choose(random).unwrap().clone();
            let mut contents = read_file(disk, &name);
            mutate_bytes(random, &mut contents);
            disk.remove_file(&name).unwrap();
            if !contents.is_empty() {
                disk.create_file(&name).unwrap().write_at(0, &contents).unwrap();
            }
        }
        fixture.run_workload(20, 20 * MILLISECOND);
        fixture.recover_and_verify();
    }
}
