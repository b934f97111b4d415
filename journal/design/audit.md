# An audit that does not know the code

**The problem.** The simulator's oracle and the kernel share one reading of the guarantees. So the [audit](../../docs/internals/audit.md) was
written from the manual and the API alone.

**Plans, not traces.** The alternative was to log every send and hand-over and rebuild the order from the log. Instead the client
draws the whole life of a reference in advance, and the vats only follow it. What must precede what is then a short pure function of
the plan, and no logging turn disturbs the races.

**Evidence is read last.** A target that is read as soon as its notes have come would hide a repeat that a later crash causes.

**One set of trials, many settings.** The alternative was a separate check for each feature. But an upgrade or a drain is most likely
to break a promise that is not its own, so every trial runs in every setting. That found the lost news of a cut, below, during a change
of nodes. It costs about 20 minutes, so the audit stays out of the test suite, and settings can be run by name.

**Two versions from one module.** Compiling the second version at run time would have hidden it from the formatter and the linter.
Instead it is a renamed class with `@SavedAs`, and each jar leaves out the other's class. That also tests renaming.

**Trips are counted, not timed.** The delay between regions is made so long that one more trip cannot hide, and the quickest of three
tries counts. 300 ms was too little: on a machine with a load of 90, a chain took 3,681 ms, which could be eleven trips or twelve. With
700 ms it took 7,768 to 7,861 ms at a load of about 60, where eleven trips are 7,700 and twelve are 8,400.

**Defaults, and six replicas.** Every setting had `run_ahead` on, which matters only where replicas are spread. So `spread-default` plays the faults of `spread` without it. Its first run, with seed 4107 on five busy cores, had no violation.
`six` ran only if named, and is now part of a whole audit. All settings still have low limits and short lifetimes, which their trials need. None cuts power or uses `override`.

## What it found

- **A message came before the outcome that it travelled through**, in 1 of the first run's 2,086 plans. A client sent on a settled
  result that had resolved through another promise, and the Java client had forgotten that path.
- **A node exited** with a `NullPointerException` in `Routes.sweep`, just after leadership returned to it, in two of the first seven
  runs. The same seed did not repeat it. A later restart can hide such an exit, so any error in a node's log fails the audit.
  The cause was [a data race between two loops](../bugs/bugs-found-by-simulation.md#two-that-the-simulator-missed).
- **The keys of POSTs ignored `idempotency_lifetime`.** Every kernel kept continuations that belonged to no vat, one for each key.
  With a lifetime of more than a day, a repeat would have run twice.
- **A cut client that missed the news was told that its session had expired**, and that all of its 200 calls were unknown, when 63
  had been saved. It happened in 1 of 844 cuts. Losing the node's answers during the flood makes it happen every time, so
  every run now does that.
- **A session that died with its kernel's leader lasted up to twice its lifetime**, and so did every call and promise that waited for it. Its next
  alarm only noticed that the connection was gone, and began a whole lifetime. The audit allows 90 s for a lifetime of 60, so it failed when a
  JavaScript session with open calls was under 30 s old as its node was killed. The lifetime now counts from when the new leader began.
- **A failure of a retired kernel could not be dismissed.** Its id named that kernel, and the command was refused there. Draining a node met it too.
- **A client that was refused a lost session's name was also listed as not having looked.** It left before it read the answer, and then
  ended before its leaving was saved. The first fix mended only the first, and the next run showed that.
- **A 409 was listed without the warning that its caller may have seen it**, if the session expired. Only a takeover had added it.
- **A hidden round trip.** A link held its frames once one probe had gone unanswered for 900 ms, which a healthy but long path also does. Ten hops
  took up to 13 trips. With that line taken out they took 11, and the collector, which was suspected first, made no difference.
- **Open: a replica's move to a node that then dies is not turned back**, if the region has no other node. It hung for 110 s, until one was added.
  The planner looks for a node that does not hold the replica, and the one that it was leaving still does. No answer was wrong.

## Wrong guesses

- Twelve of the first fourteen reports were the checker's own error. It took every promise in a plan to lead through the first one,
  even a promise that had been resolved to `p.get()`. The manual now says that such messages are not covered.
- Its first empty-table check failed on named sessions and their keys, which rightly stay until they expire. The audit gives them
  40 seconds, and waits.
- Three trials that were meant to provoke the first bug never did. The last of them passed a whole run with the fix taken out. A
  search over where the promise, its resolver and the target live showed which placements race: the resolver's vat and the target at
  the two ends of the slow path is one. With that placement, 17 of 100 trials fail without the fix. A race that has not been seen to
  fail proves nothing.
- The first check of `together` aborted the client at a random moment. In 131 trials, all of the requests arrived or none did, so it
  tested nothing. Now the hard cap cuts the client in the middle of them.
- Faults were first aimed at a change of nodes by polling `status`. A change took three seconds, and the poll and the command longer,
  so they came when it was over. Now the command returns at once, and the signal is sent directly.
- An unobserved failure was taken for a violation, but the POST that caused it had been abandoned by its caller, which the manual lists.
  Each such attempt now excuses one entry. And a refused `create` was expected to be "not run", which the manual does not say.
- Wiping any one node in each region seemed safe, since each kernel keeps two replicas. But the map has a replica in each region. One
  run wiped two of those, and the map waited for `override`. Now exactly one of the three is a keeper.
- A key that was repeated after a revocation's whole fault ran again, twice. On a busy machine that took over a minute, and the audit
  had set keys to last 60 seconds. Now only one command comes between the two uses.
- One keyed POST ran twice in `retire`, at a load of 200. Its caller had timed out 22 times, which is longer than the audit's keys last.
  The limit was left as it is. The audit now says when that happens, and still fails.
- Two checks can fail with nothing wrong. At a load of over 100, the quickest of three chains took 8,578 ms. On reserved cores, 11 of 12 took 7,746 to
  7,881 ms, and only the first was slower. And a refused change must leave the map's version as it was, but the balancer once moved a leader just then.

**The rings can fail.** With the collector blind to frames in outboxes, 2 of 8 rings lost their last note.
