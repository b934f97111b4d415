# Two intact replicas of three go on

**Neither design below is in the product.** [Notes](#why-notes-were-removed) lost commits, and so did [permits](#why-permits-were-removed). The code, model and tests of permits are in 80099e70.

**The problem.** On 36 real nodes, a kernel waited for an `override` in 8 trials of 8 if one of its nodes was down, even gently, and another was lost before it returned. Every rolling restart opened that window.
It also waited in 5 of 6 if a node restarted within three seconds of another's loss. The overrides lost nothing.

**No rule ends every such wait.** Copy B's disk after its last word to any witness. Let A and B commit without C. Silence A, and reboot B on the copy. B, C and the witness see just what an honest reboot shows.
So the evidence must join every commit, or the wait must stay.

| Option | Verdict |
|---|---|
| Assume that disks never go back | One old disk would lose commits. |
| A silent voter keeps its vote | Every reboot beside a dead node would wait, [for hours instead of seconds](../bugs/second-failure-needs-an-operator.md). |
| **A note in the machine's memory** | Built, and [removed](#why-notes-were-removed). It joins every commit, for a store of about 50 bytes at each sync and no system call. It covers all restarts of a process. |
| **A permit from the keepers** | Chosen. It costs one commit of the map, and only after a second failure. |
| Voters save on disk which processes they let in | Not needed. A peer that has forgotten just does not vouch, so its own note in memory will do. |

## The note

A disk that matches its note has all that was acknowledged from that machine, so the restart is plain Raft's. The hole is a node that has meanwhile run on another machine: the first one's disk and memory then agree, and both are old.
So each unbroken run of notes has a random **life**. Peers learn a life only from a replica that is past the gate, and forget it when that member asks under another.
The other machine had to ask one of any majority, unless the node had lost its vote. So a peer vouches only if it knows of no committed change of members that the asker lacks.

### Why notes were removed

They were first on by default, on the guess that tmpfs never goes back with a disk. An independent check showed that it does: stop a node, take a snapshot of its virtual machine with the memory, run on, and put it back.
The note matches and the life is the same, so a peer that is behind vouches, and with the third silent they lose commits. The full gate had survived that. Neither the model nor the storms had such a fault.

| Cure | Verdict |
|---|---|
| A new life at each start | A peer that was cut off during that start still knows the old one. |
| Peers check that the machine's time since boot has kept up with their own | Untried. Safety would rest on what a hypervisor does to that clock. |
| The operator says that no machine is put back | Built in 3e6b651c. But an option that is known to lose commits is no fix. |
| **No notes** | Chosen. Their code, and their part of the model, are in 8ccbd4ca. |

## The reserve

When one of three voters is removed for silence, the entry names it as the **reserve**. Commits need both of the others, so any two of the three are a safe electorate, and they have every commit.
Raft needs no permit for that. The gate does: it skips a silent reserve, which is wrong if a voter went on with it and then forgot. So the keepers record the permit first.

- The log says whether there is a reserve, and not the map, since an old disk has an old map.
- The winner gives the reserve its vote back, which is an ordinary change by one member. The lost voter then becomes the reserve in turn.
- The reserve of a change that may not have committed still counts, like a former voter.
- A reserve that has rebooted needs only the voter that has the permit, if there is no learner to promote.

The price is that a node which restarts beside a dead node waits for the map's leader. So a kernel on the keepers' own nodes, which could gain nothing, keeps no reserve, and a leader drops its reserve once the keepers have missed three check-ins.

## One decision for each reserve

The first permits (1886fba0) were taken out again. A gate asked the keepers whether a permit existed, and skipped the reserve if none did. That had two holes:

- An `override map` can lose a permit. Its holder, on an old disk, then skipped the reserve and went on with the other voter.
- "None" was true only for a moment. If the node's earlier process was only frozen, it could get the permit later, and go on with the reserve beside its successor. Reading found this one.

Now the gate has the keepers **cancel** the reserve. Each reserve is decided once: for one voter, for the other, or for nobody. A decision never changes, so answers need no nonce and no fresh majority, and they ride on check-ins.

| Against a lost decision | Verdict |
|---|---|
| An overridden map counts every reserve as permitted, for ever | Safe, but each later restart beside a dead node would wait. |
| Each new leader of the map does | The map's leader is often the node that failed, and a power cut would stop every kernel with a dead node. |
| It does until each kernel's leader has reported | That leader's follower may still hold a lost permit. |
| **The reserve names the keepers' list** | Chosen. The list has a random id. A leader of the map begins another if it finds none, if its term shows an override since, or if its log is behind its node's map. So a restore needs no rule. |

That needs every override to show in the term, and two did not. Empty replicas kept term zero. And a second override from empty folders could land below the first, so a keeper that returned won with its older list.
An override of the map now asks every node for the last term that it saved, and goes past it. The first try sent that term with check-ins, but those do not reach a map with no leader, as `LostPermitTest` (since renamed or removed) showed.

The keepers' own gate is trusted. If two of their disks go back together unnoticed, they can decide twice, and a third old disk in that kernel would then lose commits.

## The model

`GateModel` came before the code. It has four nodes, votes that are cast one by one, followers that commit what their leader has not synced, learners, promotions and removals. One disk goes back, or one node runs elsewhere and returns.
Its gates hear all their answers at once, and it has no shared votes, deleted copies or leader's excuse. The storms have those, on the real code.

A full search was the plan, but each further entry multiplies the states by about 25, and one entry, election and restart already make a million. So it searches those fully, and walks at random through histories of six entries, four elections and four restarts.
None of 1,500,000 walks lost a commit. These figures are from the model with notes.

| Without the rule that | First walk that fails |
|---|---|
| The disk matches the note | 244 |
| A voter asks the keepers | 2,171 |
| Peers know the life | 4,760 |
| A former reserve counts | 5,329 |
| A reserve that is a learner hears both voters | 15,669 |
| There is one permit | 21,573 |
| Peers know of no later members | 506,610 |
| The reserve asks the keepers | 870,040 |

With single decisions, the model also has cancellations, dropped reserves, and keepers that lose their list. Without a new list after that loss, it loses a commit.

The table's last two rows show that a hole as deep as those could escape that many walks.

## What went wrong on the way

- Four early walks lost a commit with every rule. The model let a candidate go on collecting votes after it had followed a leader, which `Raft` does not.
- A life was first announced only at each new term or change of members. Two of 1,000 runs of `SecondFailureStorm` lost that packet in a cut, and a later restart waited. It is now repeated every ten seconds.
- An override took one missing voter of two for harmless, though it may have gone on with the reserve. Reading found that, and `GateShortcutsTest` (since renamed or removed) showed two leaders. An absent reserve now counts as a missing voter, unless the keepers cancel it.
- Cancellations passed every storm of the log, and never reached real keepers, since the messages' codec refuses negative numbers. The tests of a lost permit passed for that reason alone. Taking the rule out, and seeing them still pass, showed it.
- One value meant both that a kernel should keep no reserve, and that the keepers would decide nothing about it. So a voter that restarted just as its reserve was dropped never asked them, and waited. The random runs of whole clusters found that.

## What was run

The first two designs had 44,324 random runs between them. Single decisions then had 103,000 fresh ones, and none lost a commit or stalled.

| Kind | Runs |
|---|---|
| `SecondFailureStorm`, in which the keepers also forget | 70,000 |
| `GateStorm` | 30,000 |
| `Storm` | 3,000 |

Those ran before leaders dropped the reserves of silent keepers. The final code then passed 100,000 more: 84,000, 15,000 and 1,000 of those kinds.
It also passed 500,000 walks of the model, and 750 runs of `vatline sim`, of which 250 had `--spread` and 100 `--abandon`.

Nine real nodes on four busy cores passed two runs of two minutes, with one second failure after another under load. None needed an override or lost anything, and each kernel had a leader within ten seconds of its node's start.

## What still waited

| Case | Why |
|---|---|
| A node restarts while a lost or frozen node still has its vote | The argument above. |
| An outage and then a loss among the map's own nodes | Nobody is left to give a permit. Five keepers would end this outside the smallest clusters. They [have a price](#five-keepers). |
| A voter restarts, and one is lost, before the reserve has its vote back | The restart cancels the reserve, or the last disk could be old. |
| A voter is lost just as it has fed the reserve more than the other voter, or beside a move's learner | The reserve cannot stand, and a learner may have been promoted unheard. Rules for these may exist. |

## Why permits were removed

A reader who had not written them made two leaders serve one kernel, with no old disk and no override. A and B vote, and C is the reserve.

1. A freezes, and another process starts under its name, on a copy of its disk.
2. The successor hears B and C, so its gate needs no cancellation. It confirms calls with B.
3. C restarts before it has been fed, and so forgets the successor.
4. A wakes. C hears only A and the keepers, passes its gate on A's permit, and elects A.

Nodes remember displaced processes only in memory, and a node that restarts learns of them from the voters that its gate must hear. The permit let C skip B, which was the one that knew.

| Cure | Verdict |
|---|---|
| A voter's gate always waits for the keepers' decision | It would cover a successor that is cut off from the keepers. It would not if A already had the permit, and the keepers have restarted. |
| A reserve that restarts hears both voters | That gives up the main case: a node that returns from an upgrade after another's loss. |
| The successor has the keepers revoke the permit, and only then asks the reserve | Untried. Decisions could change, so answers would need a nonce and a fresh majority again. |
| **No permits** | Chosen. Waiting for an operator loses nothing. |

`FrozenVoterTest` has both histories. The storms of the log never ran two processes of one node at once, and the one test of that kept the reserve down, so the successor had to cancel it.

## Five keepers

A trial had the planner grow the map to five replicas, placed 2+2+1, with no change to the log. It ran on nine simulated nodes in three regions.

| Fault | Three keepers | Five |
|---|---|---|
| Two disks are lost together: pairs that stop the map, of 36 | 3 | 0 |
| A power cut that one machine does not survive: machines that stop the map, of 9 | 3 | 5 |

The first fault stops only changes to the map. The second stops every kernel until an override, since restarted kernels wait for the map's word, and it takes one lost machine and not two. So the trial was not kept.

The plan had been for a restarted keeper to hear only four of the five. That is less safe than waiting. B restarts, and hears C, D and E, but not A, which led.

1. A is dead, and B's disk is current.
2. A has B's acknowledgment of an entry, whose copy for C is still on its way. B is on a disk from before that entry.

The four see the same in both. If B goes on in the second, C's acknowledgment makes three, and A confirms the entry. B, D and E can then elect a leader without it. That takes only one old disk.

## Each remaining wait

In each row the nodes that are up have the same disks, memory and packets in both histories. Going on is wanted in the first, and loses a confirmed commit in the second, where waiting keeps it.

| Wait | What happened | What may have happened |
|---|---|---|
| B restarts beside C, while A is lost or frozen and still votes | Nothing else. | C was cut off for a moment, A and B committed, and B is on a copy from before. |
| B and C return from a power cut, and A does not | Nothing else. | The same, just before the cut. |
| A lone replica restarts, and its move's target is silent | The target died first. | The target took over and committed, and is cut off. The source is on a copy from before. |
| A keeper restarts, and the second of two regions is silent | That region is gone. | It came back for a moment, for that keeper alone, and they committed. The keeper is on a copy from before. |
| Two keepers are empty, and the third does not lead | The third has every change. | It was cut off from one, which only nodes that are now down had heard of. |

The last two rows hold for three keepers, and five would trade them for the wait above. An outage and then a loss is [a choice between two waits](../bugs/second-failure-needs-an-operator.md) in a cluster of three nodes.
In a larger one it is not proved that it must stay: permits that can be revoked are untried, and so is saving displaced processes on disk.
