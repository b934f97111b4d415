# `succeeded()` read the value, and could answer wrongly

**How it showed.** Two programs that worked on cedfcb98 broke. One counted the successes among 100 large results, and was parked for allocating too much. The other recorded deposits as failed, though they had run, once the payee's program returned a new constant that it never read.

Found by: an independent tester (a model), on real nodes.

**Cause.** [The fix for promises of the wrong type](wrong-type-parks-an-object.md) had made `succeeded()` and `failure()` decode the value.

**Fix.** That part is undone. Only `get()` reads the value, and it still fails the step without parking it. A check of small values alone was rejected, since the answer would depend on the size.

**Cost.** A step that asks `succeeded()` and then gets a value of the wrong type fails, where it took its branch for failures. A caller who can cause that could as well never resolve the promise.

**Test.** `WrongPromiseTest.aCallThatReturned*`. The memory case has no test of its own.
