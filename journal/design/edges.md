# Exactly once, and in order, at the edges

The kernel lost no call, yet calls were lost, doubled and reordered just outside it. The simulator and its oracle start at a
session's numbered requests, so they saw none of this: every fault here sits between a user and that first request.

## A key belongs to its request

`once(k, ann.add(5))` and then `once(k, bob.add(900))` returned 5. The tests only ever repeated the same request, and one of them
relied on a different one being skipped.

The difficulty is the word "same". The retry comes from a new process, so `ann` is another promise, perhaps unsettled, and
`Set.of` iterates in another order in each JVM.

| Option | Why not |
|---|---|
| Hash the request's bytes | Refuses every honest retry after a restart: the names differ. |
| Hash methods and data, and ignore references | Catches the case above, but still gives `bob.add(5)` Ann's answer. |
| The client waits until its references settle, and hashes the objects | Every keyed call would lose its pipelining, to serve the rare retry. |
| The kernel returns the first request, and the client compares | The result's resolver would be the client's. Calls saved behind it would break if it died. |

So the **kernel compares, and only on a repeat**. A repeat never runs, so its result can wait for as long as it must. A fingerprint
is a sum: the client adds all that it knows, and lists each reference with a hash of its place. The kernel adds
`place × identity` when it learns what the reference stands for. A sum does not care in which order promises settle, or whether one
object came as one promise or two, and the same unsettled promise in both requests cancels without waiting. Objects are folded in at once,
so a key does not keep a resolver alive for a day.

- Sets and maps are marked in CBOR, so that their order can be ignored. Items with several references keep their order among
  equals: without that, `{(a,b),(c,d)}` and `{(a,d),(c,b)}` would be one request. A false refusal is loud and a false match is not.
- A client's own objects and promises die with it, so they count only within one incarnation. My first design compared them
  too, which would have hung a retry that passes a promise and decides it after the result.
- If the retry's target has failed, the two cannot be compared. That is `UNKNOWN`, since `NOT_RUN` would invite a new key.
- A key that format 1 saved has no fingerprint, and answers as it did. A keyed POST had one, of its JSON in the order written. A request now
  carries that digest and a sorted one, and either matches.

## A browser's second copy

Chromium sends a POST again when a reused connection closes before any answer. Two batches with the same bytes are also what a page
sends when it calls `inc()` twice, and the package adds no id.

| Option | Why not |
|---|---|
| `Connection: close` on every answer | A browser also opens sockets ahead of need, and a proxy may resend. I did not try it. |
| Send the headers before running | They can be lost with the connection. |
| Refuse a body that was seen lately | Refuses the honest second `inc()`. |
| Demand a key | Breaks every page that follows the manual. |
| A ticket kept in the node's memory | The likeliest cause of the drop is that node's death, and a balancer may send the redirected request elsewhere. |

The node gives the id: a 307 to `?ticket=…`, which `fetch` follows with its body. A copy of the first POST only wastes a ticket. A copy of
the second finds its ticket used. The ticket is a row in a kernel that the node leads, deleted on use, so no clocks are compared and nothing is
kept afterwards. The cost is two local commits and two round trips (the redirect, and a preflight for the new address). Only requests with
`Origin` pay it. The test puts a TCP relay between the real Chromium and three nodes, which drops the answer once the call has run.
`/call` without a key had the same fault.

## The directory

`end` on a vat that was still being built waited in a step, and a later `create` went past it. Each test had awaited between calls. I wrote
a model test first: 150 random calls with no waits must give what they would one at a time. It failed on all six seeds.
Besides `end`, a `create` after a failing `create` could get `VatExists`, a `list` missed vats being built, and `beside` could overtake its
neighbour's creation by way of a third shard.

Freeing the name at once in `end` would have mended only the first. Now a request that finds its name busy queues behind the last one's
result. A list describes busy names through the same queues, and the caller's own host asks for a neighbour's kernel. An idle name costs one more
row lookup. I first let lookups skip the queue for their pipelining, and the model refused that. They wait at the shard either way.

A list could still see later calls, in a second read. A shard now reads in one turn as far as it would need if every waiting name were gone, up to 5,000
of those. A second round, for a shard with more than its share of a page, had a chance of about 2% at 600 shards. The share is now 25 names
instead of 10 there, and the chance under 10^-15, unless names collide. Holding a kernel's directory calls behind each list would be exact,
but one unreachable shard would then stop them all. So a host counts the changes that it passes on, and a list that needs a second round fails if the count has moved.
The estimate had also missed that the heir of an abandoned kernel has several shards, which made a second round usual.

## Statuses

A status came from the failure's type, and a type crosses any number of calls. The certainty came from the last call of a chain, so
`open` then a misspelt method said `NOT_RUN` although `open` had committed. With a key the error went the other way: the host *returned* the
result, which made every `NOT_RUN` a `THREW`. Now the gateway keeps a chain's first result too, the host returns both inside a value,
and 403, 404, 409 and 503 are given only when the first call did not run. `vatline call` shares the rule.

## JSON

- Turning off Jackson's table of names had also switched it to a reader that replaces bad UTF-8, so a Latin-1 body was saved changed.
- The same reader refuses half of a surrogate pair in a key, which ended a whole JavaScript session. The test for strings had passed, and I added a key only for completeness.
- A JavaScript number past 2^53 is already rounded. It is passed on as a decimal, which a `double` takes and a `long` refuses.
- A `$reference` could not be sent back, since anyone can guess a name. A host now keeps each one that is shown in a row under the token's holder,
  for a key's lifetime. A signed name would need no row, but would not keep a fresh object alive. A result with references costs one more trip.
- JavaScript got 12.50 as 12.5. The gateway has no types, so it cannot make every decimal a string without doing so to `echo(1.5)`. A decimal is a number
  only if JavaScript would write it with the same scale. Its package writes -0 as 0 before a node sees it. Returning that as a string would break ordinary sums.

Failures that nobody awaits have [their own entry](ignored-results.md).

## Two restores

Each restore skipped the same 10^12 serials, so two restores of one backup gave out the same ids. A random skip only makes that unlikely.
The skip now grows with the backup's age, by a million a second. That holds while the earlier restore used fewer than that in each kernel (a
new session takes half a million), and until the cap of a quarter of all serials, at about 200 days.

## TCP's timeout

Linux applies `TCP_USER_TIMEOUT` to a peer that is alive and not reading. The ten seconds had been meant for dead peers, which every
owner of a connection now finds sooner by pings. It is 90 s, longer than any of their deadlines. A reader that slept for 25 s then got all of a 10 MB answer.
