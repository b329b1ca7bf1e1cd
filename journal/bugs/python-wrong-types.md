# Python values that changed their meaning in JSON

**Found by** the clients tester (a model). `Edit(quantity=nan)` committed without a change, `expected_version=nan` disabled the version check, a want
without `good` was posted for good 0, and a `bytes` reference was stored as base64.

**Cause.** Only the native client checked the values, after they had been encoded as JSON. There NaN is null, and null or a missing field is the default.
Reads had the same fault: `list_member_offers(nan)` listed member 0.

**Fix.** msgspec checks each operation and each read against its declared types first. Numbers in strings stay valid, as in the API.

**Cost.** Two more passes of msgspec over each operation.

**Tests:** `test_value_that_json_would_change_is_an_error` and `test_read_with_a_missing_number_is_an_error`.
