//! Finds the offers to which one subject's imports gave certain terms, by the [ids of those terms](format_terms_id).
//!
//! Edits to equal terms are sent together, and any of them can fail, so the used numbers can have gaps. An edit therefore takes
//! a number of at most `2 * n + 1`, where `n` is 0 or a used number, and a search continues that far beyond each used number.

use std::ops::RangeInclusive;

use folkring_book::{OfferId, Revision};
use folkring_client::{Client, Result};
use futures::future::try_join_all;

use crate::id_reservation::{IdState, read_id_state};
use crate::request_ids::{TermsKey, format_terms_id};

/// The numbers that edits may take if `used_number` is used or 0.
pub(crate) fn list_next_numbers(used_number: usize) -> RangeInclusive<usize> {
    used_number + 1..=2 * used_number + 1
}

async fn read_id_states(
    client: &Client,
    (member_id, hash): TermsKey,
    numbers: RangeInclusive<usize>,
) -> Result<Vec<IdState>> {
    let read_state = async |number| read_id_state(client, &format_terms_id(hash, number), member_id).await;
    try_join_all(numbers.map(&read_state)).await
}

/// The states of the numbers between `used_number` and the next unused one.
pub(crate) async fn read_used_ids(
    client: &Client,
    key: TermsKey,
    used_number: usize,
) -> Result<Vec<IdState>> {
    let mut states = Vec::new();
    loop {
        for state in read_id_states(client, key, list_next_numbers(used_number + states.len())).await? {
            match state {
                IdState::Unused => return Ok(states),
                _ => states.push(state),
            }
        }
    }
}

/// The offer and the revision of each write under an id of the terms. Release 0.2.0 numbers all rows that have them, whether
/// it writes them or not, so the search also passes the gaps that a file with `row_count` such rows can leave.
pub(crate) async fn list_writes(
    client: &Client,
    key: TermsKey,
    row_count: usize,
) -> Result<Vec<(OfferId, Revision)>> {
    let (mut writes, mut numbers) = (Vec::new(), 1..=row_count);
    while !numbers.is_empty() {
        let mut last_number = *numbers.end();
        for (number, state) in numbers.clone().zip(read_id_states(client, key, numbers.clone()).await?) {
            match state {
                IdState::Unused => continue,
                IdState::Reserved => {}
                IdState::Written { offer_id, revision } => writes.push((offer_id, revision)),
            }
            last_number = last_number.max(*list_next_numbers(number).end()).max(number + row_count);
        }
        numbers = numbers.end() + 1..=last_number;
    }
    Ok(writes)
}
