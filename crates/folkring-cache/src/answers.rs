//! Answers the encoded checks that a proxy has sent to a partition.

use folkring_wire::codec::{append_value, decode_values};
use folkring_wire::reply_size::DEFAULT_WANT_LIMIT;
use folkring_wire::validation::{Answer, Check, ValidationPart};

use crate::{Cache, PREFETCH_GROUP_SIZE};

impl Cache {
    /// Returns an encoded `Option<Answer>` for each check, the number of checks, and the number of those with `None`.
    pub fn answer_part(&self, part: &ValidationPart) -> (Vec<u8>, u64, u64) {
        let mut answers = Vec::with_capacity(3 * part.checks.len());
        let (mut checks, mut group) =
            (decode_values::<Check>(&part.checks), Vec::with_capacity(PREFETCH_GROUP_SIZE));
        let mut want_limits = part.want_limits.iter().peekable();
        let (mut check_count, mut unknown_count) = (0, 0);
        loop {
            group.extend(checks.by_ref().take(PREFETCH_GROUP_SIZE));
            if group.is_empty() {
                return (answers, check_count as u64, unknown_count);
            }
            self.prefetch_offers(group.iter().filter_map(|check| match *check {
                Check::Leg { offer_id, .. } | Check::Offer(offer_id) => Some(offer_id),
                Check::Id(key) => {
                    self.prefetch_id(key);
                    None
                }
                _ => None,
            }));
            for check in group.drain(..) {
                let want_limit = want_limits.next_if(|&&(index, _)| index == check_count);
                let mut answer = self.answer_check(check);
                let want_count = answer.as_ref().map_or(0, Answer::count_wants);
                if want_count > want_limit.map_or(DEFAULT_WANT_LIMIT, |&(_, limit)| limit) {
                    answer = Some(Answer::TooManyWants { want_count: want_count as u16 });
                }
                append_value(&mut answers, &answer);
                unknown_count += u64::from(answer.is_none());
                check_count += 1;
            }
        }
    }
}
