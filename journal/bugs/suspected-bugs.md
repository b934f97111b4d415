# Suspected bugs

Each was found by reading, or seen once and not explained. None has a test. Those that have one are the [known issues](../../docs/known-issues.md).

## Could stop, wait or leak

| Where | What |
|---|---|
| `override` | If a fourth survivor dies just after an override, the group should wait until that node starts, and no override ends that. A leader of 0.5.0 that inherits the survivors' shared vote should need all three voters for an election. |
| Rollbacks | `rollback --park` through a host of 0.5.0 was once reported to make that release's ordinary rollback, and once to fail with `UnknownMethod`. |
| Services | Real runs with posts ended with 35 to 44 settled promises. They were taken for the nodes' own posters', but that was not checked. |
| The random runs | Seed 84000070 with `--abandon --moves` once passed a step's bound in a batch of runs, and not when it ran alone. It had a burst of audit copies, which has since been bounded. A seed should repeat exactly. |
| Long steps | [One row](../design/bounded-steps.md#what-still-grows) grows with the mentions that a turn drops. |
| `abandon` | Seams, undone calls, connections, redirects and the names whose counts need repair are in the command's heap. |
| Nodes | In one whole audit on an overloaded machine, a node of the setting `regions` ended with no fault, no line in its log and no crash report. |
| Sessions | In one run with keys and `abandon`, a vat had one object too many at rest. In one with cuts, an operator's client ended for no known cause. |
| Workers | A request that is already numbered when the lead passes to a node with a smaller heap may end its client. An uplink so full that a handshake takes 0.75 s may silence a worker. |

## Misleading messages

| Where | What |
|---|---|
| The console | A finished call that created a vat stays listed as waiting. |
| `MoveFailed` | One said that its target did not answer, though that kernel kept its leader. Crashing or pausing the kernel with the vat's name at ten moments did not repeat it. |

## Settled

| Suspected | What a test showed |
|---|---|
| A flood can push out the last copy of a recent audit entry. | It was real, and [is fixed](a-flood-pushed-out-the-last-copy.md). |
| A feed's entry from an earlier release can be too large to read. | It is a known issue, for the second release alone: the first had no feeds, and the third has the limit. An entry of 74,000 promises of 1,400 bytes fails with `TooLarge`. |
| A lane's object whose own step is parked might be overtaken by its kin. | It was real, for a call too, and [is fixed](../design/lanes.md#a-parked-lane-object). |
| A true retry of `once` may get `NOT_RUN` if its own object was published between the attempts. | It was real, and [is fixed](../design/once-waits.md#two-suspected-wrong-answers). |
| An earlier `saved()` that is still open may use up the news of another thread's refused call. | It was real, and [is fixed](../design/once-waits.md#two-suspected-wrong-answers). |
| A JavaScript result is kept, and its failure is not listed, if only a field was awaited and then given up. | It is no bug. The package gives that wait an id of its own, which no disposal releases. So the wait is still open, and is given the failure. `unseen.test.js` shows that. |
| `chaos --spread` reports no recovery when it restarts a node 6 s after a region froze. | The fault was unfair, since a frozen process's TCP still answers. 417f7be5 made that region go silent, as a destroyed one does. A run with that fault then recovered, with no violation in 60,810 calls. |
| An overridden kernel with one replica, which others remembered, served until its next request. | It was a bug: an idle link carried nothing that could contradict it. It now [asks its peers](../design/overrides.md#asking-the-peers). |
| In the kernels' random run with seed 700, tiny packets circulate for seconds. | It was no livelock, but a real cost: [grants came in drips](../design/drips-of-grants.md), each with a seal and a packet. |
| With six replicas, a successor that dies after it was asked to take over stops its kernel's early packets. | It was a bug. Such a successor now [counts as having left](../design/starting-over.md#a-leader-that-is-replaced-while-it-lives) after three seconds. |

## A recorded failure that was not listed after `abandon`

An independent test saw it once at e00d1a985, for a one-way call that failed with `NoSuchVat`. Its unrecorded twin was listed. The entry may have been in the lost kernel. It was not repeated, before or after 7ec40572c.
