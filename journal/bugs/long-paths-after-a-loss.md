# After any `abandon`, long loops failed with `PathTooLong` for good

**How it showed.** A loop that keeps its newest result failed past 4,096 rounds in a cluster that had ever abandoned a kernel.

Found by: a model that read the code.

**Cause.** A promise is [taken out of long paths](long-paths-of-unheld-promises.md) if all its handles are forwarders'. Repairs and stranded frames change counts without saying whose they are, so one loss turned that off everywhere.

**Fix.** A place that is made after the last repair records how many kernels were abandoned by then. Its counts are trusted until there is another loss, or a repair or a stranded frame touches them.

**Cost.** After a loss, three or more bytes at the end of each place's row. Promises that were made before the last repair still count toward the 4,096.

**Test.** `LongPathsTest.aLoopThatBeginsAfterALossHasBeenRepairedGivesItsValue`. The test of `PathTooLong` itself now runs between a loss and its repair.
