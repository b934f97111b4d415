# A move or an upgrade parks the first release's reordered `EnumSet`

**How it showed.** The first release had reordered an enum and removed an unrelated field. An object that had slept since then answered on new nodes, but was parked with `WouldLoseData` if its vat was first moved
to a kernel new to the program, or the program was upgraded. A move did the same to a program that the release had left rolled back. The second release answers in each case.

Found by: an independent tester (a model), on real nodes that held the release's data.

**Cause.** The first release's collections are [excused from the check of order](bug-stricter-checks-hit-old-programs.md) only until the program is next installed in their kernel. A removal then counts as a rollback does,
and each field that the first release removed counts as a removed component.

**Not fixed.** An installation would have to say why it has doubts, which changes its saved form. Nothing is lost. An upgrade that widens the type to `Set` frees the object, with its items in the old order.

**Test.** `RollbacksTest.soItDoesAfterARemoval` is expected to fail.
