# Invalid JSON from `receipts` and `fills`

**Found by** a model that read the code. If `receipts --json` or `fills --json` failed after its first page, it printed an error object inside its unfinished array.

**Cause.** These commands print their one object in pieces, and the error handler knew nothing of that.

**Fix.** The command ends its own object with `last_revision`, `error` and `message`, so a script can use the entries and continue. It has no cost.

**Test:** `fills_prints_one_json_object_if_it_fails_after_its_first_page`.
