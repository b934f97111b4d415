# Notes of fences

**Problem.** Every send changes its entry's fence, so it wrote that entry on three replicas, and into their next checkpoints. That was a fifth of a dense call's writes, and the largest single step that [was left](../measurements/missed-processor-aims.md#the-steps-that-are-left).
The fence matters only until its frame has passed, which takes a round trip.

## The rule

From version 6, the row of an object's entry has none of its own kernel's positions. Each batch writes one **note**, with a mark for each entry that it changed: the holder, the name, the home and two sequence numbers.
An entry is its row and its latest mark. If the rest of the entry encodes as it did, no row is written.

- Notes go oldest first, in the batch in which all their positions are known to have passed.
- A note also goes after two seconds, or when there are over 8,192 marks. Its entries that still wait are then written whole, as they always were. So a dead peer costs no memory. One seal does that for about 1,024 old marks.
- An entry that is removed or written whole gets an empty mark, if a note has it.
- An entry that a note has stays in memory. A new leader only reads the notes, and applies a mark when it first loads that entry.

**Why order holds.** A row and its note commit together. Deleting a note loses only what a handle may prune at any time, and the link's row that proves it is in that batch or an earlier one.
A survey applies the notes to the rows that it reads. A move reads whole entries through the table. The search for cycles asks only whether a position's sender is absent from the cut, which the scanned kernel never is.

## Options

| Option | Verdict |
|---|---|
| Derive fences from the outboxes, with no note | A bundle names no holder, and it is deleted when it is acknowledged. Its frames may wait at the gate for long after that. |
| After a takeover, have every entry follow its link's last frame | Frames pass out of order, so that one says nothing of the others. |
| Leave the old positions in the row, and note only the new ones | A stranded position could come back after a renewal. A row with no position has no such case. |
| Write an entry when it leaves the cache, and keep none in memory | A vat's saved size, and so its quota, would depend on the cache. |
| Tell an unchanged row by a number made of its fields | Built first. A field that was added to entries on the same day would have been lost without a word. Comparing the encodings cannot miss one. |

## What it saved

`SimulatedPeak` with three spread replicas and 1,000 vats a node, [in one process](../measurements/cheaper-turns.md#method):

| For a call | Before | After |
|---|---|---|
| Writes | 6.41 | 5.61 |
| Of those, entries | 1.32 | 0.48 |
| Notes | | 0.05 |
| The kernels, µs, in six rounds of 30 s | 29.3, 25.5, 33.2, 35.0, 29.6, 32.6 | 28.9, 25.3, 32.7, 34.1, 29.1, 32.0 |
| With followers, checkpoints and the simulator | 38.5, 36.2, 46.6, 46.1, 41.8, 46.4 | 37.6, 35.2, 45.4, 44.1, 40.3, 44.9 |

That is **2.4 to 4.4%** of the second figure in each round, and so about 2% of a real node, where I expected 4 to 5. Real nodes were not timed.
At first an entry kept its row's bytes in an array. Fetching that from memory at the seal took back 2 to 4% of the kernels' time, so the bytes are now in the entry itself.

The entries that are left belong to hand-overs, which change a weight, and to resolvers.

## Tests

`FenceNotesTest` crashes and moves a sender whose frame cannot pass. In `AblationTest`, random runs break the order if a new leader ignores the notes, or if a noted entry may leave memory.
45,702 fresh random runs of bare kernels at version 6 passed, and so did 649 of 650 on whole clusters. The other found [an older bug](../measurements/cheaper-turns.md#a-bug-on-the-way).
`PeakCostTest` now allows 5.3 writes in place of 6.1, and leaves the notes out with the other rows that each batch has.

## Second reading

This was an independent reading, by a model. It found no lost fence, so the notes stay.

| Reader of entries | Why it is safe |
|---|---|
| Moves, kin, retirement and repairs | They read through the table. A move looks for changed entries before the seal leaves any out. |
| Backups, restores, overrides and batches that are taken back | They keep or lose whole batches, and a note is a row of its batch. |
| The survey of `abandon` | It is sent the notes, and applies them. |
| Migrations | A row that one asks for is written, though it has not changed. |
| The search for cycles | Its sieve also asks whether a host's entry follows any frame, which the argument above misses. A noted frame is still in its outbox or at a gate, and that keeps its object alive. |
| Diagnosis and the reader of cuts | They use no fence. |

One case is open, and was not reproduced. A row that names a merged kernel's number is no longer rewritten by a send. If its old fence names a kernel that is abandoned later, a reload could strand that reference needlessly.

68,133 more fresh runs of bare kernels at version 6 passed, which makes over 100,000. Over three in ten had moves.
A trial build compared entries in memory with their rows and notes after every fourth seal, through 37 runs of whole clusters with `--abandon` or `--moves` and 100 s of `sim ahead`.
Of 560,000 comparisons, 47,000 were of noted entries. None differed, but for positions that were known to have passed.

`PeakCostTest` is as strict as before. The notes that it leaves out are 0.05 writes a call, and its limit fell by 0.8.
