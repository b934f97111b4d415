# Explaining and breaking a stuck promise

## The problem

The protocol is fast because it forgets. A result that its caller only waits for has no place, a folded chain has no names
for its middle, and a resolver's home knows a count but not who holds it. So there is no table of who waits for whom.

## Where the knowledge comes from

| Option | Cost | Verdict |
|---|---|---|
| Keep an index from each promise to its call | A row written and deleted at each hop of each call | Not built: it taxes every call for a rare question. |
| Send a probe frame along the waits | It queues behind the very fence or link that it should name | Not built. |
| Read the rows from outside, in pages | A few fields in rows that exist anyway, and a search when asked | Chosen. |

The fields are a time in places, unresolved entries, continuations and parked frames, and a place's cause and queued bytes.
No row or frame was added. The kernel knows nothing of chains: it turns a range of rows into facts, and the tool joins them.

A page is read just after a seal and released after that commit. So it shows no state that could be undone.
With 500,000 promises in one vat, calls to that vat went from a median of 2 to 4 ms to at most 9.7 ms during
a scan, and the worst took 126 ms, on a machine that was busy with other work.

Holders of a name are found by leaping from one c-list to the next, since the name is the minor key. That is why `why`
went only from 1.3 s to 1.9 s between 5,000 and 3,000,000 promises, while `promises` went from 1.0 s to 41 s.

## Breaking

The obvious way is to resolve the place to a failure. That is right for a promise with a resolver, and wrong for a result:
the caller's watcher travels inside the call, so the caller would get the real answer while other holders got the failure.
Removing the call would fix that, but a seam may be counting on it, and later calls would run without it.

So the call stays where it is and loses its reply, and that reply fails by the ordinary path, with certainty unknown. A call
in an outbox may have a copy at its receiver, so it is never touched. `BreakTest` moves the real answer across the
operator's work in 58 steps, and requires that all holders agree and that both sides win sometimes.

## Starting from a row

An operator knows a payment's key, and not a promise's name. Following only the promises inside the row would explain little: the usual row says `PENDING`, and the
promise is in a step that has the key as an argument. So `why` also looks through the vat's steps for the key's parts. That is a guess, and a key such as `5` also finds a step with an amount of 5.
Only the program knows a key's type, so each word is tried as a string and as whatever else it could be.

A parked turn's stack is saved in its row, since the turn can outlast the nodes' logs. Other failures' stacks stay in the logs. Putting them in the failure would send them to every caller, browsers too.

## What went wrong

- **Every promise was "in no kernel".** A client's handles have aliases, and `toString` printed the alias. No user could have
  learned a name that a kernel knows. Handles now show the name that they were bound to.
- **Healthy kernels were called silent.** Questions went through one node, and the broken link under study was the one from
  that node. Each question now goes to its kernel's leader.
- **The first seam test found a fence.** A forwarder sends its queue on before it answers, so the answer's fence already covers
  those calls. A seam holds only when a call is still on its way to the old home. The tool was right, and the test was wrong.
- **Asking 24 kernels at once was too few.** At 600 simulated nodes `why` took 37 s, as it asks every kernel several times. With
  128 it takes 12 s.
- **No fixed order of spaces suits a search.** Queues were put last, since they can hold gigabytes. Then `why` took 34 s at
  3,000,000 promises, reading every place before a queue of one call. Taking the spaces in turn made it 1.9 s.

## Cost

A kernel reads at most 1,024 rows or 1 MiB at a time, or one larger row, and does its own work between pages. The reading
bypasses its caches. These are wall times with the command's own start, on three nodes and a busy 32-core AMD EPYC, with all
the promises in one vat. The last column is the median of calls to that same vat meanwhile, which was 2 to 4 ms during commands that read nothing.

| Command | 5,000 promises | 500,000 | 3,000,000 | Calls meanwhile, at 3,000,000 |
|---|---|---|---|---|
| `why` | 1.3 s | 1.8 s | 1.9 s | 4.9 ms |
| `promises` | 1.0 s | 7.0 s | 41 s | 8.8 ms |
| `promises --largest` | 1.2 s | 3.3 s | 16 s | 8.8 ms |
| `vats --exact` | 1.4 s | 6.5 s | 53 s | 10.0 ms |
| `inspect` | 1.4 s | 1.1 s | 1.2 s | 2.4 ms |
| `cycles`, which takes twice as long if it finds any | 1.1 s | 11 s | 69 s | 8.7 ms |

The slowest call was usually under 135 ms. One took 1.1 s during `cycles` at 3,000,000, for a reason that is not known.

```sh
mvn -pl cli -am verify -Dtest=None -Dsurefire.failIfNoSpecifiedTests=false -Dit.test=DiagnosisIT -Dvatline.promises=500000 \
  -Dit.compiler=-XX:+TieredCompilation
```

In a simulated cluster of 600 nodes in three regions, with one node paused, `why` took 12 s and the lists 4 to 5 s
(`ManyKernelsTest` with `-Dvatline.nodes=600`). Finding a result that has no place, or breaking a result, means searching for
its call, and can take a read of the queue that it is in.

## Ten times the rows

With 30 million promises, `promises` did not end in 75 s, and `why` read ten million steps to learn that a resolver was in a table. `vats` sent every vat's row to the command twice.

| Option | Verdict |
|---|---|
| Each kernel keeps its oldest promises and busiest vats | It taxes every call, and a new leader would have to scan. |
| **Skip the rest of a c-list** | Chosen for `promises`. Rows are in the order of their names, and a kernel's names rise with time. Clients draw names in blocks, so the list says that it is an estimate. |
| **Rank in the kernels, and then read the few** | Chosen for `vats`. It still reads a row for each vat, but sends almost none. |
| **Start beside the resolver, and give up** | Chosen for `why`. Taking "not found yet" for "in a table" would be a wrong answer. |

| Seconds, with the command's start | Before | After |
|---|---|---|
| `promises`, 30 million in three vats, one replica | Over 75, twice | 1.4, 1.5 |
| `why`, the same | 22.1, 21.6 | 2.4, 2.0 |
| `vats`, a million, three replicas | 16.5 | 3.0, 2.4 |

Three nodes shared four cores of a busy machine, and the runs did not alternate. The 16.5 is the old way in the new build, which a limit of 1,001 chooses. Promises that are spread over many vats were not timed: each such vat costs up to 20 rows.

The commands only print. `dev.vatline.node.diagnosis` does the gathering, and returns plain records.
