# Fitting the heap

Held messages already went to disk, so memory looked bounded. But each bound was for one connection or one turn, and none was for
their number. `bench overload hog` was written to multiply them: 32 clients with the largest message each, 64 that stop reading, 200 that
flood, and four vats in each kernel with the largest turn, on heaps from 64 to 512 MiB.

## Limits

| Unbounded | Options | Chosen |
|---|---|---|
| 16 MiB values and 48 MiB turns on any heap | Refuse to start under 512 MiB a kernel; or derive them | Derived. A local cluster of sixty nodes needs small heaps. |
| Large packets being read, one for each connection | Count them once read; or admit them by their announced length | Admitted in turn. Once a packet is read, its memory is already spent. |
| 8 MiB of results for each client | A window by acknowledgments; or by what its socket has not taken | By the socket. A client may hold acknowledgments back on purpose, and would then have kept others waiting for memory that was free. |
| 12 MiB in flight on each link | Divide the window among links; or one budget | Two budgets: links that have timed out have their own, or a region that is cut off would use it all. |

The first formula was a 32nd of the heap for a value. With three replicas on 64 MiB, turns of three 2 MiB values still killed a node, so
32 MiB is now set aside first.

## A turn that fills the heap

[Isolation](isolation.md) had turned down a backstop, since a library might swallow the error and let a replica go on from half-changed
state. But a replica's state is touched only by its loop's tasks, and whatever those throw halts the process. The one place that catches
the error is the turn, which changes nothing until it has ended. So the JVM no longer exits by itself.

| Step | Result |
|---|---|
| Catch the error in the turn | The turn may be innocent, so it gets a second try, alone and after a collection. If the heap is still three quarters full then, the node is to blame and exits. |
| That, for a class-path turn that fills the heap gradually | Fine with one loop. With four, another thread got the error first, and the node died. |
| A thread that watches, and throws into a turn that has filled a third of the heap | It throws only in the program's own code, which could get an error from any allocation anyway. Waking it by a weak reference after each collection was sometimes too late, so it polls. |

The last is a race. A turn fills 5 GB a second, and an idle watcher looked every 50 ms. `bench overload hog poison` killed a node at once with 64 or 128 MiB,
in some runs with 512 MiB, and under ZGC. A deployed program counts its own memory: 48 such turns, eight at a time on 64 MiB, killed none.

| Step | Result |
|---|---|
| The [watchdog](isolation.md#the-watchdog) does the looking. A turn wakes it, and it looks every 2 ms for each 64 MiB | Not enough alone: a small heap is full before a third has outlived a collection. |
| Stop sooner when little is free | It held on four cores. But the heap may be full of garbage, and the turn innocent. |
| So throw an `OutOfMemoryError`, and let the turn have its second try | Two races for one turn. With 64 MiB on two cores, 11 runs of 20 died. |
| Hold the thread still, collect, and judge again | Kept. 3 runs of 16 failed there, and later 4 of 6. |
| Under ZGC, count the young pool | Its garbage hid the growth, and 5 runs of 12 died with 512 MiB on two cores. |
| There, suspect any turn that has allocated that much, until a collection clears it | 1 run of 12, or one turn in 230. |

Looking more often showed an old fault. A thread that had not run since it was stopped got a second error, which struck outside the turn and ended the node. It is now
spared until it has run again, and 398 turns with 512 MiB on two cores then killed none. A stopped class-path turn also left its loop interrupted.

Before that, three runs hung and one JVM crashed. None was caught in the act, so their cause is not known.

The race was later ended by [metering those turns too](errors-in-turns.md#class-path-programs).

A note on disk that names the running turn would be certain, but each replica would die once to write it. The JVM's allocation sampler runs on the turn's own thread, but
cannot throw into it.

## The formulas

A kernel's **share** is its node's heap, less 32 MiB, divided by [its kernels](../../docs/reference/configuration.md#the-cluster). Give every node the same heap, and about
512 MiB for each kernel: with less, the largest value shrinks.

| Heap, with one kernel | 64 MiB | 128 MiB | 256 MiB | 512 MiB or more |
|---|---|---|---|---|
| Largest value | 1 MiB | 2 MiB | 8 MiB | 16 MiB |

| What | Limit | Past it |
|---|---|---|
| A value | A 26th of the share, rounded down to a power of two | The turn or request fails with `TooLarge`. |
| One turn or request | Three such values | The same. |
| Different references that one turn or request saves | One for each 580 bytes of all the shares together: 400,000 with a heap of 256 MiB. One that is sent counts twice. New objects, and those already in the object's fields that stay there, do not count. | The same. |
| Copies of references that one turn or request sends | All the shares together. Each message counts 100 bytes for each reference in it or in its settled promises, 600 for an unresolved promise, and 1,000 for one that is new or whose answer will live in the sender's kernel: 5 million, 800,000 or 500,000 with a heap of 512 MiB. A promise that settled through more than 32 others adds about 12 bytes for each of those that is not known to have retired. | The same. The kernel then asks which have retired, so a second try may fit. |
| A feed's entry whose promises have settled to over 31 MiB | Its failures' texts can take an eighth of all the shares together, or 32 MiB if that is more. Past 25,000 promises that are replaced, it must fit in those shares, at 5,000 bytes for each of them, 1,200 for each reference and 8 for each byte of those texts. | `read` fails with `TooLarge` until the node has a larger heap. Nothing is lost. |
| One request from a client | Four such values, counting 8 bytes for each reference | It is not read, and the client ends with `ConnectionRefused`. |
| Unresolved promises that one turn's or request's steps await | They count with its copies, at 240 bytes for each pair of a step and a promise: 2 million with a heap of 512 MiB. | The turn or request fails with `TooLarge`. |
| Failed pipelines that a moving vat keeps for a retry, if their later calls mention promises | Half of all the shares, and at most 512 MiB. Each counts about 3,000 bytes, and four times its values of under 256 KiB: 80,000 small ones with a heap of 512 MiB. | The move fails with `MoveFailed`, and a drain waits. Retry or dismiss the failures. |
| Resolved promises with pipelined calls whose holders have yet to hear, in a kernel that a vat leaves | One for each 1,000 bytes of all the shares, and at most 500,000. Only a silent or slow kernel leaves so many. | A move waits for a minute, and fails with `MoveFailed`. |
| Cached rows of each table | `cached_rows`, or one for each 14,000 bytes of the share | The rest are on disk. |
| Clients of a node | `max_clients`, or one for each 48 KiB of its heap | They are refused, and try again. |
| Large packets that a loop is reading | A 64th of the heap and at most 16 MiB, and one packet more, for each of three kinds | Others wait in their sockets, in turn. One that stalls for 5 s while they wait is closed. |
| Results on their way to clients | A 16th of the share, and 1 MiB for one client | They wait on disk, in turn. Small ones still go. |
| Frames on their way to other kernels | A 16th of the share, and 6 MiB on one link | They wait on disk. A link may always use its [allowance](flow-control.md#grants-keep-a-backlog-with-its-senders). |

A turn can drop millions of references, and later steps release them. Each different reference that it sends or newly saves takes a few hundred bytes until its batch ends, so two turns near that limit at once can end a node.

One packet from a client may have 32,768 messages and 200,000 acts, or its connection is refused. The Java client stays below that.
