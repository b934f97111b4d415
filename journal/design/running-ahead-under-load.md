# Running ahead switched itself off under load

**The problem.** At 1,000 vats a node, `near` had a p99 of 860 to 1,030 ms with running ahead on, against 1,096 with it off. Nothing counted why a packet had waited. Counters that were added for a study showed it:

| Reason, as a share of early packets | Before | With 128 KiB of notes |
|---|---|---|
| The receiver was pausing | 38% | 0 |
| The sender's batch was too large to undo | 0.4% | 0 |
| Strain, a late batch, a slow disk, a follower behind, loss, the flag | 0.0% | 0.0% |

**Two limits of 512 KiB met.** The notes of saved sizes grew to that, and one batch then deleted them all, every three seconds. Undoing it needed their old values, which had the same limit. So the kernel waited for its needs, and then refused early packets for a second.

| Change | `near`, p99 in ms |
|---|---|
| None, three runs | 982 to 1,606 |
| **The notes' limit is a quarter of the other** | 399, 409, 404 |
| Only a pause of 1 ms, one run on a shared machine | 656 |
| No pause | Chains stalled for over ten seconds, since the kernel took early packets while it waited for its needs. |

The pause is now 100 ms, since any large deletion brings it. From version 6 [no batch is too large](final-marks.md).

**A busy loop passed for a slow disk.** A write was timed until its loop noticed the end. So an overloaded node stopped running ahead and lost its followers' releases, which added to its load. With that rule removed, nine nodes on four cores went from a `mixed` p99 of 1,348 ms over the floor to 836.
The thread that syncs now notes the end itself.

`run_ahead_packets_total` counts each reason, and `PeakRunAheadTest` demands that none occurs at this density.
