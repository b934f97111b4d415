# A new leader of the map gave work back to slow machines

Found by: an independent test, on 30 separate machines and on one.

**How it showed.** A node that had been relieved for being slow should get no work for five minutes. Seconds after the map's leader restarted, a lead went back to it, "because its node led more than its share".
Within 12 s of a power cut of all 30 machines, the map moved four leads and two replicas to even the counts. One was a kernel that was far behind. In another run the busiest kernel went to a starved machine, 218 s after its relief.

**Cause.** Each term began with no rests and no measurements. A kernel that had not been measured counted as idle, and idle kernels move freely.

| Option | Verdict |
|---|---|
| The relieved node remembers, and reports it | A power cut erases that. |
| Read the rests from the list of moves | It has only the last hundred, with their reasons as text. |
| **A row of the keepers' group** | Chosen. It commits with the move, and has each rest's age and length, so the doubling lasts too. |
| Even the counts only between nodes that have been measured | Each move makes its node unmeasured for 15 s, so an idle cluster would take minutes to even. Not built. |
| **Even them only while the cluster is calm** | Chosen. Moves for load already waited for those 20 s. |

**Fix.** `SavedRests`, from cluster version 7. `Planner.mayEven` waits for calm. Until then a slow node is relieved only by one that has reported five times, since compiling makes sound machines look slow.

**Tests.** `ReliefTest.aNodeThatWasRelieved*`, in which 5aeaba948 gives the lead back 11 s after the relief, and `KernelsThatFallBehindTest.nothingMovesInTheFirstSeconds*`.
