# Two moves at once gave one zone a kernel's majority

**Found by** an independent test, on real processes.

**How it showed.** Nodes in the zones a and b were drained together, and the copy to the new node in b was slow. Zone a was then cut off for two seconds, went on confirming calls, and was destroyed.
The kernel had no leader, and the override lost ten confirmed calls.

**Cause.** The map names a kernel's newcomers and its leavers, and not which replaces which. The log paired them by region alone, so the newcomer in a took the vote of the leaver in b.
The same could happen with one move. While a third voter was away, a newcomer got a vote of its own beside the leaver in its zone.

| Option | Verdict |
|---|---|
| Have the planner make one move at a time | Rejected. A rebuild must be able to overtake a slow move, and it would not cure the second case. |
| Commit only in two zones, as with regions | Rejected. Nothing would be lost, but the zone's loss would still need an override. |
| **Tell the log the zones** | Chosen. No format changes. |

**Fix.** A newcomer replaces a leaver of its own zone, if there is one. So no zone gains a vote that it is not meant to have. While a group has only two voters, a newcomer in one of their zones waits as a guest.

**Cost.** A group whose third voter is away stays at two voters, where a move within a zone used to give it a third. That move could not end before, either.

**Tests.** `ZonesDuringMovesTest`, and `DrainsInTwoZonesTest` for whole clusters. Without the fix it fails for three replicas, for six and for the map.

**What the fix costs.** An independent test drained an unwell node while another was down. The drained node then died, and the kernel needed an override, although its
newcomer had a full copy. Release 0.6.0 went on. f3adc4a3a gave the newcomer a vote and removed the leaver in the next step, and was undone: if the leader is lost
between those steps, one zone keeps two of three votes, and can lose confirmed calls. A vote shared among three voters would have no such moment, but that form already
marks an override. `aMoveWithinAZonePassesOnItsOneVoteWhileAThirdVoterIsAway` is expected to fail.
