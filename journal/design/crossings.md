# Crossings that callers outside the cluster pay

## The problem

Under `spread`, with regions 40 ms apart, the least time for a call is 80 ms. A Java call took 87. On nine idle nodes of 0.5.0 a call on a lookup took 178 ms to a vat in another region and 172 to one in the caller's.
A keyed POST took 258 and 220, and a POST with no key 307 and 346.

A **crossing** is one way between regions. A packet between regions carries its own commit, so it is one crossing. A commit that something waits for is two. `CrossingsTest` asserts the count for each way in, and `bench callers` times them.

| Way | Step | Crossings | What needs it |
|---|---|---|---|
| Keyed POST | From the web port's session to the key's host | 0 or 1 | A retry from another region must meet the first attempt. |
| | To the name's shard, and on to the vat | 0 to 2 | One of them, to reach the vat |
| | From the vat to the session | 0 or 1 | The answer |
| | The session commits | 2 | Nothing. The outcome must be saved at the key's host, and the session is not that. |
| POST with no key | A ticket is issued | 2 | The commit is needed, but not the wait for it. |
| | The ticket is taken | 2 | A copy at another node must find it taken, also after this region is lost. |
| | To the name's shard, the vat, and back | 2 to 4 | Two of them |
| A call on a lookup | To the name's shard, the vat, and back | 2 to 4 | Two of them |
| | The session commits the lookup's reference, and the value waits behind that | 2 | The reference needs it, and the value does not. |
| `once` | To the vat and back, and the session commits | 2 or 4 | [All of them](previewing-references.md#what-still-waits) |

## The key's host answers

The host used to answer at once with promises of the results. A promise that has been passed on is never [previewed](../bugs/preview-outlived-its-sender.md), so the session had to commit the result.
Now the step that saves the outcome also returns it, as plain data. That is previewed like any plain value, once the host's batch is final. A retry reads the host and never the session, so it gets the same.
The rows of a key are unchanged, so a key that 0.5.0 saved, or one that is retried across the raise, is the same key.

[An earlier page](cheaper-posts.md#not-built) rejected this, since the way back through the host adds up to 80 ms. It adds at most one crossing, and saves two.

| Other option | Why not |
|---|---|
| Preview the vat's own answer | If the vat's kernel is abandoned before the host has the answer, a retry gets `Abandoned` after the first attempt got a value. |
| Keep a key in its vat's kernel | A second request under the key can name another vat, and must fail with `KeyReused`. Vats also move. |
| Let every repeat wait in a step too | A call can wait for days, and each retry would leave a step. A repeat of a call under way gets promises, as before. |
| Ask the old way after any unusual reply | The web port would have to keep each request's body until its outcome. |

A result with references, or of over 4 KiB, still travels as a promise. It now passes the key's host first, which can add one crossing.

## Previews may pass

A client showed a preview only after all earlier events. A web port's session is shared, so under load nearly every preview was behind an event that waited for a commit. POSTs have no order, so their previews now pass. The results of a Cap'n Web batch have one, so none passes while such a batch uses the session.

A Java client's preview passes only if all of that client's other unsettled promises are lookups, and it exports nothing. The earlier events can then only be lookups' answers, which come from other kernels and never had an order with the value.
A busy client therefore still waits. The kernel could name the earlier events' promises, but that needs a new message. What is previewed has not changed, so [references still wait](../bugs/a-previewed-reference-broke.md).

## Hints

Release 0.7.0 [has none](../bugs/a-stale-hint-spent-a-key.md), since one could cost a POST its key.

A host remembers for a minute which kernel has a name's vat, and that vat's first object. It sends a POST's lookup to that kernel's host, which gives the object only if it is there, in a vat of that name that has not begun to end.
Otherwise it passes the lookup to the name's shard. A name is freed only after its vat has ended, so a stale hint costs time and never reaches the wrong vat. Hints are not saved, so a new leader or a restored cluster has none.

A host learns a hint by a question of its own, at most every 30 s for each name, and only if the shard is in another region. So a name that is used once costs three more turns of hosts, and a cluster of one region pays nothing.
Each key's host learns by itself, so hints help names that are used often, and help less in a cluster with many shards. For up to a minute after a move, a POST can need the kernel that its vat has left.
An abandoned shard may have left two vats with one name, so its names get no hints.

| Other option | Why not |
|---|---|
| Keep the reference, and have `end` tell every host that has one | An end would wait for every region. Without that wait, a POST would get `VatEnded` where a new vat has the name. |
| Keep the reference, and send the call again after `VatEnded` | The host would have to save each call's arguments until its outcome. |
| Read the name from the local follower of its shard | It is stale, so it needs the same check at the vat, and followers serve no reads. |

**A `lookup` from Java or JavaScript takes no hint**, so the target of 95 ms for it is missed when the name's shard is afar. A caller's requests take effect in the order sent, and a change of route would break that: a lookup could pass
the caller's own `end`, or `lookup(x).b()` could pass `lookup(x).a()`. It would need a saved route for each name at the caller's host, with a flush at each change of route, and `list` would have to wait for those flushes. That was not built.
A caller that keeps its reference pays for one lookup.

`ReusedName`, in the random runs, gives one name to vat after vat and moves each, while POSTs ask who has it. `ServiceRunsTest` removes the check at the vat's kernel, and the runs notice.

## Tickets in stock

A session of the web port orders a book of tickets before it needs them, and gives one out for up to 30 s. The redirect then waits for no commit, unless it is the session's first or the stock has run out.
Safety is unchanged. A host lists the tickets that are *unused*, so one that has outlived its row, as after a pause or a step of the clock, is refused and never runs twice. A host now keeps a book for at least 90 s, so an address still works for a minute.

| Other option | Why not |
|---|---|
| Send the call behind the ticket's use | It saves the same two crossings, but needs version 6, and a turn for each ticket in place of one for a book. |
| Tickets that are only a time and a random number | A host would have to remember every used one, and a clock that went back would let a copy run. |

## Where a key's home costs a crossing

Take a caller and a vat in the east, and a key whose home is in the west. In one history the key is new. In the other, an earlier attempt with that key went to the west a moment ago, perhaps for another vat. The east sees the same in both, and must run the call in only one.
So it must hear from the west first, which is two crossings, and the call's own commit is two more. Only a home in the east avoids that, and every region must then agree that the home is there.

`token create --keys-in` therefore lists a region's shards in a new holder's grant, and its keys hash over those. The list has numbers of shards, so it outlasts moves, retirements and heirs. The map gives it to each later token of the holder, and refuses another.

| Other option | Why not |
|---|---|
| A header that names the key's region | A retry with another header, or to a node of 0.5.0, would run again. |
| Store the region's name, and find its shards for each key | A kernel's region can change, and a key would then have two homes. |
| Hosts read the list from the map | A host with an older map would look in the wrong shard. The grant comes with the request. |
| Let an existing holder's keys move | Both homes would have to be asked for a key's lifetime, which has no bound while its call waits. |

## Batches

`POST /calls` sorts its calls by their keys' shards, and sends each shard up to 64 in one request. Those share the host's two turns, and one lookup for each vat. A single POST is a batch of one, so there is one mechanism.
The step waits for all of its calls, so a slow one delays the start of its neighbours' lifetimes. Their repeats are answered meanwhile. Separate POSTs are not gathered in this way, since one's slow call would delay another's answer.

## Measured

`bench callers` on nine nodes that shared eight cores of a **busy** machine, one run each. These are the median and the 90th percentile of 18 calls, in ms. The second run's machine was busier, as its plain calls show.

| Way | Far: before | After | Near: before | After | Crossings now, far and near |
|---|---|---|---|---|---|
| A Java call | 88, 92 | 95, 105 | 85, 91 | 88, 94 | 2; 2 |
| `once` | 167, 169 | 171, 175 | 85, 88 | 88, 99 | 4; 2 |
| A call on a lookup | 167, 175 | 103, 151 | 86, 171 | 91, 174 | 2 or 3; 2 or 4 |
| A POST with no key | 252, 295 | 172, 176 | 250, 332 | 168, 179 | 4; 4 |
| A keyed POST | 209, 250 | 190, 214 | 167, 208 | 190, 210 | 2 or 4; 2 or 4 |
| The same with `--keys-in` | | 184, 193 | | 98, 106 | 4; 2 |

A keyed POST to a near vat gains nothing in the median without `--keys-in`, since its four crossings were already the least. It now has two more turns of the key's host before its answer, and the second reads the time. [The simulator shows no loss](#second-reading).
Where a name's shard is in its vat's region, a lookup has no detour. That is so for over half of the benchmark's near vats, which is why their median was already low.

Each change by itself, in crossings of the simulator:

| Change | Way | Before | After |
|---|---|---|---|
| Previews pass lookups | A call on a lookup, to a far vat whose name is in its own region or in the third | 4; 4 | 2; 3 |
| The key's host answers | A keyed POST whose key, name and vat are in one far region | 4, by reading | 2 |
| Hints | A keyed POST to a near vat, with a near key and a far name | 4, by reading | 2 |
| Tickets in stock | The redirect | 2 | 0 |

**A single keyed POST costs as much processor time as before**, so the aim of half is missed. `bench calls --kernels 1` on four busy cores, with a profiler, gave 290 µs before and 296 after, in one run each.
I had expected a fifth less, since the session no longer gets two promises. But the profile is flat: the hosts' turns are 22%, writing rows 9%, and the web port's threads a quarter. In batches of 100 a call cost **110 µs**.
A fifth of that reads and replaces rows, mostly in vain, since a new key is looked for in three tables. One table for them would need a migration.

### On a quiet machine

bdaca74d and 0.5.0 took turns three times, and [the manual](../../docs/performance.md#calls-a-second) has every run. \* marks a run on a disturbed host.

| The nodes' µs a call | 0.5.0 | bdaca74d |
|---|---|---|
| `once` | 42, 49, 48 | 47, 50, 56\* |
| A POST with no key | 264, 258, 269 | 312, 274, 320\* |
| A keyed POST | 303, 284, 308 | 325, 305, 379\* |
| Keyed calls in batches | | 144, 102, 108\* |

**Single POSTs cost more than before**: 7% with a key and 6 to 18% without, in the two calm pairs. `bench callers` ran beside the new build only, on other cores but the same disk, and `once` also cost 3 to 10% more. So the runs cannot say how much of that is the new code.
Three more runs of the batches, made during 0.5.0's turns, took 154, 100 and 115 µs. A call in a batch therefore costs two to three times a `once`, and misses its aim of being level.

[The times of single calls](../../docs/performance.md#one-call-by-each-way-in) agree with the counts of crossings. Four crossings took 168 to 175 ms, so the 190 above was the busy machine's.
A lookup and a call to a near vat had medians of 170 and 169 ms with new seeds. The 91 above came from a seed whose names were mostly kept in the caller's region. 0.5.0 was not timed in this way.

## The shards still do not grow

Names and keys stay on the kernels that the cluster was founded with. A holder with `--keys-in` has only its region's share of those, and cannot choose a region that was added later.
A new holder's grant could list kernels in place of shards, which would spread its keys with no cut-over. `abandon` would then have to give heirs to those kernels too. Names need [the cut-over](directory.md) that is still not built.

## Changed tests

| Test | Change |
|---|---|
| `KeyLifetimeTest.anUnusedTicketGoesWithTheKeys` | The shortest life of a ticket at its host is 90 s, where it was 60. It still checks both sides of the limit. |
| `PlainCallTest` (since renamed or removed) | It is now `CallAnswerTest`, after the class that has its methods. |
| `RandomKeysTest`, and `KeyedPosts` in the random runs | They send most POSTs in the new way, and the rest as 0.5.0 does. The random runs also send batches, and half of those that start at version 6 keep their keys in one region. Their checks are unchanged. |

## Second reading

An independent reading, by a model, found these. Each is fixed.

| Finding | Fix | Test |
|---|---|---|
| **One key ran twice.** A header loses the spaces and quotes around its key, and a batch kept them. So a call with the key `"pay-1 "` ran again when it was repeated alone. | A batch refuses such a key. Trimming it would join two keys that a caller tells apart. | `RequestKeysTest`, `WebPortIT` |
| **Answers changed their order.** A Cap'n Web batch over HTTP uses the POSTs' session. Under `spread`, a value came before the reference that an earlier call on the same object returned. | No preview passes while such a batch uses the session. A second session for each token would make its first batch wait for a commit. | `AnswerOrderIT` |
| **Batches could fill a node's heap.** The outcomes that waited for a batch's slow call were not counted. 170 batches with 3.6 MB of results each ended a node with 512 MiB. | They have a share of the heap, past which a batch is refused. Counted as unread answers, they would hold back the session that must hear of the slow call. | `UnsentAnswersTest.batchesThatWait*` |
| Before the raise, a map's leader of 0.5.0 would ignore `--keys-in`, and the holder could never have it. | The command refuses it at version 5. | `TokenCommandTest` |
| The commands of 0.5.0 could not decode a map with any form of version 6. They tried for 20 to 30 s, and said that the cluster did not answer. | A node refuses their reads of such a map, and says why. A map without those forms would have let their `backup` lose where a holder's keys are. | `EarlierCommandsTest` |

**One cost is larger than it was said to be.** A POST that a stale hint has sent to a cut-off kernel waits until that kernel is back, however long that takes. Only later POSTs are free after the minute. Under `spread` the wait is an election.

**A keyed POST to a near vat is no slower in the simulator**, where computing is free. These are its times in ms with syncs of 5 ms, for a key in the caller's region and in each of the others.

| The name's shard | At version 5, in the old way | At version 6 |
|---|---|---|
| In the caller's region | 90, 180, 180 | 91, 180, 180 |
| In the second | 175, 181, 220 | 90, 180, 181 |
| In the third | 175, 221, 180 | 91, 181, 180 |

Four crossings pay four syncs, so 167 and 190 ms fit syncs of 2 and 7 ms. [On a quiet machine](#on-a-quiet-machine) the new way took 170.

| Check | Result |
|---|---|
| `sim --services` on fresh seeds: 200 with `--spread`, and 200 with `--spread --abandon` | No violation |
| Three real nodes that 0.5.0 founded, raised, for 150 s with 13 kills, pauses and cuts, and 7 moves. Single POSTs and batches repeated 6,961 keys of two holders, one with `--keys-in`. | Each key ran once and had one outcome. |
| Meanwhile, one name was given to 17 vats in turn, and 2,188 POSTs asked who had it. | None reached an ended vat, or missed a live one. |
| `caller()` in 2,400 calls of batches, and a narrow token's names, methods and rate in batches and in POSTs with no key | All held. A batch that is let in runs whole, and later requests pay for it. |
| 0.5.0's Java client, on that cluster with `caller()` and `--keys-in` in use | Lookups, calls and `once` worked. |

Each changed test above is as strict as before. `RandomKeysTest` and `KeyedPosts` now send a third and a quarter of their POSTs at version 6 in the old way, with the same checks.
