# A cycle through over 256 tail calls waited for ever, and a long stream was dropped in one step

**The cycle.** After 256 tail calls a place stops forwarding, and waits for the final value. If the last call returned the first result, or called it, the place's own watcher came back to it and waited there.
The place now breaks with `Cycle` when that happens, or rejects the call. A cycle through two such places is left to the [search for deadlocks](../design/cycles.md#promises-that-wait-for-each-other-through-steps).

**The stream.** A settled promise's value can hold the next promise. Dropping the head retired them all in one step, with every row in memory until the commit, and each new leader would have tried again.
A step now retires 4,096 such entries, and leaves the next in the kernel's own queue of lingering entries.

**Cost.** None that is stored.

**Test.** `LongLoopsTest`.

Found by: a model that reviewed cedfcb98's code and the faults that its documents admitted.
