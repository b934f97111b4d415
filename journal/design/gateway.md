# Cap'n Web on top of the Java client

**Problem.** The npm package `capnweb` must work unmodified, and it promises less than Vatline does. Its source shows four
traps. It delivers a call only once the promises in its arguments resolve, and lets later calls pass. When a result resolves to
its own object it calls that directly, ahead of calls still under way. It releases a result only when that is awaited or
disposed of. And it does not count the times that it is sent the same id.

**Shape.** A WebSocket is a session of the Java client's core, running on a web loop with the caller's own token. Rights, caps,
revocation and failover are therefore not written again. The core gained one class, `Relay`: untyped, never blocking, and with
counted references in place of the collector's.

## Results as arguments

Cap'n Web replaces a promise in an argument by its value. Vatline passes the promise, which only a parameter that is a reference or a
`Promise` accepts, and the gateway does not know the parameter's type.

1. *Always pass the promise.* No waiting, but `deposit(account.balance())`, the first thing that a Cap'n Web user tries, fails.
2. *Pass the value if it is known, and the promise if not.* The same program then works or fails by timing.
3. *Pass the promise, and retry with the value on `WrongType`.* Later calls overtake the retry.
4. *Wait in the gateway*, with `promise(x)` to opt out.

The fourth was chosen. One queue for the whole session would keep order, but `log.write(queue.take()); queue.put(1)` would
deadlock. So a waiting call holds back only those that use or pass its target, compared after resolution, because JavaScript can
know one object under two ids. My own first test of this hung: I expected a call to pass that shared its target with a call that
was itself held back. The code was right. With the rule taken out, the random programs of `order.test.js` fail.

In the other direction the gateway never sends a promise or an `import`. It waits for whole values, and returns the caller's
own objects as fresh stubs. That costs a trip for each call on them, and closes the first two traps.

## Memory

A cap alone would end every long session that makes calls and ignores their results, which is ordinary use. Forgetting by age
alone would break `const bank = vats.lookup("bank")`. So only results with no references are forgotten, and only under pressure.
The first version stopped reading when it was over budget. That was wrong: the releases that would have freed the memory were in
what it did not read. Now only calls that have no result yet stop the reading, and references end the session at one and a half
times the budget.

## Idempotency keys

The kernel's keys belong to a named session, and a second process with that name takes it over. Two nodes serving one token would
take it from each other for ever, and a session for each key would leave a directory row for each. So an HTTP key lives at the
host that its text hashes to, which sends the call itself and keeps the result for a day. That is one more hop: 2,088 keyed calls a
second against 2,987 plain ones. It also gave a place for a fingerprint, so a key that is reused for another request is refused.

## Timings

`cli/src/test/js/gateway/timings.js`, with Node 20 as the caller and three nodes with three replicas, on a machine of 32 cores whose
load average was 35 to 70. They show proportions, not limits.

| | |
|---|---|
| Small calls on one socket, 1,000 in flight | 37,500 to 54,500 a second |
| One at a time | 2.2 ms; the Java client took 1.0 |
| 1 MiB each way, 4 in flight | 23 to 46 a second; the Java client made 31 |
| 10,000 records each way | 29 to 33 a second |
| 2,000 sockets, one call in flight on each | 11,200 a second, which fills Node's one core; 10 KB of heap a socket |
| A new socket and one call | 206 to 272 a second, mostly Node's handshakes |

With three regions of one node, 40 ms between any two and 40 ms from the caller to its node, a chain of ten calls that crosses
regions nine times has a floor of 440 ms. It took **520 ms** pipelined, 586 ms as a batch (which must look the vat up first) and 1,380 ms with
each hop awaited. A Java client beside the node took 412 ms, where its floor is 360.

The worst gap was not in any call. 2,000 idle sockets used 250 ms of processor time a second, because each session ticked ten
times a second and pinged its own process. Sessions on an in-process connection now doze when they owe nothing (57 ms), and
the sockets' own ticks fall on the same instant (27 ms). I also guessed that Base64 was the cost of large values. The JDK's
encoder in place of Jackson's changed nothing that I could measure, so it was taken out again.

## The port

Until its first connection the port is one listening socket on a loop that the node has anyway: a running node had loaded no class
of the gateway or of Netty's HTTP. The first call then took 0.35 s.

## Sizes and tests

A small result takes about 230 bytes of a session's budget, and a reference 640. Only results that hold no reference are forgotten.

## Errors and declarations

A JavaScript error's properties cross the cluster as one string in the failure, which only the gateway reads. A failure without it is stored as before. The string is filtered on the way
out as well as in, because a program can make one up, and `["export", -1]` in it would name an object of the reader's session. The package can rebuild only the built-in classes, so an error of a
program's own class comes back as an `Error` with that name as its `type`.

Giving the failure's record a second constructor stopped every node that was asked for its parked turns: operators' records were decoded with the first constructor that reflection listed. The simulator's tests
passed, and two on real nodes did not.

Declarations are made from the shapes that values are read with, so they cannot drift from the rules. Each has one type for both directions, the one that comes back, since that can always be sent again.
So a `long` is `number | bigint`. The test prints 40 real results as literals and has `tsc` check them against their declarations.

## The statuses and budgets in full

| Status | Body |
|---|---|
| 200 | `{"result": VALUE}`. If the result's references cannot be kept for passing, the answer is 502 or 410 instead, and says that the call has run. |
| 307 | Nothing has run: a POST with no key must follow this. |
| 422 | `{"error": {"type", "message", "certainty", "origin"}}`. The certainty is `NOT_RUN` only if none of the request's calls ran. |
| 403, 404, 409 | The same, and nothing ran: a vat that the token may not reach, one that does not exist, and a key that was used for another request. |
| 502, 410 | The same, with the outcome unknown. After a 502, send it again with its key. A 410 is final. It means that the call's own saved outcome is unknown, as with `ResolverDropped`, that the key [may be lost](../../docs/operate/recovery.md#abandoning-lost-kernels), or that its holder has used it and either this token may not reach the vat, or the request or its result is `TooLarge`. |
| 400, 401, 413, 503 | An error with at least a `type` and a `message`. Nothing ran. With a key, a 401 or 503 has the certainty `UNKNOWN`, since an earlier attempt may have. After the redirect they become 502, unless the node knows that no copy ran. |

A message or a batch may have 24 MiB and 1,100,000 JSON tokens, and a body for `/call` 16 MiB. A value may unfold to 2,500,000 items, with the results that it names: past that it fails with `ValueTooLarge`. A batch's results may take half of a session's budget. A connection has 60 seconds to send a
body or answer a ping. 
Requests that are being received or are not yet saved share a budget of about a quarter of the heap. Past it, the node reads messages of over 4 KiB in turn. A POST that waits for that room for
60 seconds gets 503 with `Overloaded`, and so does one that cannot be passed on for 10 seconds while others wait. A POST that waits for its result takes none.
Answers to POSTs that have not been read may take another quarter. As that fills, results wait in the cluster, and past it one of over 128 KiB fails with `Overloaded` and `UNKNOWN` (502 at `/call`). Tokens that have no such answer unread share half as much again. On a WebSocket and in a POST's answer, each 64 KiB that moves counts as life.

A session takes no further call while 1,024 wait in the node, or those with no result take a quarter of its budget. If they may be waiting for its own answers, it reads on, up to three quarters:
about 75,000 calls with a heap of 512 MiB. One that stands still at its limit for 60 seconds ends with `ConnectionCut`.
