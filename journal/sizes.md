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
polls, and the same call waited 0.5 s. Nothing depends on that thread: a new leader finds nothing loading, and loads in the turn.
The catch was order. A small jar could have overtaken a large one, so the changes to one program queue behind each other.

## Smaller things

- A table's page listed its keys and then fetched each row, to bound its memory. The store now stops bringing values at a budget.
  On a quiet machine, scanning 200,000 rows went from 528-610 ms to 179-352 ms.
- Every shard gave a whole page of a list of vats. With 600 shards that is all 30,000 names for each page of 1,000. Each is now
  asked for its share and a margin, which is 10 names, and asked again if that may not do. On three shards, 665-896 ms became 459-570.

## Looked at, and left

- **Large values** are the slowest thing per byte. A client's call and its answer are logged five times on each replica: in both
  outboxes, in the result's place, in the session's entry and in its event. The place and the entry are needed because the
  client may pass the promise on, and the event could point at the entry. The profile is syncs, writes and copies, with no one
  part above a tenth.
- **Tables and timers** cost up to four times as much a row once they no longer fit the overlay, because every `get`, `put` and
  `remove` then reads RocksDB. A change must read the old row to release its references.
- **Creating a vat** is six turns of hosts and about 0.3 ms of processor time over three replicas. The profile is flat, and with
  cold nodes two fifths of it is the JIT compilers.
