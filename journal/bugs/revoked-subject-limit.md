# The limit of 50,000 revoked subjects

**Found by** the review of the manual's promises (a model).

An entry for a token id is dropped when that token expires. An entry for a subject cannot be dropped safely: tokens are signed outside the cluster and last up to 1,000 years, so the cluster
never learns that a subject's last token has expired. The table must be bounded, because every map entry repeats it.

So the limit stays. The manual states it, and the leader refuses a further subject at once and changes nothing. Only a subject's first revocation takes an entry, so reaching it needs 27 new subjects a
day for five years. No token is then beyond revocation: a known subject can be revoked again, any token by its id, and all tokens by a key rotation. A rotation does not empty the table, because the
sequencers do not know which keys the gateways trust. The error and the manual now name these alternatives.

**Test.** `full_subject_table_refuses_only_new_subjects_and_names_the_alternatives`
