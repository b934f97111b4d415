# The promises, checked under faults

## For release 0.6.0

This is an independent check, by a model that wrote none of the release. Each node was a real process, built from a clean clone. Callers recorded what they sent and got back while nodes failed under load, and a checker compared that with the objects' own records.
**No record showed a loss, repeat, reordering or false answer.** Four runs failed. They found a slow command, and failures that say `UNKNOWN` where more is known. **One setting of the audit failed, and the whole audit was not run to its end on either commit.**

7d63a7b44 has the release's code, and bdaca74da is shortly before it. The cores were crowded, so speed was not judged: single calls took up to 34 s among faults that need no operator, or 43 s after power cuts.
Most runs had about four minutes of faults and one seed, so a rare failure would be missed. All seeds were fresh, except for the two that had failed and were repeated after a fix.

| Run | bdaca74da: seed, requests | 7d63a7b44: seed, requests |
|---|---|---|
| The upgrade from the real 69739fe7 under `spread`, running ahead: halfway, back, fully and raised, with faults and 0.5.0's clients throughout | 183631, 48,711 | 277071, 40,486 |
| That upgrade under random programs, without running ahead | 688904, 103,170 | 277073, 102,106 with `spread` |
| Three spread replicas that run ahead, among faults of nodes, disks and regions | | 277075, 25,748 |
| Six replicas that run ahead, and lose two machines or a region | | 277077, 27,763 |
| Keys, POSTs, moves and upgrades among faults in one region | | 277072, 31,267 |
| Lanes through several references, and a topic | 688905, 2,893, running ahead | 277074, 2,897 |
| A region is abandoned while vats move | 183636, 12,854 | 277082, 12,478 |
| Five power cuts that drop unsynced writes, with three replicas that run ahead | | 277079, 11,344 |
| Twelve faults with six replicas, in which each stop is a power cut | 183633, **failed** | 183633, **failed**; its 57,835 requests were right |
| A power cut of three replicas, one stays away, and the rest are overridden | 183637, 25,858, two overrides | 277081, 8,893, one override |
| Six replicas lose a region and one more machine, and are overridden once | 183639, **failed** | 183639, 12,631 |
| Six backups among moves and faults, each restored | 688908, 18,484 | |
| An archive among moves, faults and power cuts, with three of its cuts restored | 183644, 14,603 | |
| A calm run, and damaged copies of its record, which the checker must reject | 183640, 4,383 | |
| `vatline demo` | | All 32 checks passed |
| `vatline audit` | 334185: `faults`, `regions`, `spread` and `moves` had no violation. It was stopped in its fifth setting, after 40 minutes | 277078: `services` and `events` passed. 277080: `backup` passed. 277083: `abandon` **failed** |

### The failures

| Run | What happened |
|---|---|
| Twelve faults, and the override of six, at bdaca74da | The cluster was not reported whole within 90 s. It was serving, but `status --wait` took a minute: a thread dump showed it asking, for one sender after another, where a slowed sender's calls were. 7d63a7b44 leaves that out under `--wait`, and both seeds then got past it. Plain `status` still does it, which is a [known issue](../../docs/known-issues.md). |
| Twelve faults, at 7d63a7b44 | The cluster served after all twelve, every call was answered, and the tables emptied. The checker's own client then asked for about 3 MB of records at once, under the run's cap of 2 MiB, and was rightly cut. The run was not repeated. Its nodes were restarted with the default cap, and the unchanged checker found nothing in the record. |
| The audit's `abandon`, at 7d63a7b44 | In 4 of 1,269 checks of certainty, a call that depended on a dropped resolver failed as `UNKNOWN`, where `NOT_RUN` or `THREW` was due. That is true, but weaker than the manual says outside a restored cluster. A kernel that is added after the map's version has skipped gets a restore's row, so that it skips ids, and that row also marks it as restored. The ids of new kernel 9 show that it had the row. 69739fe7 has the same rule. Why the map had skipped was not traced, and the run was not repeated. |

The first two runs' records, of 97,270 and 32,562 requests, were read in the same way, although their callers had been killed in mid-flight. The checker objected to 129 messages and to a few table entries, which that kill explains.
Four calls were still held for clients that had died, 114 belonged to two unfinished floods, and 11 were one chain that was sent after the last line of the callers' record.

### The promises

| Area | Held in these runs | Not checked |
|---|---|---|
| Delivery | A turn is atomic, nobody sees unsaved work, a saved call runs exactly once, and money adds up. | |
| Order | Send order, forks, resolution as a fork, and resolution first, without asking | That a chain has no hidden round trip, beyond the demo and the audit |
| Tables | Resolved promises retire, and the tables empty. | Growth of the heap or the disk over hours |
| Overload | It delays, and never drops or reorders. A cut is explicit, and its reference stays broken. | Fair shares, and backlogs larger than the heap |
| Callers | Certainties and HTTP statuses are true, though four were needlessly `UNKNOWN`. A key has one outcome, and a client's object gets repeats with the same id. | `POST /calls`, `resultOf` and rate limits. JavaScript and tokens only in the audit |
| Time | Timers are not early, and time never goes back. | Wrong clocks and suspended machines |
| Failure model | Restarts, pauses, partitions, power cuts and old or lost disks cost no call. Three replicas survive one machine or a region, and six any two machines. The manual's overrides lose nothing. | `--accept-data-loss`, unsure calls, lost history, full disks, and the growth from three replicas to six |
| Abandoning | Every wait ends truthfully, and survivors keep their order. | Abandoning kernels that ran ahead |
| Backup | A backup or an archive's cut is consistent, and has what was saved before it. | Buckets. The archive was checked only at bdaca74da |
| Services and events | A lane keeps its order, a call has one key and one answer, and a topic loses and reorders nothing. The audit covered callers and histories. | Deadlines, broken lanes, and lane references from before the raise |
| Upgrades | 0.5.0 upgrades with no stop, and can go back until the raise. Programs upgrade and roll back under load. | The folders and backups of earlier releases, `--only`, `vats each` and `pause` |
| Scale and speed | | Everything: no run had over nine nodes |

The guarantees, overload rules and limits were also read beside those of 69739fe7. Each narrowing that this found was already in the changelog.

## For release 0.4.0: the last check

A model that wrote none of the product ran these on clean clones, with fresh seeds and 8 to 14 crowded cores, so speed was not judged. **No record showed a loss, repeat, reordering or false answer.**
Each had about a minute of faults, so a rare failure would be missed. c328f124 has the release's code.

| | 5e10527b | c328f124 |
|---|---|---|
| Seeds | 791820, 791821 | 316248, 316249, 316261, 851977 |
| Records that passed | 13 of 15 | 16 of 19 |
| Requests, deliveries, and faults and changes | 193,047, 369,105 and 104 | 249,839, 477,757 and 147 |
| Simulated runs, with no violation | 120 | 150 |
| Checked calls on tables and services among moves, all right | 103,076 | 155,283 |

On both commits, these records passed: upgrades from each of the three releases, three storms, an early release, a cut region, two with changes of members, and backups and `abandon` among moves.
So did the three releases' tutorials, the demo, 36 further seeded tests, and the 94 JUnit cases of known bugs, once one of them followed a renamed class.
At c328f124 a region away under `spread`, two overlapping faults, a fourth storm and the checker's own test passed too. `bench chain --load peak` had every answer right, with and without `--spread`.

**These records failed.**

| Record | Commit | What happened |
|---|---|---|
| Second failures on three nodes | Both | The kernels waited for an `override`, which lost nothing. That is a known issue. |
| Second failures on nine nodes | Both | Three kernels waited likewise, and moves gave up meanwhile. |
| An upgrade from the third release under `spread`, seed 851977 | c328f124 | One [move into a retiring kernel](../bugs/move-into-a-retiring-kernel.md) failed. The third release gave that answer, 68 s before it was stopped. Nothing failed after the upgrade or the restore. It was not run again. |
| A cut region, with one of three more seeds that ran at once, 791831. These are not counted above | 5e10527b | 62 calls outside the cut region took over the limit of 5 s. The cores were starved, and calls had been as slow before the cut. Every slow one was answered at least 11 s before the heal. |

So no bystander was seen to wait for a cut region. At c328f124 no call outside it took 5 s. That scenario cannot tell whether order required a shorter wait.

The second failures also showed two [misleading messages](../bugs/suspected-bugs.md#misleading-messages). The [changed tests](../bugs/changed-tests.md#the-last-reading-for-release-040) were read too.
Each of the 19 tests that are expected to fail has a row among the known issues, and each row has such a test. One case in a row has only an ordinary test, which the row now names.

**Not checked:** the audit, the known bugs' scripts, the soak, JavaScript, tokens and TLS. Nor were clocks, full disks and overload on real nodes, or power cuts outside the simulator.

## For release 0.4.0: audits, upgrades and the newest features

A model that had written none of the product ran these on four crowded cores, so speed was not judged. It then wrote the fixes below. No run showed a loss, repeat, reordering or false answer.

| Commit | Run | Result |
|---|---|---|
| 7c2ede78 | The audit's `zones`, `rotation` and `clocks`, with seeds 421467, 407972 and 411827 | Passed, with 157,419 sends |
| d5604fad | Its `services`, `rolling` and `backup`, with seeds 426382, 420767 and 418482 | Passed, with 231,024 sends |
| 7c2ede78 | The 94 JUnit cases of known bugs | Passed |
| a12c060e | The 67 scripts of known bugs | 66 passed. The other shows a [contradicted kernel that stays down](../bugs/a-contradicted-kernel-stays-down.md), as it did in the third release |
| 7db951d8 | The 20 cases of operators' troubles, and 120 simulated runs with moves | Passed |
| d5604fad | The storm with changes of members, on the seed that had failed | Passed |
| 424f13fa, 52462010 | The folders, backups and tutorials of all three releases, with seeds 110517 and 100381 | The first and third releases and all tutorials passed. **The second release's record failed both times** |

Its first failure was the stale count below, and that seed passed at 52462010. In the second, a new client gave up after 30 s, while six starved nodes were starting on 219 MiB of old data.
The harness had skipped the changelog's wait for the kernels. Those same folders were started again, and finished 17,922 requests rightly. With the wait added, and run alone, that seed passed too.

| Tried on real nodes at 7db951d8 | Result |
|---|---|
| 8,160 writes at a quota, among moves and faults | The rows matched a model, and 272 one-way calls ran in order, though most were held up by a parked one |
| The default quota, with 400 MiB free | 600 MiB of zeros were saved. Random bytes were refused after 185 MiB, and a neighbour went on |
| 445 rings of promises, among moves, a lost disk and searches every few seconds | The 39 deadlocks failed with `Cycle`. The 406 with one of eight ways out got their values |
| 300 objects that together sent 30 MB toward a cap of 12 MiB | They were slowed and not cut, and kept their order |
| Dropping versions with a node down, then rollbacks, an export and a new node | All were right. So was the check of an upgrade against a dropped version of the third release, at d5604fad |
| A disk that was nearly full, and then another that was full | All 6,102 requests were right |

| Finding | Now |
|---|---|
| [A move failed if its target began to retire](../bugs/move-into-a-retiring-kernel.md) | Fixed |
| [A moved vat's backlog from the second release was counted for ever](../bugs/backlog-left-behind-by-a-move.md) | Fixed |
| [The default quota](../design/quotas.md) could stop a vat that compresses well | Fixed |
| A full disk was given a lead, and one of its replicas could not leave | Fixed |
| A quota misjudges uneven rows, and a disk with no room keeps old replicas' files | [Known issues](../../docs/known-issues.md) |
| The console named a backlog's first hop as its destination | It now says so. It still cannot show where those calls wait |

The console was tried with three real nodes and 600 made-up ones, and not on a large real cluster. The records of second failures were not run again.

## For release 0.4.0, after permits were removed again

A model that wrote none of the product ran these once each on a clean clone of e7ade37c, with seeds 124878 and 124879 and 12 crowded cores, so speed was not judged.
Its 15 records, of 174,865 requests, 332,929 deliveries and 111 faults and changes, showed no loss, repeat, reordering or false answer. Each had about a minute of faults at most, so a rare failure would be missed, as the known wrong order of `LateRelayTest` was.

Twelve passed: four upgrades from the three releases, two storms, an early release, a cut between regions, two with changes of members, and backups and `abandon` among moves.
So did the three tutorials, the demo, the 94 JUnit cases of known bugs, 120 simulated runs, 36 further seeded tests, and 325,274 checked calls among moves. The audit and the known bugs' scripts were not run.

**Three records failed.**

| Record | What happened |
|---|---|
| Second failures on three nodes | The kernels and the map waited for an `override`, which lost nothing. That is a known issue. |
| Second failures on nine nodes | Three kernels waited likewise, and a move to one of them gave up meanwhile. |
| A storm with changes of members | A move failed with `MoveFailed` after half a second, because a drain had just begun to retire its target. The vat was unharmed, and the same request then took it to the heir. 2836c65f has that rule too, but the manual does not list it among the reasons why a move fails. |

It also read the last changes, and found no bug: the removal of permits (ab1247c9), f9c7cc9b, 1bd1c5b0 and e9af8dd0. The log's `raft` and `rejoin` packages are exactly as at 4f34d690, and the recorder and its checks have not changed since then.
The log's `Storm` now counts a dead member's silence from its last packet. That is up to about two seconds more lenient, which is right, since no replica can tell a repeated packet from a new one. Its assertions are the same.

## For release 0.4.0, after permits were first removed

A model that wrote none of the product ran these on a clean clone of 6ace46f2, with seeds 144046 and 144047 and 16 crowded cores, so speed was not judged.
Its 12 records, of 150,087 requests, 283,548 deliveries and 87 faults and changes, showed no loss, repeat, reordering or false answer. Each had about a minute of faults, so a rare failure would be missed.

Eleven passed: four upgrades from the three releases, three storms, an early release, changes of members among blackouts, and backups and `abandon` among moves.
So did the three tutorials, the demo, the 94 JUnit cases of known bugs, 120 simulated runs, the ways to await a call, and 180,085 calls on tables against a model. The known bugs' scripts were not run.

**One record failed.** On nine nodes, an outage and then a loss left three kernels waiting for an `override`, and a move gave up meanwhile. The override lost nothing.
That is a known issue. The scenario had passed at 4c1b9916 by permits, which have since been taken out.

| Audit's setting | Commit | Seed | Verdict |
|---|---|---|---|
| `rotation` | 6ace46f2 | 208096 | Passed, with 77,840 sends and 4 faults |
| `clocks` | 6ace46f2 | 228202 | Passed, with 72,965 sends and 4 faults |
| `zones` | 6ace46f2 | 210502 | Passed, with 31,489 sends and 3 faults |
| `rolling` | 6ace46f2 | 215143 | None. The time ran out after the version was raised, and before the record was judged |
| `moves` | d8f59a3a | 229470 | **Failed**: two waits outlasted the audit's 90 s. Its 35,377 sends under 8 faults arrived exactly once, and no other promise was violated |
| `rolling`, `backup`, `rotation` | d8f59a3a | 203735, 227539, 211270 | None. The time for them ran out |

The two waits were for notes that came late, since the final receipts lack none. Three audits and several builds shared the cores, and nodes logged stalls for 38% to 55% of the time.
A killed region took 36 s to lead a kernel again, and 15 s of that came after its nodes had connected. The first rings, of 24 hops each, spanned both regions' outages and took about 100 s.
That they were the two is inferred from the logs, since the violation names no trial. The setting was not run again.

## For release 0.4.0, after the work on speed

A model that wrote none of the product's changes ran these on clean clones, with fresh seeds and four crowded cores, so speed was not judged.
Its 19 records, of 254,749 requests and 127 faults and changes, showed no loss, repeat, reordering or false answer. Each had at most a minute of faults, so a rare failure would be missed.

| Commit | Passed on real processes |
|---|---|
| 9fd87bab, before the new hot path | Storms in one region and under `spread`. Backups and `abandon` among moves. The third release's folders and backup. The demo, and a small peak with both placements |
| 0e95556e | A storm with tiny caches |
| 893d149c | All three releases' folders, backups and tutorials. Storms in one region, with `run_ahead`, and among changes of members. Lost writes after an early release. `abandon` among moves. Backups of a cluster that added its own kernels. The demo |
| 4c1b9916 | Changes of members among blackouts. Second failures on nine nodes, with no operator |

One record failed: on three nodes, an outage and then a loss needed an `override`, which lost nothing. That is a known issue.
One more upgrade, at 0e95556e, gave no record. Its six nodes were all still recording the start-up cache when the client gave up. The cache is now made first.

At 893d149c the 94 JUnit cases of known bugs passed, and so did 120 simulated runs. The known bugs' scripts were not run. Three programs aimed at the new designs, on that commit and 0e95556e, and found nothing:

- Sixteen ways to await a call, with inherited, final and shared fields, under faults, moves, upgrades and caches as small as one row: 30 seeds.
- Keys' lifetimes against a model, through blackouts and a retired kernel: 8 seeds.
- 145,025 calls on tables against a model, on real nodes, with failed turns, moves and faults.

Reading the changes found more than the runs did. The simulator reproduced each of these:

| Finding | Verdict |
|---|---|
| A machine that is put back with its memory passes the [shortened gate](../design/second-failures.md), and can lose commits. With its disk alone put back, it waits | **A new loss** at 4c1b9916. The notes that caused it have since been removed |
| [Two suspended nodes](../design/clocks-of-two-sleepers.md) confirm each other's stale time, and a timer fires early | Fixed in regions of four or more. The first fix missed a call that came through a node that was awake. **Two of a region's three still do it**, even among nine nodes. The manual now says so, which is weaker than its earlier "never early" |
| A vat that uses time stops while too few other nodes are in reach, as in a cut-off region of one node | Stated in the manual. It is weaker than "calls that do not need the cut region go on" |
| A token that lists its methods cannot serve a service | Fixed. Seven other tokens gave just what they should |

## For release 0.4.0, before the work on speed

A model that wrote none of this release's changes ran these on clones, with fresh seeds and four crowded cores, so speed was not judged.
Its 13 records, of 179,351 requests, 301,306 deliveries and 91 faults and changes, showed no loss, repeat, reordering or false answer. Most scenarios ran once, with at most a minute of faults, so a rare failure would be missed.

| Commit | Passed on real processes |
|---|---|
| 7f56db4f | Changes of members. The folders and backup of the second release, and those of the third under `spread` with a finished merge |
| 75a445be | The first release's folders and backup. A storm under `spread` with `run_ahead`. Two regions abandoned in turn, and a restore. `init` raced, interrupted and repeated. A node that refuses its old folder after the others have started. The checker's own test |
| c9c3813b | A storm under `spread` without `run_ahead`. Lost writes after an early release, with it. Backups among moves. All three releases' tutorials |

Of the 134 cases of known bugs, 130 passed on those commits, and three were not run: two on slow links and one on large POSTs. The other shows a [contradicted kernel that stays down](../bugs/a-contradicted-kernel-stays-down.md), which is now stated behaviour.
Three passed only after this check changed them, and a second reader found the first two as strict. The third no longer meets [clocks that jump in turn](../design/clocks.md#clocks-that-jump-in-turn), which now have tests of their own:

| Case | Change |
|---|---|
| A key outlasts its unanswered call | It gets the unresolved promise inside its block, as the changelog says |
| Programs share no static state | It vouches for its cache, since the jar is now refused |
| Three nodes on a machine that slept | They share one clock. It had stepped three in turn, and a timer fired early. The third release does that too if the steps are 1.2 s apart |

In the simulator, 32 backups of the third release were restored and served. They had lost a region during or just after a merge, and in two of them the merged kernel's heir was then abandoned.
In 60 runs either region was lost while a closed kernel moved between them, and no key ran twice.

Reading found one wrong answer, which is fixed. If an earlier release had accepted a swap of two parameters and rolled it back, and the program's shard was then abandoned, the swap was accepted again.
The [changed tests](../bugs/changed-tests.md) of founding, restores, clocks, closed kernels, migrations, running ahead and decisions were as strict as before, or assert what the guarantees now state.
No test remained of a move in which exactly two replicas land on wrong folders. A new one [found a bug](../bugs/two-replicas-had-no-way-back.md).

## For the third release

This check ran on a fresh clone of **4f5e5211**, by a model that wrote none of the code. Every node was its own process. Clients recorded what they
sent and got back while nodes failed under load, and a checker compared that with the objects' own records. **No record showed a saved message that was
lost, repeated or reordered, or a false answer.** One record and one of the known bugs' cases show [broken promises](#broken), and both are known issues.
The check also found a hang in the audit, which is fixed. Three more runs [failed through faults of the harness](#failed-through-the-harness).

"Held" means only that these runs saw no violation. Each scenario ran on one seed, and those that repeat their faults did so for 75 s, so a rare failure would be missed.
Directed probes of earlier commits found broken promises that such records had missed. The [list of bugs](../bugs/README.md) has those, and the
[known issues](../../docs/known-issues.md) have the ones that are still open. They break some of the promises below in cases that no run here aimed at.

### What was run

The harness for the records and upgrades, and the known bugs' cases, are not in this repository. The load average was mostly near 70 on 32 cores, and reached 228, so speed was not judged.

| Run | Result |
|---|---|
| 22 records, each of another scenario: 222,310 requests, 371,671 deliveries, and 269 faults and changes | 20 passed. The one that aims at a second failure needed an operator, and one failed through a bug of the harness |
| 6 upgrades of clusters that a release had left: four from cedfcb98 and two from e54712f | All passed |
| All 134 cases of known bugs | 131 passed, one shows an open bug, and two could not be set up at first |
| `./vatline chaos --overlap 3 --seconds 150`, with `--seed 64050`, and with `--seed 64051 --spread`: 167,761 calls and 36 faults | No violation |
| `./vatline demo` | All 32 checks passed |

These ran on other commits. The checker ran only the first, and read the logs of the rest.

| Run | Commit | Result |
|---|---|---|
| The storm in one region, on a new seed, and `./vatline demo` | b830903d, two commits later, which fixes the audit's hang | Both passed |
| `./vatline audit 4101 faults moves single retire backup large` | 82ed12e5, nine commits earlier | Passed |
| `./vatline audit 4102 regions spread abandon placement nodes pasts` | 82ed12e5 | No violation, but it [hung](#broken) as it stopped a cluster. It reported a pass once one of its nodes was killed by hand |
| `./vatline bench overload soak` | 5e1de778, 15 commits earlier | An hour, with 193 faults and 684,257 outcomes checked. It reported nothing wrong, and the tables ended empty. The heap grew by 5.4% and the disk by 9.8%, where the limit is 10% |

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
One case was stopped midway to lower the load, and passed when it was started again.

The audit's `backlog` and `clocks` settings and the repository's own tests were not run in this check.

### Broken

| Promise | What happened |
|---|---|
| With one node dead, the others can restart with no override | Twice, kernels waited for `override` although two intact replicas were up. Each time, a node had been killed, and restarted just after another froze. The overrides lost nothing. See [the bug](../bugs/second-failure-needs-an-operator.md). |
| A saved send is never lost, and `override` resumes service | Two of a region's three disks were lost while the third lacked a confirmed deposit. After the `override` that `status` advises, two kernels stayed down, because a peer had seen the commits that they gave up. The manual admits such a loss, which the brief does not. See [the bug](../bugs/a-contradicted-kernel-stays-down.md). |
| The audit ends with a verdict | At 82ed12e5 it waited for a drained node that had already exited, because a thread of another node now had that process id. The code was the same at 4f5e5211, and b830903d fixes it. No run here repeated the reuse of an id. See [the bug](../bugs/waited-for-a-reused-process-id.md). |

### Failed through the harness

Each was repeated once, unchanged, and the record on the same seed. The counts above are those of the first runs.

| Run | What happened | The repeat |
|---|---|---|
| The storm while members change | One call was reported as saved but lost. The harness had added a vat after its client had subscribed to the others, and then asked that vat to call the client. The harness's own program threw on the missing row, and the caller was rightly told that it threw. | Passed. The harness still has this bug |
| The case of a drain whose target dies, and that of a suspended host | Neither could be set up: another cluster answered at the port that the case had picked at random. | Both passed |

### Held

| Area | Promises | Not checked in that area |
|---|---|---|
| Delivery and order | Saved sends arrive exactly once. Order holds through forks, resolution and forwarding. Every holder is told, before any message through the promise. | That a chain has no hidden round trip, beyond the audit and the demo |
| Turns | A turn is saved whole or not at all, and no answer is taken back. Steps run once, ids never repeat, and large byte values arrive whole. | Other kinds of value, beyond the cases; rival decisions; the order of directory calls |
| Tables | Resolved promises retire, and tables empty. | Leaks on disk or in the heap, beyond the cases and the soak |
| Failures | "Not run" and "threw" are true. A parked turn loses nothing. A turn that would fill the heap is undone, and its node goes on. | Origins; `Cycle`; size limits; retries and `break`, beyond the cases |
| Overload | It delays, and never drops, reorders or deadlocks. A cut is explicit, and its saved calls run. | The pace of a slowed source; fairness; catching up after a long outage |
| Time | Timers fire once and never early. Time never goes back, and one wrong clock expires no key. | A machine's sleep, and clocks that differ between regions, beyond the cases |
| Clients and the web | Resending, `saved()`, keys, takeovers, published objects, and true HTTP statuses | The lifetimes of sessions and keys; JavaScript, beyond the cases and the audit; feeds and exports, beyond the cases |
| Recovery | The cluster becomes whole after kills, pauses, stalls, partitions, and lost, old, damaged or full disks. Under `spread` the rest go on without a region. With one replica an old disk is refused. An override of an intact replica loses nothing. Calls go round a cut between two regions, and go on while the map has no leader. | Power cuts that lose unsynced writes, beyond the simulated cases; the time of a failover; damage with one replica |
| Operations | Adding, draining and replacing nodes, moving vats and retiring kernels lose nothing. The placement changes while the cluster serves. `abandon` ends waits truthfully, keeps the survivors, and runs no key again. | Balancing; diagnosis and monitoring; the truth of `status`, beyond the cases |
| Backup | A backup among moves and faults is one consistent cut, and restores. | A damaged backup, beyond the audit |
| Programs and releases | Upgrades and rollbacks take over with work in flight. Both releases' folders open, and their work finishes. | Refusing a later format; isolation, beyond the cases; unfit upgrades, beyond the cases and the audit |
| Tokens and connections | In the audit, a revoked token was cut off on every node, and a token reached only its names. In the cases, the bad inputs that once ended nodes no longer do, and a second process under a node's name loses no commit. | TLS |

The test kit, and the refusal of a bad configuration, were not checked at all.

## At 1347ca75

Thirteen records passed on seeds 142054 and 142055, with 220,948 deliveries under 93 faults and changes. They were four storms, early release, a region away, two of `abandon`, a backup among moves,
`init`, and upgrades from all three releases. So did the three releases' tutorials, the demo, and `bench chain --load peak` with and without `--spread`.

The audit was not run whole. At 9bb3864d, with three audits sharing eight cores, `faults`, `spread`, `single` and `pasts` had no violation. In `moves`, seed 811503, two `vats move` commands found no session
within 30 s, and said that they had not run. That seed passed at 2a1fa3fa, on more cores. Slow restarts are suspected, but the cause was not found.

## At 96a172413

An independent check passed 23 records, once each, on seeds 91701 to 91724, and 0.6.0's tutorial. They had two rolling upgrades from 0.6.0 with the raise, stories, lanes, running ahead, power cuts, six replicas, `abandon`, wrong clocks and backups.
Each had 90 or 120 s of faults, and the upgrades had 240. The audit was not run whole.
