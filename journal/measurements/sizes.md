# Ten times the usual size

**Problem.** Only chains and small calls between vats had been timed. `vatline bench sizes` now times the rest, and
`--scale 10` shows what grows faster than its size. Figures here are from three nodes with three replicas. Unless they say
otherwise, the machine's load average was 40 to 70 on 32 cores, so processor time says more than elapsed time.

## Deep pipelines

This was the one thing that was quadratic. A client sent 1,000 calls, each on the result of the last, and kept every result.

| 1,000 calls | Before | After | 10,000 calls, after |
|---|---|---|---|
| All in one kernel | 4.5 s, and 11.5 s of CPU | 36 ms, and 0.14 s | 0.5 s, and 3.3 s |
| Each in the next of three kernels | 5.8 s, and 12.9 s | 1.8 s, and 2.3 s | 11 s, and 16 s |

These are single warm runs. The tables then took two minutes to empty, since each forwarder is released by a lazy frame from the one before it.

There were three causes. Forwarding made a new result place even within a kernel, so call n walked n places. Every call behind
the running one moved on with it at each hop. And a folded chain carried all of its rest at each hop.

The first is removed: a call that will not wait in a place keeps the result place that it has. The other two are what pipelining
is, so they can only be bounded.

1. *Stop forwarding a call after so many hops*, as is done for tail calls. All calls have made the same number of hops, so all
   stop together, and every later hop costs two one-way delays. Not built.
2. *Let only the first n calls follow, and make the next result wait for its value.* Linear, with one more delay in n. But a
   call that waits for its own result is found by being forwarded round its ring, so a ring through such a place would hang.
3. *The same, but keep the forwarder in reserve and use it after a time.* Every outcome is then one that the protocol could
   already give, only later. This was built, as `Convoys`.

On bare kernels 40 ms apart, 1,000 calls that alternate between two of them:

| Messages in a convoy | Bytes on links | Most places at once |
|---|---|---|
| No limit | 40.7 MB | 334,499 |
| 128 | 5.9 MB | 7,304 |
| 64 | 3.1 MB | 2,616 |
| 32 | 1.6 MB | 1,424 |
| 16 | 0.9 MB | 1,116 |

Folded, it was 9.7 MB with no limit and 1.2 MB with 64. Smaller is cheaper, but each convoy can add a one-way delay, and at 64
the forwarding already costs less than the hop's commit.

What went wrong on the way:

- **Rings looked like pipelines.** Twenty calls that wait for each other go round until they are found, and the count went round
  with them to 64. They halted, and their failure came ten seconds late. My first guess was that this needed a ring within one
  kernel; a trace showed it crossing three. A real pipeline is cut as it sets out, so calls that have been forwarded 4 to 63 times
  are now left alone.
- **The same seed still failed** the bound on tables under load, with no halt in it: the changed timing had given it a ring whose
  forwarders outnumbered the bound for a moment. Keeping a call's place across resolved places of one kernel made fewer of them,
  and also changed the run again. Over 100 long seeds the worst share of the bound was 0.60 before all this and 0.53 after. Finding a
  ring of n calls still costs about n² places.
- **A lost answer.** The halted place's watcher had the same ticket as its caller's. When a result led back to itself the two met in
  one roster, and one replaced the other. The simulator found it once in 1,000 seeds that run with convoys of one. The place that
  waits after 256 tail calls is safe from this only because it never forwards a watcher.
- **Age.** A convoy's count lapses with its halt. I first measured that from when the place was made, so a pipeline that ran for
  longer than a halt moved whole every ten seconds: 5.1 MB for convoys of 16, where it is now 0.9.

## Loading a program

Checking a jar takes about a millisecond a class, and it ran in the host's turn. While a program of 2,000 classes was upgraded,
another vat's call waited 2.8 s, which is longer than a leader may be silent. Jars now load on a thread of their own while a step
polls, and the same call waited 0.5 s. The catch was order. A small jar could have overtaken a large one, so the changes to one
program queue behind each other.

A new leader still loaded in the turn. Followers could load ahead, but they read no rows, and that would not help a restart. So the
scheduler now asks whether a vat's code is ready, and puts the vat off for 25 ms if not. It asks for each jar only once, and then lets the
turn load it or fail, so a jar that the collector keeps dropping cannot starve its vats.

## Large values

This section and the next two were measured on six cores, with a load average of 20 to 40, and the same build varied by a factor of two
from one quarter of an hour to the next. Figures are of single runs, and those in one table's column were taken in turn unless it says otherwise.

A client's call and its answer were logged five times on each replica: in both outboxes, in the result's place, in the session's entry
and in its event. The profile was flat, so we guessed that those copies were the whole cost. The collector's log showed another that was
as large. Arrays of 512 KiB are humongous in regions of 1 MiB, they started a marking ten times a second, each marking ended by shrinking
the heap, and then every page faulted again.

| 50 values of 1 MiB, not in turn | ms | CPU ms |
|---|---|---|
| As it was | 2,009, 1,721 | 5,460, 5,860 |
| A fixed heap of 2 GiB, which an idle node cannot afford | 992 | 3,380 |
| Regions of 8 MiB | 1,393 | 3,960 |
| A heap that keeps 70 to 90% free | 1,407 | 4,640 |
| A heap that never shrinks | 1,179 | 4,130 |
| That, with regions of 4 MiB | 1,006 | 3,510 |

The last was kept. An idle node is no larger, and G1 never shrank an idle heap anyway, since it marks only under load. With the first
option alone, `bench overload --held 1g` peaked at 790 MB resident against 616. With both it was 581.

For the copies there were three options.

1. *The event points at the entry.* It saves one copy of five, and only for clients. Not built.
2. *A batch refers back to bytes that it already has.* The overlay and the checkpoint would still hold three copies, and any later change to
   a count in the row would log the value again. Not built.
3. *Large arrays are rows of their own, with counts.* Built, as `Blobs`, below every table, so no other part of the kernel knows. Three
   copies remain. The first version found an array's number in a weak map, which the architecture's test refused: a kernel must not depend on
   the collector. It now knows the arrays of the rows that are in memory.

| Three runs in turn, ms | 500 of 64 KiB | 50 of 1 MiB | 50 lists |
|---|---|---|---|
| Before | 778, 759, 761 | 985, 1,148, 942 | 496, 517, 569 |
| Blobs, and a heap that never shrinks | 655, 563, 527 | 728, 576, 674 | 432, 381, 363 |
| And regions of 4 MiB | 685, 524, 625 | 589, 581, 629 | 361, 331, 383 |

Each byte is still logged nine times in all, and crosses a TLS connection ten times. Of the loops' and writers' time, system calls are 31%, copying 9%, and
clearing new arrays 4%.

## Large tables

Removing 200,000 rows had gone from 0.77 s to 2.4 s. A removal read the old row to release its references. That costs ten times as much
once the row is in RocksDB, and whether it is depends on where a checkpoint happens to fall: one build took from 0.6 to 1.9 s. At
2,000,000 rows, reading rows for puts, gets and removals was 81% of the leader's time.

Each object now has a `RowHistory`. Until one of its rows mentions a name, a removal reads nothing. A put also read, to tell the store that its
row is new, so that a row with a short life leaves no deletion behind. That matters only to an object that removes rows, so the others skip it.

| 2,000,000 rows, s | Put | Get | Remove |
|---|---|---|---|
| Before, with the profiler, and not in turn | 17.4 | 28.4 | 30.7 |
| Removals unread | 10.9, 10.3, 10.7 | 15.4, 14.6, 16.2 | 2.8, 2.5, 2.9 |
| And puts unread, and few trial runs kept | 4.3, 4.9 | 13.5, 13.0 | 2.8, 2.7 |

The first row's gets differ from the second's only by the machine. At the usual size, removing took 1,033, 970 and 617 ms before, and 218,
205 and 215 after.

Heavy work has since been given [one portion for each commit](../design/fairness.md), which took removal from 354-374 ms to 413-516. In that later build, 200,000
puts take 1.0 s, where they had come down to 0.6, perhaps for the same reason. Reading them takes 0.2 s or 0.9 s in one and the same build.

**Random reads remain slow**, at about 6 µs against 0.8 in the overlay. RocksDB is 78% of a read: 28 for the data block, 19 for filters and
15 for the index, nearly all of it waiting for memory. A tenth was ours. `ReadAhead` tries a short run now and then, and kept over a thousand
of those that were never used, which every read searched. It keeps 32 now. RocksDB's options were tried on it alone:

| µs a read | Of a row that is there | Of one that is not |
|---|---|---|
| As it is | 7.4 to 9.6 | 2.4 to 3.1 |
| Pinned filters and indexes, hashed data blocks, blocks of 2 KiB, the clock cache, or all files open: each alone | 8.0 to 9.4 | 2.4 to 3.0 |
| Mapped files | 7.9 to 8.6 | 4.3 to 4.7 |
| Four times the cache | 8.2 to 9.4 | 2.5 to 3.4 |
| Reads that do not fill the cache | 7.0 | 2.4 to 2.5 |
| Whole filters and indexes | 6.8 to 8.0 | 1.6 to 1.9 |
| Those, pinned and hashed, with four times the cache | 5.6 to 7.3 | 1.4 to 1.5 |
| A denser index, or larger pieces of it | 6.8 to 10.6 | 2.2 to 2.9 |

The last looked free, but a second series gave 4.8 to 5.4 with both against 4.5 to 5.3 without. The others that gain either let memory grow with the rows,
or would keep no hot row in the cache. None was kept.

## What grows faster than its size

Earlier runs had most cases growing twentyfold or more. That was cold nodes on a busy machine. With warm ones, the client, sockets, POST and
creating vats grew 6 to 10 times. Timers grew 18 to 28 times, and a promise's holders 16 and 28. Their profiles have no quadratic part. Their rows
outlive the overlay, so each is hashed, sorted, written and compacted on three replicas, which a row at the usual size never is.

| 500,000 timers, s | Set | Set and run | Cancel |
|---|---|---|---|
| Before | 4.1 | 6.7 | 6.2 |
| An alarm that must be there is deleted unread, and a checkpoint sorts numbers instead of keys | 4.1 | 5.8 | 3.5 |

Reading alarms was a quarter of the leader's time, and sorting an eighth of all processor time. More memory was tried next, twice in turn, and bought too little:

| Ten times the size, s | Hand a promise out | Resolve it | Set timers | Set and run | Cancel |
|---|---|---|---|---|---|
| As it is | 4.2, 4.2 | 2.0, 2.1 | 3.4, 3.2 | 5.4, 5.3 | 2.4, 2.5 |
| Four times the cached rows | 4.0, 4.2 | 1.6, 1.7 | 3.3, 3.4 | 5.5, 5.3 | 2.7, 2.5 |
| Four times the overlay, and the log between checkpoints | 4.4, 4.6 | 1.9, 1.9 | 3.4, 3.7 | 5.4, 4.9 | 3.1, 3.1 |

What is left on the leader is the overlay's hash table and tree, at three tenths, and RocksDB, at a fifth.

## Smaller things

- A table's page listed its keys and then fetched each row, to bound its memory. The store now stops bringing values at a budget.
  On a quiet machine, scanning 200,000 rows went from 528-610 ms to 179-352 ms.
- Every shard gave a whole page of a list of vats. With 600 shards that is all 30,000 names for each page of 1,000. Each is now
  asked for its share and a margin, which is 10 names, and asked again if that may not do. On three shards, 665-896 ms became 459-570.

## Looked at, and left

- **Creating a vat** is six turns of hosts and about 0.3 ms of processor time over three replicas. The profile is flat, and with
  cold nodes two fifths of it is the JIT compilers.
