# A feed stopped at an entry with very many promises, or whose promises had failed with much text

Found by: an independent tester (a model), on real nodes. The case of many promises was found by a model that read the code.

**How it showed.** An entry held 10,000 promises, and each failed with a message of 3,900 characters. Every `read` failed, so the feed stopped for good. So it did at 50,000 promises that had settled to 1,400 bytes each.

**Cause.** [Stand-ins](results-that-outgrew-an-answer.md) were made by the reading turn, and only for promises that had settled to data. Each took two of the turn's 100,000 acts.
A failure's text is in its promise's row, so the turn also paid for reading every text, and each counted against its 48 MiB.

**Fix.** The kernel makes the stand-ins, after the program has run and before the turn's rules are checked (`HandOuts`). It replaces the heaviest promises, failed or not, 25,000 at a time until the rest fit.
Saved steps of its own then resolve them, 16 in each, so every text arrives whole and no batch sends them all. `append` refuses an entry with over 50,000 promises, or over 200,000 references, whose copies alone might not fit in an answer.

| Also considered | Why not |
|---|---|
| Stand-ins that are broken at once, with shortened texts | The consumer would acknowledge the entry, and the texts and details would be lost. |
| Storing failures' texts apart, as values are | It changes the rows of every promise that fails, for one rare reader. |
| No bound on promises | It was tried with 200,000. One read ended two nodes that had 512 MiB each. With 1,536 MiB on a crowded machine, its step took about 10 s and deposed leader after leader. |
| Replacing all of an old entry's promises, if the heap allows | The simulator then read one with 74,000. But nothing would bound that step on a large heap, and one stopped feed is better than a kernel with no leader. |

**Cost.** The reading step still has every promise's row in memory. So a read that would fill the heap fails, and says that it needs a larger one. The entry stays, and is read once its node has that.
On real nodes with 512 MiB these were read: 15,000 failures of 3,900 characters, 25,000 of 2,400, and 50,000 values of 1,400 bytes. With 1,536 MiB, so were 30,000 failures of 3,900.
An entry with over 50,000 promises that an earlier release saved can still be too large.
A program's vat can have saved steps with no object. If it is ended before they have run, their stand-ins break.

**Tests.** `FeedOfPromisesTest`, `FeedLimitTest`.
