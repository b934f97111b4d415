# A move or an upgrade parked the first release's reordered `EnumSet`

**How it showed.** The first release had reordered an enum and removed an unrelated field. An object that had slept since then answered on new nodes, but was parked with `WouldLoseData` if its vat was first moved
to a kernel new to the program, or the program was upgraded. A move did the same to a program that the release had left rolled back. The second release answers in each case.

Found by: an independent tester (a model), on real nodes that held the release's data.

**Cause.** The first release's collections were [excused from the check of order](stricter-checks-hit-old-programs.md) only until the program was next installed in their kernel. A removal or a rollback
then stood for the real question: whether any version has had an unsorted type in that place.

**Fix.** A kernel already keeps each program's history. When a turn stops with `WouldLoseData`, it compares that with the installed versions, once for each installation. If every version sorts what they sort,
the turn runs again without the check. The history is now sent ahead of the version that it describes, and the first release's, which took an `EnumSet` for any set, is corrected first.

Having the program's shard answer the question would have loaded a jar in each rollback, and changed the saved form of an installation.

**Cost.** The first such turn is tried twice, with a reading of the jar in between. Correcting the first release's history loads the program's newest version once.

**What still parks.** An order that some version could have meant. So does any while the kernel has no history, which is if the second release made the program's last change, and that was a rollback or
followed a removal. `vatline deploy` with the running jar sends the history, and frees the object.

**Since then** that search has been [removed](../design/upgrades-that-prove.md#what-no-longer-runs). `FirstReleaseOrdersTest` shows that such an object waits, and how it goes on.
