# Comparing two processes' keyed requests

## The problem

A repeat has three possible answers: it is the same request, it is another, or nobody can tell. The kernel guessed in two places. It took a client's own promises and objects for [equal](../bugs/own-promise-hid-another-request.md),
and values that two versions of a jar had written for [different](../bugs/upgraded-retry-said-not-run.md).

## The design

A fingerprint has two sums. `hash` is unchanged, so saved keys still match. `own` used to count only within one process. It now also has the shapes of the values and the outcomes of decided promises, and it counts between processes.

| `hash` | `own` | Between processes |
|---|---|---|
| Equal | Equal | The first result |
| Different | Equal | `NOT_RUN`, if both are exact |
| Either | Different | `UNKNOWN` |
| Equal | Zero in either, as 0.4.0 sends for plain values | The first result |
| Different | Zero in either | `UNKNOWN` |

0.4.0's `own` was not zero for a set of alike items. The first version of this change therefore refused their true retries, which a saved folder showed. Now an `own` that has only shapes says so in its top 24 bits, and matches an earlier client's whenever the hashes do.

No format changes, so it needs no cluster version. A kernel of 0.4.0 still compares `own` within one process only, and there each promise keeps the identity that its first fingerprint gave it.

## Details, from version 5

Two sums could not also say what follows, so a fingerprint has five more, and a flag. They count only if both requests have them.

| Sum | What it decides |
|---|---|
| Values, with all objects alike and a decimal unlike a double | If only objects differ, and both requests use one that a vat gave them, the answer is `UNKNOWN`: [it may be new each time](../bugs/retry-on-a-given-lane-said-not-run.md). |
| The order of sets and maps that have their own | If they differ, and so does the next, [`UNKNOWN`](../bugs/key-ignored-an-order.md). |
| The order of all sets and maps, as written | It lets a `LinkedHashMap` match the `HashMap` that it was read from. |
| All that must be equal, in one sum | It is compared with a first request that was [sent early](early-requests.md). Keys do not keep it. |
| Format 2's hash, for a set of alike items | It also matches that release's saved key. |

## True retries that cannot get their result

Each has a twin that must not get it, and that looks the same when the answer is due.

| The retry passes | Its twin |
|---|---|
| A promise that it later decides as the first did | One that decides it otherwise, or only after it has the result. Waiting would hang that one, and the calls behind it. |
| An object that it publishes later | One that publishes it under another label, or never. |
| A record with an added component that is zero | A request of a client whose vat reads that argument as plain data, and so sees the difference. The session has neither the vat's types nor its history. |
| A decided promise, from or after a client of 0.4.0 | The same with another value, for which that release sends the same bytes. |

## Options that were not built

| Option | Why not |
|---|---|
| Hold a request until its own promises are decided | A program may decide one only after the result, and would wait for ever. |
| Let the kernel compare when they settle | It would answer more true retries. But calls behind a waiting repeat [lost their order](keyed-requests.md) when the kernel did that. |
| Compare unpublished objects by class | Two lambdas of one class can capture 200 and 999, or read them from a file. No client can tell those histories apart. |
| Leave zero and empty components out of the hash | Bytes have no types. A missing component would equal both 0 and null, and so `Optional.of(0)` would equal `Optional.empty()`. |
| `UNKNOWN` for every difference between processes | It is true, but a key that is reused for another amount deserves a plain refusal. |

## Costs

- `own` is no longer zero, so a key's row and its request are about 8 bytes longer.
- The details add about 13 bytes more, and the client hashes each keyed request at least twice.
- After a restart, a true retry gets `UNKNOWN` if it passes an unpublished object, a resolver or an undecided promise, or if its types have changed.
- If either client is of 0.4.0, so it does with any promise of its own. That release sends the same fingerprint for a promise of 200 as for one of 999, so the first result could be another request's.
- A shape is read from the bytes. Another request whose `Optional` or list is empty where the first one's was not gets `UNKNOWN`, where it got `NOT_RUN`.
