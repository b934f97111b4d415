# One cut across all kernels

## The problem

A link's two ends each record how far it has got. If the receiver is copied later than the sender, it holds payments that the
sender has not made. If the sender is copied later, it has dropped frames that the receiver never got. `CutTest` shows it: one
kernel's file from a backup taken a moment later fails the audit that either backup passes, in all four layouts.

A sender keeps each frame until it is acknowledged, so nothing in flight has to be recorded. It is enough that no copy reflects a
packet that was sent after its sender's copy.

## Options

| Option | Why not, or why |
|---|---|
| Stop every node | It was the only way before. Every call waits for the whole copy. |
| Hold packets back until all have cut | Not built. Every call between kernels would wait for the slowest round trip to the operator. |
| Stamp packets, and cut on meeting a stamp | Chosen. Nothing waits, and outside a backup it costs one byte a packet. |

The stamp is in the node's envelope, so the kernel knows nothing of it. Nor is it stored, which leaves a hole: a new leader would not
stamp, and the old one may not know that it has been replaced. So after **all** have cut, each leader commits one more entry. That proves
that it had no successor during the cut, and that the rows it cut have committed. An empty commit would not do, since it asks nobody.
The map is read in the same way afterwards, in case a kernel was added.

So an election in those three round trips starts the backup again.

A restore writes each replica's checkpoint directly, as if one entry had made all the rows. An empty replica is then simply behind, and
gets a snapshot. The backup's number and its kernels' regions go into the configuration, and not just into the data folder: otherwise a node
that lost its disk would work out a different first map, and a region that nobody restored would serve empty kernels.

## A cut that outlives its leader

At first only the leader kept the rows, so any election during the copy started it all again.

| Option | Why not, or why |
|---|---|
| Copy only that kernel again, later | Its copy would be from another moment. |
| Let the old leader keep its view | It does not outlive a crash. |
| Write each cut to the replicas' disks | Not built. It needs a stored form, and room for a second copy. |
| Mark the cut in the log | Chosen. Each follower takes a view as it applies the mark, and so does a replica that replays it after a restart. |

The mark deletes a key of the log's own space, which the last release ignores. All replicas make the same parts of the same rows, so a reader says only how many rows it has, and
a replica repeats its last part or skips ahead. That request needs cluster version 5. A request with no position is answered only from the view that was confirmed: one taken again after a restart would give its first rows twice.

A follower cannot know whether the cut was confirmed, and need not: the reader does. A replica that moves away keeps its files open until the reader has finished.

The price is that followers too keep their overlay and checkpoint files as at the cut, and for a minute after a restart that replays a mark.
A cut is still lost if every replica of one kernel is down, or has restarted from a later checkpoint.

## Causes that pass outside

A program can hear a result through one session and act on it through another. No stamp goes with that, so a kernel that cut late had the act, and one that
cut early lacked its cause. Cutting at a client's first packet would not help, since the first kernel to cut may answer before the last has heard of the backup.
Something must wait, and it is the least that can: from its cut until the request to confirm, a kernel keeps the packets that its later batches have for clients. Turns, commits and
calls between kernels go on. If that request takes three seconds, the clients go on and the backup fails. The surveys of `abandon` need none of this.

## Evidence

In 400 seeds with about 200 payments a second, each seed took one backup in calm and tried three among every kind of fault. 999 backups
completed, and each was restored in a new world with all its money, empty tables and a clean recount. The other 601 failed with a cause and
left no files.

## What went wrong

**The first tests could not see the stamp.** With stamping removed, 40 of 40 seeds still passed. Simulated delays obey the triangle
inequality, so the operator's request to cut always arrived before any packet from a kernel that had cut. The test now gives the operator a random
delay of up to 150 ms to each node, and without the stamp 29 of 40 seeds fail. The test of the confirming entry was as blind: the cut-off
leader stepped down by itself before the backup ended. It now asks for each step directly, and fails if the entry is left out.

**Syncing once, at the end.** With 2 GiB written to the nodes' own disk, the p99 of calls was 223, 344 and 1,660 ms in three runs, against
16 ms before. With a sync every 4 MiB it was 36 and 85 ms, about the same as when writing to memory (34 and 67 ms). So what is left is
not the writing. Smaller parts have not been tried.

**Call ids came round again.** A restored kernel's counter went back with its rows. A client that ignores call ids that it has seen, as
the manual advises, would have dropped new calls without a sound. This was found by writing down what a restore does to each thing a
client holds. A restored kernel now skips ahead. For the same kind of reason, a lasting session's lifetime starts again at the restore:
otherwise an old backup's sessions would expire in its first second, with their unanswered calls.

## On real processes

No commit waits for a backup. At its cut a kernel seals one batch early and copies the index of its [overlay](../../docs/internals/storage.md#checkpoints).
Rows are then read off its thread, 1 MiB at a time, and the command takes eight kernels at once. Until its copy is done, each replica
keeps the overlay and the checkpoint's files as they were at the cut.

Three nodes with 512 MiB heaps shared one disk with the command, on a 32-core machine that was fully busy with other work. A client
made 1,000 calls a second, each through two kernels. Times are in ms, with two backups of each size.

| Backup | Took | Calls just before or after: p50, p99 | Calls meanwhile: p50, p99, worst |
|---|---|---|---|
| 2,068 MiB in 132,000 rows | 9.6 and 16.5 s | 3–6, 11–25 | 7–15, 36–85, 189 |
| 135 MiB in 3,000,000 rows | 2.5 and 3.6 s | 4–5, 15–16 | 5–8, 23–62, 88 |

The nodes' peak memory rose by 4 MiB at most, and the command ran in a 128 MiB heap. Restoring the 2,068 MiB took 8 to 10 s a
node, in the same heap, and the cluster served 1.7 s after it was started.

Three million waiting steps made 24 million rows and 1.2 GiB. With nine nodes and the command on four busy cores, one backup of them took 23 s. Another took 32 s while four leaders were killed, and never started again.

## Ids after a restore

Each kernel skips a 64th of its remaining numbers, about 10¹², so as not to repeat those used after the backup. It skips a million more for each second of the backup's age, up to a quarter of them, so that a later restore of one backup starts past an earlier one.
