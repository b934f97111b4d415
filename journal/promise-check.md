# The promises, checked under faults

This check ran on a fresh clone of **26b0429e**, by a model that wrote none of the code. Every node was its own process. Clients recorded what they
sent and got back while nodes failed under load, and a checker compared that with the objects' own records. **No record showed a saved message that was
lost, repeated or reordered, or a false answer.** One record and one of the known bugs' cases show [broken promises](#broken), and both are known issues.
Four more runs [failed on a crowded machine](#failed-on-a-crowded-machine): three on a time limit, and the audit on one unanswered request whose cause is not proven.

"Held" means only that these runs saw no violation. Each scenario ran on one seed, and those that repeat their faults did so for 75 s, so a rare failure would be missed.
Directed probes of earlier commits found broken promises that such records had missed. The [list of bugs](bugs.md) has those, and the README's
[known issues](../README.md#known-issues) have the ones that are still open. They break some of the promises below in cases that no run here aimed at.

## What was run

The harness for the records and upgrades, and the known bugs' cases, are not in this repository. The load average reached 200 on 32 cores, so speed was not judged.

| Run | Result |
|---|---|
| 22 records, each of another scenario: 235,958 requests, 390,691 deliveries, and 194 faults and changes | 20 passed. The one that aims at a second failure needed an operator, and one missed a time limit |
| 6 upgrades of clusters that a release had left: four from cedfcb98 and two from e54712f | All passed |
| 133 of the 134 cases of known bugs | 130 passed, one shows an open bug, and two missed a time limit. The one in which a lone node sleeps five times takes over six minutes, and was left out |
| `./vatline chaos --overlap 3 --seconds 100`, with `--seed 53050`, and with `--seed 53051 --spread`: 175,048 calls and 18 faults | No violation |
| `./vatline audit 53090 spread large` | Failed. `large` had no violation, and `spread` had one: an unanswered POST |

| Records | What they did |
|---|---|
| Seven storms | Every kind of caller, among moves, upgrades and overlapping faults: in one region, in two, under `spread`, with one replica, while kernels retire, while members change, and with large arguments |
| Four with `abandon` | A region lost while vats move, with three replicas and with one, two regions lost in turn, and a vat's birth kernel lost after it had moved on |
| Four on replicas | Two faults in one group, lost writes after a follower's early release, a region away under `spread`, and a second failure just after a first |
| Two on disks | Changes of members among blackouts that leave a disk empty or old, and an old disk with one replica |
| Five others | Backups among moves and faults, a clock two days ahead, turns that would fill the heap, two regions cut from each other and then a map with no leader, and changes of placement |

The cases repeat the requests and faults behind the bugs that were found in the second release, cedfcb98. Some use real nodes, and the rest the simulator or a test bench.
Ten of their files had been adapted to this version: to renamed classes, to the redirect that a POST with no key now gets, to a lone node's longer wait after its clock jumps,
to force a detour that one scenario needs, and to have one program use the result of a write to a static field. No case or check was changed for this run.

The audit's other settings, `./vatline demo` and the repository's own tests were not run in this check.

## Broken

| Promise | What happened |
|---|---|
| With one node dead, the others can restart with no override | Twice, kernels waited for `override` although two intact replicas were up. Once a node had been down for over four seconds when a second was killed. Once a node restarted just after another froze. The overrides lost nothing. See [the bug](bug-second-failure-needs-an-operator.md). |
| A saved send is never lost, and `override` resumes service | Two of a region's three disks were lost while the third lacked a confirmed deposit. After the `override` that `status` advises, two kernels stayed down, because a peer had seen the commits that they gave up. The manual admits such a loss, which the brief does not. See [the bug](bug-a-contradicted-kernel-stays-down.md). |

## Failed on a crowded machine

Each was repeated once, unchanged and on the same seed, when the machine was quieter. The counts above are those of the first runs.

| Run | What happened | The repeat |
|---|---|---|
| The record of a map with no leader | After every live node restarted, 37 of 201 calls took over the limit of 14 s, and the worst 16.6 s. The nodes took seven seconds to start. All those calls were answered before the dead keepers were started, so none waited for the map. | Passed. The worst took 3.4 s |
| The case that moves a vat of 600 MiB | Its limit of 60 s ended the command with 435 MiB copied, at a steady pace. No node ran out of heap, which is what the case looks for. | Passed |
| The simulated case of a move during `abandon` | It ran out of its 15 s of real time. | Passed in 6 s |
| The audit's `spread` | One POST with a revoked token, to a node that was destroyed and refilled in that trial, got no answer where 401 was due. The audit tries once, waits 3 s and does not keep the error. Crowding is the likely cause, but that is not proven. | Passed |

## Held

| Area | Promises | Not checked in that area |
|---|---|---|
| Delivery and order | Saved sends arrive exactly once. Order holds through forks, resolution and forwarding. Every holder is told, before any message through the promise. | That a chain has no hidden round trip |
| Turns | A turn is saved whole or not at all, and no answer is taken back. Steps run once, ids never repeat, and large byte values arrive whole. | Other kinds of value, beyond the cases; rival decisions; the order of directory calls |
| Tables | Resolved promises retire, and tables empty. | Leaks on disk or in the heap, beyond the cases |
| Failures | "Not run" and "threw" are true. A parked turn loses nothing. A turn that would fill the heap is undone, and its node goes on. | Origins; `Cycle`; size limits; retries and `break`, beyond the cases |
| Overload | It delays, and never drops, reorders or deadlocks. A cut is explicit, and its saved calls run. | The pace of a slowed source; fairness; catching up after a long outage |
| Time | Timers fire once and never early. Time never goes back, and one wrong clock expires no key. | A lone node's sleep; clocks that differ between regions, beyond the cases |
| Clients and the web | Resending, `saved()`, keys, takeovers, published objects, and true HTTP statuses | The lifetimes of sessions and keys; JavaScript, feeds and exports, beyond the cases |
| Recovery | The cluster becomes whole after kills, pauses, stalls, partitions, and lost, old or damaged disks. Under `spread` the rest go on without a region. With one replica an old disk is refused. An override of an intact replica loses nothing. Calls go round a cut between two regions, and go on while the map has no leader. | Power cuts that lose unsynced writes, beyond the simulated cases; full disks; the time of a failover; damage with one replica |
| Operations | Adding, draining and replacing nodes, moving vats and retiring kernels lose nothing. The placement changes while the cluster serves. `abandon` ends waits truthfully, keeps the survivors, and runs no key again. | Balancing; diagnosis and monitoring; the truth of `status`, beyond the cases |
| Backup | A backup among moves and faults is one consistent cut, and restores. | A damaged backup |
| Programs and releases | Upgrades and rollbacks take over with work in flight. Both releases' folders open, and their work finishes. | Refusing a later format; isolation and unfit upgrades, beyond the cases |
| Tokens and connections | A revoked token's clients and sockets were cut off, and no node was seen to accept it, though one POST got no answer. In the cases, the bad inputs that once ended nodes no longer do, and a second process under a node's name loses no commit. | TLS; a token's reach |

The test kit, and the refusal of a bad configuration, were not checked at all.
