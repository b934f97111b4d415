# Followers took their own network's delay for their leader's silence

Found by: `RegionCutTest`, after an unrelated change altered its course.

**How it showed.** In the first second after a cut region came back, its busiest kernel elected another leader, and went back three seconds later. Two seeds of eight did it. No answer was wrong.

**Cause.** The heal filled the network queues of all three machines, and the leader's loop was late. Its control thread answered each ping, but the round trips took 213 to 226 ms, and the followers gave up after 175 to 200.
The pings had waited 54 to 87 ms just to leave the followers' own machines. A follower allowed for its own late timers, but knew nothing of its own late packets.

**Fix.** If an answer has not come in 25 ms, the follower also pings the group's other replicas. It gives no verdict until one has answered, and counts that round trip as a stall, which lengthens its patience.
It would need that replica's vote anyway. No packet's form changes.

None of 24 seeds now has an election. A leader that is paused or loses power is replaced in the same millisecond as before, in 24 seeds of each.

| Other option | Why not |
|---|---|
| Wait longer always | Every real failure would pay for it. |
| Wait longer after a heal | Other floods fill the same queues. |
| Ping the others at once | Most checks are answered in a millisecond, so it would double their packets for nothing. |

**Cost.** One more ping to each such replica, when an answer is slow. After a slow round trip, a real failure is noticed later for a while, as after any stall, and at worst by Raft's own timeout.

**Test.** `FloodedFollowersTest`, and `RegionCutTest`.
