//! Measures recording and checking on a synthetic history with the request counts of the headline workload.
//!
//! Usage: `cargo run --release -p folkring-checker --example throughput -- SCALE`

#[allow(dead_code, reason = "the tests use the other methods")]
#[path = "../tests/histories/builder.rs"]
mod builder;

use std::time::{Duration, Instant};

use builder::{HistoryBuilder, create_terms};
use folkring_checker::event::{Edit, Header, Operation, Outcome, Read, Terms, VersionCheck};
use folkring_checker::{HistoryWriter, check_files};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let scale: f64 = std::env::args().nth(1).map_or(Ok(0.1), |argument| argument.parse())?;
    let offer_count = (6e6 * scale) as u64;
    let file = tempfile::NamedTempFile::new()?;
    let mut writer = HistoryWriter::create(file.path(), &Header::default())?;
    let mut builder = HistoryBuilder::default();
    let mut recording_time = Duration::ZERO;
    for index in 0..3 * offer_count {
        // A large prime stride spreads the requests evenly over the book, so that no offer is exhausted.
        let offer_id = index * 2_654_435_761 % (offer_count - 7) + 1;
        let create_proposal = || builder.create_loop(offer_id, &[1; 6], VersionCheck::Exact);
        let edit = Edit { offer_id, member_id: offer_id, quantity: Some(50), ..Edit::default() };
        let terms = Terms { quantity: 50, ..create_terms(index + 1) };
        match index % 85 {
            _ if index < offer_count => builder.commit_operation(Operation::Post(terms)),
            0..25 => builder.commit_operation(Operation::Edit(edit)),
            25..31 => builder.commit_operation(create_proposal()),
            _ => builder.record_attempt(create_proposal(), Outcome::Rejected),
        };
        if builder.events.len() >= 100 || index + 1 == 3 * offer_count {
            let start = Instant::now();
            builder.events.iter().for_each(|event| writer.record_event(event));
            recording_time += start.elapsed();
            builder.events.clear();
        }
    }
    let snapshot = builder.record_snapshot();
    for offers in std::mem::take(&mut snapshot.offers).chunks(10_000) {
        writer.record_read(&Read { offers: offers.to_vec(), ..snapshot.clone() });
    }
    writer.flush()?;
    drop(builder);

    let start = Instant::now();
    println!("{}", check_files(&[file.path().to_owned()])?);
    println!("checking: {:.2?}; recording: {recording_time:.2?}", start.elapsed());
    println!("file: {} MB", file.as_file().metadata()?.len() / 1_000_000);
    Ok(())
}
