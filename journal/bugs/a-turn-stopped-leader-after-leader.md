# One turn could hang or end leader after leader

**Showed.** A class-path turn read a silent socket, or two turns waited for each other's class initializers. The loop never came back, the next leader ran the
same message, and no kernel had a quorum. Nodes that ran out of heap often ended with nothing in their logs. An exception in a class-path program's own thread ended its node.

**Cause.** Every defence was a list of known causes, and a node had no way to tell the next leader. A blocked thread is runnable and uses no processor, so it was never overdue.

**Fix.** A node accuses a turn, by its object and a hash of its message, and repeats that to its fellow replicas on the control path. A leader parks a proven culprit without running it.

| What happened | Charge |
|---|---|
| The turn goes on for 2 s past its limit, or uses 30 s of processor time where there is no limit. Its node exits 8 s later. | Proven |
| The heap is full, and the turn has allocated a quarter of it | Proven |
| The turn calls `System.exit` | Proven |
| The process or the kernel failed in any other way during the turn, or while saving its effects | Suspected. The next leader runs it, and a failure in that very run proves it. |

Two crashes in equal calls are no proof, since a busy object's calls are all equal. A process that is killed has no last words, so for a leadership's first 30 s each turn is
written to a mapped file, which the next process reads. Doing that always would put page faults on every busy loop. Committing a mark before each turn after a failover
needs no file, but slows every failover. An accusation lasts a minute among peers, and ten minutes after a restart.

The watchdog counts the time for which a thread is blocked in a program's code, but not in the kernel's reads, and no gap in which the whole process was paused. The exit is logged from reserved
memory. Only the node's own threads end it.

**Costs.** A small object and a counter's reading for each turn. A new message between nodes. A stuck turn costs one node's process, and a turn that kills its process outright can cost several restarts.
Such a parked turn is not retried by an upgrade or a new leader, since that could end another node.

**Test.** `CulpritsTest`, `FatalTurnsIT`, `LastResortTest`, `ParkingTest.aTurnThatStoppedANodeIsRetriedOnlyByAnOperator`.

Two charges were tried once on real nodes, with class-path turns written for the purpose. One that makes its kernel throw was parked at its second failure, on one node and on three. One that fills the heap
through method handles was parked after a lone node's restart. On three nodes it ended one, which logged the turn as undone, and its caller had an answer.

Found by: an independent review of cedfcb98, by models.
