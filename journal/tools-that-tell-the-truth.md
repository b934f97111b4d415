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
| Count each span's sends, and compare with its children. | A call on a failed promise, a cancelled timer and a call to a client never get a span, so such traces would wait for ever. Not built. |
| Record a span when a result settles. | Every promise's row would carry a trace, and untraced calls would pay. Not built. |
| Each span names up to 16 of its promises and steps, and the console asks their kernel. | Chosen. An untraced turn pays one test for null. |

That misses a call whose result nobody holds. So for a trace that is drawn, every kernel's queues are then searched, as `why` does. The list of traces is polled, and would read a whole backlog each time, so it reads only each kernel's first 256 calls. If there are more, its times say "at least".

## What is not looked for

Neither was built.

| What | What it would take |
|---|---|
| A dead link on which nothing waits, among [over 12 nodes](bugs/status-misses-a-dead-link.md) | A connection between every two leaders' nodes: about 180,000 for 600 nodes, most of which never talk. |
| The kernel where a backlog waits | Its sender hears only of deliveries, so the console would search every kernel's queues at each poll. Its column says "First hop". |

## A class that stayed broken

The JDK reads its time zones from a file, once. If sockets had taken every handle just then, the class failed until the process ended.
Ending the node, as after a stack overflow in an initializer, was considered. But the JVM keeps only the outermost exception's text, and the first
turn would still fail. So a node reads those files when it starts.

## The span exporter

Reading a collector's `partial_success` needed a decoder beside the hand-written encoder. Both are now OpenTelemetry's generated classes.

## An unsteady test

`CleanStopTest` failed once on a busy machine, when Netty warned of a task left in a closed loop. By Netty's source, a thread can find the loop open,
lose its processor, and add the task after the last round. The loop now waits for such threads. The failure was not reproduced, so that cause is inferred.
