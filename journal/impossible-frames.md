# Stopping at an impossible frame

**Problem.** A call, count, watch or close that named nothing was counted and dropped, and a call was failed as `NOT_RUN`. Such a frame shows that some count is wrong, so an object
may have been collected while it was in use. The kernel went on committing with those books. The counter began again with each leader, so a random run missed any that came before a crash.

| Option | Verdict |
|---|---|
| Count it and go on | What 0.5.0 did. Nobody need look at the metric. |
| Refuse for good, as for lost history | That is saved in the rows, so a release that mends the bug could not start the kernel again. |
| **Throw before the seal** | Chosen. The node drops the uncommitted work and opens the kernel again, as for any bug. The sender keeps the frame, so nothing is lost. |

**Cost.** One such frame keeps its kernel down until an operator acts, though most of its vats may be sound. A kernel that has lost commits also stops if a reference from them reaches it by way of a third kernel.

`Census` keeps its field while nodes of 0.5.0 read that record. Each package of the kernel states its invariants in its `package-info.java`.

## Changed tests

`ConnectionsTest.aCallOnAnObjectThatItsHomeHasLost*` demands the stop, where it demanded `NoSuchTarget`. Tests no longer assert that the counter is zero, since the exception fails them at once.
The fuzzer of kernels' packets accepts the stop, as it does lost history. That of clients' packets does not.
