# Six faults of the disk

All six were found on real disks, after 100,000 seeds had found none. One reason covers them: the simulated disk was written from the same
beliefs as the code. It failed in the ways that the log already handled, and its checkpoint was a map with no files.

| Fault | Why it was missed | What the simulator has now |
|---|---|---|
| A flipped bit in a lone replica's last frame dropped confirmed calls | Random runs never damaged a lone replica. The directed test waited three seconds first, and the fuzzer allowed the loss of one commit | `BAD_LAST_WRITE`, and storms that damage a lone replica straight after a commit |
| Nodes died on a `noexec` volume | Every test ran on one kind of volume, and the library was first loaded after 16 MB | Nothing: it has no native code. Tests mount a volume where they may |
| A draft that was not unlinked overwrote a table | Deleting never failed, and checkpoints had no drafts | `FAILED_UNLINK`. Checkpoints write a draft through the production `Drafts`, and it stays linked to the rows |
| A bad sector was never repaired | Reads never failed | Unreadable sectors and rows, in `CORRUPT` |
| A draft kept a full disk full | "Full" was a flag, so deleting freed nothing. The real test used `EFBIG` | A capacity in bytes |
| A short `MANIFEST` deleted tables | The real test flipped a bit in the middle, which RocksDB reports. It takes a short end for a torn write | A checkpoint can lose its last write, whose table opening then deletes |

Undoing each of the five fixes that the simulator can see, one at a time, failed a storm within 60 seeds.

## The last frame

A broken last frame is either torn, and was never confirmed, or damaged, and was. Nothing in that frame's own write can say which.

| Option | Verdict |
|---|---|
| Confirm only after a second sync | Airtight, and doubles a lone commit's time. Not built |
| Call it torn only if a sector of it is still zero | Unsound: a reused segment holds old frames. An ordinary power cut would need an operator |
| Correct one bit from the CRC | A torn frame of 2 MiB has one chance in 256 of looking like that, and would be "corrected" into rubbish |
| An empty frame straight after the sync, itself unsynced | It shares the last frame's sector, so a zeroed sector or a short file takes both |
| **A receipt in another file**, written after the sync and before the confirmation | Chosen. One 28-byte write to the page cache, by lone voters only |

The receipt also catches a log that is cut short, and one whose files are missing. It is synced when the log has been idle for a second, so two
faults together can still beat it: a loss of power within that time, and damage to those very frames. The drop is then logged as a warning.

## Bad sectors

Calling every failed read damage would be wrong too. A network volume that fails for a second would condemn all three replicas. So a failed read
only makes the replica test the disk and then read everything again, and a damaged replica that is still waiting looks again every ten seconds. With
an injected `EIO` in a 40 MB table, the leader stopped, was refilled and led again in 4.5 s, with one change of leader each way.

My first version read a bad sector as zeros and let the checksum decide. A random run (seed 904228) had a bad sector that really held zeros.
The frame passed, and its payload then failed on every read, for ever.

## Full disks

Deleting the draft is not enough: the replica then passes its 1 MiB test, rejoins, takes the leadership and fills the disk again. So it remembers how much
unfinished work it deleted, and waits until more than that is free. Spare segments go too, which is real room. Unfinished snapshots, `deleted-*` folders and
probes were the same fault.

## Opening destroys

RocksDB deletes the tables that its `MANIFEST` lacks when it opens for writing. Recovery now opens it read-only, and for writing only once the gate has passed.
If the log still follows the older mark, nothing was lost. If not, and there are unlisted tables, the checkpoint is damaged. A received snapshot had its mark in its first table, so
losing its last table left a checkpoint that looked whole and lacked rows. A storm found that, and the mark is now written last. An override was the other place
that destroyed an only copy, and it now renames.

## Trying RocksDB at the start

| Where the trial runs | Idle node | Cost |
|---|---|---|
| In the node | 133 to 136 MiB, against 119 to 123 | Too near 150 MiB, since an idle node reaches 141 without it |
| In a second JVM with the node's class path | Unchanged | 0.44 s of CPU |
| **There, interpreted, with five jars** | Unchanged | 0.20 s of CPU, beside the node's start |

The library is shipped unpacked, since hardened machines mount `/tmp` as `noexec` too. Three nodes with their data and temporary folders on one
`noexec` volume took 400,000 new objects through several checkpoints.
