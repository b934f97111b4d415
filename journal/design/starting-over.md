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

## A leader that is replaced while it lives

On 495 machines, a kernel whose machine stalled for 59% of the time got a new leader with no crash, and all 162 kernels of its region started over. We took that for a handover. The log does not say, but it fits an election better:
no move had been ordered, and the successor was a slow machine in another region, which only a stalled disk would hand over to. The old leader noticed 220 ms before the new one served, against about 500 in the handovers around it.

The simulator showed two ways to lose an early batch so.

| Way | Rule |
|---|---|
| **A leader stalls for about 500 ms,** and wakes during the election. It first reads the answers that came during its stall, so nothing seems late, and it sends early again. | After a batch that took 250 ms too long, nothing goes early until one is stored in time. That one was sealed after the stall, so it shows that the followers still follow. |
| **A successor is slow to take over.** The leader goes on after 500 ms, and has not heard that it stands. | Nothing goes early until each successor that was asked has synced a later entry, or has left. It takes over only with the log that the request names, so it then never will. |

Of eleven stalls from 350 to 1,200 ms under steady calls, those of 504 and 555 ms lost a batch, and none does now. The handover was far harder to provoke: under load, the batches that it holds back are late, and that already stops early packets.
It took six replicas, a lone call, and a successor that was slow both to hear and to answer. Every such case of `EarlyBatchesAndNewLeadersTest` fails without the rules.

Those lengths were found while lookouts hastened elections. Without them, no stall of up to 1,020 ms brings one, so the test's stalls are now 1,080 to 1,160 ms. Every stall from 1,080 to 1,180 restarts the neighbour without the rule, and none with it.

With six replicas a dead voter never leaves, so a successor that died after it was asked stopped its kernel's early packets until it returned. It now counts as having left after three seconds of silence, which is when a group of three drops it.
One that was only frozen for longer can still depose its leader as it wakes, and the region may then start over. `SixInThreeRegionsTest` fails without this rule.

In 24 seeded runs that stall the leader at any moment for 900 to 1,400 ms, the neighbour started over in none. Without the first rule it did in nine. The second rule has only its staged cases.

Five seconds of doubt after each request was the other option. A successor can be later than any time, and most have declined within one round trip.

**What is left** is a failure like any other. A leader that stalls between sending a packet early and sending its batch, or an idle one that wakes and runs a call before it hears of its successor, can still lose that batch.
So can one that is cut off. Neither rule has been tried on many machines.

## Second reading

A model that had not written `ReplacedRows` read it against freezes, checkpoints being saved, snapshots, overrides, views and the rows' marks of freshness, and found no wrong row.
Its test never overwrote a value of a kilobyte where it lay, and now does. Putting back a row that the layer lacked reads the checkpoint on the loop, which was not timed on a cold disk.
