# A stand-in for lost birth kernels

**Problem.** A vat that has moved is found [through its birth kernel](moving-vats.md). Once that was abandoned, each kind of frame needed a repair of its own: redirects for calls, pointers for failures,
and early credits. Answers had none, so their promises were broken. And the vat could never move again.

| Option | Why not, or why |
|---|---|
| Tell every kernel where each such vat is, and let each kernel that it leaves point on for good | A row in every kernel, which nothing frees, and paths that grow with each move. |
| Rewrite the watchers where they rest | They also travel in calls, and rest in half a dozen tables. |
| The heir of the lost kernel's shard stands in | Each kernel would have to store the heirs, and agree on them during a second loss. |
| **The surviving kernel with the lowest number stands in** | Chosen. Each kernel works that out from those that it has given up. Two that disagree name the same live kernel or a lost one, so no frame circles. |

These were compared on paper. All of it needs cluster version 5.

- The survey tells the stand-in where each vat is, and deletes other kernels' stale pointers. Such a repair names the row that it replaces, so it cannot undo a later move.
- The stand-in gets its repairs first, and a kernel turns to it only once it has given up the lost one.
- A move stores which kernel is to record it. If that one is lost, the move settles after the repair, unrecorded.
- The stand-in's host takes the vat's directory requests, so they keep their order across moves.

## Watching again

Only the kernel where a vat was given a promise knows whose its ticket is. If that is lost, or the answer is, the vat's new kernel sends another watch with the same ticket. That follows the vat's calls on the promise,
so it is stranded if one of those is lost.

A result that is only awaited has no place, so its answer is the only copy of its outcome. If the lost kernel had acknowledged that, no survivor can tell whether it was 5 or 6.
One that was still in a survivor's outbox [is kept and sent on](../bugs/abandon-discarded-the-only-answer.md), if it holds no references.

## Cost

Detours, late answers and directory requests of such vats go by way of one kernel, which may be in another region.

A cluster that abandoned kernels at version 4 should run `abandon` once more at version 5. Until then the stand-in knows only the vats that have moved since, and may have a stale pointer.
