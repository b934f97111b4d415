# Metrics, spans and the console

## Spans from a kernel with no clock

A span needs a time and a random id, and the kernel may have neither. It must also not be seen before its turn commits, or a
failover would show turns that never happened.

Putting finished spans among `seal`'s outputs would have kept the second rule for free. But a turn's calls need its id while it
runs, and its start needs the clock. So the kernel calls an `Observer` before and after each turn, and takes from it the context to
pass on. The node's `Recorder` keeps a batch's counts and spans until the commit. An untraced turn pays two calls and an increment.
Counters belong to the loop, so they do not go back when leadership moves.

Contexts were inherited without end, so one sampled call that started a timer would have been traced for ever. They now carry a depth.

## Finding the path took three tries

The floor is the sum of one-way delays along the critical path, so the console must know what each turn waited for.

1. **Parents, and a guess by time for continuations.** Right for a chain sent as one frame. In the browser test, ten pipelined calls
   from JavaScript got a floor of 40.5 ms where 400 was the least possible: each call is a request of its own, and so a child of that
   request, not of the hop before.
2. **Match a call's `via` with an earlier call's result place.** Still 40.5 ms. A forwarded call gets a hidden place at each hop, and
   `via` leaves those out.
3. **Match it with the watcher's ticket.** That is the caller's own name for the result, and it travels through forwarders, chains
   and tail calls. The floor became 407 ms, against 453 measured. A continuation's promises match in the same way, so the guess went.

A promise that a resolver decides has no such link. The path then falls back on the parent, and the floor comes out too low.

Heartbeats cannot give the delays, since they run only within a replica group. The two nodes time three echoes when a trace is opened,
and keep the quickest.

## No libraries

The counts already live on their loops, and are in the report that `status` gathers. A metrics registry would be a second copy, and an
SDK would be loaded by every node. The text format and the one OTLP message take under a hundred lines each. Tests check them with
`promtool` and with OpenTelemetry's generated classes. Neither library was measured.

The page is plain modules with no build step. It makes elements only from text, and its policy forbids writing markup. At 600 nodes
it draws a square for each and twenty rows, under 2,000 elements. A screenshot showed what the assertions had missed: the sign-in
form stayed on the page after signing in.

## What the real programs showed

The collector took every span as it was, and Prometheus every scrape. The fault was in the manual. Its alert for a kernel with no
leader was `max by (kernel) (vatline_replica_serving) == 0`. With a region's three nodes killed, it stayed silent: their series had ended, and nothing
was zero. The rule now compares the kernels seen in the last hour with those that serve, and fired for all three.

A screenshot of 600 nodes with one region gone had 402 troubles in a box of six lines, and the first 50 were all "does not answer". More than five of a
kind now share a line, in `status` too.

## Cost

The first attempt compared whole runs of `bench calls`, with and without counting: 25.5 µs a call against 27.8, in ranges of 19 to 30. The
build that did more came out ahead, so that was only noise. Three more rounds on quieter cores did no better.

The cost is too small to find as a difference between saturated runs, since the limit on spans holds it to about 1.5% of a core. Two other ways worked. A
profile gives counting's share directly: 4 of 1,461 samples, and 9 and 5 with one call in a thousand and every call traced. And a light fixed load, all of it
traced and then none, in one process, makes the spans a fifth of the work: 84, 75, 89, 133 and 60 µs a call against 70, 62, 51, 91 and 48.

## Measured on real nodes

Measured on four cores of a 32-core AMD EPYC whose other cores were busy.

| | Processor time | Method |
|---|---|---|
| Counting, for the metrics | About 0.3% of a node's | Its share of 1,461 flight recorder samples in `bench calls --from client` |
| A span, recorded and exported | 7 µs at the median, from 6 to 21 | One node takes 900 calls a second from JavaScript, traced and not by turns, five times each. A call is two spans. |
| A scrape | 3 to 6 ms | Four a second, of a node that is otherwise idle |

So at the limit of 2,000 spans a second, tracing takes about 1.5% of a core for each loop. Past it, calls only carry their context.
That is less than the difference between runs of `./vatline bench calls --from client --kernels 2 --seconds 5 --warm-up 9`, which has no
collector:

| `--trace-one-in` | µs a call, in three alternating rounds |
|---|---|
| None | 15.7, 17.1, 12.8 |
| 1000 | 15.0, 16.5, 12.5 |
| 1 | 14.6, 17.2, 14.5 |

With made-up reports of 600 nodes, a refresh of the console is about 370 KB. Chromium on two cores sorts its table in 13 to 22 ms, or in 180 to
230 ms when all 600 rows are shown.

Both exports were tried against the real programs: Prometheus 2.42, with the alerts, and the OpenTelemetry Collector's OTLP receiver
0.144 (in `otel-tui`), with a bearer token.

## What the console got wrong in an outage

An operator's jobs were tried in a real browser, and the page failed half of them.

| Seen | Cause | Now |
|---|---|---|
| Commits of 68, 82 and 122 ms all showed as 96 and 127 | Buckets that doubled | Buckets of 8%, shown by their middle. Only those in use are sent, which keeps 600 nodes under 400 kB. Prometheus gets the old 16 |
| The header stayed green when its node hung | A refresh may rightly take 30 s | A probe of `/healthz` each second |
| A trace with a node down looked whole | A missing end leaves no orphan | It names every node that is silent or younger than the trace. That can name too many |
| No way to find a stuck promise | Diagnoses needed a client with a token | They also run inside a node, only when asked, and two at once at most |

## Each method's latency

Operators could see that commits were slow, but not which method was. Timing every turn needs two readings of the clock, decoding its name, and a record that lasts until its commit.
Plain sampling avoids that, but never sees a method that runs once an hour. So a kernel times its first 100 turns in each second, and a random one in 128 of the rest, which counts 128 times.
A turn that is not timed pays for one random number. In `MethodTimesTest`, under 1% of a million turns are timed, and each method's count is within 5%.

The time starts with the turn, since a call carries no time of arrival, and storing one would cost every call. A name gets a series only once it has succeeded, or a caller could use up the places with made-up ones.

## Thresholds and bounds

**Longest inboxes** shows the vats that are behind. The console and `status` both name one that has 100 messages or more, and would need five seconds for them.
They name a session or a service that has not answered a call for a minute, with the count and the oldest's age. If the cause is known, such as a named session with no client, they do so after five seconds, and `status` exits with 3.
They also name a certificate 30 days before it expires, and an authority 180. Once it has, `status` exits with 3.

A kernel times its first 100 turns in each second and one in 128 of the rest, so a busy one's figures for methods are estimates. Each thread names the first 100 methods that succeed, and adds up all others as `*`.

Each request and each committed turn is a span, named for its method. It has `vatline.vat` or `vatline.session`, `vatline.kind`, `vatline.kernel`, `vatline.ran_us` and, on
failure, `error.type`. Its service is `vatline`, with the cluster as namespace, the node as instance, and `cloud.region`. Arguments, failures' messages, `tracestate` and calls to clients' objects are not recorded.

Calls never wait for tracing. Spans past 2,000 a second on a loop are skipped. They are dropped once 8,192 wait for the collector, after five failed posts, or if the collector rejects them.
A collector can ask for a pause of up to a minute with `Retry-After`.
A trace ends at 1,000 turns deep. Each loop keeps its last 8,192 spans in memory for the console, which draws at most 1,000.
