# Starting over without the checkpoint

**The problem.** When a leader is lost with batches that only its neighbours saw, every kernel of its region [starts over](running-ahead.md). A leader's rows had its own undecided batches, so it dropped the whole layer, and applied its log
since the checkpoint again. That is up to 120 MB, or [nearly two seconds](final-marks.md#the-options), and a region waits for the slowest of its kernels.

| Option | Verdict |
|---|---|
| It hands the lead to a follower, whose rows stop at the mark | The region's kernels would all leave it, and come back later. |
| It applies the log again only for the keys of the undecided batches | It must still read all of that log. |
| It builds the older layer on another thread while it waits for the fate | Every long stall would cost each kernel a second of processor time. |
| **It keeps in memory what its undecided batches replaced in the layer** | Chosen |

## The rule

From a leader's first tentative batch on, `ReplacedRows` notes before each write what the layer had for that key, or that it had nothing. It forgets a batch once that is committed and decided, by the same index that lets a checkpoint be saved.
When the leadership ends, the rest are put back, newest first, and the replica goes on from there as a follower would.

- Unlike the undo rows of version 5, these are never logged, and need no read from the disk. A row that the layer lacked is looked up only when it is put back.
- That lookup is right only while no undecided batch is beneath the layer. So freezing a layer begins the notes again, and they are used only once that point is decided.
- Past 16 MiB they begin again too. A leader that stops in either gap goes back to its checkpoint, as before.

## Measured

A store alone took 4,000 batches of 450 writes, which made 99 MB of log, and then took back the last 170. These are three pairs of processor times in one process, on a crowded machine. The first pair was still being compiled.

| | From the checkpoint | Putting rows back |
|---|---|---|
| Starting over, ms | 340, 325, 344 | 46, 28, 30 |
| A write, ns | 517, 247, 248 | 306, 400, 333 |

So a write costs about 0.1 µs more, which is about 1% of a dense call. No lost machine was timed with it. Such a region still waits for the lost kernel's successor, and then for its own kernels' new terms and their word to the map.

With no rows noted, the first run of `vatline sim ahead` fails.
