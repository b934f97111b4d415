# Overrides

**The problem.** `override` took every silent node for dead. One on each side of a cut let both sides confirm calls, and the heal discarded one side's. One beside an empty disk gave up calls that a cut-off node still had.
The command said the same, and needed the same flag, whether it lost nothing or everything. `LostCommitsTest.anOverrideLosesNothing*` showed both.

**The decision.** Each replica's report carries what it would tell a peer at [the gate](rejoin-gate.md). `OverrideQuorum` asks three things of those answers, for any count N of replicas.

| Rule | Arithmetic | Can it be waived? |
|---|---|---|
| Most replicas take part | Fewer than N/2 of the holders are absent or doubtful. Holders include those that a move is leaving, so the rest are a majority by the map of any side. An empty replica is doubtful until its machine is declared destroyed. | Never for the absent. `--accept-data-loss` counts the empty. |
| The sound ones hold every commit | The members that are absent, empty or damaged cannot have decided alone, under the best log's voters or its former ones. That is the gate's own `couldDecideAlone`. The map must not remember a later commit either. | By `--accept-data-loss` |
| No disk that is only away can have gone on | Unless the sound ones are most of N, or a quorum, they can all have missed an earlier override. Every absent holder must then be declared destroyed. | By `--accept-data-loss` |

If the sound ones are a quorum of the voters by themselves, no other side can pass the second rule. Empty newcomers then need no declaration, and if the sound ones are most of N, nobody else is needed.
A kernel that the map knows to have confirmed nothing has nothing to lose. In a group of [six fixed votes](six-replicas.md), the second rule allows three unsound members, since every decision takes four.

The log keeps the verdict true while the override runs. A replica goes on only if it hears every node that the verdict counted. Survivors are at least most of N, so a later override meets one of them. Nothing commits until all of them have the entry that names them.

| Option | Verdict |
|---|---|
| A lease from the map | Rejected. Every kernel would stop with the map, and a last copy would be lost all the same. |
| Count every empty replacement | The first design, of five lines. Cut six replicas three from three, and start an empty one on each side: both pass. |
| Always require two sound replicas of three | Simpler, but a last voter of two has every commit, and its operator would be told of a loss that there is not. |
| Let the flag waive the majority | Rejected. One careless override on the small side would then undo the calls of a careful one on the large side. |
| Remove the absent nodes from the cluster | Rejected. They may hold another group's last copy. |
| Remove them before the override | Rejected. If the override then failed, they would delete the only copy. |
| Bar a removed node from the group for ever | A cluster of three could then never be whole under its old names. It is barred until an operator accepts a new folder for it. |

The bar is a row of the keepers', `Expulsions`, and not part of the map, whose format 0.5.0's commands read. A map that loses its log loses the bars. A returning folder is then only overwritten, as it was in 0.5.0.

**Beside 0.5.0.** The answers and the operator's consent are optional parts of their messages, and no packet of the log changed. The command and the node that it asks each judge, so only an old command that asks an old node escapes. An old node's replica counts as present and never as sound.

## Asking the peers

A kernel learnt that a peer remembered its lost commits only from that peer's next packet. On an idle link it served until then, confirmed calls that would be abandoned with it, and `abandon` refused it.
A leader whose term shows an override now asks each kernel for a report, once a second until it has one. It does not wait for them, since an override is often made while other kernels are down.

## How it was checked

`OverrideStormTest` runs `GateStorm`'s faults, destroys a disk, cuts the nodes in two, and overrides both sides wherever the arithmetic allows. Its ledger allows no loss. It finds one if either rule is removed.

After the last change to the log, 80,000 fresh runs of it and 40,000 of `GateStorm` lost nothing, and two of the first kind waited for a minute. Whole clusters that need an override passed 399 of 400 runs. In the other, the operator had to vouch for a move's empty newcomer, as the runs' operator now does.

**What the runs found.**

- Seed 710028906 lost a commit, by a choice of survivors that 0.5.0 makes too. The best log had just dropped a voter, so its owner took in an empty newcomer and left that voter out. The absent node returned, and was elected with that voter's vote under the old members.
  Survivors now include the sound former voters, and the learners of a group of two.
- Seed 710046194 waited for a minute. A learner with the best log stayed at the gate, and the others took the override and backed no lesser log. Seeds 740002649 and 770013148 look the same. It is a known issue.
- Seed 710012821 waited for an operator with two empty disks among four voters, which is right.

**Wrong guess.** The check seemed to belong in the command alone. But two replicas that hear each other are a majority at once, without a third that the verdict had counted on.

## Changed tests

| Test | Change, and why it is as strict |
|---|---|
| Those that override commits away: `Overridden*Test`, `ForgottenPastTest`, `LostMapVersionsTest`, `RunAheadTest`, `RestoreTest`, `InitTest`, `FoundingTest`, `MapInTwoRegionsTest`, and two of the audit log | They give the consent to a loss, and assert what they did. |
| `OverrideTest`, `SurvivorsTest.theLastOfThree*`, `LostCommitsTest.anOperatorWhoReachesBoth*` | A second replica is started beside the last survivor. The first two also assert the refusal before that. `OverrideTest` never accepts a loss. |
| `SurvivorsTest.twoSides*` | Each side is told that it has one replica, since the log no longer lets both go on. The two histories must still not mix. |
| `OverriddenPastTest.aLostFrameDoesNotStandIn*` | The receiver is cut off before the override, and not just after, or the kernel would stop before the case arose. |
| The expected failures of `LostCommitsTest`, `ForgottenPastTest` and `RunAheadTest` | Two pass as they were. The rest are [losses with no fix](losses-with-no-fix.md), and now assert exactly what is lost, what is said, and what goes on. `aFolderFromBeforeTheClusterGrewServesNothing` is deleted, since the test after it asserts that. |

## Second reading

This was an independent reading, by a model. It found two ways to lose confirmed calls with no flag, and both are fixed.

### A survivor that votes and hears no more

Three survivors could commit with two. The third had voted, but still had the old members, and so could elect the absent leader when that returned. This was thought to need six replicas, but a move reaches it with three:
two voters and two learners, or a learner that has the best log. `SurvivorsTest.aSurvivorThatMisses*` lost commits at its first try, though no random run ever had.

| Option | Verdict |
|---|---|
| The leader waits for all survivors, from memory | Rejected. If it is deposed, its successor commits by a majority. |
| Name the survivors only once all have the new term's first entry | Rejected. One that has only that entry can itself be elected, with the absent node's vote. |
| Refuse more than three survivors | Tried. Seven of about 7,000 runs of `GateStorm` then waited for ever after the loss of one node, such as seed 920005893. |
| Mark the entry itself | Chosen. Two of three voters share a vote, so a majority is all three. Any other survivors are learners, and a commit under that mark needs them too. The leader then separates the votes. |

The mark uses the form of a move's shared vote, which no move gives to three voters. So no packet changes, and 0.5.0 reads it as needing all three. A leader of 0.5.0 neither sets it nor waits for the learners.
If one of the three is lost in those moments, the group needs another override. If a fourth survivor is, the group waits until that node starts, on any folder.
A second override could not drop it instead. Of six replicas only three would then be present, and the first rule refuses that, so the operator would have to start an empty node all the same.

After this change, 68,000 fresh runs of `GateStorm` and 32,000 with operators lost nothing. Two stalled, and do so without it too. Seed 930003350 waited for an operator beside two empty disks of three.
Seed 960007807 is the known wait after a snapshot, as below.

### A last replica that missed an override

C is down, so A and B are the voters. A stops, C returns, and an override lets B and C go on. Later C is away, B is destroyed, and A returns. A's log says that nothing can have committed without it.
`--destroyed B` then passed, though only one disk was lost and C had every call. On real nodes, one balance went from 4,425 back to 4,243.
The command now needs C declared destroyed too. That leaves two destroyed disks, which is [a loss with no fix](losses-with-no-fix.md#an-old-folder-beside-a-missing-node).
The rule only refuses, so the log's storms keep their bolder operator. They heal between overrides, which is why they missed this.

### The rest

- Seed 720016572 of `GateStorm` was [a known wait](../bugs/snapshot-sent-a-voter-to-the-gate.md). Two survivors whose logs ended in term 9 each got a snapshot of term 8.
- The whole-cluster runs' operator had come to declare every replica destroyed at every override, so no run showed that a plain one needs no such word. It now does so only for a group that is moving.
- On three real nodes, nine clients made about 38,000 deposits and checked each balance. Meanwhile the cluster went from 0.5.0 with one replica to three, with two nodes killed during the copy, and had three overrides. No answer was wrong.
- The changed tests above are as strict, given their new purpose. Three cases of `OverrideTest` now destroy the second node and declare it, by the new rule, and assert what they did.

| Loss with no fix | Verdict |
|---|---|
| A destroyed region, or a lone replica's disk | Agreed. No copy and no packet is left. |
| Folders that go back by moments | Agreed. But three seconds is the bound only while the map is in reach and keeps its own folders, as the failure model now says. |
| Two lost disks of three | Agreed. |
| The same, seen by another kernel | Agreed that no node can pick the untouched vats. Stopping them all is a choice, and their state can only be copied out. |
| A neighbour that ran ahead | Agreed, since running ahead is optional and the command warns first. |
| An override of a node that nothing reaches | Agreed. |
| An old folder beside a missing node | Agreed for a folder that was put back. For a missed override it held only with two destroyed disks, which the command now demands. |
| A folder from before the other nodes joined | Agreed. It holds after `vatline replicas 3` too, as the failure model now says. |
