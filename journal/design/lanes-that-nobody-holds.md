# Lanes that nobody holds

## The problem

[A caller has one reference for each lane](lanes.md), and its references to one lane are kin. Both rules lived in c-list entries, and an entry goes when the program lets go. Independent tests of 0.6.0 on real nodes found three wrong answers with that one cause.

| History | What ran |
|---|---|
| A vat passes the result of `service` to its own object, with no fault | 399, 400, 365, 366, within the first 600 calls |
| A named client calls a lane that cannot settle yet, and restarts | The new process's call ran in place 104, 169 and 213 of 1,001 after a pause, and 10 of 61 after a cut |
| A full service refuses `open`, and the vat keeps no reference | `deposit` ran, and `open` never did |

The aim was one mechanism that makes order and breaks independent of who holds what, and deletes the other rules. None was found. Kin already does that for settled references. What is left is the promise: until it settles, no fence can name its calls.

## Designs that were considered

All were judged on paper.

| Design | Why not |
|---|---|
| A promise carries its kin in each copy, and all of a holder's calls take its one unsettled promise | It breaks E-order on a single reference. Ann calls a lane and gives it to Bob, whose call takes his own promise and passes hers. It would also pass on a reference whose calls had gone another way. |
| The same, but only for a reference with an empty fence, and with the promise put in its place when it is packed | It mends the second fault, and leaves every reference that comes with a fence. It changes the form of a copy, and what `equals` says. |
| A call on an object waits in a splice for a close that goes through the promise | If the request fails, the close is dropped and the call waits for ever. |
| A call that would pass waits in a new local promise, which a step resolves behind a flush | The most promising. Each later pass of that reference must pass the new promise in its place, also inside the values of settled promises. It is a new kind of wait, and deletes no rule while version 6 is served. |
| A message that has a lane is delivered only when its vat has no unsettled promise for that lane | One paused service would stop a whole vat. |
| A lane is an object in the caller's own vat | A lane that is handed over would end with its giver, and a cut would be charged to the wrong connection. |
| Calls carry a number, and the service sorts them | The service would keep a row for each caller and lane for ever, and a caller cannot number a call on a promise that it does not know to be a lane. |

## What was built

The runtime or the kernel holds a lane for as long as it says something, in place of the program.

| A lane says something while | What holds it |
|---|---|
| Its calls are on their way | The flush's step, as before |
| A copy is on its way to another of the vat's objects | A step that awaits an empty message behind that one, on the same reference |
| A copy is in a result or a resolution | A step that awaits a promise for a promise for the lane |
| It is broken | The note of the break, which counts as a mention until `renewService`. A Java client has a map. |
| A session's promise for it has calls and has not settled | The session, also after the process has ended |

**A message to an own object is exact.** The empty message follows it by E-order, and the step follows the answer. So the entry is there when the copy is delivered, and each `service` meanwhile gives that same reference.

**A result is not exact,** since the turn does not know who gets it. The second promise settles after a result whose promise is in the same kernel, but a vat that has just moved can hear of a result later. So the manual still has a caller await `service` before it uses a lane from a result beside it.

**A lasting session tells the answers for one lane in the order asked,** across its processes. The old promise settles behind all its calls, and its splice puts them in its kin's fence. Only then does the new process hear of its own lane, whose calls follow that fence.
The kernel reads the lane from the request, so clients of 0.6.0 are covered too. Other lanes do not wait, and a request with no calls goes with its process.

| Rejected for sessions | Why |
|---|---|
| Answer the new request with the old promise | A client tells a lane from a vat by getting two objects, so fingerprints of `once` would change. |
| Wait for all of the old process's called promises | One of them may await a person's approval. |
| The host holds the request back | The kernel must tell the host of each old promise before the new process may ask, so readiness would wait for the sweep. |
| Label only the promise that was called last | It loses the one before a `renewService`. |

## What it costs

- A turn that passes a lane to its own object sends one more call, and saves one step. One that returns a lane makes two promises and a step.
- While any vat in a kernel has a lane, each turn there looks up the references that it passes. Other kernels pay one test.
- A broken lane keeps one entry and one lane object until it is renewed. A program with a lane for each payment must renew after a failure, or it leaks those.
- A program that relied on letting go now stays broken. That needs an upgrade step, and for vats it waits for version 7, since 0.6.0 would never release the hold.
- A named session writes two short-lived rows for each request for a lane.

## What is left

- A reference from another vat, from a result, or from before a `renewService` has no order with a result of `service` that has not settled. Two promises of an ordinary vat have none either.
- A `lookup` after a break gives a whole reference, and a client's breaks end with its process. No node can tell that `lookup` from a renewal.

## What an independent test of this design found

| Find, on real nodes | Cause | What was done |
|---|---|---|
| A turn that passed one lane to 25,000 new objects, which 0.6.0 ran in seconds, ended the node. One that passed it to 40,000 old objects failed with `ValueTooLarge`. | Each send searched all of the turn's acts, and each target cost three more of the turn's 100,000 acts | The new objects are in a set, and so are the lanes that the turn has mended. A turn sends at most 100 empty messages, and the last stands for all further targets. |
| `abandon --renew` left a vat's lane broken for ever | The survey looked only for stranded references, and the break was in a failed promise or beside a label | The survey counts those lanes, and its last round renews them. A failed promise loses its label. |
| A break from before the raise to version 7 ended when the vat let go after it | Only a new note held its entry | An old note takes its hold when the entry would go. |
| A refusal on a `lookup`, or on a lane in a result, may leave the next `service` whole | A client flushes only results of `service`, and a vat cannot tell that an unsettled promise is a lane | It is open. The manual says so, and `BrokenLanesTest.aClientThatWasRefusedOnALookup*` shows it. |

Past the 99th target the hold could then end early, which [later steps now prevent](../bugs/a-late-object-lost-its-lanes-order.md). To drop the holds that do not fit was rejected, since that loses the order with no fault. A turn still pays one act for each lane that it passes to its own objects, and five for each lane in a result.

Lanes are renewed in the last survey, and ask for no other. Otherwise a vat that keeps calling a lost service would keep the command from ending. So a break that a vat notes after that survey needs another run.

The tests are `UnsettledLanesTest` with `ARGUMENT_AMONG_MANY`, `AbandonedLanesTest.anOperatorRenews*` and `BrokenLanesTest.aRefusalFromBeforeTheRaise*`.

## The random runs

`LaneAskingTraffic` has two vats get their lane in seven ways, and a named client ask anew for each call, with no waiting and no keeping. The service fills, moves and is paused under bursts. It runs in every random run that has lanes and no loss or backup, and on its own in `LaneAskingRunsTest`.

| Removed | Seeds of 60 that failed for it |
|---|---|
| The hold on a passed lane | About 10 |
| A vat's noted break | About 7 |
| A client's noted break | 2 |
| The session's list | None of 138. A simulated promise passes its calls on in no time, so only tests that hold a call up show it. |

## Wrong guesses

- Only unsettled lanes were held at first, as the finding proposed. Four of 118 runs then failed. One way was that a settled lane was in a message to the vat itself while the vat asked for a new promise.
- A hold until the promise settles is too short, since the vat can hear of the lane before its own copy does.
- A flush was thought to fail on a broken lane. It succeeded if the queue had refused the call before it, and it passes the cut of its own turn's calls. Both now count as breaks.

## Changed tests

| Test | Change |
|---|---|
| `BrokenLanesTest.aVatThatAsksAgain*`, three tests | They demanded that letting go renews a lane. They now run unchanged at version 6, as `atVersionSix*`. Four new tests demand the opposite at version 7. |
| `BrokenLanesTest.aClientThatAlwaysHasAResult*` | It is now `aClientWhoseServiceHasEnded*`, which demands that asking again fails and that a renewal works. |
| `AbandonedLanesTest.aVatThatAsksAgain*` | It is now `aVatThatRenewsItsLane*`, with the same two demands, and two tries in place of 100. |
