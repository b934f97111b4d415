# Six replicas

**The problem.** Among 600 machines, two fail together sooner or later. With three replicas that can lose a kernel, and a power cut that one machine does not survive stops kernels until an operator overrides them.
The cause is [the gate](rejoin-gate.md): any restarted disk may be old, and two majorities of three may share only that disk. [Two designs](second-failures.md) to mend that within three replicas lost commits.

**The decision.** A group may have six votes, of which every commit and election needs four. Any two such quorums share two replicas, so one of them may have forgotten.

| Replicas | Of 14 simulated faults, outlived with no operator | Verdict |
|---|---|---|
| Three | 1 | Kept for small clusters |
| Five | 8 | Rejected. Two majorities may share only the old disk, so every restart must still hear everybody. It failed every power cut with a dead machine. With the relaxed gate, 7 of 400 storms went wrong. |
| Five and a witness | Not built | A witness would have to store the log, so it saves little. |
| Flexible quorums | Not built | Quorums that share two and outlive one region of three need six members, however they are shaped. |
| **Six** | 12 | Chosen. The other two faults are a region and one more machine. An override then loses nothing. |

An exhaustive model with no gate, two elections and one old or duplicated node found six safe in 9.8 million states, and lost a commit with five. None of 3,000,000 random walks with moves lost one.
It also showed that an old disk counts as a fault until it has caught up, and any frozen rival has timed out.

## The four rules

| Rule | Without it | Where |
|---|---|---|
| A silent voter keeps its vote. | Five votes cannot spare a forgetful one. | `Members.isFixed`, `MembershipChanger.mayDropVoter` |
| A move shares one vote between the old replica and the new. | Five or seven separate votes lost commits in the model. | `MembershipChanger.sharesVote` |
| A voter grants one vote in a term, even to the same node. | Two processes of one node both win. | `Raft.answerVote`, for every count. A candidate of 0.5.0 also asks once a term, so only a duplicated packet is refused. |
| A packet leaves only after four copies. | Its batch can be lost after others have seen it. | `release/Route` |

**The mark is in the log,** since a moving group of three can briefly have six voters, and a node's map may be old. Six founders begin with it. A group that grows passes through four and five votes under the strict gate, and
then commits the mark as a change of its own. The mark's form is one that 0.5.0 refuses, and only version 6 or a configuration that 0.5.0 refuses can ask for six.

The first design let a marked group shrink only by an override. A leader may now also lift the mark, if the map wants fewer replicas. That entry commits on four before any vote goes. So a replica that ever promised anything
to a smaller group hears of that entry from any three others, and then uses the strict gate.

**The gate** of a marked group opens on any four sound answers, after one second. Safety does not need that second. It lets two old disks hear a third that is current. Three empty disks still shut the gate.
An [override](overrides.md) then needs three sound disks, which must have every commit.
