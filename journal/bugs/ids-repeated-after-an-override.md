# Ids came again after an override

**How it showed.** After an override that gave up commits, `uniqueId()` gave out numbers that callers already had: 59,994 of the next 60,003 in one run. Call ids come from the same counter.

Found by: an independent tester (a model), on real nodes.

**Cause.** The kernel went on from the counter in the rows that were left. Only a restore skipped.

**Fix.** The first leader after an override skips as a restore does: a 64th of what is left, and more by the age of the rows, so that going back twice to the same folders skips further. Blank rows skip by the date.

**Cost.** Each override of a kernel uses a 64th of its remaining ids, even if it lost nothing, and up to a quarter more if the rows are months old or blank. The [limits of a restore's skip](two-restores-repeat-ids.md) apply.
Folders that go back [unnoticed](folders-that-are-moments-old.md) need no override, so they still repeat ids.

**Test.** `OverriddenIdsTest`.
