# One replaced disk held up a move of all of a kernel's replicas

Found by: the random runs at 69739fe7 (`sim --seed 235169777`, and `--gathered --seed 293903107`).

**How it showed.** A drain and a change of placement never ended. `status` said that a kernel had not started on east-0, and asked for `nodes accept east-0`.
The manual promises that only a majority of new folders holds up a move, and the run's operator relied on that. So the product was wrong.

**Cause.** Two rules disagreed. The planner lets a minority of a kernel's replicas be on [new folders](../design/folder-ids.md). But a node on a new folder opened no kernel whose replicas were all
moving, since it cannot know what folders the other targets are on. Moves that overtake each other make such a *whole move* without anyone asking for it. If the replicas then restarted, the
kernel had no leader either, which was a known issue.

**Fix.** The keepers' answer to a check-in lists the whole moves that a new folder may open: those in which most targets have checked in with this leader, on their own folders. The node keeps the list only in memory.
A target that the leader has not heard counts against the move, so a new leader of the map cannot allow a second new folder. That risk was why this had not been built.
The list is an `Optional` at the end of the answer, which 0.5.0 skips. While 0.5.0 leads the map or runs on the new folder, the wait remains.

| Option | Verdict |
|---|---|
| Let the run's operator accept the folder | It would hide a broken promise. |
| Have the planner turn such a move round, and make it in two | Not built. After a change of placement there may be no way back that fits. |
| Always allow one fixed place among the targets | Not built. Two versions of the map could give that place to two nodes. |

**Tests.** `WholeMoveTest`. Both seeds pass at 69739fe7 with this change. The runs' operator now accepts a folder for a whole move only if most of its targets are on new folders or away.
