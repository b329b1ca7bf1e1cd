# A cancel-all closed an offer after its result

**Found by** the clients tester (a model). With two overlapping attempts and a concurrent post, an offer was open at the result's revision and closed later.

**Cause.** A middle part has no id, so it could commit after the last part of the other attempt.

**Fix.** A part that names an offer posted after the reservation is the last part. A late middle part thus names only closed offers. It costs no message.

**Test:** `overlapping_attempts_of_a_cancel_all_close_no_offer_after_its_result`.
