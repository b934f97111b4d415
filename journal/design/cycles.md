# Finding cycles in bounded space

There are five kinds, and each has its own answer. The first three were chosen by reasoning, and then checked by the random programs.

**Promises resolved to each other.** A frame's `via` finds these. Only places that a program can name are listed, since every
cycle is closed by a program resolving to something that it holds. If a cycle has no watcher, no frame would ever go round
it, and its places would hold each other for ever. So a place that is resolved to a promise sends a
probe, unless that promise is [known to be younger](../bugs/probes-trailed-a-loop.md).

`via` grows with the path. Cutting it off at 128 names was the first plan. It would have quietly broken "resolution first" on
longer paths, so there is a limit with an error instead: 4,096.

**A call that waits for its own result.** Such a call makes a new hidden place each time round, so `via` never repeats. The
model carries the set of calls that each call is behind, which grows with a pipeline's depth and makes it quadratic in bytes.

| Option | Against it |
|---|---|
| Keep the last eight ids, and stop at 65,536 hops | A ring of nine calls across regions would circulate for 43 minutes. |
| Carry the highest id seen, as in a ring election | A higher id from outside the ring hides it for good. |
| Brent's method: one anchor, moved when the distance doubles | A large ring takes a few more rounds to find. |

`Lineage` is the third: three numbers, on calls whose result has a place.

**Values that contain each other.** `p` is a list that holds `q`, and `q` a list that holds `p`. If a place kept its value as
loose copies, each answer would bring a new unresolved copy and a new watch, without end. A place whose value has references
therefore has a c-list like a vat's. Both promises settle there, and from then on the value is passed as plain data. What is
left is a loop of mentions inside one c-list. It is marked when it forms, and trial deletion runs only on marked entries.

## Objects that hold each other

Counts never free these. The first tool read all kernels twice, at no one instant, and listed what both readings agreed on. That is good enough to report, and not to delete.

| Option | Why not, or why |
|---|---|
| Trial deletion by frames between kernels | A new protocol that must be right under moves and abandonment, and a cost on every dropped reference. |
| Mark a backup from a list of roots | It copies all data, and one kind of holder missing from the list deletes a live object. |
| At a backup's cut, take what fields and rows explain off the counts | Chosen. Any count that is left over is a root, so a holder that the search does not know keeps its object alive. |

These were compared on paper. Each leader reduces its rows to references, so no data leaves it. A frame's target is the one thing that no count includes, so outboxes, gates and inboxes are read for those.
A vat that is moving counts as alive. Refusing such a cut, as `export` does, would starve a cluster that is always balancing.

Garbage stays garbage, so nothing about a collection is stored. Each object is emptied, and ordinary counting does the rest. It keeps an empty state until then, so that a move still finds it.
A reply that is lost and asked for again would silently skip rows, so parts are numbered. A search is tied to each leader's term, and gives way to a backup.

`CycleCollectionTest` sends batons round rings that nothing else holds, among moves, faults and searches: 200 seeds lost no baton and left no object. It also cuts the power at each request of a collection.
Leaving out frames, weights or mentions failed 6, 1 and 2 of 15 cases. Leaving out inboxes or moving vats failed none, so each got a test of its own.
In a trial, three searches were added to each of 1,000 random runs, whose programs make no cycles. The 682 that got through the faults found nothing, and the oracle had no complaint.
That trial also showed that a row outside the kernel's spaces made the scan throw.

On three real nodes and eight cores of a busy machine, `cycles` took 4.5 s for 100,000 objects in pairs, and 12.8 s with `--collect`. Each is one run, with the command's own start.

The graphs [need not fit in the heap](../bugs/search-gave-up-at-full-size.md). What a search costs calls has not been measured.
A ring with a timer that always sets another is alive.

## While a kernel is down

From cluster version 5 the search leaves out kernels that have no leader. Their weight is unexplained, so what they hold stays alive. Three more things could hide in them.

| Hidden | So |
|---|---|
| A call or an addition of weight that such a kernel has yet to send, or to relay as a handle's old home | A name is alive if one of its handles has that home, or follows a position of that sender. |
| A call that another kernel relayed to it | The target of every unconfirmed relay is alive. |
| A cause that passes through it, from after one kernel's cut to before another's | The search fails if a kernel hears from it between preparing and cutting. |

## Promises that wait for each other through steps

Ann's step awaits Bob's result, and his awaits the promise that hers would resolve. No frame goes round, so nothing found that, and both waited for ever.

| Option | Why not, or why |
|---|---|
| Probes from step to step | Each wait would cost frames, and a probe cannot know that nobody else has the resolver. |
| A timeout on every step | A promise may rightly wait for years. |
| Use the cut that the search for objects has | Chosen. A call pays nothing, but the error comes up to an hour late. |

These were compared on paper. `WaitGraph` has promises, resolvers, steps and watchers. A watcher at rest lies in the place that will answer it, so forwarders need no edges, and a result with no place needs no case of its own.
As with objects, whatever is not fully explained can go on: a resolver's weight, an entry's mentions, a watcher on its way, a moving vat. The one thing that no count shows is a resolution in a frame, so frames' targets are read.

One promise of each ring is broken. Breaking all that are stuck would fail bystanders, and steps that could handle the failure. That promise may be a step's result, and the step then still runs, so the certainty is unknown.
The same search ends a cycle through two runs of over 256 tail calls.

The kernel's random programs always end, so their runs demand that a search in their midst finds nothing. `DeadlockSearchTest` mixes real knots with ones that a travelling resolver rescues, among moves and faults.
