# Keyed requests wait in the client

**The client no longer holds requests.** Since 0.6.0 [`once` waits in its caller](once-waits.md), which is this page's rejected third option. What it says of fingerprints and stored keys still holds.

## The problem

`once` sent its request at once, unresolved promises and all. Two processes know one object by different promises, so the session could not tell whether a repeat was the same request until those had settled.
Nor could a fence order later calls behind a first call that still waited on a dead process's promise. The session grew a waiting comparison, and [stand-ins](../bugs/call-overtook-a-repeat.md) to queue later calls. Those bred
[three](../bugs/fork-overtook-a-stand-in.md) [more](../bugs/stand-in-dropped-a-grant.md) [bugs](../bugs/stand-in-waits-for-a-dead-reader.md), and five tests were still expected to fail:

- A vat that was given the object could overtake the first call, and so could the client in a session with no name.
- `saved()` completed for a request that never ran.
- A promise changed its identity across the wait.
- A retry had no answer while a dead process's promise stayed undecided.

## Options

| Option | Result |
|---|---|
| More rules for stand-ins | A fence cannot name a call that waits in a promise, so passing the object itself can never be ordered. |
| Throw if the block uses a promise that was not awaited | An earlier trial: 51 existing cases met the refusal, and so would the manual's sample. |
| Block the calling thread | In that trial it hung five tests. |
| **Hold the request in the client** | Chosen. 22 of the 201 cases in the client's tests had to change: 20 waited for a held request, and two expected another type of `UNKNOWN` failure. |

## The design

`Holdback` keeps a keyed request until the promises from outside its block have settled. Its calls then go on their objects' own handles, so ordinary fences order whatever follows a repeat.
The client then knows every outcome too, so it computes the whole fingerprint. A key is one hash and one result.

**The kernel does not check that promises have settled.** That was the plan, when the kernel was to finish the hash. It would have refused honest requests: a new leader may not yet have an outcome that the old one previewed,
and a settled promise that the client makes again is unresolved in the session for a step. A client that breaks the rule harms only its own order.

**Only what E-order puts behind a held request waits.** Holding all later work is simpler, but `code = bob.pending(); once(pay(code)); bob.decide(7)` would never end, and one thread would stop the others.
So later work waits if it calls or passes a held call's target or result, or what that resolves to. A reference that is only passed holds back nothing but its own release. Directory calls must take effect in the order sent, but lookups of different names cannot tell, so they pass each other.
Otherwise a loop that looks up a payee for each request would take a round trip for each.

**A mismatch is `NOT_RUN` only if both fingerprints are exact.** A promise that failed in one attempt may have succeeded in the other, so that is `UNKNOWN`.

**A refused request's results exist**, as failed promises. Calls that were already on their way find them, so the client no longer guesses at their first cause.

`RandomRetriesTest` replays keyed requests through dying processes. The third release breaks their order on 7 of its 12 seeds. In its first form, whose promises took at most 0.7 s, that release passed.

## Stored keys

`KeyFingerprints` migrates each key to one hash, marked as not exact. The arithmetic is unchanged, so a true retry still matches. The exception is a key of format 2 for a set of alike items, whose hash depended on their order:
from version 5 the client sends that hash too, and until then such a retry gets `UNKNOWN`. Keys of format 1 have no fingerprint, so [every repeat gets `UNKNOWN`](../bugs/first-release-key-answered-anything.md).

No migration can finish a call that waits for a promise. Releasing it early breaks its order, and failing it loses a saved send. So `WaitingKeys` runs those saved steps when their promises settle, and until then their keys answer `UNKNOWN`.
A keyed POST's digest cannot be computed again, so the gateway still sends the first release's beside its own.

## Costs

- A block that uses an unsettled promise is sent one round trip later.
- A program whose promise is decided only by the keyed call, or by a later call on its target, waited for ever, and an answer overtook held requests. From version 5 a first request [can be sent early](early-requests.md).
- Held requests have [a limit of their own](../bugs/held-requests-blocked-their-decision.md).
