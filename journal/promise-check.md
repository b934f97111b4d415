# The promises, checked under faults

This check ran on a fresh clone of **f0d617b6**, by a model that wrote none of the code. Every node was its own process. Clients recorded what they
sent and got back while nodes failed under load, and a checker compared that with the objects' own records. **No record showed a saved message that was
lost, repeated or reordered, or a false answer.** One record and one of the known bugs' cases failed, and they show [broken promises](#broken). Both are known issues.

"Held" means only that these runs saw no violation. Each scenario ran once, on one seed, and those that repeat their faults did so for 75 s, so a rare failure would be missed.
Directed probes of earlier commits found broken promises that such records had missed. The [list of bugs](bugs.md) has those, and the README's
[known issues](../README.md#known-issues) have the ones that are still open. They break some of the promises below in cases that no run here aimed at.

## What was run

The harness for the records and upgrades, and the known bugs' cases, are not in this repository. The machine was crowded, so speed was not judged.

| Run | Result |
|---|---|
| 20 records, each of another scenario: 201,811 requests, 348,691 deliveries, and 237 faults and changes | 19 passed. The one that aims at a second failure needed an operator |
| 5 upgrades of clusters that a release had left in mid-work: four from cedfcb98 and one from e54712f | 4 passed. One from cedfcb98, after its nodes were killed, was stopped for lack of time, with no violation until then |
| 134 cases of known bugs | 132 passed and one failed. One, in which a lone node sleeps five times, was stopped for lack of time after six minutes, with no verdict |
| `./vatline chaos --overlap 3 --seconds 100`, with `--seed 41114`, and with `--seed 41115 --spread`: 116,648 calls and 22 faults | No violation |
| `./vatline demo`, from a clean clone | All 32 checks passed |

| Records | What they did |
|---|---|
| Six storms | Every kind of caller, among moves, upgrades and overlapping faults: in one region, under `spread`, with one replica, while kernels retire, while members change, and with large arguments |
| Three with `abandon` | A region lost while vats move, two lost in turn, and a vat's birth kernel lost after it had moved on |
| Four on replicas | Two faults in one group, lost writes after a follower's early release, a region away under `spread`, and a second failure just after a first |
| Two on disks | Power cuts of one node or all, which lost unsynced writes, and an old disk with one replica |
| Others | Backups among moves and faults, a clock two days ahead, turns that would fill the heap, two regions cut from each other, a map with no leader, and changes of placement |

The cases repeat the requests and faults behind the bugs that were found in the second release, cedfcb98. Some use real nodes, and the rest the simulator or a test bench.
Ten of their files were adapted to this version: to renamed classes, to the redirect that a POST with no key now gets, to a lone node's longer wait after its clock jumps,
to force a detour that one scenario needs, and to have one program use the result of a write to a static field.

`./vatline audit` and the repository's own tests were not run in this check.

## Broken

| Promise | What happened |
|---|---|
| With one node dead, the others can restart with no override | Twice, kernels waited for `override` although two intact replicas were up. Once a node had been down for six seconds when a second was cut off. Once a node restarted just after another froze. The overrides lost nothing. See [the bug](bug-second-failure-needs-an-operator.md). |
| A saved send is never lost, and `override` resumes service | Two of a region's three disks were lost while the third lacked a confirmed deposit. After the `override` that `status` advises, two kernels stayed down, because a peer had seen the commits that they gave up. The manual admits such a loss, which the brief does not. See [the bug](bug-a-contradicted-kernel-stays-down.md). |

## Held

| Area | Promises | Not checked in that area |
|---|---|---|
| Delivery and order | Saved sends arrive exactly once, also through power cuts. Order holds through forks, resolution and forwarding. Every holder is told, before any message through the promise. | That a chain has no hidden round trip |
| Turns | A turn is saved whole or not at all, and no answer is taken back. Steps run once, ids never repeat, and large byte values arrive whole. | Other kinds of value, beyond the cases; rival decisions; the order of directory calls |
| Tables | Resolved promises retire, and tables empty. | Leaks on disk or in the heap, beyond the cases |
| Failures | "Not run" and "threw" are true. A parked turn loses nothing. A turn that would fill the heap is undone, and its node goes on. | Origins; `Cycle`; size limits; failing a parked turn; retries and `break`, beyond the cases |
| Overload | It delays, and never drops, reorders or deadlocks. A cut is explicit, and its saved calls run. | The pace of a slowed source; fairness; catching up after a long outage |
| Time | Timers fire once and never early. Time never goes back, and one wrong clock expires no key. | A lone node's sleep; clocks that differ between regions, beyond the cases |
| Clients and the web | Resending, `saved()`, keys, takeovers, published objects, and true HTTP statuses | The lifetimes of sessions and keys; JavaScript, feeds and exports, beyond the cases |
| Recovery | The cluster becomes whole after kills, pauses, stalls, partitions, power cuts, and lost, old or damaged disks. Under `spread` the rest go on without a region. With one replica an old disk is refused. An override of an intact replica loses nothing. Calls go round a cut between two regions, and go on while the map has no leader. | Full disks; the time of a failover; damage with one replica |
| Operations | Adding, draining and replacing nodes, moving vats and retiring kernels lose nothing. The placement changes while the cluster serves. `abandon` ends waits truthfully, keeps the survivors, and runs no key again. | Balancing; diagnosis and monitoring; the truth of `status`, beyond the cases |
| Backup | A backup among moves and faults is one consistent cut, and restores. | A damaged backup |
| Programs and releases | Upgrades and rollbacks take over with work in flight. Both releases' folders open, and their work finishes. | Refusing a later format; isolation and unfit upgrades, beyond the cases |
| Tokens and connections | Only the cases: the bad inputs that once ended nodes no longer do, and a second process under a node's name loses no commit. | TLS; a token's reach; revocation across nodes |

The test kit, and the refusal of a bad configuration, were not checked at all.

`./vatline audit` passed 11 of its 13 settings a few fixes earlier, and `spread` and `large` were not run: 88202 `moves retire backup` and 88203 `abandon regions nodes single` at 1b52846d,
and 88101 `faults placement backlog clocks` at 479a2657, before most of the fixes.
