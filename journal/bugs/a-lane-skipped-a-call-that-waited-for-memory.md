# A lane skipped a call that had waited for memory

Found by: a model that read the code. The test has the gate refuse the memory.

**How it showed.** A lane's call to its queue waited at the gate. The service moved, and its last kernel was lost with that call. The next call on the same reference was then made without it.

**Cause.** A lane [takes a receipt](a-lane-renewed-past-its-lost-calls.md) only if its queue is not at hand. But a call whose promises lead to thousands of references can wait in its own kernel too.

**Fix.** A call with any reference takes a receipt. One with none never waits for memory.

**Cost.** Such a call takes one more turn in its service.

**Test.** `LaneAtTheGateTest`.
