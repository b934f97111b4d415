# `once` waits in its caller

## The problem

A keyed request must not be sent before the promises from outside its block have settled, or a retry can be neither compared nor followed in order.
Releases 0.4.0 and 0.5.0 [held it in the client](keyed-requests.md), and let other work pass unless E-order forbade that. Whatever passed could be saved while a crash lost the held request.
Whatever waited could hang, if the promise needed it. [Early requests](early-requests.md) narrowed both, and left two losses, two hangs and five refusals, in about 1,000 lines.

## The decision

**`once` blocks its caller until those promises have settled, and is then an ordinary request.** The client holds nothing back, so all work is numbered in the order of its submission. `OnceWait` is the whole mechanism.

| Option | Verdict |
|---|---|
| More rules for what may pass a held request | Three rounds of them each had a counterexample. |
| Refuse any promise that has not settled | It refuses the manual's own sample. |
| **Wait in the caller** | Chosen. It was rejected before because five tests hung. Each of those decided its promise later on the same thread. |
| Wait as `await` does, letting later callbacks go ahead | A callback that waits in `once(account.pay(payee))` would be passed by the next one's `account.close()`. It waits as a slowed send does. |
| Have `connect` wait for a dead old client's early request | That request may need an object which the next process has yet to publish. Only a `once` with that key waits. |
| Compare requests by a hash of their bytes | `Set.of` has another order in each JVM. The arithmetic stays, so saved keys match. |

**The cost** is a round trip for each `once` that uses a promise which is still under way. In a prototype, 100 keyed calls that each looked their target up outside the block took 5,532 simulated ms, against 169.
With the lookup inside the block, both took 125 ms. The gateway does not use this code, and `bench chain --keyed` has settled references, so neither waits.

## Waits that cannot end

A program of 0.5.0 could decide the promise after `once` had returned. That thread now waits for itself.

- The client can see this only for a promise that the thread made with `newPromise`, whose resolver it has neither used nor passed, and for calls and forwards that lead to it. That throws at once.
  It also refuses a thread that has handed the resolver to another. Nothing shows that, the error says to await the promise, and nothing is sent.
- A stage, or a vat's promise, looks the same whether it is slow or needs this thread. So the wait warns each minute, and ends after five, or after a time that the caller gives.
  With no limit, such programs would hang for good. With the patience of 30 s, an ordinary outage would fail payments that only needed to wait.
- A timeout throws. A failed promise would let the thread go on to send calls that were meant to follow the request.

A promise of the client's own that is only passed is not waited for, since a program may decide it from the result. What it has already been decided with is waited for.
So decisions are now noted as they are submitted, on the program's thread. A stage that completes inside the block has its decision sent ahead if a promise that `once` waits for is that stage's, a call on it or a forward to it. Otherwise the block would wait for its own step.

## `resultOf`

Some true retries still cannot be compared, and get `UNKNOWN`. `resultOf` fetches the first result with no comparison. Its request makes a promise and fails it with `NoSuchKey`.
The session skips those acts if it has the key, just as for a repeat, so it needs no new row or event. The request has a tag of its own, and so waits for version 6.

`NoSuchKey` is `UNKNOWN`, since an expired key looks the same. A key from before 0.5.0 is refused, since its token's rights may have narrowed and `resultOf` names no vat that could be checked.

## Clients of 0.5.0

The session still finishes their early requests. They keep their losses, so `status` names their tokens. `EarlySender`, in the tests, rewrites today's requests into theirs with its own copy of the arithmetic,
and `SavedEarlyRequestsTest` has requests that the real release saved. `OpenSum`, `KeyUse`, `EarlyKeys` and the whole sum can go with version 5's clients and their keys.

No node can mend those losses. A request that such a client held has never been sent, so its session has had the same packets as if it had never been made.
Refusing those clients at version 7 would end the loss. It was not built, since the manual says that they go on working, and revoking the tokens that `status` names already shuts them out.

## Two suspected wrong answers

Both were real.

- **An object that was published between two attempts** counted by its alias in the first, and by its lasting name in the second. One process's fingerprints are trusted to be comparable, so the retry got `NOT_RUN`, though the call had run.
  Now a fingerprint is not exact if its object was ever counted unpublished, so the retry gets `UNKNOWN`. Going on counting it by the alias would match that retry, and fail the next process's retries of all later keys.
- **A request that the client refused itself** was noted at once, while an earlier `saved()` was still open. That one failed, and the `saved()` after the refused call succeeded.
  Now such a refusal is noted in its place among the saves. That also deleted the numbering of each thread's questions.

## In the random runs

`KeyedRun` plays in a second world, so that no seed's programs change. Each process goes on from what a result, `saved()` or an answer of its own has confirmed, and often repeats nothing, so a false confirmation shows as a lost payment.
`KeyedRunsTest` removes the wait, and then the saving of keys, and the runs notice both.

They found no bug in 1,579 runs. Their first failures were wrong guesses at the promise, which the manual now states:

- A promise of the client's own is not the same argument as the object that it resolved to.
- A stage that is only passed is not waited for. If the process dies first, the call has run with a broken argument.

## Changed tests

| Test | Change, and why it is as strict |
|---|---|
| `HeldRequestsTest` | It is now `OnceWaitsTest`. Cases of order, release, failure and the directory remain, with the promise settled by a timer. Cases of a held request's memory, of `saved()` and `close()` behind one, and of `Cycle` have no such state left. New cases demand the timeout and the error, and that nothing is sent. |
| `HeldAnswersTest` | It is now `AnswersFollowSendsTest`. It still kills the client after its answer and demands the booking, from each kind of thread and link. The cases in which an answer passed a held request became one, in which another thread waits in `once`. |
| `EarlyRequestsTest` | It tests the session with `EarlySender`, for each kind of term, and adds the finishing of a fingerprint and over 1,000 open keys. Cases of what waits behind a held retry became one, since the thread itself waits. Of its seven expected failures, the two losses and two refusals pass in the two classes above, one refusal is `resultOf` here, and the two hangs are timeouts. |
| `OnceTest`, `OrderBehindRepeatsTest` | A process is killed while it waits in `once`, where its request was held. Promises that the test decided afterwards are decided by a timer, or first. The assertions are the same. |
| `RandomArgumentsTest` | A target that the client decides late is a stage. The assertions are the same. |
| `RandomRetriesTest` | It no longer pauses for early requests between processes, which is stricter. |
| `DecidedPromisesTest`, `PromisedValuesTest` | An expected failure of each passes. A forwarded promise that never settles is now a timeout that saves no key. The case of an early request whose client lived is gone with that code. |
| `CloseTest.eachOfSeveralOpenSaveds*` | Paused nodes keep the first `saved()` open, where a held request did. |

## Second reading

This is an independent reading, by a model.

**One loss, now fixed.** A `once` that had to wait sent the decisions of *all* stages that completed in its block ahead. If such a stage was a worker's answer, the service got the answer while the request still waited, and a crash lost the request.
0.5.0 had sent the request early for that answer. Now only the decisions that the wait is known to need go ahead. A vat's promise that depends on such a stage through an argument ends in the timeout, which loses nothing.

**On three real nodes:**

- 24 threads made 1,440 payments through slow promises, each at least twice. They met 356 interrupts, 499 timeouts and 219 released references, their client was closed and replaced, and a node was killed. Each payment ran once, and every retry and `resultOf` gave its first result.
- Fourteen kinds of key, with lanes, sets of promises, forwards and stages, were saved by each release's client and retried by the other's. Thirteen matched. A promise that is forwarded to an unsettled one gives `UNKNOWN` if either attempt is 0.5.0's, as it does between two of 0.5.0's.

| Changed tests | Verdict |
|---|---|
| `AnswersFollowSendsTest` | It was weaker. Its bookings got their targets inside the block, so none of them waited. Two new cases wait, and one of those found the loss. |
| `OnceWaitsTest`, `EarlyRequestsTest` | As strict. The cases that went need a request that is held in the client. `resultOf`'s refusal had no test, and now has one. |
| `OnceTest`, `OrderBehindRepeatsTest`, `CloseTest`, `RandomArgumentsTest` | As strict. The processes that now die in the wait had sent nothing before either. |
| `DecidedPromisesTest`, `RandomRetriesTest` | Stricter. |
| `PromisedValuesTest` | Its expected failure went with early sending, and remains a bug of 0.5.0's client. |

The four rows that left the known issues were fixed for this release's client, and none went to the failure model. The hang ends in an error after five minutes, since a promise that needs the skipped call looks like a slow one.

Another model later read the fix of that loss, and those for enums in modules and for host names. It found no fault, and ran nothing new.
