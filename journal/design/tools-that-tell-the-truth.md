# Tools that tell the truth

Trials of the console and the commands on real nodes found figures that looked complete and were not. Each came of answering a question
from data that had been gathered for another.

| Seen | Cause | Now |
|---|---|---|
| The vat with the most calls was not in the ranking by calls. | Kernels reported their first five by time. | They report the first five by each measure. |
| A vat was 917 calls behind, under a green header. | Only connections' backlogs were reported, and its client had gone. | Kernels report their longest inboxes, from the set of vats with work that flow control already keeps. |
| A trace that waited had a total and a ratio. | A span exists only for what has run. | See below. |
| A trace of two requests had two totals. | The headline timed only the request that ended last. | It gives the whole, and then that request. |
| A node that was cut off showed zeros. | Each panel added up the kernels that answered. | One function heads every panel with what is missing. |
| `status` was healthy with two expired certificates, and a restart then stopped the cluster. | Open connections outlive a certificate. | Nodes report the time left, by their own clocks. |
| "Retried 1", though another operator had dismissed it. | Whatever had vanished counted as done, to allow for a lost answer. | A decision has a random number, and a kernel saves its last 256 counts. |
| A move changed the count of parked turns. | Kernels are read at different moments. | While any moves a vat, `status` counts by id. The console says "roughly". |

## Knowing that a trace waits

| Option | Verdict |
|---|---|
| Count each span's sends, and compare with its children. | A call on a failed promise, a cancelled timer and a call to a client never get a span, so such traces would wait for ever. An attempt that is undone has a span too, and would hide a sibling that is still under way. Not built. |
| Search the queues twice. | A call that is forwarded during each search is missed by both. Not built. |
| Record a span when a result settles. | Every promise's row would carry a trace, and untraced calls would pay. Not built. |
| Each span names up to 16 of its promises and steps, and the console asks their kernel. | Chosen. An untraced turn pays one test for null. |

That misses a call whose result nobody holds. So for a trace that is drawn, every kernel's queues are then searched, as `why` does. The list of traces is polled, and would read a whole backlog each time, so it reads only each kernel's first 256 calls.

Those searches show that a trace waits, but cannot show that it has finished: a call can move from a kernel that has yet to be read to one that has been.
So kernels also count traced calls, as each is sent, and as it is delivered, rejected or answered by a client. A saved step counts as a call too. They count when that takes effect, and not for attempts.
A call counts as the random id of the span that sent it. A plain count could be zero by mistake, if a call's turn was not read but its child's was.
Each loop keeps one sum for each open trace, and gives it with its spans. The console calls a trace finished only if the sums cancel.
A count that is lost, as when a deposed leader's batch commits later, leaves the sum open, and the time then says "at least".
The list used to say that whenever a kernel had over 256 frames at rest, as a few busy clients could cause. It now goes by the sums alone.

## Where a backlog waits

A sender hears only of deliveries, so it knows only its backlog's first hop. But each call carries the connection that it counts against.
`status` and the console now read the first 64 calls of each kind of queue in each kernel, and name the places in which they saw that connection's.

| Option | Verdict |
|---|---|
| Tell the sender of each forwarding. | That is a new frame on the path of every forwarded call. Not built. |
| Read every queue. | It would read 64 MiB or more from an overloaded kernel at each poll. Not built. |
| Read the start of each kind of queue. | Chosen. One backlog can hide another in the same kernel, so the column says "Calls seen in". |

The sums and the sender are additions to operators' replies, which 0.5.0 skips. No row or frame changed.

## Changed tests

| Was | Is |
|---|---|
| `MisleadingReportsTest.aBacklogNamesTheKernelWhereItsCallsWait` asked the sender's kernel. | The same backlog must be found in the same kernel, by the search that the reports use. |
| `MisleadingReportsTest.theListCallsATraceFinishedOnlyIfItHasSeenEveryQueue` (since renamed or removed), which passed | `TraceDeliveriesTest.aCallBehindABacklog*`: the same backlog hides no call, and no longer casts doubt on a finished trace. |
| `StalledLinkTest.anIdleDeadLinkIsNamedAmongOverTwelveLeaders` asked plain `status`. | The same link must be named with [`--links`](../bugs/status-misses-a-dead-link.md). Without it, `status` must say that it tried none. |

## A class that stayed broken

The JDK reads its time zones from a file, once. If sockets had taken every handle just then, the class failed until the process ended.
Ending the node, as after a stack overflow in an initializer, was considered. But the JVM keeps only the outermost exception's text, and the first
turn would still fail. So a node reads those files when it starts.

## The span exporter

Reading a collector's `partial_success` needed a decoder beside the hand-written encoder. Both are now OpenTelemetry's generated classes.

## An unsteady test

`CleanStopTest` failed once on a busy machine, when Netty warned of a task left in a closed loop. By Netty's source, a thread can find the loop open,
lose its processor, and add the task after the last round. The loop now waits for such threads. The failure was not reproduced, so that cause is inferred.

## Second reading of links, traces and backlogs

This independent reading, by a model, found no fault. It ran no node of 0.5.0. Both additions to replies are last components that are optional, and an untraced call pays only a test for null at each count.
The changed tests of traces and backlogs are as strict: each asks the same question of the mechanism that now answers it.
