# The console after a sign-out

**Found by** the clients tester (a model). After a sign-out, the Back button showed an earlier page of the console with a member's offers and fills.

**Cause.** The browser restored that page from its back/forward cache, and the page ignored a 401 when no token was saved.

**Fix.** A restored page clears and reloads itself. The cost is that going back to the console loses its last lookup.

**Test:** `earlier_page_of_the_history_asks_for_a_token_after_a_sign_out`.
