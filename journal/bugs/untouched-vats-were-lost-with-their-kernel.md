# One lost commit cost all of a kernel's vats

**How it showed.** An `override` gave up a commit that another kernel had seen. The kernel stopped, and `abandon` gave up even the vats that the commit had never touched.

Found by: a review of the project's known faults.

**Cause.** No node can tell which vats ran in a lost commit, and an operator who knew had no way to say so.

**Fix.** From cluster version 5, `abandon --rescue` [moves the vats that it is given](../rescuing-vats.md) to survivors.

**Still open.** The kernel stops until then, and the vats that are not named, or cannot be rescued, are lost.

**Tests.** `RescueTest`. `LostCommitsTest.anUntouchedVat*` demands it with no operator, and is expected to fail.
