# Final marks in place of undo rows

**The problem.** A kernel that [runs ahead](running-ahead.md) stores batches that may yet die. Each carried a row with the old values of all that it changed. At 1,000 vats a node those rows tripled a batch,
from 22 to 67 KiB, and were 850 of the 1,630 bytes that a call sent between regions. Loops and syncs slowed down and batches moved apart: with the rows simply left out, `far` fell from 726 to 646 ms at the median, and from 965 to 757 at p99.

## The options

| Option | Verdict |
|---|---|
| Followers work out from the fates which batches to apply | Rejected in review. A follower that missed a void would take a need on a retired kernel for final, as in seed 60055031, and could no longer undo it. |
| A new leader applies all that it finds, and replays from its checkpoint if some of it is dead | Rejected on paper. That is up to 120 MB of log at about 64 KB a millisecond, in just the takeovers that follow a lost region. |
| A new leader reads the old values as it applies the last batches, and logs an ordinary batch that undoes the dead ones | Rejected on paper, though the log would need no void. One batch can delete a gigabyte, and the leader could bound that only by reading old values again. |
| **The leader logs how far its batches are final. Nobody applies more, and a new leader makes the dead ones void.** | Chosen |

## The rules

A batch is **tentative** exactly where it had an undo row. Its entry has a note, which is that row without the old values [or the causes that earlier notes had](../measurements/running-ahead-at-scale.md), and a **final mark**: the index up to which tentative batches are final.
A **decision** is an entry with only a mark, and makes every other undecided batch void. Fates, notices and early packets are unchanged.

- A follower, a restart and an offline reader all go through `FinalBatches`, which gives out a batch once no undecided one is before it. It knows nothing of fates.
- A serving leader's marks ride on its tentative batches. Once all are final, it logs a decision, also if it is idle.
- A leader freezes a layer anywhere, but saves it only when a committed mark covers it. So checkpoints and snapshots hold only what is decided.
- A new leader's rows stop at the mark. `Rollback` decides from the notes, and the leader then applies what it keeps, which is the last 100 to 200 ms of the log.
  Before that it writes only the row of a refusal for lost history, which no tentative batch touches.
- A void is passed in one step, so no checkpoint ends inside one. Otherwise an override that lost the decision could keep a batch without the one before it.
- A follower takes a backup's view when the mark has passed the cut. The copy of a kernel that has lost history has the undecided batches too, as it had before, since they may have been confirmed.

`BatchLog.of` chooses the form. A term that began at version 5 refuses early packets until it has no undecided batch, and then changes. So a log's undecided batches are all of one form, and a new leader reads the one that it finds.

## Why it is safe

Every replica's rows at an index are the batches up to there that no committed decision voids, and a batch is void only if version 5 would have undone it.

1. Marks and decisions are entries, and nothing but a leader's own memory acts on one before it commits. So all replicas read the same ones, and the first that covers a batch decides it.
2. A leader marks a batch only where version 5 deleted its undo row. So a new leader finds a note for each undo row that it would have found, and keeps the same batches.
   `Rollback` also read two facts from those batches' rows: the flag, and the last batch that sent early. The notes carry both. A flag that an undecided batch lowered counts as up, which only adds a wait for the map.
3. A decision that is lost takes all later batches with it, and the next leader decides again from the same notes.
4. The void batches are the last of the undecided ones, and the deciding leader never applied them. So each later patch is against rows that the followers have too.
5. Nothing leaves a region or reaches a client because of a mark. A late mark costs only a follower's lag, which the leader's backlog bounds.

**Two waits nearly met.** A full store holds back the callback of the last batch, and lets the kernel seal no more. But its checkpoint now waits for a mark, which needs that callback and came with a seal.
So the callback is not held while a batch is unmarked, and a backlogged leader logs its decision without the kernel.

## Measured

`far` at 1,000 vats a node on 15 nodes, keyed, in three alternate runs on 32 cores of a noisy host. Both sides compress their logs. Every answer was right.

| | Undo rows | Final marks |
|---|---|---|
| Median, ms | 1,297 (spoiled by the host), 787, 802 | 708, 673, 671 |
| p99 | 3,345, 1,071, 1,148 | 911, 1,259, 1,184 |
| Worst | 9,021, 1,135, 1,195 | 958, **6,444**, 1,368 |
| Cores a node | 1.16, 0.95, 0.94 | 0.87, 0.79, 0.77 |
| Bytes sent for a call, in the runs with steady counts | 1,128, 976 | 579, 565 |

So the median fell by about 110 ms, the processor time by a seventh and the bytes by nearly half. The p99 did not fall on that host. The cause of the chain of 6.4 s is [not known](#second-reading).

## A takeover

Keeping 20 batches of 22 KiB, which is 180 ms of a dense kernel's log, took 4 to 13 ms of processor time. Keeping a full backlog of 8 MiB took 61 ms. A void costs nothing, and a new leader asks as many questions as before.

## Do the runs notice?

`vatline sim ahead` makes runs of a few simulated seconds on six or nine nodes. A leader loses batches that its neighbours have stored work on, and other faults follow. About 45% of the runs log a void, 15% send a snapshot and 20% raise the version.
Each region then leads every kernel, so that all replicas' rows are checked. A turn has other effects each time that it runs, so a kept part of a dead batch shows in the vats' own books.
The log's storm has a second form too, whose leaders write tentative batches against its model, through lost disks and changes of members.

| Removed | Runs until one failed |
|---|---|
| A follower stops at the mark | 1 |
| It skips void batches | 1 |
| A leader's checkpoint waits for a committed mark | 4 |
| A new leader counts the early batches that its rows lack | 7 |
| Version 5 logs no new kind of entry | 2 |
| A backlogged leader logs its decision | **None of 400**, since few runs fill a store. It has a named test. |
| A flag in an undecided batch counts | Not tried, since it takes an abandonment too. It has a named test. |
| A void is passed in one step | Not tried, since it takes an override too. It has a named test. |

With every rule, 88,000 fresh seeds had no violation, on four builds. That is short of the 100,000 that such a change should have.

On six real processes under `spread`, 0.5.0's `chaos` made 55,569 calls with no violation. Meanwhile each node was restarted on this release, one went back and forth, the version was raised, and a region was killed. A node of 0.5.0 then refused its folder.

## Changed tests

- `RunAheadTest` now runs at both versions.
- `LostKernelsAblationTest` removes the flag in `Rollback.findsFlag`, since the flag can now be in a note as well as in a row. Its seeds and its demand are the same.
- `RandomRunsTest.aNodeThatSendsBeforeItCommitsIsCaught` removes the wait in `Leading.append`, which plain, confirmed and tentative batches all pass, as all passed `commit` before.
- In runs that abandon, the simulated operator repeats a refused override twice. It still overrides only a wait that the manual explains.

## Second reading

An independent reading, by a model, found no way to lose a commit or to show a void one. It found the first two changed tests as strict as before, and made the other two changes.

**Notes with only new causes are enough.** A cause is in the note of the first batch that depends on it. That batch is kept only if its needs are final, and then so is the cause, or if a need is lost, and then the cause is asked for. No later batch is decided before it.

**Two small bugs** came from crossing this with [the archive](archive.md). A new leader took a view at a bare mark among the batches that it kept. And a leader that replayed its log took an old full copy's cut for one that was still wanted, and refused backups for six seconds.

**Crossings.** A variant of `sim ahead`, which was not kept, added to each run a backup, an archive, a drain, a retirement, or an override from one disk that had undecided batches. It restored the backups and cuts, and checked their books.
It made 586 runs, a fifth of each kind and about 45% with a void, with no violation. The archive's runs had no power at first: with tiny logs, an archiver that kept void batches passed 17 of 17. With 4 MiB of log retained it failed 5 of 12, and 24 of the runs were of that form. `ArchiverTest` now has the case.

**A run that stalled was the simulated operator's fault.** In `abandoningSpread(9100036)`, a node with slow turns stalled through both of an override's questions and answered others in between. The override was rightly refused, and never repeated.
The seed failed only about once in ten runs, because operators' decisions had truly random numbers, which changed the length of compressed packets. 73 fresh seeds of that setting passed.

**The chain of 6.4 s was not alone.** That run also counted 197,000 calls a second in place of 125,000, with the usual cores. The count is a sweep of 15,000 desks, 512 at a time, so the last sweep must have come about 13 s late.
That suggests a disturbance of at least that length which began as the timed window ended. No log was kept, and the reading found no wait in the marks that could last so long.
One suspect is as old as running ahead: a leader that starts over stands again, and replays up to 120 MB from its checkpoint, though its followers are ready. That is about a second of processor time at the rate above, in every kernel of the region.
