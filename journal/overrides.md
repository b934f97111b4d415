# Overrides

**The problem.** `override` took every silent node for dead. One on each side of a cut let both sides confirm calls, and the heal discarded one side's. One beside an empty disk gave up calls that a cut-off node still had.
The command said the same, and needed the same flag, whether it lost nothing or everything. `LostCommitsTest.anOverrideLosesNothing*` showed both.

**The decision.** Each replica's report carries what it would tell a peer at [the gate](rejoin-gate.md). `OverrideQuorum` asks two things of those answers, for any count N of replicas.

| Rule | Arithmetic | Can it be waived? |
|---|---|---|
| Most replicas take part | Fewer than N/2 of the holders are absent or doubtful. Holders include those that a move is leaving, so the rest are a majority by the map of any side. An empty replica is doubtful until its machine is declared destroyed. | Never for the absent. `--accept-data-loss` counts the empty. |
| The sound ones hold every commit | The members that are absent, empty or damaged cannot have decided alone, under the best log's voters or its former ones. That is the gate's own `couldDecideAlone`. The map must not remember a later commit either. | By `--accept-data-loss` |

If the sound ones are a quorum of the voters by themselves, no other side can pass the second rule. Empty newcomers then need no declaration, and if the sound ones are most of N, nobody else is needed.
A kernel that the map knows to have confirmed nothing has nothing to lose. With six voters the second rule allows two unsound, since voters may have been dropped. Groups of six that never shrink could allow three, by changing `fewestToDecide`.

The log keeps the verdict true while the override runs. A replica goes on only if it hears every node that the verdict counted. Survivors are at least most of N, so a later override meets one of them.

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
  Survivors now include the sound former voters, and the learners of a group of two. With two survivors, every commit needs both. With three or more, as six replicas will have, one may vote for the survivors and be cut off before it has their entries. That must be closed before six are offered.
- Seed 710046194 waited for a minute. A learner with the best log stayed at the gate, and the others took the override and backed no lesser log. Seeds 740002649 and 770013148 look the same. It is a known issue.
- Seed 710012821 waited for an operator with two empty disks among four voters, which is right. Seed 720016572 of `GateStorm` stalls with 0.5.0's log too.

**Wrong guess.** The check seemed to belong in the command alone. But two replicas that hear each other are a majority at once, without a third that the verdict had counted on.

## Changed tests

| Test | Change, and why it is as strict |
|---|---|
| Those that override commits away: `Overridden*Test`, `ForgottenPastTest`, `LostMapVersionsTest`, `RunAheadTest`, `RestoreTest`, `InitTest`, `FoundingTest`, `MapInTwoRegionsTest`, and two of the audit log | They give the consent to a loss, and assert what they did. |
| `OverrideTest`, `SurvivorsTest.theLastOfThree*`, `LostCommitsTest.anOperatorWhoReachesBoth*` | A second replica is started beside the last survivor. The first two also assert the refusal before that. `OverrideTest` never accepts a loss. |
| `SurvivorsTest.twoSides*` | Each side is told that it has one replica, since the log no longer lets both go on. The two histories must still not mix. |
| `OverriddenPastTest.aLostFrameDoesNotStandIn*` | The receiver is cut off before the override, and not just after, or the kernel would stop before the case arose. |
| The expected failures of `LostCommitsTest`, `ForgottenPastTest` and `RunAheadTest` | Two pass as they were. The rest are [losses with no fix](losses-with-no-fix.md), and now assert exactly what is lost, what is said, and what goes on. `aFolderFromBeforeTheClusterGrewServesNothing` is deleted, since the test after it asserts that. |
