# An audit that does not know the code

**The problem.** The simulator's oracle and the kernel share one reading of the guarantees. So the [audit](../docs/audit.md) was
written from the manual and the API alone.

**Plans, not traces.** The alternative was to log every send and hand-over and rebuild the order from the log. Instead the client
draws the whole life of a reference in advance, and the vats only follow it. What must precede what is then a short pure function of
the plan, and no logging turn disturbs the races.

**Evidence is read last.** A target that is read as soon as its notes have come would hide a repeat that a later crash causes.

## What it found

- **A message came before the outcome that it travelled through**, in 1 of the first run's 2,086 plans. A client sent on a settled
  result that had resolved through another promise, and the Java client had forgotten that path.
- **A node exited** with a `NullPointerException` in `Routes.sweep`, just after leadership returned to it, in two of the first seven
  runs. The same seed did not repeat it. A later restart can hide such an exit, so any error in a node's log fails the audit.
  The cause was [a data race between two loops](bugs-found-by-simulation.md#two-that-the-simulator-missed).

## Wrong guesses

- Twelve of the first fourteen reports were the checker's own error. It took every promise in a plan to lead through the first one,
  even a promise that had been resolved to `p.get()`. The manual now says that such messages are not covered.
- Its first empty-table check failed on named sessions and their keys, which rightly stay until they expire. The audit gives them
  40 seconds, and waits.
- Three trials that were meant to provoke the first bug never did. The last of them passed a whole run with the fix taken out. A
  search over where the promise, its resolver and the target live showed which placements race: the resolver's vat and the target at
  the two ends of the slow path is one. With that placement, 17 of 100 trials fail without the fix. A race that has not been seen to
  fail proves nothing.
