# What the examples and the demo showed

All figures are from a 32-core machine that was busy with other work, at load averages of 13 to 70. Compare them only
with their neighbours.

## A long job starved the payments beside it

The netting example passed in the simulator, where computing is free. On real processes it also passed, but its own
count showed one payment getting in during a job of 200 turns. Timing each payment, with no node killed:

| A kernel's step ends after | Payments during the job | Longest wait |
|---|---|---|
| 512 turns or 20,000 changes | 2, 2 | 937 ms, 850 ms |
| Those, or 2 ms | 10, 11 | 312 ms, 335 ms |

Our first guess was that Netty ran queued tasks for a second before it polled. The loop already prevents that. The cause
was that a step was bounded only by counts, and forty turns of 500 rows fit in one. The driver now works in slices that
double, and looks at the clock between them.

The wait is still far above a commit. We suspect, but have not shown, that the job's turns gather into batches of 20,000
changes, and that a payment's answer queues behind their commits.

## Killing a node in the middle of a transfer

The middle lasts 40 ms, so a kill that is merely timed can miss it and the demo would still pass. We considered three
ways:

- Kill at once after the debit is seen. On a busy machine the credit can arrive first, and the demo would need retries.
- Pay into a promise that is resolved after the kill. That is certain, but the credit has then left the payer's node,
  so the kill threatens little.
- Cut the payer's region off from the payee's, read both accounts from the third, kill, and mend the cut.

We chose the last. The demo shows the debit and the missing credit before it kills, and the credit exists only in the
outbox of the kernel whose leader dies. The same promise answered 277 ms after the kill, and 291 ms on two cores.

## Warming up before timing chains

Median of nine `far` chains, with a floor of 440 ms, at load averages of 44 to 57:

| Chains sent before | Median |
|---|---|
| 1 | 540 ms |
| 300 | 504 ms, 513 ms |
| 6,000 | 490 ms, 491 ms |

So the demo warms up, for four seconds rather than a count so that a small machine is not kept waiting. It also prints
the first, cold chain.

## "Threw" is not enough for a refund

A turn that throws is undone, so it is tempting to refund on every failure but `UNKNOWN`. But a deposit that keeps the
money and returns a promise that fails is `THREW` as well, and a refund then makes money from nothing.
`SettlementTest` has such an account. The ledger refunds on `NOT_RUN` and on its own refusal type, and holds anything
else in doubt.

## Keeping the docs true

`TutorialIT` has no script of its own. It reads the tutorial, types its commands into one shell, applies its diffs and
matches its output. "Under load" needs no timing: the client runs until it is stopped, and a field that only the new
version counts shows that both versions took payments. `SamplesTest` first demanded verbatim excerpts, which failed on
honest samples that left out a line. It now asks for the same statements in the same order in one compiled file.

## How they are tested

| Test | Faults |
|---|---|
| `SettlementTest`, `ReservationTest` | Either bank's node loses power at each of its writes in turn. Then every kind of fault, at random. |
| `NettingTest` | The node loses power part way through 100,000 rows, and at each write of a smaller job. |
| `ArchiveTest` | The client dies after each insert in turn, loses its database, or is taken over while alive. Nodes fail as above. |
| `DeploymentTest` | None. The programs are deployed as a jar, so they pass the isolation checks. |
| `ExamplesIT` | Real nodes, and real client processes with SQLite, are killed with `SIGKILL`. |

To run more seeds than the usual ten: `mvn -pl examples -am test -Dtest='dev.vatline.examples.**.*Test' -Dseeds=1000`.
