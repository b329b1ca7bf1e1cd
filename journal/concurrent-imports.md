# Concurrent imports

This bug is open. It has been known since imports began to compare a file with the cluster, and was found by reading.

Two imports that both compare before either writes both post. With one subject and equal terms they use one request id, so the offer exists once. With
two subjects, or with other terms for one reference, it exists twice.

**No client alone can prevent it.** A post is unconditional, the only write that excludes another is one with the same id, and ids are scoped to the
subject. These designs were worked through, and none was built:

| Design | Problem |
|---|---|
| Compare again after posting, and cancel the later offer | A solver can fill both first, and a killed import leaves both. The cancelled offer then counts as closed with the row's terms, so the row can never be imported. |
| Post offers that cannot be filled, compare, and then edit them | It doubles the writes and shows false terms in the feed. A killed import leaves such offers. |
| An id from member, reference and a counter, in a scope that all subjects share | A write has one id, and the id from the terms is what keeps a row from being posted again after its offer was edited and closed. Each row would need a probe of that id, and one post for each earlier use of its reference. |
| A lock file | It covers one host, and a pause outlasts any lease in the cluster. |

**What would fix it** is a post with a second key, derived from the member, the reference and the newest offer that the import saw under it. The
proxies and the certifier would check it like a request id, and the shards would store it. That changes the API, the log and the history format.

**Tests:** `concurrent_imports_of_one_subject_post_an_offer_once`, and `known_issue_concurrent_imports_of_two_subjects_post_an_offer_twice`, which is
expected to fail.
