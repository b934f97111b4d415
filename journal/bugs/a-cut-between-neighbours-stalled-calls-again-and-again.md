# With six replicas, a cut between two neighbours stalled calls again and again

**Found by** an independent test, on real processes.

**How it showed.** Two nodes of one region lost each other for 55 s. The slowest call took about 1 s before that. Calls of 2 to 5 s then kept coming, in up to eight different seconds of a run.

**Cause.** Entries and released packets pass from one follower of a distant region to the other. A leader avoided that hop for five seconds after a follower had lagged, and then tried it again with real packets.
The test then showed a second cause. A follower whose gap was filled directly within half a second never counted as lagging, so the leader did not avoid the hop at all.

| Option | Verdict |
|---|---|
| Wait longer after each failure | Rejected. The stalls would only be rarer, and a healed hop would stay unused for minutes. |
| Divert logs within a region too | Rejected. In a region of two nodes the way round crosses to another region and back, for every commit. |
| Have the last follower confirm each release | Rejected. It needs a new packet, and would still try the hop with calls. |
| **Try the hop with a heartbeat** | Chosen |

**Fix.** Any missed entry that went that way puts the hop in doubt. The leader then sends one heartbeat a second through the neighbour, under an epoch that nothing else has. An answer quotes the highest epoch that its sender has seen, so it shows when one has arrived. No packet changed. A hop that was only overtaken is trusted again after a tick and a round trip.

**A cut of one direction** was left, and found by reading. Entries went from the lower member to the higher, and releases usually the other way. A cut of only that direction was not noticed, and each lost packet waited for its link's own probe. In the simulator, 40 releases of 100 batches went into such a cut.
Now the higher member is the releaser, so releases cross the hop as entries do, and nothing of that group's routes needs the other direction. Trying both directions with heartbeats would have needed a second doubt for each follower, and packets at all times.
A route has the same two followers as before, and each still passes a packet on only after its own sync. Either could already be the releaser, by the order of the voters, so safety is untouched.

**Tests.** `SixInThreeRegionsTest.aCutBetweenNeighboursIsNotTriedAgainWithEntriesUntilItHasHealed` and `noPacketIsSentIntoACutOfOneDirectionBetweenNeighbours`.
