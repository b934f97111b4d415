# One reference for each lane

## The problem

Each `service(...)` was a request to the directory, and gave a new object. E-order says nothing about two references, so a call on a fresh one could be passed by a later call on a kept one. Real processes
showed it once in 12,222 calls. The service [cannot mend that](services.md#a-lane-is-not-a-reference): it does not know of a call that is still at a shard. Only the caller does.

A second row of the known issues was an attempt that takes effect after it was given up.

## Options

| Option | Verdict |
|---|---|
| One reference for each caller and service, with the lane's name in each message | Rejected. A saved lane would be a new kind of value. Its design renewed a broken reference at the next `service(...)`, so after `ServiceFull` a later call took the refused one's place. |
| Keep every lane that a caller has asked for | Rejected. The manual suggests a lane for each payment, so that is a leak. |
| Keep it while the kernel's entry lingers, until its frames have passed | Rejected. Passing the gate orders calls to one object only. A new `Lane` overtakes an old one's chain of receipts. `LanesTest` shows that with 200 calls that carry a reference. |
| The service gives one `Lane` object to all callers | Rejected. One caller's `ServiceFull` would break the lane for everyone. |
| **The caller keeps it while it is held, or until a flush behind its calls is answered** | Chosen. |
| Close a lane when a call that may have begun is given up | Rejected. One timeout would close the lane `""` for every client, and a late post can still land after it is opened again. |
| **Give each call a position, which the receiver checks** | Chosen. Only the receiver can tell a late attempt from a lost one. |

## In a vat

A vat has no state apart from its objects', and nothing in a turn knows what other objects hold. The c-list does. So an entry can have a **label**, which is 128 bits of the SHA-256 of the service's and the lane's names.
The label is part of the entry, and so moves and ends with it. The table from labels to names is only an index, which a move's target builds as the entries arrive. A promise hands its label to the object that it settles to.

A turn that has called a labelled reference also sends `service.flush` on it, and saves a step that mentions the reference and awaits the answer. The step runs no code of the program's. So "busy" needed no new kind of wait.
The flush goes through the queue, so a refusal of the calls before it is sent first.

It costs each such turn one more call, two short turns in the service and one in the caller. Flushing only when a vat lets go would spare callers that keep their lanes. But the kernel would then have to send a call while it sweeps entries. That was not built.

## In a client

A client that handed out one handle had [been built and undone](services.md#a-lane-is-not-a-reference), since one holder's `release` ended the others'. It would also change `once`: a block that asks for its lane has that request in its saved fingerprint,
whatever its process had asked before. So each `service(...)` still asks, and gives a handle of its own. The client keeps one more reference for the lane, and puts it in the handle's place when it numbers a request. It has one flush under way for each lane.

## What counts as a request to renew

This section describes cluster version 6. From version 7 on, [letting go renews nothing](lanes-that-nobody-holds.md).

`renewService` does. So does letting go, once no call is on its way, as for a reference that a cut broke. Keeping broken lanes for ever would leak, and would stop programs that drop a failed reference as 0.5.0's manual said.

Letting go must be possible. At first `service` gave the broken reference itself, so each call on it sent a flush that kept it, and a field that was overwritten held it anew. A program that retried at once, or had steady traffic, failed for ever, even one that kept nothing.
Now a broken lane fails its flush, and the caller notes that failure beside the label. `service` then gives a new failed promise, which holds nothing. The note does not affect sends, and `renew` or a flush that succeeds clears it.

| Rejected | Why |
|---|---|
| Forget the label when a flush fails | A vat that still holds the lane would have a later call take the refused one's place. |
| Do that only for jars that never name `renewService` | It is code only for old programs, and a trusted program may have no jar. |
| Mark the entry as cut | A flush that failed alone would break a sound reference that the program holds. |

A request that failed with `NoSuchVat` gave no reference, so a program that starts before its service does not stay broken.

## A lane still has many objects

Four histories leave one caller with two references to a lane: two lookups, a lane that came in a message, a reference from before the raise, and a named client's restart. Each was judged by what an ordinary vat promises in the same history.

While either reference is still a promise, an ordinary vat promises no order, since two promises are two references. That half is no bug, and `SeparateLaneObjectsTest` shows a kept reference overtaking a lookup there.
Once both are awaited, an ordinary vat has given the same object twice, so send order applies. A named session is one sender across its restarts. A service has given two objects, so that half is a bug in all four histories.
The same test holds the first call at the gate. The ordinary vat then runs neither call, and the service runs the second.

The cause is that one object is both the unit that the kernel orders and the unit that `ServiceFull` breaks. Order wants one object for all callers, and a break wants one for each.

| Option | Verdict |
|---|---|
| One `Lane` for each name, replaced once it is broken | Built as a prototype, and rejected: see below. |
| One `Lane` for each caller and name, kept by the service | Not built. It leaves hand-overs and old references, and has the first two faults below. |
| Refuse a `lookup` of a service | Not built. Clients of 0.5.0, JavaScript and `/call` depend on it, and the other three histories stay. |
| The caller treats `lookup` as `service(name, "")` | Not built. It cannot tell a service from a vat before the answer, so calls to every vat would need flushes. The other three histories stay. |
| One chain of receipts for all of a lane's objects | Not built. It narrows the window, but a call that waits at the gate is still overtaken. |
| One `Lane` for each name, and a full backlog that slows its callers in place of refusing them | Not built. It leaves the references that 0.5.0 made. A cut then breaks only the caller's own entry, and labels and flushes are not needed for that. But it changes what `--backlog` means, and needs clients that know a lane by a mark in the answer. |

The prototype was a table in `CallQueue` from a lane's name to its object, whose row a refusal removed. All four histories then kept their order. That of the raise did so only because the prototype also ran at version 5, and objects that 0.5.0 made would stay distinct.
Its table never shrank. It also failed in these ways, of which the first two are in the clients of 0.5.0 and so cannot be mended:

| Fault | Test that shows it |
|---|---|
| A client tells a lane from a vat by asking twice and getting two objects. With one, `once` knows the lane by its object. After another caller's refusal has replaced that, a true retry fails with `KeyReused` as `NOT_RUN`, though its call ran. A table that forgot unused lanes would do that at any restart. | `BrokenLanesTest.aKeyedRetryThroughALookup*` |
| Two results of `service` share a handle, so one holder's `release` ends the other's. | `LanesTest.oneHoldersRelease*` |
| One caller's refusal breaks a bystander's reference. | `ServicesTest.aFullBacklogBreaks*` |
| After a loss, asking again gives the same stranded object. The prototype would have to replace that too. | `StrayLanesTest`, `LaneAtTheGateTest` |

The prototype ran with this release's client, whose handles and `Lookup` work as 0.5.0's do in these respects.

## A second attempt: ordering the objects

The first attempt merged a lane's objects. The second kept them apart, so that breaks, `release` and the fingerprints of 0.5.0 stay as they are, and tried to order the calls across them. It failed too.

**The prototype ordered them at the gate.** A call waited there behind every earlier call of its link for the same service. That needs no new format and no change to a client, and it covers the objects that 0.5.0 made.
All four histories then kept their order. But a gate sees only one link:

1. A caller looks a service up, and gets an object whose home is kernel A.
2. The service moves to B. The caller looks it up again, and gets an object whose home is B.
3. The caller's first call waits at A, and its second goes straight to B and runs.

An ordinary vat keeps that order, since the caller has one entry and one fence. `SeparateLaneObjectsTest.aLaneKeepsTheOrderAcrossLookupsBeforeAndAfterAMove` is this history, and the prototype failed it.
A caller that moves between its two calls also uses two links. Nor does the gate make both references break together.

The other designs were judged on paper:

| Design | Counterexample |
|---|---|
| The service refuses, as `NOT_RUN`, a call whose order it cannot know | A call arrives on a lane's second object. In one history its caller has sent an earlier call on the first object, which is still at a kernel that is cut off. In the other it has not. The service sees the same in both, so it must refuse every call while a lane has two objects. That refuses any two clients of one service. |
| Calls carry their sender and its count of sends, and the service refuses one that was overtaken | The later call has run by then, in the place of the earlier one. The service would also keep a row for each sender and lane for ever. |
| A lane object serves only the caller that asked for it, and refuses hand-overs | It refuses a hub that gives a lane to a worker vat, which 0.5.0 allows. Two lookups and a restart still give one caller two objects. |
| Every copy of a reference carries its lane's label, and a caller's entries with one label share a fence | It covers lookups, hand-overs and restarts, also for old clients. But a fence holds positions of one home, so a move needs a splice between different objects. References from 0.5.0 have no label. |
| One `Lane` for each name, a backlog that slows callers, and separate objects only for clients of 0.5.0 | Such a client can hand its object to a vat. References from 0.5.0 stay distinct. The table of lanes needs rows that hold an object weakly, which the kernel lacks. |

**The references that 0.5.0 made defeat every design.** The first row shows that the service cannot know the order, so the caller must. But a caller's rows are the same whether two such references are one lane or unrelated objects.
Asking would cost each old reference in the cluster a round trip at its next use. So a whole fix needs a migration in which each service lists its lane objects, and every kernel labels its entries, its waiting frames and its promises' values.
That migration and the fourth design together are the only whole fix that was found. They change the ordering protocol, and were not built.

## The third attempt: kin

The fourth design above was built, without its migration. It was smaller than it had looked, for three reasons.

**No splice between different objects is needed.** A holder that turns from one object to another pretends that it has been given the second again, with no weight, with the first one's home and fence.
Joining such a copy is old code. If the homes differ, it sends a close and a splice, and both name only the second object. So there is no new frame and no new kind of wait, and moves, aliases and stranding needed no change.

**A session is a holder.** So lookups, restarts, JavaScript and the clients of 0.5.0 are covered in their kernel, and no client changed. The objects stay apart, so fingerprints and `release` are as they were.

**The rest is inside the service.** The gate's order reaches only the lane objects, whose chains of receipts could still overtake each other. They now share one chain, which each finds by a label in the service's own c-list.

| Question | Chosen | Rejected |
|---|---|---|
| Which reference a call takes | Its own, behind the fence of the one called last | Always the first that the holder got. A worker's refusal would break its own old reference and not the one that its hub keeps giving it, so asking the hub again would never help. Passing a reference on would also change its identity. |
| How the service hears of a turn between objects | It does not | A call that makes one object wait for the other. Two holders that share both objects, and turn in opposite directions, would deadlock. |
| How a holder finds its others | A list through its entries, with an index to the last | Only the index. Once the last was let go, its cut would be forgotten, and `service` would not find the rest. |
| Whom a refusal breaks | That caller, on the objects that were made before it | Every object of the lane, which breaks bystanders. |
| How the service knows the caller | A call that goes straight to a kindred object names its sender. One that came through a promise cannot, so its refusal counts for each caller whose next call says that it follows such a one. | The call's charge, which names its vat. It was built first, but charges are sampled, and 99 calls in 100 had none. All callers then counted as one, and the random runs passed until they had a bystander. Naming the sender in every call would cost the main job bytes. |
| What a call on a broken reference does | Nothing more, if that caller's refusal covers it already | Count as a new refusal. Two objects of one vat, each with a reference, would then break each other's renewals for ever. |
| How long the service remembers | 100,000 pairs of caller and lane. A forgotten refusal then counts for everyone. | For ever, which leaks with a lane for each payment. Nothing tells the queue that a lane's old objects have gone. |

**A reference that comes after a break is a renewal.** No node can do better. In one history a client sees `ServiceFull`, drops its reference as 0.5.0's manual says, looks the service up and calls. In the other it has not looked at the failure.
A Java client releases a reference only when the collector finds it, so both send the same requests, and the first must run.

A vat's `service` also gives a kindred reference that the vat holds, and a turn that calls any such reference flushes it. Without that, a fresh request would be a promise, whose calls could overtake those on a lane that the vat was given.

A call that uses no service pays one test for null, and no byte. A reference to a lane has about 22 more bytes, a call on it about 6, and a lane object one more row.

**Passing the gate in order was not enough.** A random run with a low soft limit had a call overtake three others. An object that sends past its window is slowed by itself, and the rest of its vat goes on, so one lane object waited while its kin ran.
A service's objects are now not slowed. They call only each other, so a lane's turn and the queue's wait in one inbox, whose length still slows the callers. While a chain of receipts is held up, the calls behind it are no longer slowed, which has not been measured.

### A loss inside the service

**A call that is lost inside a moved service** fails the shared chain of receipts. That breaks all of the lane's earlier objects, bystanders' too, since the failure does not say whose calls were in it.
At first the failure went with the object that had taken the call, so a caller that had let that one go ran a later call on its other reference. A lane object now awaits its receipt in a step, once for each chain and not for each call, and the queue keeps the object if that fails.

## References from before the raise

Kin left one case open. A reference that was made at version 5 names no kin, so its calls had no order with those on another reference, and did not break with them. This can be decided, but not by either side alone.
A vat calls an old reference toward a kernel that is cut off, and then a new lane. In one history the old one is that lane. In the other it is an account, and a bystander holds the lane's old object.
The vat's kernel has the same rows in both, and so has the service. Only the two together differ, so the names of the old objects must reach the caller's kernel before its call on the new one.

| Way | Verdict |
|---|---|
| **Each service lists its old objects, and tells every kernel, as the last step of the raise** | Chosen. It had been rejected because `service` would wait for it, later kernels would need the table, and every send would look in it. None of the three is so: see below. |
| A new reference carries its lane's old names | Rejected. The lane `""` can have 30,000. |
| A call on an old object teaches its caller the kin | Rejected. The first such call after the raise is still unordered. |
| Break old references at the raise | Rejected. It fails one payment for each lane of a program that follows 0.5.0's manual. |
| A caller treats each old reference as a possible lane, until its home says otherwise | Judged on paper. Each turn between two such references needs a splice that only a lane heeds, which is a new frame. A lane's calls would wait for unrelated kernels that are cut off. |
| The request for the raise carries the list | Judged on paper. Services make old objects until they hear of the raise, and the list would stay in the map. |

A kernel whose rows go from version 5 to 6 asks the first shard's host for the job, and reports that it has been migrated only once that is done. So the promise begins when `vatline cluster-version` returns, and no call waits for the job.

1. The host waits until every kernel is at version 6. No more old objects are made after that.
2. Each shard walks its services. Each old object joins its lane's chain of receipts, and every kernel saves its name and kin.
3. Each kernel reads the keys of its c-lists, 2,000 at a time, and puts each such entry in its holder's list. The next call on any of them follows the calls that were under way, and is refused if one of those is.
4. If a call failed, or a kernel was added or abandoned meanwhile, the job begins again.

| Question | Chosen | Rejected |
|---|---|---|
| When an entry gains its kin | In a sweep | At its first send. A turn that asks for its lane would not find the old reference that its vat holds, and calls on that would overtake those on the promise. |
| A copy that waits in a promise or an inbox | It gains its kin as it is adopted or sent on, where copies are already turned away from lost kernels | Waiting until none is left. A promise can wait for months. |
| A vat that moves from an unswept kernel to a swept one | Its entries gain their kin as they are stored, and join their lists before its next step. The sweep waits at an entry of a vat that is moving. | Holding all moves during the raise. |
| A kernel that is added later | It needs no table, since all that it is sent has passed a kernel that has one | A table in the map. |
| Who drives it | The kernels | The command. If that were interrupted, the cluster would be at version 6 with the bug, and nothing would say so. |
| A reference that was cut before the sweep | Its break stays its own | Breaking its kin, which may be its renewals. |

**What it costs.** A new cluster runs the job too, since `init` founds it at version 5 and raises it. It has no old objects, so it then only tests for an empty table once for each message with references. One that had old objects searches a set in memory for each reference that arrives.
Every kernel keeps a row for each lane object that was alive at the raise, and reads their names whenever it opens. Nothing says when the last copy has gone, so those rows stay. The job was not timed on a large cluster.
On one real node, a client of 0.5.0 kept two references that 0.5.0 had made. After the raise, a refusal on one broke the other.
A paused service, or a lane object that 0.5.0 parked, keeps the raise from ending until it runs.

## A parked lane object

A reading had suspected that a lane object whose step is parked is overtaken by its kin. It was real, and for its calls too. A turn is parked if a node is killed during two tries of it, or is blamed for a full heap.
The caller's next call on that object then waited, and one on its other reference ran. `KilledLaneTurnsTest` shows both.

| Option | Verdict |
|---|---|
| **A lane object's turn is never parked for an accusation** | Chosen. It only passes on one call of at most 4 MiB, as the kernel does outside any turn. The queue's turn for that call can still be parked, and all later calls then wait in order. |
| The whole service waits while any of its objects is parked | Rejected. It is a new kind of wait, and stops every lane for what is nearly always a false accusation. |
| Kindred objects share a stall | Rejected. A stall's calls have one target, which its counts, held turns and moves rely on. |
| The call fails | Rejected. A later call would run in its place. |

## Two waits after `abandon`

Both had one cause. A holder that turns from one object to its kin sends a close, which names the second object, by the first one's way. That kernel may never have had the second object, and then asks its maker.
If the maker is abandoned, only a survey can tell the kernel where the object is. Surveys did so only for objects whose own references needed it, so the close was dropped.

- A splice that was sent after the last survey then waited for ever: seeds 3168 and 3414 of `LaneDisasterStormTest`.
- In a line of such turns, each close waits behind the splice before it. A survey saw that close as under way, and repaired only the first. Seed 3408 had about 50 in a line, and `abandon` gave up after 20 surveys.

A survey now tells every kernel where each kindred object of a lost maker is, and does the same for any object whose close is under way to a kernel with no way on. The raise does so for old objects whose makers were lost before it.
Naming the first object in the close was rejected: that one may be collected, and the seam would then not move with the service.

## Positions

A call's number in its queue already rose within each lane. But it began at 1 in a service that was created again, and went back at a restore, after which a receiver would have refused every call. It is now at least the time in microseconds.
That changes no format, and 0.5.0 counts on from it.

## The random runs

`ServiceTraffic` has two vats and a client ask for, keep and drop lanes, while they and the service move and workers crash. `KeyedPosts` sends what a web port would for keyed POSTs, from processes that crash. `ServiceRunsTest` removes
five rules in turn, and the runs notice each. Neither runs beside `abandon`, a restore or a cut, since their checkers would have to excuse lost calls.

`LaneTraffic` has two vats and a named client each hold up to four references to one lane, from lookups, renewals and hand-overs. The backlog fills, the vats and the service move, and the client restarts.
`LaneRunsTest` shows that the runs fail without the shared fence, without the shared receipts, if a refusal breaks only one reference, or if it breaks a bystander's.
In a run that raises the version, the callers and the service move during the raise, and each caller then goes on with two old references. Those runs fail if kernels do not learn the old objects' kin.

## Wrong guesses

- The flush was first an ordinary send. A call that filled its connection then had its flush refused, which broke the lane and let it go while that call was on its way. A flush now passes a cut if a call of its turn was taken. Otherwise
  an earlier turn's flush covers what is under way, so a vat that is cut still sends nothing.
- The client's own reference first had no record of the names that it was asked by. A promise that the program had resolved to a lane then settled to an object that no fingerprint knew, and true retries of `once` failed. `RandomArgumentsTest` found it.

## Changed tests

| Test | Change |
|---|---|
| `ServicesTest.oneCallersReferencesToALaneKeepItsOrder` | It now passes. |
| `ServicesTest.norDoesOneThatOverrunsByMinutes` (since renamed or removed), expected to fail | It asked what no node can give. `LanesTest.aReceiverCanRefuse*` has the same history, and demands `UNKNOWN` and that the position shows the attempt to be late. |
| `ServicesTest.aFullBacklogBreaks*`, `whatIsTooLarge*`, `StrayLanesTest` | They get their second reference from `renewService`. The first now also demands that `service` stays broken. |
| `LanesTest.oneCallersLookups*` (since renamed or removed) and `aNamedClientsCallsFollow*`, expected to fail | `SeparateLaneObjectsTest` replaces them. They raced a long chain of receipts, which a partial fix would pass. The new ones hold the first call at the gate. The restart now awaits its lane, since an ordinary vat promises nothing otherwise. |
| `SeparateLaneObjectsTest.aLaneKeepsTheOrder*`, `BrokenLanesTest.aLaneThatAVatHoldsOnlyInAMessage*` | All now pass, unchanged. |
| `ServicesTest.aFullBacklogBreaks*` | Its bystander was the same client's second reference, whose call was demanded to run: the bug itself. The bystander is now another client, and the second reference must break. |
| `StrayLanesTest.noCallOnAReferenceRuns*` | Likewise. Its idle reference is now of another lane, the same lane's second must break, and a renewal must work. |
| `LaneAtTheGateTest` | It holds calls by the lane object's name, so it gets its two references to one lane from `lookup`. |

## Second reading

This is an independent reading, by a model. It found the callers that failed for ever, and added `BrokenLanesTest` and `AbandonedLanesTest`, which also cover a full vat and a restore.

- The changed tests above, and those of [HTTP to the outside](http-clients.md#changed-tests), are as strict as before.
- A late attempt belongs in the failure model: a lost post and a delayed one look alike to every node.
- The row on order had not wholly ended. Two awaited lookups of a vat give one object, whose calls have an order, but those of a service give two. A handed-over lane and a reference from before the raise are such objects too, so the row is back for those three.
  It also has a named client that restarts, whose session goes on but whose lanes do not.
- A Java client that never calls `release` or `renewService` keeps a broken lane until the collector finds it, which can be long.

Three real nodes went from 0.5.0 to 0.6.0, partly back, and on to the raise, with kills and moves. A client and a worker of each release ran throughout, with posts to an IPv4 and an IPv6 address. All 31,970 calls had the right answer, one key, at most one position, and the promised order.

## Third reading

Another independent reading, by a model, tried the noted break in the simulator. A held lane stayed broken across a move and a crash, also on a kernel that was still at version 5, and could then be let go.
So did a lane that was cut while it was a promise, and a client's lane of which other results were released.

One history does let a later call run. A vat sends its only copy of a broken lane to one of its own objects. The vat has no entry for the lane while that message travels, so the label ends, and `service` then gives a new reference.
That is a hand-over, and the known issue now names it. Holding the lane for one more flush would not end the case, since the message can wait for longer than the flush.

## Fourth reading

This independent reading, by a model, was of kin. It found one fault.

- `LaneDisasterStormTest` has three vats call on five references each, while they and the service move, until a kernel is abandoned or the cluster is restored. In 4 of 400 runs that abandon, a call ran in the place of one that had failed. The loss had stranded an idle reference, and not the one that was called last.
  A call on a broken reference had no effect on its kin, lest it break a renewal. Now it breaks them, unless the reference was broken already when the lane was renewed. `abandon --renew` lets later calls run, as it does on one reference.
- In one later run (seed 3168), two calls that were sent after the repair never had an answer, with or without that fix. They wait at their own kernel behind a splice whose close has not come. In another, `abandon` gave up after 20 surveys. Both [were traced later](#two-waits-after-abandon).
- Two of 80 fresh runs of `vatline sim --services` had a call overtake others before services' objects ceased to be slowed. Both pass with that change alone.
- The two changed tests in `ServicesTest` and `StrayLanesTest` are stricter than before: each keeps a bystander, and also demands that the second reference breaks.

## Fifth reading

This independent reading, by a model, found one more way for a lane object to wait while its kin ran. A vat that moves with a stall begins a round of rationing at its target. If a connection is near the hard cap,
a turn that sends on it then waits in its object's stall, and the stalls are served by their objects' names. A service's turns are now never put off so.

`RationingTest.aServiceThatMoves*` shows it on bare kernels, with parked turns in a scripted service. A real service needs a stall that outlasts the head of its inbox, such as a parked step.
In 22 simulated moves of a real one, under calls of 1.2 MB, no round began.

## Sixth reading

This independent reading, by a model, was of the raise's last step, the parked lane object and the waits after `abandon`.

| Found | Result |
|---|---|
| A holder is given an old reference again, after its kernel has learned the kin and before the sweep. The entry joined as a new one, with no calls under way, and the sweep then skipped it. A call from after the raise passed its held-up call. | Fixed: an entry that was held without its kin joins as the sweep would have it. `anOldReferenceThatIsGivenAgain*` failed before. |
| Two old references are let go before the sweep, each with a call under way. Neither can send a splice, so a later call follows only one of them. | Real, and a known issue. The caller has already met the bug of 0.5.0, since those two calls have no order. The sweep could wait for such entries, but a moving vat would bring them past it, and a call that never arrives would stop the raise. It [was fixed later](../bugs/call-passed-old-references-that-were-let-go.md). |
| `status` did not say why the raise had not ended. | It names the two causes that it does not otherwise show as faults, a paused service and a parked turn. It does not name the service. |
| The rows for old objects had no known issue. | They have one, with a test that is expected to fail. |

These found no fault, and are now tests: a kernel that is added or retired during the job, a promise's vat that moves to a later kernel, a backup of version 5 that is restored and raised, a service over its quota, and two lane objects whose calls wait inside the service.
The last one joins two chains of receipts. No test loses a call in such a joined chain.

With no services, the job's traffic is linear: the gates looked at 144, 567 and 1,131 frames for 9, 36 and 72 simulated kernels, and each raise ended within 0.9 s. Each page of up to 200 old objects costs one more call for each kernel.

Three real nodes went from 0.5.0 through the raise three times, while a client and a worker of 0.5.0 called on three old references for each of 20 lanes. Each time, the node that led the first shard was killed.
Two runs had 3,000 more old objects. In the third, with 30,000, the job was seen to be unfinished after the kill, and the raise ended 15 s after it was asked for, on an overloaded machine.
All 55,360 calls ran once and in order, and a refusal on one old reference then broke another. No call was held up on purpose, so only the refusals show the kin at work.

A lane object's turn that really ended its node would now repeat without end. None is known: the turn runs no program's code, and handles one message of a bounded size. This was judged by reading alone.
