# Parking

## A step with a bug stranded its work

**Problem.** An upgrade added a field that was null in old objects. The settling step threw, and was treated like a refusal: its
promise was rejected and its message thrown away. After the rollback 795 payments stayed reserved, in no list, and `status` said healthy.
A call that throws is undone whole. A step is the second half of something whose first half has committed, so undoing it alone is a loss.

**Why it was missed.** "A turn that throws changes nothing" was the specification, and the oracle checked it. The random programs' timers did
throw, but only timers that had no work to finish.

**What waits** was the decision. Nothing here was measured: the options differ in what they promise.

| Option | Verdict |
|---|---|
| Only the step | Most available. But two steps of one object change order, and a call that came through the promise which the step awaited breaks "resolution first". An unreadable object needs a queue anyway. |
| The object's steps, and not its calls | The object goes on reserving money that it cannot settle. |
| The vat | Simplest, since the inbox is the queue. One bad account would stop a branch. |
| The object | Chosen. It is one sentence in the manual, and the damage stops growing at the first fault. |

The cost is that one bad step stops its object until someone acts, and that a step which threw on purpose must now throw a `Refusal`.

The object alone is not enough. If Ann's step awaits `p`, and `p` resolves to Bob in her vat, a call through `p` must not reach Bob before the
step has run. Pacing has the same trouble, and lets the step jump its queue, which a parked object cannot do. Stopping Bob whenever a stalled
step awaits him would stop nearly every object that Ann had just made. So the kernel counts the stalled steps for each promise, and only a call
whose `via` has such a promise waits. With that check removed, seed 4 fails. A result that never left its vat was not in any `via`, so it is
now put there when it leads to the same kernel. The first 500 seeds do not notice that one's removal, and a scripted test does.

**Letting go.** A retry is a piece of mail that stays at the head of the inbox while the stall drains. As a notice it could have run between
a promise's settling and its waiters. Sent to the back after each turn, it would never catch up with a busy inbox. Steps that arrive
meanwhile each let one out, or two loops of steps would keep the queue from ever emptying.

My first version drained past the pacing, and so did a bulk retry of failures. With a cap of 100 KB, 300 released calls that each sent 2 KB
lost sends to a cut. The oracle cannot tell a refused one-way call from a lost one, so no seed showed it. I found it by reading.

**No retry on a timer.** A parked turn is deterministic in nearly all cases, and a runaway costs its neighbours 500 ms each time. It runs again
when the code changes. For the class path that means a new leader. Deployed programs are not retried then, since a runaway can itself cause an election.

## Neither settled nor parked

The runtime rejected a failed step's promise with an act, so every failure that it did not produce itself skipped that: a breach of the kernel's
rules, and a jar that would not load. The message, with the resolver in it, went to the list of failures and kept the promise open. Now the turn names
its resolver and the kernel does the rejecting, in one place. I first had the kernel ask `Programs` for the resolver. Any wrapper that was
written as a lambda, like the simulator's own, would have silently answered "none".

## Failures that nobody saw

| Loss | Fix |
|---|---|
| All but the latest 1,000 | No limit. Lists are read by the page, and `status` reads the table's size. |
| A client's object threw, or a chain's first call did: no message was kept | The call is kept, with the rest of its chain. |
| A one-way call or a step returned `Promise.failed`, as the manual's first example does | The kernel watches that promise for the operator. |
| A step refused after its result had been let go | The same. |

For the last two I considered reporting every promise that retires with a failure that no one was told of. That would also list each
rejection of a promise that was no call's result. [Ignored results](ignored-results.md) closes the races that this left.

A vat whose sends are refused by a cut fails millions of them, with no message to keep. Equal failures without a message therefore share one row.

`status --wait` still exits with 0 for these, because rolling restarts depend on it and waiting cannot cure them.

## Checks

The oracle's rules are not relaxed for parking, and one is added: an object's parked turn is its next. 40,000 seeds on bare kernels, with
8% of turns parked amid crashes, pacing and cuts, had no violation. One mutant survives the suite's 500: not settling a stalled call's `via` again
when it is let go. That matters only if the vat got the promise from a call just ahead in the same stall, and before its answer came. `ResolutionFirstTest` arranges that.

## The rarer cases

The [manual](../../docs/develop/failures.md#parked-turns) has the rules for parked turns and unseen failures. These are their edges.

- A call that came through more than 32 promises may have forgotten which. So it also waits behind parked steps on promises that `abandon` has broken.
- If a promise of data leads to an object of the step's own vat, `get()` throws a `Failure` and the step is not parked, since calls through that promise would stop the object. In a call, `get()` always throws. Either way the promise has `succeeded()`.
- A look at a failed result does not count if that turn is undone for another reason, or if the vat that waits is ended before the failure reaches it.
- Until a caller has looked or let go, its failed call is kept but not listed.
- No client can act on a failure and save that it has looked in one step. So if it dies just after being told, the failure is listed too, and cannot be retried.
- A keyed POST's failure that no attempt was given is listed when its key expires.
- If an operator fails a parked turn and nobody uses its result, it can be retried from `failures`.
