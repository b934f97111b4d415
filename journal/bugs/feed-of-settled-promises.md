# A feed whose entries held settled promises could never be read

Found by: an independent tester (a model), on real nodes.

**How it showed.** Each of 400 entries held a promise that had settled to 100 KB. Every `read` failed with `TooLarge`, so the consumer never had a position to acknowledge.

**Cause.** A page ended by its rows' own bytes. The values of their settled promises travel with the answer too, and an answer holds 32 MiB.

**Fix.** A page also ends once those values pass 1 MiB. They are weighed without being read. Promises that settle while a page is on its way can still fail that read, but the next one counts them.

**Cost.** Such a feed has shorter pages.

[One entry that is larger than an answer](results-that-outgrew-an-answer.md) needed another fix.

**Test.** `FeedOfPromisesTest`.
