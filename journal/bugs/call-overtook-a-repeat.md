# After a restart, a call overtook the repeated `once` before it

**How it showed.** A process sent `once("open", ann::open)` on a promise that was slow to resolve, and died. The next one got its own promise for the account, repeated the `once`,
and sent a deposit. The deposit ran first, and failed.

Found by: an independent tester (a model), on real nodes.

**Cause.** A repeat's calls are skipped, so nothing on its reference's path stood for the first request's call. That call could still wait in the dead process's promise, or travel on another path.

**Fix.** A key lists the unresolved promises that its calls were sent on. After a repeat, the session sends what comes for the repeat's target to a *stand-in*, a promise of its own (`StandIns`).
It resolves that to the target once both requests' targets have settled in its c-list. By then the first promise's splice is in the object's fence, so the usual rules give the order.
When the client is told a promise's object, that gets a stand-in behind the promise's. A promise that the client passes on is replaced by its stand-in, so forks follow too.
A key of format 2 lists no targets, but its fingerprint mentions them, and they are matched by their places. A key of format 1 has neither, so only the repeat's own target is awaited.

| Also considered | Why not |
|---|---|
| Send later calls on the first request's promise | Until both have settled, nobody knows that the key was not used for another object. |
| Wait for the first result, or hold the session | The result may depend on the later calls. |
| A splice on the object's handle, closed along the first promise's path | It would cover objects that are passed on. But it needs the object to be known, and its seam would stay shut if the first promise failed after the session had ended, for every vat that had been given the fence. |

**Cost.** After a repeat, calls on its target wait at the session's kernel until both promises have settled, so they are not pipelined. A promise that is passed on meanwhile arrives as another, unresolved promise.
If the session expires first, the waiting calls fail as `NOT_RUN`. Each request of a named session reads one more cached row. A key's row may end with the list, and a session has rows of one new kind.

**Still open.** An *object* that is passed on meanwhile is not replaced, since the recipient may compare it, so the recipient's calls can overtake the first request's.
A session with no name makes no stand-ins: it ends at `close()`, and its saved calls must still run.
A promise that is passed during the wait and again after it reaches a vat as two references that are not equal, as an independent tester (a model) found on real nodes.

| Considered for those, and not tried | Why not |
|---|---|
| Hold the whole call that passes the object or the promise, and pass the original | A message forks its references as it is sent, so the session would have to save it, and every later call on its target. If that call is what decides the first request's promise, both wait for ever. |
| Go on passing the stand-in after its wait | It would still differ from the promise as passed before the repeat, and from the stand-in of a second repeat. |
| Pass the promise itself | The recipient's calls could overtake the first request's. |
| Keep a nameless session after `close()` until its stand-ins have settled | Its promises break only when it ends, and the first request's target may be waiting for one of them. |

**Later.** [Keyed requests now wait in the client](../design/keyed-requests.md), which ended this.

**Tests.** `OrderBehindRepeatsTest` and `RandomRetriesTest`.
