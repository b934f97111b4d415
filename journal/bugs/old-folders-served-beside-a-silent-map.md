# A kernel served from old folders while the map was silent

**How it showed.** A region started on old copies of its folders while it was cut off. After two seconds its kernels answered from old state, and confirmed calls that were lost when the latest folders came back.

Found by: a review of the limits that the journal admits, by a model.

**Cause.** A timeout stood in for the keepers' word. A second one let the only keeper trust its own records after nine seconds, and the other nodes kept their copies of those only in memory.

**Fix.** A replica serves only once it has a `Clearance`, which no wait gives. It takes one of these:

- The keepers' word, with a majority behind it.
- Catching up with a leader that serves. So nodes can still restart in turn without the map. A replica with no clearance is not handed the lead, and hands it on if it wins.
- An `override` that came after its start.

One replica that never restarted is no witness by itself, since the others may have committed without it before their folders went back. So a clearance ends when most of the voters restart together.

The other nodes now save what the only keeper tells them of its own kernels, in the file `echoes`, which earlier releases ignore. That keeper clears its own node only once half of the others have checked in.

**Cost.** A kernel whose only replica restarts, or most of whose replicas restart together, waits until the map has a leader or an operator overrides it. `status` says so. With one replica, each node writes a small file every three seconds while the keeper's kernels are busy.

**Tests.** `ForgottenPastTest.oldFoldersServeNothingWhileTheMapIsSilent` and the four after it. One in seven random runs with blackouts starts nodes on old folders while the map is down.

With this and [the change to founding](remade-map-founded-a-kernel-again.md), 100,000 fresh runs of the log passed: `mvn -pl simulator -am test -Dtest='GateStormTest#noCommit*' -Dgate.seeds=91000000-91100000`, in ten parts.
They have no map, so they show only that the log is unharmed. Whole clusters passed 342 fresh random runs, about two fifths of them with disturbed clocks.
