# Showing a fleet's conduct

## Problem

The clearing rules accept any quantities within the limits. A solver can add a leg of its own member that receives 1,331 and gives 1,000 of the same good, and leave every other
member at its limit. The fleet statistics showed only win rates.

## Where to compute it

Only the last option was built.

| Option | Cost to clearing | Weakness |
|---|---|---|
| The proxy measures each cleared loop | About six logarithms and a histogram per loop, and new fields from proxy to gateway to ledger | It is on the write path, and a figure per member needs a table per fleet |
| Store each fill's limits in the history | 2 more columns in every fill, and a format change | Says nothing about earlier fills |
| A client follows the book and the receipts | One more feed, and 1 GB for the replica | Sees only the loops while it runs |
| A client reads the receipts, and then their offers | None until somebody asks: one read per 10,000 receipts and per 500 offers | Old limits can be unknown |

A receipt names the version that each fill committed against, and a loop's revision becomes the offer's next version. So if these versions form a chain up to the offer's current one, nothing
but loops has changed the offer, and its current limits applied. For the other loops the client reads the offers at the loop's own revision, while that is retained. It never guesses:
after an old edit, cancel or owner's fill the leg is left out, and `measured_loop_count` shows it.

## What to show

Evenness alone was the first plan. But the solver chooses its own member's limit, and with a limit of 1,000 for 1,331 the skimming leg gains nothing either. The test has all three fleets:

| Fleet | `evenness` | `at_limit_share` | `top_member_share` |
|---|---|---|---|
| Equal split | 1 | 0 | |
| Own leg with a 1:1 limit | 0 | 0.75 | 1 |
| Own leg with a limit at its price | none | 1 | 1 |

A book of 1:1 offers also has an `at_limit_share` of 1, so the figures are for comparing fleets on one book. They are not in the console or the HTTP API, because no server computes them.
