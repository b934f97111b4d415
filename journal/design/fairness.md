# Fairness

Other vats' p99 should stay within 50 ms of its usual value beside a flood. That had been
argued and simulated. On real nodes it did not hold. The figures here are from a busy machine, and show only the size of each effect.

## Bystanders

| Beside | Found | Change |
|---|---|---|
| A chain of 5 ms turns | The median call took 547 ms, not 82. Vats shared by steps, so a bystander got four steps for each 20 ms, and its own queue grew. | Slices end on time. The kernel has no clock, so it asks its driver. |
| 100 vats that burst at once | A debt comes after a turn, so each put 512 KiB in the outbox first. | A vat's row keeps its habits, and a likely burster waits before its turn. |
| One client that sends 56 MiB | It was slowed by late receipts, but had 8 MiB of grace on top of the link's 6. | Its packets wait in its socket. A link is crowded at 4 MiB, which costs a flood between regions a third of its speed. |
| Large answers | They made no debt at all. | They count as a burst. |
| The same chain, after that | Still 58 ms more at the median: a call waited for one turn in each of twelve rounds of the loops. | After a slow turn only brief vats run, until their batch commits. The chain takes a seventh longer. |
| A vat that saves many rows | The guess was a full overlay, which stops the whole kernel. | Heavy vats wait when it is half full. That left p99 at 338 ms. |
| The same | The first scan after each checkpoint sorted the whole overlay. | A space that is scanned stays in order in the next layer: 132 to 164 ms. |
| A hot object | 4 MiB of small calls take far longer to read than 4 MiB of large ones. | Frames count for more than their bytes: from 200 and 257 ms to between 140 and 173, and the flood takes a fifth longer. |

Habits were first kept in memory only. The test that a kernel does the same whether or not it has cached its rows caught that at once. And
at first one slice earned trust, so a hundred new vats were all trusted on the strength of their constructors.

Guessing cannot catch vats that were light and then all burst together. Two exact designs were left unbuilt. A second lane on each link needs a lane in
every position and fence. Undoing a turn whose sends turn out to be large needs a call that can be delivered again after its references have been adopted.

## What was ahead of a small call

After all that, p99 was still 50 to 95 ms over the usual, and the link was blamed. So the slowest calls were laid beside every step, seal, sync, checkpoint and
collection of over 3 ms, in all processes on one clock. The link hardly appeared.

| Beside | Where the time went | Change |
|---|---|---|
| `burst`, `hot`, `bulk`, a held flood | In the caller's own kernel. Each acknowledgment freed megabytes of the link, and they were filled in batches of up to 4 MiB. A round of the loop took 20 to 30 ms, and a commit 30 to 60. A call needs three commits, and several rounds for each. | Heavy work gets 256 KiB a commit. It is put off in a lane of the agenda, which replaced the alarms that waited for a strained disk. |
| The same | 500 collector pauses a node in 20 s. Packets of 1 MiB and the log's frames are humongous to G1, and each few began a marking cycle. | Packets of 256 KiB. Regions of 4 MiB then left 100 to 360 pauses. |
| `rows` | Not the writing. Reading back is a chain of light turns, and a call waited for seven steps of it: 14 ms at the median. | The pause that follows a slow turn also follows a step that put nothing out: 3 ms. |
| `crowd`, `large` | On the link. A client is slowed only after it has sent, and one packet from each was 50 MiB or more. | A large packet stays in its socket while the link that it probably wants is jammed. `crowd`'s median call fell from 351 ms to 82. |

The trace also showed that calls no longer counted toward a vat's bursts, only answers. That line had been lost in an earlier change, and no test had missed it.

Old and new were run alternately on six cores, and the new code again after other work had changed pacing and the heap's regions. Each figure is one run's p99 over the usual, in ms.

| | Old | New | Later |
|---|---|---|---|
| `hot` | 21, 27 | 26, 10 | 0, 17, 13 |
| `burst` | 47, 53 | 23, 11 | 10, 10, 13 |
| `bulk` | 31, 31 | 12, 16 | 3, 2, 14 |
| `rows` | 24, 30 | 18, 18 | 14, 20, and one whose calm period was the slower |
| `ring` | 43, 48 | 18, 26 | **93**, 27, 41, and traced: 26, 19, **63**, 26 |
| `--held 1g` | 42, 117 | 27, 17 | 21, 24, 23 |
| `crowd` | 410 | | 80, 103 |
| `deaf` | 281 | | 127, 283 |
| `large` | 8,244 | | 1,464, 1,621 |
| `turns` | 1,234 | | 1,429, 1,384 |

The floods pay for it. A held one fills and drains about a third slower, a round of `burst` takes 1.2 s and not 0.9, and one of `crowd` 14 s and not 8.

| Tried | Against it |
|---|---|
| Portions of 512 KiB | A held flood filled at 154 to 178 MiB/s and not 115 to 122, but p99 was 25 to 39 ms over and not 21 to 24. |
| Steps of 0.5 ms for everything | As good for `rows`, but a busy kernel would seal four times as often. Two runs of `bench calls` were too noisy to clear it. |
| Looking only at a vat's last slice | A burst is followed by a light slice that pays its debt, so the next burst was a surprise again. |

Slow syncs remain, on a disk that other work shared. Beside a held flood only 11 of 50, and 5 of 37, overlapped a checkpoint. In the traced run of `ring` that missed,
both nodes had two syncs of 44 to 49 ms. The other miss was not traced.
The tail of `crowd` and `deaf` comes when the benchmark's own clients all start or wake on the nodes' cores. `large` and `turns` wait for one or two messages of
16 MiB in each direction, and only a second lane, with messages cut into pieces, would change that.

## Cold promises

Resolving three million promises spent 60% of its time in RocksDB's point reads, about eight for each promise. Names count up, so the rows that are wanted next are
the ones that follow on disk. A checkpoint now reads runs of up to 512 rows, on a credit that each saved read adds to, so random reads pay a few percent at most. RocksDB
fell to 22% of the loop's time. The profile then showed every answer going to disk and back: the holder got one slice for each 500 resolutions. A light vat with a
long inbox now takes turns with the whole agenda. What is left is mostly the overlay's hash table, which takes a tombstone for each row.
