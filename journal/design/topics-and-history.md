# Topics, and history as one of them

**Problem.** A feed has one object and one reader, so 30,000 accounts needed 30,000 readers, or a central vat. A settled payment had no history: `why` showed only its present row, and keys last a day.

## Where entries are

**Decision.** An entry is a row that its vat's id owns, among objects' rows. Quotas, backups and a move's live copy then needed only that one more owner. Each kernel has a log of pointers for each topic, and a subscriber is one position in it.
So an entry costs the same for any number of subscribers, an idle vat costs nothing, and a lag is a subtraction.

| Option | Why not |
|---|---|
| Send each entry to a topic's own vat, as a call | The order would be free. But one kernel would take every entry, and the emitter's quota would not slow it. |
| Keep entries in the kernel's log, and leave them at a move | The vat's later entries would have to wait for another kernel's subscribers. |
| A moved vat sends its entries to its birth kernel | It would depend on that kernel for ever, and a cut could refuse an entry. |
| Positions in each vat, and a queue of ready vats for each subscriber | Each entry and each acknowledgement would write a row for each subscriber. |
| Spaces of their own | A move's saved progress is an index into the list of spaces, which 0.5.0 shares. |
| A hidden object in the vat | Surveys, collection and exports would each need an exception. |
| Feeds on the same rows | A feed is a typed table of deployed programs, may hold promises, and is read by a method of theirs. It stays as it is. |

**Moves.** The target appends one pointer for all that the vat has kept, and the head notes where this stay begins. Older pointers are void. Without that mark, a vat that came back would revive a pointer to entry 7 for a subscriber that had skipped 5 and 6 while it was away.
Subscribers' positions do not move, so a quick subscriber gets again what a slow one has not passed.

**Ends.** An ended vat is taken apart, but its own row sleeps until its entries have gone. That also holds up its kernel's retirement, and keeps a stale offer of a move from discarding the rows.

## How they leave

**Decision.** A subscriber is a service. Each kernel's host has one batch under way for it, and moves the position at the answer. Workers, posts, credentials, retries, `serve:` rights and held posts all came with that.
An HTTP reader is a worker that keeps nothing between requests, since a service takes a final report from anyone. Entries leave only in ordinary calls, so one from a batch that is undone is never seen.
The price is that each entry is also saved in the service's vat, and that a kernel gives one subscriber at most 2,000 entries for each round trip.

Subscribers are listed at the topic's shard, and not in the map. A node's map can be stale, and it would then delete entries that a new subscriber was promised. A kernel keeps everything until it has had the list.
A topic with no subscriber keeps its entries for the same reason.

**A list has an edition.** A random run gave a subscriber entries 4 and then 15, while it was being unsubscribed. One kernel had the new list, and had deleted 5 to 14. The vat then moved to a kernel that still had the old one.
So a vat's head notes the edition by which its entries were last deleted, and a kernel that is given a later one than its own sends nothing of that topic until its list has caught up. That list is already on its way.

| Option | Why not |
|---|---|
| Excuse a subscriber once `unsubscribe` has been asked for | It goes on applying entries meanwhile, for as long as any kernel is down. A batch with 5 to 14 could even come after 15. |
| First stop sending everywhere, and only then delete | While one kernel is down, unsubscribing would free no vat's quota. |
| Ask the shard for the list at each arrival | Every move would hold up the topic for a round trip, and for as long as the shard is down. |

`UnsubscribingTest` gets 1 and 4 without the rule. The checker of the random runs is unchanged.

## History

A recorded method puts a story's key beside the [caller](callers.md). The kernel, and not the program, emits a note of each turn under it, since a turn that fails has no acts. The topic's one subscriber files the notes at their key's shard.
A story stops after 1,000 turns in a row, or a timer that sets itself again would be recorded for ever. An observer can read any row, so diagnosis blanks these. A note on its way to the shard is an ordinary message, which an observer can see while it waits, as it can the call itself.

## Figures

`bench sizes --only topics` makes 100,000 calls to vats that are picked by chance, first with no entry and then with one each, and then reads those. These are single runs with no warm-up, on four cores of an overloaded machine, so only the processor time of the three nodes says anything.

| Vats | A call | A call that emits | Reading and deleting an entry |
|---|---|---|---|
| 1,000 | 311 µs, with the compiler's warm-up | 285 µs | 77 µs |
| 100,000 | 175 µs | 299 µs | 66 µs |

Later runs, on ten to sixteen cores of a machine with a load of 60 to 140, again single:

| Vats | Entries | A call | A call that emits | Reading and deleting an entry | Entries read a second |
|---|---|---|---|---|---|
| 1,000, after a warm-up | 100,000 | 251 µs | 232 µs | 55 µs | 10,300 |
| 1,000,000 | 100,000 | 186 µs | 319 µs | 89 µs | 10,300 |
| 1,000,000 | 1,000,000 | 182 µs | 293 µs | 65 µs | 13,800 |

Nothing broke with a million entries waiting in a million vats, with 3 GiB of heap a node, and none came out of order. Reading does not grow with the number of vats. Emitting costs about 110 µs more there, and less than the noise at 1,000.
A vat's first entry also adds its head's row, which may be the difference, but it has not been profiled. The rates say little on such a machine. The bench now emits at least as many entries as it has vats.

## Checks

`EventTraffic` runs in `vatline sim`: vats move, come back and end, while three subscribers fail, crash, come late and leave. 100 runs were made: 40 in `EventRunsTest`, and 60 from seed 7200000 with `--services`.
Three of those 60 first failed since the checker refused a call that was recorded as failed when its vat had ended, which is true. Seed 7200012 failed for a reason in the simulator, which the second reading found.
`EventRunsTest` shows that the runs fail if a target offers nothing, if an ended vat does not wait, or if no turn is recorded. `EventsIT` reads the payment hub's events in all three ways on real nodes, through moves, an upgrade and a kill of every node.
Those runs have no restore or abandoned kernel beside topics, which `TopicDisasterStormTest` has.

The emitters are now a deployed program, which is upgraded among three versions during the faults. Each story must name the jar that emitted its entry. In a run that raises the cluster's version, the vats are made at version 5,
and their first upgrade is offered every 50 ms until it is taken. `EventRunsTest` makes 40 runs of each kind.

The audit's setting `events` does the same on three real nodes, with a Java reader and an HTTP reader. Each node is killed, one loses its disk and one is paused, while vats move and the program is upgraded and rolled back. Then all are killed.
Its first run had 52 pairs of vats and 525 repeats, with no entry lost, invented or out of order. It failed only on two mistakes in its own check of a narrow token, and a second seed passed once those were mended.

## Changed tests

None was loosened. `UuidsTest` moved with its class, and `PostingsIT` shares its way of starting a writer.

## Second reading

This was an independent reading, by a model. It found four faults, and each now has a test.

| Fault | Fix |
|---|---|
| Only kernels that had had entries had a copy of a topic's subscribers. If those and the shard were abandoned, the subscriptions went silently, and the next subscriber let entries be deleted that the others were owed. | `subscribe` gives the list to every kernel. So it waits for any that is down, and the topic counts toward each kernel's 1,000. A copy at the subscriber's shard alone could be lost with the topic's. |
| One turn sent a batch to every idle subscriber. With a heap of 64 MiB, ten batches of 512 KiB failed that turn, and the topic stopped. | A turn begins no batch after 1 MiB, and asks for another turn. |
| A page of a story had 200 turns, whatever their size. With a small heap, a story of large turns could not be read. | A page also ends after 512 KiB. |
| `vatline history` and the console showed a call that a vat made for Ann just as one that Ann made. | They say "for ann". |

**Seed 7200012** was the simulator's fault. A node stalled for 8 s during the skip of 26 hours, and a client hung up on it. The skip took that for quiet and jumped an hour, so the session rightly expired. Nodes no longer stall in that skip, and the check is unchanged.

**The relaxed checker** was right in kind: a call that waits behind a parked turn when its vat ends is recorded as failed. Seed 68100137 reported that same case. But it excused `VatEnded` in any vat. Now it does so only in the vat that the run ends, and nothing may follow from such a request.
The test that moved to `UnclearNamesTest` is stricter than the expected failure that it replaced.

**Runs.** `vatline sim --services` made 400 runs from seed 7300000 before these fixes, of which one failed as 7200012 did, and passes now. After the fixes of the simulator and of abandoning, 250 from seed 7400000 passed.
`TopicDisasterStormTest` made 150 runs that abandon, 60 that restore and 12 that retire, before the fixes, and 8 of each after them. It has moves, but no crashes. All three kinds fail if a target does not offer what a vat has brought.

## A reading of the editions

This independent reading, by a model, found no way for a kernel to stay behind. One that is behind asks the shard, which raises its edition to the kernel's, and an heir's relisting repeats a question that was lost.

It found another fault. A new subscription went to every host, and a kernel into which format 3 had merged others has their hosts too. Each of those fed the same log to the subscriber, who got 15,001 entries for 5,001.
Aliases now get no list. `SavedMergesTest.theHeirGives*` shows it on a saved backup. The random runs have no aliases.
