# A leader whose disk hung stopped a kernel that had two sound replicas

The [fix for hung disks](hung-disk-stopped-a-kernel.md) was tested on followers. Hanging any one disk for good, and then restarting, pausing or cutting off another replica, stopped 167 of 2,500 simulated groups.
In each the hung disk was the leader's, and it went on saying that it led.

| How it showed | Cause | Fix |
|---|---|---|
| An idle leader removed a sound voter that was silent for three seconds, and that could never commit | It asked whether the others kept up, but took its own disk for granted. | It removes no voter that its own disk is needed for, while a write has taken 0.3 s. |
| It never handed over during a move, and never answered a replica at the gate | A handover waited for the last change of members to commit, which waited for that disk. | A stalled leader hands over whatever is pending. |
| Found by reading: the disk hung between an election and the term's first entry, with no other fault | Handovers began only once that entry was synced. | After three seconds it hands over to a follower that has synced it. |

Afterwards none of the 2,500 stopped. Of 6,000 more with a restart or an election just before the hang, 49 did. In those the disk hung while its replica was opening, and another was at the gate: that is
[a restart beside a node that has just been lost](second-failure-needs-an-operator.md).

**Cost.** On slow disks a silent voter keeps its vote for up to one sync longer.

**Test.** `HungDiskTest`.
