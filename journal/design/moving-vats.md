# Moving a live vat

**Problem.** A vat stayed in the kernel that made it, so a hot vat slowed its neighbours for good and new nodes got only new vats. Everything
in the protocol assumed a fixed home: a fence is a set of positions on links into one kernel, a name says its home, and weights mean that a
home does not know its holders.

## Options

| Design | Why not |
|---|---|
| The old kernel stays the object's front | Correct at once, but every call pays a hop for ever. |
| Every kernel switches, and the target waits for all of them | One kernel that is cut off stops the vat. |
| Publish the move, and retire the forwarder once all have confirmed | A name does not say its vat, so each kernel needs a row for each moved object, or a sweep of all its c-lists and queued copies. A kernel that joins later needs the whole table. Both sides need the list of all kernels. |
| Treat the old object as a resolved promise | A forwarder for each object, which lives as long as its idlest holder. |
| **Relay with end-to-end positions, and find a vat through its makers** | Chosen. It involves only the source, the target and the birth kernel. |

These were compared on paper. Only the last was built.

## The rule

*A frame for an object has not passed until it has passed where the object is.* A relayed frame leaves a stand-in at the gate until the home
confirms. Pruning a fence, lingering and using a refill all rest on "known to have passed", so none of them changed. A kernel may change where it
relays at any moment, since a frame whose predecessor took another way waits for that one's confirmation. So there are no epochs, any kernel is a
valid address for any object, and what a holder believes about a home is a hint that lives in memory. A holder turns to the new home with the splice
that shortening already had.

Two earlier forms failed on paper.

- *Count a frame as passed once it is forwarded.* Ann's kernel prunes `m1` from her fence, and her direct `m2` overtakes it.
- *Confirm by the link's passed mark.* Two vats that move in opposite directions deadlock: each kernel's mark waits for the other's. Each relayed
  frame is now confirmed by name.

A model of 100 lines (one object, four holders, up to five kernels, links that reorder) passed 10,000 runs. Without the confirmation it broke
order in 465 of 500, without the splice in 443, and without the wait for another way in 395.

## The state

Saved rows are copied by the page, and each change is sent in the batch that makes it. So a crash needs no recovery: the row and its frame commit together. The
target writes them straight into its tables, and the cut only adds the vat's own row. No stored format changed, and rows are not keyed by vat, because
each kind can be found from a table that is.

A waiting call cannot go as a row, since its result has a place at the source. It is forwarded into the same index of its queue. Places, resolvers and
tickets belong to no vat, and stay until they retire.

## What the random runs catch

Each rule was removed in turn, for 1,000 seeds of bare kernels with about six moves each.

| Removed | Seeds that fail |
|---|---|
| The splice when a handle turns | 495 |
| Answers that queued promises already had | 386 |
| A paced object's alarm | 348 |
| The relayed fence | 342 |
| A timer that rings at the target before the cut | 244 |
| Waiters after a promise's first | 156 |
| An undone call following its vat | 89 |
| A parked call's adopted references | 71 |
| The wait for a frame that took another way | 55 |
| Kept chains with promises | 38 |
| Seams | The survey stopped at a kernel that spun |
| Keeping an entry that is let go before the move has settled | 0 |
| Copying again after another vat's cut in the same seal | 0 |

`UnsettledMovesTest` fails without the first of those two. The last rests on argument alone.

With every rule in, 20,000 seeds of bare kernels had one failure, in which the test's own client passed its cap. On whole simulated clusters under all faults, with
every vat moving again and again, 20,000 seeds had none (`./vatline sim --moves`, without the runs that abandon a region).

## Cost

**While nothing moves.** `bench calls` on six quiet cores, alternating the commits before and after the kernel's change: 421, 420, 330 and 434 thousand calls a second before,
and 402, 411, 406 and 422 after. So it cost 2 to 5% in three pairs of four. The frames of moves were then taken off the usual frames' path, and that was not measured.

**A large vat.** `bench move` has three nodes on one disk, and 500 writes a second to the vat and as many to its neighbours. At first a page of 256 KiB went every 2 ms, whatever
the logs could take. A move of 1 GiB took 34 to 48 s, its worst call took 290 ms, and the neighbours' p99 rose from 5 to 187 ms. Pages are now heavy work at both ends, and
the target confirms only as fast as it is admitted. In one run the move then took 38 s, its worst call 111 ms, and the neighbours' p99 rose from 9 to 88 ms.

The cause was then looked for by timing each step, commit and wait of the three kernels, with 512 MiB. My first guess, that neighbours were taken for heavy flows and made to rest, was wrong: no task ever
waited for that. There were two causes.

| Cause | How it showed | Change |
|---|---|---|
| A page was a lump of processor time | With the data in memory, the neighbours' p99 still went from 8 to 75 ms. A page of 256 rows took the source 11 ms, since it listed the keys and then fetched each row. The target took as long, since it looked for an old row under each key. A call meets about nine loops, so a slower pace with the same pages had not helped. | Pages are 32 KiB, one scan brings keys and values, and only sampled keys are looked up. The same run went from 9 to 32 ms, and its pause from 100 to 69 ms. The copy takes twice as long. |
| The three nodes share one disk | On disk the p99 went from 9 to 148 ms. Commits of the third kernel, which had no part in the move, took up to 71 ms. Each byte is logged at the source and at the target, on three replicas each, and checkpointed. | None. Pacing the pages by the time that commits take would be next. |

With 1 GiB on disk, two moves then took 82 and 91 s. Their slowest calls took 88 and 247 ms, and the neighbours' p99 went from 17 to 40 ms. An hour before, that had been 36 and 65 s, 127 and 190 ms, and from 5 to 111 ms.
These are single runs on eight cores of a busy machine. The aim of 5 ms for others is not met. `bench move` probably ran out of time because a second move waits until the first one's rows have been
deleted, and each was read twice for that. They are now deleted without a fetch.

**A small vat.** With replicas in three regions, five moves of 1 MiB took 0.5 to 0.7 s each. The worst call took 111 ms more than the median, and the neighbours' p99 went from 149 to 154 ms.
Within a region, moves took 0.1 to 0.7 s. Both of those runs were on a busy machine, whose worst calls with no move took 82 and 193 ms, so they do not show the pause.

## When a kernel is abandoned

The first 1,000 runs that lose a region while every vat is moving had six failures. On a later commit, 4,000 had 30, of more kinds.

| Seen | Cause | Now |
|---|---|---|
| A surviving vat had no name | A vat that had returned to its birth kernel was not relisted. And a shard could free a listing, and so let go of the root, before the vat's new kernel had listed it. | Every vat that has ever moved is relisted, and names are freed last. |
| A step never ran | **A live object had been collected.** A repair takes off lost weight behind the additions under way, but cannot follow one that is on a detour. The count fell below zero. | An object is collected only at exactly zero. Below that, an addition is still to come. |
| A call to itself ran after a lost one | A stranded reference works again once it is let go. An object does not mention itself, so its vat let go without meaning to. | The object's row remembers it, until it is renewed. No move settles between a loss and its repair, which `UnsettledMovesTest` checks. |
| A count stayed too high | A copy, or a subtraction under way, still went by way of the lost kernel after the last survey. | Every kernel is told where such an object is, and the surveys go on until no count is on such a path. |
| An object could not be reached (found by reading) | Only its maker remembered its vat, and the vat moved again after the maker was lost. | The kernel that it leaves remembers too. |

The collected object was the worst, and it looked like the mildest. It was also the only kind seen with moves that stay inside a region, as automatic ones do: 2 of 2,500 runs, and none of 3,000 since.
The two causes of lost names were mended together, and so were those of high counts.

Two seeds were left. Tracing them, and then about 20,000 fresh ones, found eight more kinds. The first 6,000 had 15 failures, and four of those broke the order.

| Seed | Cause | Now |
|---|---|---|
| 17633 | After the last survey, a copy sent its close to an old home whose only way on was the lost maker. Its splice waited for ever. | A relay uses what the survey has told its kernel. |
| 43087, 1007869 | A lost kernel had used a resolver. A survivor held it too, even in a call that waited for that very promise. | A promise breaks if a lost kernel may have used its resolver. |
| 1008402 | **Order.** A kernel heard of a stranded frame from a detour before it heard of the loss, and skipped the check. | It checks whenever it knows of either. |
| 1077887 | **Order.** A call that was stranded half way went on as an empty count, and that was reported as passed. | The relay reports what it knows itself too. |
| 1068878 | **Order.** A holder knew a promise's object, and was given the same promise as broken by one whose calls on it were lost. | That strands its reference. |
| 1001018 | A host's reference to a vat was stranded, so the vat was listed under a broken promise. | The host renews it first. |
| 2025236 | A result became stranded between being packed for its watcher and for its place. | It is looked at again. |
| 4023895 | A state's deletion arrived, and its export's was lost with the source. Nothing could find that row. | Deletions go children first. |
| 5002184 | An undone call moved, and its record was lost. | The survey drops it. |
| 7004431, 10028699 | A holder was lost while its call or its splice waited at a survivor's gate, and its weight was taken off first. | That waits for those too. |

The fourth, seed 1072336, was a gap in the oracle: the vat had renewed the reference. So was [seed 10001815](../bugs/bugs-found-by-simulation.md#100000-seeds-at-c1e22a05).

## Two later changes

**Connections move too.** A vat's count toward the hard cap stayed in its old kernel, so the audit saw two floods pass the cap uncut. Leaving the count there and copying it would count twice when a
vat returns. So it goes with the cut, and a credit follows its vat as an answer does.

**A move is published as a hint.** The source tells every kernel that has ever sent to it where the vat's first eight objects are. Nothing waits for that, and a lost hint costs one detour. The rows at the makers
therefore stay, until their kernel is [retired](retiring-kernels.md).

## What is missing

- A holder of a later object, or one whose kernel has had a new leader since, takes one detour.
- A vat that has moved keeps one row at its birth kernel and one at its home, and each of its objects one at its maker. That does not grow with the number of moves.
- The pause grows with the calls that wait, also behind a parked turn.
- A second move waits until all that the vat sent from its last kernel has passed, so a cut-off kernel delays it.
- A kernel that a vat leaves keeps a row for each of its objects whose maker has been abandoned, until an `abandon` finds that the object has gone.
