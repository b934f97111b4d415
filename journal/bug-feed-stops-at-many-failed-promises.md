# A feed stops at an entry whose promises have failed with much text (open)

Found by: an independent tester (a model), on real nodes.

**How it shows.** An entry holds 10,000 promises, and each fails with a message of 3,900 characters. Every `read` fails, so the feed stops for good. If they succeed with the same texts, the entry is read.

**Cause.** A failure's text is loaded with its promise's row, and counts against the reading turn: `TurnAborted` with a heap of 512 MiB. With more heap the answer is `TooLarge`, since `StandIns` replaces only promises that settled to data.

**Why it is open.** Stand-ins for failures would not be enough, by reading. A value is shared and read only when needed, and a failure is neither, so the turn would still load every text and count each against its 48 MiB.

**Test.** `FeedOfPromisesTest.soItCanThoughTheirTexts*`, which is expected to fail.
