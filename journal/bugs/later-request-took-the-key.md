# A later request took the key

**Problem.** A `once` waits in the client for the promises from outside its block. A second one with the same key and another target was in no line with it. If that target was known first, the second ran,
and the first got `KeyReused`. Only one ran, and both callers were told the truth, but the manual says that the first request wins.

**Why it was missed.** `OnceTest` had this very case, and passed only because two lookups came back in the order sent. A change in when nodes start swapped them.

**Fix.** Requests with one key wait in one line in `Holdback`. The new test fixes the order of the lookups.

**Later.** [`once` now waits in its caller](../design/once-waits.md), which ended held requests and replaced their tests.
