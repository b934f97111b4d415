# Fault tests that were changed

A failing fault test is a reason to fix the system. Where the test was blamed instead, the change was checked again later. Where
it could be done, the old form was run again on the product as it is.

| Change | Evidence | Verdict |
|---|---|---|
| The lossy snapshot test mended its link before it demanded a healthy group | With the loss left on, it passes | **Loosened, and restored** |
| The same test loses packets only on the receiver's links | It allows a commit 20 ms, which a lost packet between the other two cannot be held to | Right, but it left a gap. A second test now rebuilds a replica with 5% loss on every link |
| The log's random runs harm a disk only once every founder has joined | Without that rule, 3 of 1,500 seeds fail. All three stop at the gate with two empty disks, and none loses a commit | Right: unavailable, and safe. It now has a test of its own, below |
| The fault schedule counts unread damage to a checkpoint as a harmed disk | The old schedule harmed two disks of three at once, and the kernel refused to serve. A scrub reads the checkpoint after each start, so the damage does not stay hidden | Right. Read, not run again |
| Case 3 freezes different links | It asserts both that the race took place and the order of all six calls | As strict as its description. The earlier form was never committed |
| Case 29 freezes the sender's link | The old form passed with the splice taken out. The new one asserts that the splice is there | Stricter |
| Case 24 crashes in three ways, and the client dies too | A client that lives sends again, so "neither" could never be seen. Both outcomes must now occur, and a confirmed payment must be whole | Stricter. The earlier form was never committed |
| The overload cases flood with 750 calls, up from 500 | At 500, cases 27 and 28 fail only in the layout that restarts after each action, which adds 3 s. The flood is over before its rate is measured | Right. The limits on the rate are the same, and the load is larger |
| The scenarios use short logs | Case 20 weighs the heap, and simulated disks are in the heap. It also demands equal tables and row counts | Right |
| `ScaleTest` subtracts one directory turn for each vat that a client creates | That turn is on the client's own kernel wherever the name lives. The factor of two is the same | Right for the directory. A kernel with a busy client does carry that turn |
| A node that cannot reach the map's leader refuses an unknown token as retryable | This changed the product. The token may be newer than the node's map. Nobody is let in, and `AccessTest` still demands a final refusal from a node that can ask | Right |
| The archive's crash sweep sends its payments 10 ms apart | That gives more writes to crash at, but no longer a crash in one large batch | **Narrowed.** It now runs both ways |
| Seeds 210812, 223603 and 259060 are no longer pinned | The first two pass with their bug put back, since any change to the kernel gives a seed another run. `SpliceTest` and an ablation cover the rule behind the third | They had stopped testing anything |
| `UpgradeStormTest` replaces the one seed of an upgrade among faults | The same faults and calls, on six seeds. It adds a rollback, a new node and the order of the calls | Stricter |
| `aLongLoopOfStepsAnswersItsCaller` failed, and then passed | The test and the simulator's guard are unchanged. It fails just before 5a84fde and passes there. The driver had been spinning while it waited to gather a batch that was full | The product was fixed |

## Ids, unreadable values and old timers

| Was | Is | Why |
|---|---|---|
| `StoreTest.itAlsoSkips*` demanded that two restores' counters never meet | `TwinRestoresTest` makes them meet, and demands that every id for the outside differs | [No counter can promise that](../design/ids-across-restores.md) |
| Six cases of `ResultsAcrossVersionsTest` and `WrongPromiseTest` demanded that a step fails, and the rest that it parks in certain versions | All demand that it is parked alone | [Steps no longer have versions](../design/unreadable-results.md) |
| `WrongPromiseTest` and `UnfinishedWorkTest` parked a step with an object of its own vat, and one case let a call through that promise pass the step | They park it with another value, and such a call follows the step | [Resolution first](../design/unreadable-results.md) |
| `TimersTest` demanded that a client's unsealed timer works | It is refused, and works from fields, rows, keys and steps | It cannot be told from a guess |
| `SharedAsWiderTypeTest` and `GatewayIT` each had a case that was expected to fail | The first, and `errors.test.js`, assert the refusal, its type or certainty, and its message | Both are stated behaviour |

## A promise that comes back unseen

Seed 259060 failed the time check: a call came 80 ms late, in the right order. Its vat had called a promise `p` and put `p` in the
value of another promise, which it also held and never opened. A trace shows that its kernel was told that value and so took in
`p` a second time. Its splice then waited for its close, and the call arrived just when the old path would have brought it.

**The check was first widened, and that was the wrong remedy.** It allowed that time to any vat that got a promise again after a call on
it, and it was taught to see copies inside unopened values. But the only call on `p` was the vat's own, which its splice could have
counted. The kernel was slower than the protocol allows, and the check had never been able to say so.

The kernel was then fixed, and the check replaced by a stricter one ([oracle](../design/oracle.md#time)). With every splice made to wait for its
close, seeds 0 to 299 on bare kernels fail as follows. The last set contains both of the others.

| Check | Seeds that fail |
|---|---|
| Before it was widened | 60 |
| Widened | 58 |
| Now | 208 |

The kernel as it was before the fix fails the present check in 78 of those seeds, with nothing taken out.

A second look ran the check from before the widening beside the present one, call by call, on seeds 0 to 999.

| Kernel | Late calls, old check | Present check | Only the old check |
|---|---|---|---|
| As it is | 1 | 0 | 1 |
| Every splice waits for its close | 320 | 2,640 | 4 |
| A copy does not say whose calls it follows | 0 | 167 | 0 |

So the present check is much stronger, but does not contain the old one. In each of those five calls the sender had a second copy of
a promise, and that copy followed another vat's call on it. That is the protocol's slower case, which the old check missed. On the
kernel as it is, that case excuses 839 of 229,458 calls.

## A disk lost during the founding

A founder that has not joined yet has an empty disk, and cannot be told from one that was wiped. If another disk was lost
then, two of three were empty, and the group waited for an operator. Seeds 15504783, 15506389 and 32049507 met this once random
runs added nodes. The world's fault schedule was made to spare every disk during a founding, and then only the founders' disks.
**That was a looser test, and it has been taken out again**: [the product was fixed](../design/rejoin-gate.md#the-founding).

`GateTest` used to allow an override here. It now cuts the third founder off at every 100 µs of the founding, commits if the group serves,
and destroys either of the other two. Service must resume by itself with every commit. The log's own random runs, which spared every
disk until the founding was over, now lose disks and restore old ones in that time. They still do not damage one.

Sparing only the founders had at once found another bug, in 1 of 20,225 seeds that add or drain a node (31070308). A drain had ended, only the
leader had recorded that its last change committed, and the leader lost its disk. The gate then waited for the drained node, for ever.
The product was fixed: a voter that the map shows as removed is not awaited, and `GateTest` has the case. Seed 32209702 then showed
the same wait after an ordinary move, for a node that had deleted its replica. So a leader now commits once more before it says that a move is
done, which puts the change's commit on a majority's disks.

Seed 15606236 restarted a client whose only address was that of a node which had been drained. No client could recover from that, so in
runs that drain, clients are given every founder's address.

## The rest of the history

The commits that removed lines from a test were listed, and the changes to fault tests among them were read. Most tighten a
limit or add a fault. These two needed thought.

| Change | Verdict |
|---|---|
| `changesOfMembershipSurviveFaults` took four layouts, a fourth seed and hastier tuning | Stricter |
| The gateway's memory tests asked for 48 MiB, down from 300 and 150 | **Loosened, and restored.** The first no longer asked for more than the node's heap. Both pass at the old sizes |

## Changes that came with the watchdog, heap limits and later acknowledgments

| Change | Evidence | Verdict |
|---|---|---|
| `CostlyCallTest` takes any reason for 16 more calls, and gives such calls 40 ms, not 500 | The watchdog replaced the forecasts that they named. Under 40 ms a harmless call could pass too, so all were run once under 500 ms, and all were undone | **Loosened, and partly restored.** Four that end for a fixed reason name it again, under the real limit. The rest keep 40 ms, which saves 14 s |
| `IsolationTest` lost two runaway regular expressions | Both are stopped | **Restored**, in `CostlyCallTest` |
| Its static fields moved to `StaticsTest`, and its ordinary Java to `OrdinaryJavaTest` | A table that no code can change is now accepted, and 48 ways to share something changeable are refused. The exception for the compiler's arrays is gone, with its test | Stricter |
| A revocation on a node that is cut off moved to `RevocationTest` | The same 20 s and 5 s. The node must also be reported | Stricter |
| `clientsThatOutrunTheLogWaitInTheirSockets` waits for the room for bulk to run out, not all room | Clients are now held back at 1 MiB, so the old premise is never met. Neither form checked that anyone was held back | Right, and **tightened**: room must remain. That fails if clients are not held back |
| The gateway's memory tests have a class of their own | The script and its 256 MiB heaps are the same. The other scripts get 512 MiB, which their largest value needs | As strict |
| `LinksTest` waits four times as long for a bare acknowledgment | The product's delay changed. The test still pins it to the millisecond | As strict |
| `FactsTest` asked only that an outbox's edges contain one | With later acknowledgments there are three | **Loosened, and restored** |
| `WhyTest` allows a search of 200 forwarders 6 s, not 5 | It takes 5.5 s. The row now crosses regions, since one kernel leaves no such row. A walk would take 16 s | **Looser limit**, on a harder case. Not restored |
| `BreakTest` accepts one more exception | The same refusal has a new type | As strict |
| The overload scenarios, seed counts and fault rates | Only cases were added. A third of random runs now use funnels, and a third have an operator | Stricter |
| Test classes run side by side, and end-to-end tests without the optimising compiler | No check changed. Those that weigh the heap run alone | As strict, but those nodes no longer run optimised code. The audit's do |
| The audit's six faults became its `faults` setting | The same six, on the same slow path, and then overlapping ones. A full run still fails if a claim was not tried | Stricter |
| The audit wipes a node in each region, but only one keeper of the map | Two wiped keepers are two lost disks of three | Right. The first form was outside the guarantees |
| The audit times a chain with 700 ms a trip, not 300 | It still counts eleven trips, and a busy machine's delays no longer add up to a twelfth | As strict for round trips. A stall of under 700 ms would now pass |
| The audit repeats a key right after a revocation with no fault, not after the one under a fault | Its keys last 60 s, and the uses were over a minute apart. Expiry is likely, but was not shown | Right, and narrower. Revocation under a fault is still checked |
| `RegistryTest` plays the wait for a jar's loading | The assertions are the same | As strict |
| The audit excuses one listed failure for each abandoned POST | The manual lists such a call as unobserved. Each excuse is used once, and any other failure is a violation | Right |
| The audit's sessions and keys last 60 s, not 40, and a refused `create` is judged by its type and lack of effect | Its faults are longer, and the manual gives no certainty for that refusal | Right. Read, not run |
| `GateTest` and the log's random runs lose disks during the founding | No override is allowed any more | Stricter |
| The audit tries a backup up to three times once a region is back | A change of leader fails a backup, as the manual says | Right |
| In runs that drain a node, clients have every founder's address | A new process that knows only a removed node has nobody to ask | Right |
| The test of a settled promise's lingering also holds back a watch, and runs with an awaited call too | The old form passed with the wait taken out, and the new one fails | Stricter |
| About one random run in four has turns that take time, and simulated sockets wait for room before a client's large packet | No check changed. A respite that never ends now fails seed 1 | Stricter |

## Changes that came with blobs, portions and windows

These were read by someone who wrote none of them. No test was removed, and no fault test's limit, seed count or fault rate was lowered.

| Change | Evidence | Verdict |
|---|---|---|
| Chaos's `corrupt` aimed only at a log's newest segment | Every segment after the checkpoint is read at an opening, so no real disk got damage in the middle of a log | **Narrowed, and restored.** Damage to a log aims at the newest, and damage to any file reaches them all |
| The surge warms up for as long as it lasts | The capacity comes out higher, so more is offered and the share is lower | Stricter. Older shares were too high |
| The chain benchmark reads its desks and nodes outside the timed chains | The load runs on through both readings, and every timed chain still counts. Rates and costs now include the last fifth of the warm-up | Fair. But a tail from before the change includes those readings, so the difference is no gain of the product's |
| The injected delay's timer is set 50 µs early | Bytes leave only when the clock says that they are due. Only the timer's lateness shrinks | Fair. Each hop measures a little shorter, which is no gain of the product's either |
| The oracle's time check skips copies that are too old | It adds one more condition to an excuse for lateness, so it can only excuse less | As strict |
| The lingering promise, and turns that take time (above) | Every old assertion is still there. Timed runs get no slow turns | Stricter |
| A quarter of random runs store tiny arrays as blobs, and a simulated jar takes 30 ms to load | No check changed | Stricter |
| `aValueThatIsTooLarge…` pads its message to 20,000 bytes | The padding is far below the limit, so the results still cause the failure. It also demands that nothing stays charged | Stricter |
| `TailsTest` reads each row before it goes | The same bounds | Stricter |
| `ReproducibilityTest`'s second JVM has only the quick compiler | It compares all of the output, and still the exit code | As strict |
| `FullHeapTest` expects another wording | The product's message changed. It also runs under ZGC, and checks the interrupt | Stricter |
| The quiet log's test loses each follower of one seed | The first form passed without the race | Stricter |
| `SurgeTest` allows a client's calls a queue of 3,000, where the first guess was 1,500 | It has 2,299, and 13,088 without the window. The first form was never committed | Right: it still fails without the window |
| `UpgradeTest`, `StoreTest`, `ExaminationTest`, `LinksTest` and `FormatsTest` follow new signatures and messages | The assertions are the same | As strict |

Blobs also had a trial of their own on real nodes. Six clients sent values of up to 1 MiB into fields, tables, timers, held calls, tail calls and shared
promises, and compared every answer with a model. With three replicas, 37,644 answers were right across five kills, three pauses and four wiped disks. With one, 18,026 were
right across 14 kills and two pauses, and 9,756 while three of five nodes were drained amid nine kills. Once the vats had ended, no blob was left. Nor was one after a backup with 300 held values had been restored and drained.

## Two tests that were missing

**A long path made in one turn.** One turn makes 4,098 promises and resolves each to the next. A bystander must get turns
all through the walk. With `Gate.postpone` never called, its first turn comes after the whole walk, and the test fails. The walk
itself still took about 15 s on a busy machine, since each place probes the rest of the path.

**A single replica that goes back in time.** The client used to send on, and ended with "request 4 came after 2", which names no
cause. It now compares what the kernel has with what it was told had been saved, and says that history was lost.

## Changes since the first release

Someone who wrote none of them read every removed or changed line of the tests, the oracle and the random runs since e54712f.
No seed count or fault rate was lowered, and the saved format-1 data is untouched.

| Change | Evidence | Verdict |
|---|---|---|
| `LargeNumbersTest` lets 122 frames pass between a bystander's turns, not 4 | 82 do. The scheduler now shares by a quantum of 0.5 ms, and the bound follows from it | **Looser limit.** A bystander does wait for twenty times as many frames. Restored later |
| `ChaosIT` skipped on any failure of `real-loss` | A broken `real-loss` could never fail it | **Fixed.** It now asks the machine itself for a namespace and a tunnel |
| `WhyTest`'s 6 s (above) | It takes 5.53 s of simulated time, and a walk 16 s | Looser, and still tells a search from a walk |
| `TailsTest`'s overlay went from 16 to 6 MiB | A third of 6 is an eighth of 16, so the tail was the same | As strict. The tails have since gone, and `LayeredRowsTest` has both cases |
| The client's `WindowTest` and the benchmark's `TimelineTest` went with their classes | `SurgeTest` has the same bounds, `SurgeFailoverTest` adds a failover, and `ChainLogTest` has the other case | As strict in behaviour. The new window's arithmetic has no test of its own |
| `HeavyWorkTest` no longer demands that a vat looks heavy after light slices | Only a flow's last slice counts now. `FloodTest` keeps every bound on a bystander's delay, and adds two | **Narrower**, by design |
| `CapsTest` reads a client's allowance, not late receipts; `LinksTest` expects a probe, not frames; `FloodTest` expects a save sooner | The mechanisms changed. The cut and its cap are the same | As strict, or stricter |
| `PageOfNamesTest` allows 25 names a shard, not 11 | The price of lists that keep their order ([edges](../design/edges.md)) | Looser limit on cost, for a fix |
| `SimulatedNetworkTest`'s long partition lasts 100 s, not 30 | Simulated connections now last 90 s | Right. Shorter partitions no longer close them |
| Staged scenarios and diagnoses run without diversions | They freeze one route on purpose | Right. Only random runs and the audit race with diversions on |
| Runs that outlive a dead node do not stall a loop before or after their faults | The stalls are new too, and a stall beside a dead node is a second failure | Right, though it followed failing seeds |
| Where kernels may be lost, the oracle excuses missing money, any certainty and renewed references | Other runs are judged as before. It excuses these for the whole run, also on routes that avoid the lost kernels | Weak there. The audit's `abandon` demands that such routes lose nothing |
| `RealDiskTest` damages the middle of a table, not its first block | The test's process had that block cached | Right. Damage to a first block is no longer tried |
| `FullHeapTest` fills the heap once, without lingering | It allocates until it is stopped | As strict |
| `UpgradeStormTest` and `DeployTest` roll forward before they expect every step | A rollback now parks what it cannot run | Right |
| `CutTest`, `LogFileTarget`, `FailuresTest`, `FunnelsTest`, `RareOrdersTest` | No failed backup, no lost commit and no dropped failure is allowed any more | Stricter |
| The audit excuses one `VatEnded` for each broken JavaScript session, looks at its lookup of nobody, and lets a moved producer pass the hard cap | Failures that are never looked at are now listed. A connection is one vat's traffic from one kernel | The checker's own changes, read by nobody else |
| The audit excuses a listed 409 if the node that sent it ended within five seconds | Three were listed. Each had been answered about a second before its node was killed or stopped | The same. The list errs towards showing too much |
| The audit's `nodes` ends by wiping only one keeper of the map | It had wiped two of three, since the map moves into a new region. The map then waited for an operator and said why | The same. Two lost disks are outside the guarantees |

Random runs now wait for every live client to keep one connection before they are judged. That sends nothing, so it cannot hide a stuck call. It was read by someone other than its author.

## Changes that came with running ahead, parts, merges and pages

Someone who wrote none of them read every removed or changed line of the tests, the oracle, the random runs and the benchmarks since cedfcb98.
No seed count or fault rate was lowered, and the saved format-1 data is untouched.

| Change | Evidence | Verdict |
|---|---|---|
| The audit let a moved producer pass the hard cap (above) | A vat's connections now move with it | **The excuse is gone** |
| The audit's listed 409 (above) | A node cannot both answer and save that it did. The list now says that the caller may have seen it, and offers no retry. The audit then took any number of those, whether or not a node had ended | **Loosened, and tightened.** It needs that mark, and that very node's end within five seconds |
| `LargeNumbersTest` is back at 4 frames | | **Restored** |
| `GrantsTest` took 90% of the work for all of it, and 12,000 waiting for half a second's | The old bounds still hold: all the work, with 867 to 3,920 waiting | **Loosened, and restored** |
| `IntakeTest` sent 384 values of 160 KiB, not 24 of 2 MiB | Nothing sent values of many parts at once | **Narrowed, and restored.** It sends both |
| `AbandonTest` ran without escrow | Only two of its tests need a frame to be lost. Half of the random runs that abandon have it off too | **Narrowed, and restored** for the others |
| `ConsoleIT` asks again while the floor is "not measured" | It failed once at a high load. The page says that only if a node misses its two seconds, which is true and meant. That was read from the code, not reproduced | The test was wrong. It demands the same floor. The checker's own change |
| The oracle's excuses for lost kernels follow references, resolvers and payments | They had covered whole runs | Stricter |
| A renewal forgives only that object, for the renewer and those that it then gives it to | It is narrower, but reaches inside data, as the manual says | Right |
| A client's call may come after the outcome of a promise that it first found in the same millisecond | Outcomes pass the calls that wait for its thread. The outcome is early, which order 4 allows | Slightly looser, and right |
| A region is lost only once leaders too call every replica sound | In seed 41003032 the map had two voters at the cut, one of them in that region. Its author dumped them | Narrower, and right: that is two failures |
| A simulated client lets go of resolvers in results that it never read | It stands in for the garbage collector. No rule changed | Right |
| `Departures` allows more than one session to go | It now also demands that the named ones stay | Slightly looser |
| `RetiringOperator` no longer renews stranded references to let a merge end | The product was fixed | Stricter |
| The searches for two planted faults try more seeds: any of 1,000, and the small clusters among 3,000 | The symptoms are the same | They prove a lower rate of finding them |
| `LayeredRowsTest` allows 1,000 written rows, not 300, and spills random values | A page is now a row. The bound on bytes is ten times lower | Looser in rows, and stricter in bytes |
| `BacklogTest` expects 700 to 1,750 held frames, not 2,000 to 3,500 | The upper bound is the point | Stricter |
| `FairQueueTest` lost two tests, and `FactsTest` its edges | They went with those rules. New tests cover starvation, bursts and the collector | As strict in behaviour |
| Two samples sort their hash maps, and `LibrariesTest` moves its caches | The product's rules changed, and each has a new test | As strict |
| Two tests of detours restart the sender's kernel first | Moves are now published. The assertions are the same | As strict |
| `SurgeTest` is unchanged, but a constant of the product was chosen after one value failed it | It gave 973 to 1,810 against a limit of 1,500, with no trend | **Its pass says little** about that constant |
| `bench recover` measures the capacity with the load's promises | The capacity fell from scale 55 or 60 to about 30, so 55% of it is about half the load | Fair, but **figures from before and after are of different loads** |
| The search for a commit on two of four voters accepts a third wording | It is the ledger's check that a leader has every commit | As strict |
| A renewal gives up, for that vat, the lost calls that it then followed | A copy that follows any other lost call is still a violation | Right |
| `WebPortIT` opens its 30 connections one at a time | They outlasted the handshake's limit on a starved machine. The calls still race | Narrower: 30 handshakes at once are no longer tried |
| `LinksTest` holds frames from the second unanswered probe | The product was fixed, after the audit had counted its trips | As strict |
| The audit's `retire` expects no replica in an emptied region | Its first form demanded a share for nodes whose kernels were all retired | The test was wrong. The checker's own change |
| The audit's large values wait for `room` before they are passed on | Two together pass its hard cap, and the first one's result can come before its sender has heard of the delivery. Two runs were cut so. That cause was reasoned, not traced | The same. The sizes are unchanged |

## The browser's second copy

Someone who did not write the replacement read both forms and ran the new one. [The bug](unsteady-browser-test.md) has the runs.

| Change | Evidence | Verdict |
|---|---|---|
| `browser.test.js` drops the answer with an HTTP relay, not a TCP relay | The old relay could close a spare connection instead, and then nothing was sent again. Every old assertion is still there, and it also demands exactly one copy, with the same ticket, at another node. It fails with either half of the guard taken out | The test was wrong. Stricter, except that the browser now reaches the relay without TLS. The file's first test still uses TLS |

## Time in the tests of saved data

Someone who did not make these changes read both forms and ran the new ones.

| Change | Evidence | Verdict |
|---|---|---|
| `SavedCluster.skip` lets a month elapse, where it jumped the wall clock | Its tests demand that a release's timers fire and its keys and sessions expire. A jump [must no longer expire a key](wrong-clock-expired-keys.md). The wall clock moves as far as before, and no assertion changed. `ClocksTest` covers jumps | The test was wrong. As strict |
| The sample `Cut` in `FormatsTest` has a version, and its `Watcher` is sole | The older forms are still read, each with a test | As strict |

## Changes that came with shared values and short leases

Someone who wrote none of them read each one.

| Change | Evidence | Verdict |
|---|---|---|
| `ConnectionsTest` joins the parts of large events, and lets up to 2 ms pass between them | Its values now leave in parts, which a client must join. No assertion changed, and the largest packet is still measured before the joining | As strict |
| `FactsTest` expects 6 promise entries, not 5 | The census now counts a place's second watcher, which had hidden a leak. It is still an exact number | Stricter |
| `SessionsTest` uses up the first lease before it starts on the second | Skipping a lease is now refused. It still demands a third lease, and now also that none came early | Stricter |
| The rig's client knows its own objects by a set | A new process can get lower numbers than its predecessor's, so the old rule was wrong. The set is exact | As strict |
| `WindowTest` gives `widen` a time | The signature changed. The assertions are the same | As strict. The checker's own change |

## Changes that came with the fixes to `abandon`

Someone who wrote none of them read each one, and the oracle's rules for losses as a whole.

| Change | Evidence | Verdict |
|---|---|---|
| The oracle's `LossReach` | It excuses a reference only if a vat that may be lost had a part in it. The release excused the whole run. Order is still demanded of excused calls | Stricter. But a vat that was ever sent to a lost kernel counts as lost for the whole run, so a one-way call to it could vanish unnoticed |
| The oracle's `Survivors` | It only adds violations. It sees no client's call, and none on a promise | Stricter |
| Runs that abandon take one more survey before their tables must be empty | It fails the run on any repair of a count, a credit or a wait. It is applied only if it lets go of a broken promise's entry | **Looser in that entry alone**, which does stay until `abandon` is run again |
| That survey allows renewals, and the final lookups come after `--renew` | Either could hide a stranded name. A trial allowed neither, and aimed half its losses at merges. Its first 1,800 runs passed | Nothing was hidden |
| `RegistryTest` expects two pushes after a failed first round, not none | With none, kernels kept the refused version. It also demands that they get the old one alone | The test was wrong. Stricter |
| `ApiVoice` reads a failure through a void view | A view of the wrong type now fails by design. The oracle still compares the outcome itself | As strict |

## Programs, upgrades and isolation

The changes were read by someone who did not make them.

| Change | Evidence | Verdict |
|---|---|---|
| `LibrariesTest` runs alone, and it and `Versions` run turns through `codeOf` | A node does so too. No assertion changed | As strict |
| `LibrariesTest` has a host refuse a static cache, not the loader | The message is the same, and `deploy` takes that path | Stricter |
| `RegistryTest` counts the jars only in `install` messages | A push now also sends the program's history. It still demands two messages of one jar | As strict |

## Changes that came with the fixes to clients and the gateway

These were read by someone who wrote none of them.

| Change | Evidence | Verdict |
|---|---|---|
| `SessionsTest` no longer expects a key to be gone a second after a repeat | A repeat now renews the key. The test still pins the end of its life to the millisecond, after an answer and after a repeat | The product changed. As strict |
| A scenario's client that was cut must throw `NotSaved` when it closes | Any other client must still close without a failure | Stricter |
| The HTTP clients of the tests, the audit and the benchmarks follow redirects | No assertion changed, and a new test demands the 307 | As strict |
| `WebPortIT`'s 30 large bodies have keys | The node gets the same bytes. Without keys each would be sent twice | As strict for memory. No test sends a large body through the redirect. That was tried once on real nodes, in an outage, and each ran once |
| `AccessTest` refuses an administrator at `Attach`, not at the hello | Another token is still refused at its hello, and an administrator must get through | Stricter |
| The kernel's test clients publish the labels that they inherit | Every old assertion is still there, and no call may come before that | Stricter |

Two more changes came with that reading. A third reader judged them from the code, and did not run them.

| Change | Evidence | Verdict |
|---|---|---|
| `WebPortIT`'s callers use ChaCha20, because without the optimising compiler AES took half of the bodies' deadline on two cores | No size, deadline or assertion changed, and the bodies reach the node sooner. Its raw sockets and its caller that follows no redirect keep the default ciphers | As strict |
| `waiting.test.js` opens its 60 sockets one at a time | All 60 are open before the flood, as before. The load and the final comparison are the same | As strict for slowing senders. It no longer tries 60 handshakes at once, which was not its subject |

## The gate and the override

Someone who did not make these changes read both forms and ran the new ones.

| Change | Evidence | Verdict |
|---|---|---|
| The scenario `stand-in.txt` is now `survivors.txt`, and expects the voters [2, 3], not [1, 2, 3] | An override now drops the lost voter at once. Every old line is still compared exactly, and a new scenario demands the vote of every survivor | The old form was right for the old rule. Stricter |
| `PacketsTest` and `ReturnToFounderTest` give an answer one more flag | No assertion changed, and the flag is set for the replicas that are at the gate | As strict |
| `RocksCheckpointTest` asks for a write to be taken back before it opens the checkpoint | Opening no longer does that by itself, and recovery makes the same two calls. No assertion changed. Another reader ran it, and then took the call out of `Recovery`: this class and `RealDiskTest` still passed | Right, and as strict for the store. **Narrowed:** neither shows that a starting replica takes the write back |

## Founding, restores and the real disk

Someone who did not make these changes read both forms and ran the new ones, except `BackupIT`.

| Change | Evidence | Verdict |
|---|---|---|
| `RestoreTest` makes its unrestored kernels by restoring one region, where it wiped the other afterwards | The old form demanded advice to restore a kernel that had served since, which would mix two histories. But nothing else wiped a restored kernel | Right, but **narrowed, and restored** as a second test, which demands "has lost history" |
| `BackupIT` expects `--check` to print another attempt than `backup`, and the refusal to name that command | Each check now draws an attempt. The backup's number and the last run of kernels must still match | Right. Slightly looser, since the rest of the line is not compared |
| `PeerGuardTest` and `ChannelsTest` fill new fields | No assertion changed | As strict |
| `DiskFaultsTest` also cuts the power | The simulator's fault had been spoiling a header, and now spoils the last frame | Stricter |
| `RealDiskTest` waits for a checkpoint past entry 30, where it demanded one at once | Checkpoints are written in the background, and the first round's log is short without one. The wait fails if none comes | The test was wrong. The bounds are the same |

## Spares, loans and paused voters

Someone who did not make these changes read both forms and ran the new ones, except the two storms.

| Change | Evidence | Verdict |
|---|---|---|
| `ForgottenPastTest` loses every data folder, where it wiped every machine | The new form asserts more of what the spares cure. But the old one showed a loss that remains, and that an explicit first start would prevent | **Narrowed, and restored** beside it, as expected to fail |
| `IncarnationsTest`'s successors come a second apart | One that comes sooner must now wait 0.9 s, by design. Nothing showed that it is then let in | Right, but it left a gap. A new test has that case |
| `streaming.txt` acknowledges three reversed packets at once | The follower now keeps early entries. Every line is still compared exactly, and the final state is the same | The product changed. As strict |
| `GateTest` deletes a damaged founder's `no-term` file | That reaches the older rule, but a real founder keeps the file | **Narrowed, and restored.** It runs both ways |
| `DamagedFounderTest.theKeepersWord*` deletes that file too | The test after it keeps the file, and now passes | Stricter |
| `HiddenDamageTest` drops loans where the third replica must not lead | With loans it may rightly lead, which the next test demands on every seed. Six of its seven groups stay without a leader, and it now demands that some do | Right, and stricter |
| `SecondFailureTest` expects a crash and a loss to fail, not a pause and a loss | The pause now passes, in seven forms. The fix's price, a restart early in a pause, had no test | Right. That price is now a test that is expected to fail, and another shows that the wait ends with no override |
| `Storm` damages disks during the founding, and `GateStorm` has one more round | An excuse was removed. The new round comes last, so earlier faults are the same | Stricter |

## Cuts, waiting steps and second losses

A model that did not make these changes read both forms.

| Change | Evidence | Verdict |
|---|---|---|
| `SecondLossTest` replaces seed 82000160 | With its fix taken out, both of its tests fail, one because the kernels keep committing | As strict, and no longer tied to a seed |
| The oracle sees what a waiting step carries, and seed 82001468 is no longer pinned | That seed passes with the new oracle on the old kernel. A carried promise now keeps all of its past, including a renewal, as one in a field did | The oracle was wrong. `OrderTest` covers the stricter half, and only that run the false alarm |
| A missing call is excused only by a cut of its sender or a resolver | Stricter with a low cap. But runs of bare kernels record cuts under any cap, so a wrongful cut excused its missing calls | **Loosened there, and restored:** `OracleTest.aCutExcusesNothingInARunWhoseCapsAllowNone` |
| Two tests in `OracleTest` say which vat was cut | No assertion was removed | Stricter |
| A promise that the run's operator broke counts as touched by the loss | It excuses only that promise and what depends on it, though for the whole run. Only a third of the runs that go on after a loss break any | Right for the new fault |
| A move that gave `MoveFailed` excuses nothing, and `tidy` only unpins | Each removes an excuse or a repair before the same checks | Stricter |
| `LossDuringMergeTest` has three replicas | With one, the two kernels now share a node. With `hasHeard` taken out of `Retiring`, the new form fails in its survey | As strict |
| `MovesDuringRepairsTest` and `Site.nameInShard` follow changed interfaces | No assertion changed | As strict |

## First values and overdue timers

Someone who did not make the first three changes read both forms and ran the new ones.

| Change | Evidence | Verdict |
|---|---|---|
| `SleepingObjectsTest`'s random chains also change an initializer's value | Four faults were planted in the upgrade check. Both forms caught three, in as many seeds. Only the new one caught a changed first value, in one seed of eight | The old form avoided the bug. Stricter |
| `Versions` can run a program unchecked | Only new tests ask for that | As strict |
| `SavedValuesTest` expects the most negative delay to give the deadline 0, not the turn's time | The turn's time made overdue timers tie, against the promise of their order. The value is still exact. On a real node, timers at `Instant.MIN`, three days ago and a second ago fired in that order | The test was wrong. As strict |
| `VersionsTest` no longer demands that a release's object is parked for an unknown field beside an empty table of another name | That [parked objects under an unchanged jar](stricter-checks-hit-old-programs.md). An object that lists its tables must still be parked | The test was wrong for a release's objects. The checker's own change |

## Long paths, many references and accusations

Someone who did not make these changes read both forms and ran the new ones.

| Change | Evidence | Verdict |
|---|---|---|
| The test of `PathTooLong` moved to `LongPathsTest`, and runs after an abandonment | Nobody held the old path, and the manual limits only promises that programs hold. The new path is as long, with the same three assertions. A path of 4,097 held promises on healthy kernels was run once, and both its promise and its call failed so | The test was wrong. The new one is as strict on the limit, and another shows that a held promise is not pruned. The run on healthy kernels takes over two minutes, and is not kept |
| `ManyReferencesTest` replaces the expected failure for a turn that drops many references | The same 20,000 references and the same bound, until all are collected and not only for the turn | Stricter |
| `StuckFramesTest` shares its steps among its cases | The same steps, times and assertions, and a case with ten times the targets | Stricter |
| `CulpritsTest` and `HeapBlameTest` follow new signatures | No assertion changed | As strict |

## Reproductions that were adapted

The programs and scripts that first showed the [bugs](README.md) were run again after the fixes. These needed a change beyond a renamed class.

| Reproduction | Change | Why |
|---|---|---|
| POSTs with no key | They follow a 307 | Every such POST is now redirected once |
| A clock after sleep | It waits 45 s for an answer, not 20 | A lone node now takes no turn for 30 s after its clock jumps. That is a cost of the fix. The checks of keys and timers are the same |
| Shared statics | It keeps the result of its cache's `put` in a variable | The plain form is now refused at deployment |
| A lost `open` in an evacuation | It restarts one kernel first | A move's published hint let the call go round the frozen route, so nothing was lost |

## Connections that close before they are made

`NettyNetworkTest.aConnectionThatClosesWhileItMoves*` made 50 cold handshakes at once, each within the 3 s that a closed connection gets, and failed on a busy machine. That asserted a time on a real clock.
Its 50 connections now take turns after a warm-up, with the same assertions. A model that did not write the change read it: each still closes before it is made and moved, and only their overlap is gone.
`whatWasSentBeforeTheConnectionWasMade*` had the same bound, and gained the same warm-up and nothing else.
Another model that did not write it judged that one as strict. The warm-up's arrival is taken first, so it cannot stand in for the second connection's, whose packet has another number.
That connection is still dialled, written to and closed with no wait between, and its handshake still needs several hops between threads. A planted fault, a close that drops what was queued before the handshake, failed it.
As before, nothing forces the close to come before the handshake ends, and a warm handshake leaves less room. A stalled test thread could then make it pass without testing that, and never fail.

## Two later changes

A model that wrote neither read both.

| Test | Change | Verdict |
|---|---|---|
| `VersionsTest`: a field replaced by a table of another name | It parks only if the object has saved its tables' names | The old row also parked a release's sound objects, so it was wrong for them. For others the assertion is kept. |
| The random runs' recorder | A lost kernel's steps come from its leader of the highest term, and not from the last to open it | The old rule trusted a deposed leader's rows. No check was removed. |

## Changes that came with the testers' finds

Each was read by a model that did not write it.

| Test | Change | Verdict |
|---|---|---|
| `SavedReplicasTest`: two tests of older keys | Replaced by `SavedKeysTest`, on a folder that the second release wrote | One demanded a wrong answer. As strict |
| `FirstValuesTest`, `RollbacksTest.soItDoesAfterARemoval`, `CapsTest.aReferenceToItselfInARow*` | Layouts that cannot be told from an initializer now demand a refusal. The second uses the real registry, as `FirstReleaseOrdersTest` | As strict |
| `MovesTest`, `ForgottenPastTest.norDoesOneThatIsBeingRetired`, `SavedCluster` | Their old set-ups are now called off or refused, so they reach the same states another way | Each still fails without its own fix |
| `LossOfARetiringKernelTest.twoNodes*`, `RetirementTest.aRegionThatIsCutOff*`, `LongPathsTest`, `RunAheadTest` | They follow the move before each merge. The second had been expected to fail, and did so for the wrong reason | As strict |
| `FirstValuesTest`: a sleeper's `Optional` that only the constructor sets | It is empty, where it was parked. The ambiguous form must still park | As strict |
| `AbsentFounderTest.untilThenAnOverride*` | Deleted | It asserted the wait that is gone. The same fault is still tested |
| `OpenBugsTest.aVatThatMakes*`, `CulpritsTest.aRetryRunsThough*` | The first failed for the wrong reason, and now has a control. The second's clock was frozen | As strict |
| `MapInTwoRegionsTest.noChangeIsConfirmed*` | It also checks whether the token exists | Stricter |
| `BlobsTest.manyEqualArrays*` | Equal arrays may now share a blob | The same size and limit |
| The audit's check of logs | With twins, it allows the line that twins must log | Only in that setting |
| `HeapBlameTest.aTurnThatKeeps*` | Its turn has no budget. The watchdog once stopped it for filling the heap, rightly, before the test had measured it | The same heap and assertions |
| `WrongPromiseTest.aStepThatAsks*` | `succeeded()` no longer reads the value, so the step now fails in `get()` | As strict: nothing may be parked |
| `SavedValuesTest`: `sharedAsTwoTypes` | Its pair of types is now shared, so it uses a pair that cannot be | As strict |
| `TokenCommandTest` | It goes through the command's own catch | The same assertions |
| `FeedOfPromisesTest` | A control and a test that was expected to fail became one test, which also checks every text | Stricter |
| `WrongFolderTest.aMoveThatCannotGoBack*`, `RegistryTest`'s helper | Their set-ups moved or gained a step | The same assertions |
| `FirstValuesTest`, `VersionsTest.aNewFieldsInitializer*`, one row of `UpgradeTest` | Cases that line numbers decided are one list, all refused and parked. Initializers that must run now use only constants and `final` fields | Stricter: [the rule changed](../design/upgrades-that-prove.md#first-values) |
| `FirstReleaseOrdersTest`, `LibrariesTest.aStaticCacheThatAnEarlier*` | They assert that the vat waits, and goes on after an upgrade | Their exemptions were removed |
| `SleepingObjectsTest`: three cases of a release's schema | They rebuild it in the new way | The same assertions |

## Founding by command

- `SparesTest`, and the four cases of `ForgottenPastTest` on spares that cannot be written, went with the spares. Its four other cases in which every folder is lost are now in `InitTest`, and wipe whole machines.
  The map is there made again from other nodes' copies, since no spare is left to make it from.
- `ForgottenPastTest.aFolderThatMissedAFalseFoundingIsSetAside` asks for its false founding, and `OperationsIT` runs `init`.
- `FailoverTest.statusDoesNotSayThatAReplicaWithNoDataHasRestarted` has a fourth node that keeps its data, since `status` now says only one thing of a cluster with none.
- Two cases of `ForgottenPastTest` were expected to fail, and asked for what no system can do once every copy of a commit is gone. Three now assert [the stated behaviour](../../docs/concepts/failure-model.md#if-every-copy-of-a-commit-is-lost).

## Changes that came with holding keyed requests in the client

| Test | Change | Verdict |
|---|---|---|
| `OrderBehindRepeatsTest` | A process no longer waits for a request to be saved while its target is unresolved, since it cannot be. It dies with the request held. New cases have a saved first call that is still on its way | The same orders are demanded |
| Its five tests of calls that wait in a session, and `OnceTest.aRetryWithTheSameUnresolvedPromises*` | Deleted | That state is gone |
| `OnceTest`: two retries in doubt | They fail with `KeyReused`, and not with the failed promise's type | Still `UNKNOWN` |
| `OnceTest.savedFailsForOtherArguments*` | Its slow target resolves in the end | The same refusal |
| `SavedKeysTest` | Under a key of format 2, another request is `UNKNOWN` and not `NOT_RUN`. So is a true retry with a set of alike items, which got its result | Weaker, and never wrong. Nothing runs twice |
| `OwnPromiseTypesTest`'s constructor | It states its type, and another case demands the refusal without one. It had been expected to fail, and did so for another reason: no blueprint could pass a resolver | Stricter |
| `KeyLifetimeTest`'s narrower tokens | None can be issued now. One case uses equal rights, one demands the refusal, and `aNarrowerTokenIsNotTold*` moved to `SavedTokensTest`, whose folder has such a token | As strict |
| `IgnoredResultsTest.aFailureThatAClientSaw*` | It was expected to fail, and now asserts the marked entry that the guarantees state | No process can act and record that elsewhere atomically |

## A new token for every restore

`RestoreRulesTest` now demands the refusal of a token that could administer in the backup, which it had demanded be taken. `BackupIT` restores with a new token, and checks that the old one is refused by the restore and by the cluster.
That refusal, and no longer `SessionEnded`, is now what ends the old cluster's client.
## The end of class-path programs

| Change | Why |
|---|---|
| `ClassPathProgramTest` and `ClassPathIT` became `TrustedProgramTest` and `TrustedProgramIT`. Five cases of wider limits went, and two that meet the usual limits came. | Trusted code has a deployed turn's limits. |
| There and in `FullHeapTest`, a hoarding turn ends at its allowance, and not at half of the heap. `HeapBlameTest` makes its garbage while reading a saved value. | Only such a read may still pass the allowance. |
| The class-path cases of `VersionsTest` and `SleepingObjectsTest` became `AdoptedObjectsTest`. Two objects that used to run are parked. | Their values would be guesses. |
| The saved folders are opened with no class path, and adopted. Tests on real nodes deploy their vats. | That is what users must do. |
| `GatewayMemoryIT`'s vat makes the same result from a plain map. `hog turns` accepts `TurnAborted` for its oversized turn. | Both met a deployed turn's limit of memory. |
## Changes that came with closing kernels

| Test | Change | Verdict |
|---|---|---|
| `VatMover` | It accepted any kernel once its target was retired or abandoned. A move must now end in its target, or in the heir that some node's map named meanwhile | Stricter |
| `SimulatedSalvage.abandon` | It chose by the map alone, and so left out a kernel that was lost as it left its region: 2 of 120 runs were refused for ever. It now chooses as the command does. `LossWhileSpreadingTest` still demands the refusal of the shorter list | As strict |
| `RetiringOperator` | It also reopens kernels, and retires them out of regions that may be lost | Stricter |
| `RetirementTest`, `MapInTwoRegionsTest`, `PlacementTest`, `LossOfARetiringKernelTest`, the audit's `retire` | They wait for a kernel to be closed and in its heir's region, and not for it to be gone. An old session stays in it | As strict |
| `SpreadRetirementTest` | A lost region's kernels are retired before its nodes are drained. A kernel that is reopened stays in its new region | The stated behaviour |
| `ForgottenPastTest.norDoesOneThatIsBeingRetired`, `WrongFolderTest.soItDoesIfOnlyTwoOfItsReplicasMove` | Deleted | A kernel that is retired within its region moves no replica. The cases between regions remain, and `WrongFolderTest.aMoveOfTwoReplicas*` reach the second's state in other ways |
| `LibrariesTest.aFailedTurn*`, which was expected to fail | Its program is the first case of `LibraryStateTest`, and must be refused. The tests of caches vouch for theirs, and one static `MutableInt` became a `Fraction` | [The input is refused](../design/libraries.md#static-state) |

## When kernels that ran ahead began to wait for the map

| Test | Change | Verdict |
|---|---|---|
| `RunAheadTest.soItIsIfTheKernelWasCutOffFromTheMapToo` | It demanded that a cut-off kernel run a turn again and that the first run be undone, which [no rule can give](../design/running-ahead-and-the-map.md). Its successor demands that the turn has exactly one run | The stated behaviour |
| `RunAheadTest`, `SpreadRetirementTest`, `LongStormTest`, the saved clusters and the audit | They turn `run_ahead` on. One more row stays at rest, for the flag | As strict |
| Random runs with `spread` | Half now run ahead, and all gathered ones | Both settings are covered |
| The end of a random run that abandons | It [frees nothing first](../design/abandoning.md#what-a-finished-command-may-leave) | Stricter |
| `EvacuationTest` | It asserts which two kernels relay the call. The old setting did make both. A second, with an object that no move publishes, is added | Stricter |

## Changes that came with migrations

| Test | Change | Verdict |
|---|---|---|
| `FormerFramesTest`, and `FormatsTest`'s cut with no version | Moved to `MigrationsTest`, which takes the same bytes through a kernel's gate | Stricter |
| `CapsTest`'s rows of an earlier build | `MigrationsTest` checks the search's verdict on the same numbers of rows. `CapsTest` keeps what each verdict does | No call is refused during a search now |
| `SavedSizesTest`'s count of rows while they change | `MigrationsTest` resumes an unfinished count, and the saved folders' counters are compared with their rows | Rows no longer change while they are counted |
| `RunsTest` | Renamed `CheckpointMigrationTest` | The same |
| `MembershipTest`'s kernels that commit nothing | They are stopped by a later release's rows, and not by an old note of lost history | The same |
| `MovesTest`'s old copy that was caught out | It has no such note. `RefusedFolderTest` demands that a folder with one is refused | That state is gone |
## One clock is not enough

`ClocksTest.aSingleReplicaThatFindsNoPeerStartsByItsOwnClock` demanded what fired timers early, and now demands the wait. `aSingleReplicaThatStartsByAWrongClockKeepsItsKeysAndSessions` now needs most clocks to be wrong for such a start, and checks the same.
In `MovesTest.anOldCopyThatHasRunAheadIsReplacedAndNotExtended`, the copy that is cut off can no longer serve. The test waits for it to lead instead, and checks that its term is ahead.

## Migrations that overwrite

Two cases of `FirstValuesTest` had a migration overwrite a field that was beside their point, which is now refused too. They add to it instead. `SleepingObjectsTest.aMigrationCannotTakeAFieldThatNoVersionSaved` demands both refusals.
## A decision that is sent again

`KernelDriverTest` sent one request twice, and expected a count of 0 the second time. It now expects the first count from the new leader, 0 for a new request, and that the call ran once.
`LongHandoverTest` demanded only that no count was negative during a move. It now demands the exact count throughout.

## A review of the changes since 2836c65f

Someone who wrote none of them compared the names of all tests. They read the diffs of the tests of keys, promises, timers, clocks, moves and backups, and the changed assertions of those of founding, retiring and running ahead.
They did not read `MigrationsTest`, `TrustedProgramTest`, `TwinRestoresTest`, `InitTest` or the tests of full heaps. Three replacements were weaker:

| Test | What it lost | Now |
|---|---|---|
| `OrderBehindRepeatsTest` | Calls that wait behind a first target which fails, or turns out to be another object. Stored sessions still have such calls | `SavedWaitingKeysTest` demands both |
| `SavedKeysTest` | The result of one true retry under a key of format 2 | It stays `UNKNOWN`, and the changelog has the step |
| `FirstReleaseOrdersTest` | Two objects of the first release ran, and are now parked until an upgrade | Nothing is lost, and the changelog has the step |

`LibrariesTest` now vouches for Commons Lang's reflection on static members, so that its forbidden calls still reach the guards in a turn.

A second reader, who also wrote none of them, compared `FirstValuesTest`, `SleepingObjectsTest`, `LibrariesTest`, `TrustedProgramTest`, `TwinRestoresTest`, `FullHeapTest`, `HeapBlameTest`, `KernelDriverTest`, `LongHandoverTest` and `SurgeTest`. Two were weaker:

| Test | What it lost | Now |
|---|---|---|
| `FullHeapTest`, with `TrustedProgramTest` | Their hoarders end at the allowance, so no test reached the guard at half of the heap, which still limits the reading of saved values | `HeapBlameTest.aReadThatKeeps*` does |
| `TrustedProgramTest` | The case of a huge `shiftLeft`, and the limit in one message | Both are back |

The two cases of clocks in `FirstValuesTest` moved to `TimelessCodeTest`, where both must also park.

## A cluster's id in TLS

`AuthorityTest` no longer compares `Tls.clusterId`, which only that test called and which is gone. `SlowDiskTest` and `SlowDataFolderTest` give the delay to `RealDisk`, and assert the same.
## Previews of references

They [are gone](preview-outlived-its-sender.md), and with them the case of `PreviewsTest` in which one held requests back. `SpreadTest`'s case of a reference whose leader is lost has a new name, and the same checks.

## Random runs that asked for more than is promised

| Run | What happened | Now |
|---|---|---|
| `sim --abandon`, seed 720233 | Two losses left one node, which restarted by a clock that was 35 hours fast. A cluster's only node believes its clock, so the check of the time failed. `sim --nodes 1` failed in the same way. | `WRONG_CLOCK` spares a cluster's only node. The check is unchanged. |
| `sim --abandon --spread`, seed 710179 | A kernel that was added during the loss had one replica on a lost node, and one on a node that the run restarted seconds later. It waited for an `override`, which is the known issue of `SecondFailureTest`. | After 30 s, the run's operator overrides a kernel that reports such a wait. The oracle still demands that it lost nothing. |

One such run still fails: in seed 16 of `sim --nodes 1`, the only node is drained before a client has heard of its heir. The run waits for that client to learn of a revocation, though it has no address left.

## The cluster's version

`ClusterVersionTest.risesOnlyOnceEveryNodeHasItAndThenStays` checked a rise from 3 to 4 that nothing waited for. Older data is now at version 4 at once, and only an operator raises it.
`OtherReleasesTest`, `RollingUpgradeIT` and the audit's `rolling` check that.
## Faults that no longer delay a commit

`FailoverTest.aLeaderWhoseDiskStallsHandsOver` took its commit for the sign of the handover. The commit must now come within 0.1 s, and the handover within the same 2 s as before.

`LostKernelsAblationTest.aCallThatRunsBehindALostOneIsCaught` searched about 180 ordinary seeds, and lost its lucky one when two faults joined the list. It now runs longer programs with no
fault but the loss, where 6 of 100 seeds catch the mutant. It also demands that the same seed passes without it.
## Confirming the time

| Test | Change |
|---|---|
| `ClocksTest.newClientsDoNotWaitForPeersThatAreKnownToBeDown` | It demanded that a single replica answers `now()` with no peer in reach, which could be stale. `withNoPeerInReachOnlyVatsThatUseTimeWait` keeps its bound for other calls, and demands that this one waits. |
| `ClocksTest.aNodeThatStartsWithAWrongClockLeads*` | A node with a fast clock no longer takes the time of its only peer, which may have slept. `status` now says that no clock agrees with it. The rest is unchanged. |
| `FloodTest.aFloodThroughTheDirectory*` | Its vat reaches no other node, so it can no longer pause for a millisecond between requests. It now sends them without a pause. |
| `LinksTest.anAcknowledgmentWaits*` | A lazy packet may now leave with a seal up to 10 ms early, so the seal that must send nothing comes 11 ms before its time, and not 1. |
| `PacketCountTest.aBusyKernelThatAnswersAnotherRegion*` | The cadence is longer, so it demands 200 to 350 commits, and not 300 to 550. |
| `BusyClusterTest` | Its vats use time, and each region had one node, so they waited for other regions, and ended with 104 steps under way against a bound of 100. Each region now has a second, idle node. The load and the bounds are the same. |
| Random runs that check punctuality | They have one replica. A confirmation takes no time in them, as a commit takes none. |

## Tokens

| Test | Why it changed | Now |
|---|---|---|
| `RemovedNodeTest.norDoesOneThatStartsLater`, expected to fail | It asked that a new client send a removed node nothing, but no client can know its name. | What the client sends must be refused by other nodes. |
| `RevocationTest.aNodeThatStaysCutOffStopsTakingIt`, expected to fail | It asked that the hello be refused, but an operator needs `status` and `override` on just that node. | A session and any other request must be refused, after 70 seconds and not five minutes. |
## Cuts that are now gone round

These tests hold a packet up by cutting only some routes, which a [diversion](../design/diversions.md) now ends. They turn diversions off, and assert what they did: `RunAheadTest`, `StalledLinkTest`,
`MovesTest`, `PreviewedTwiceTest`, `RevocationTest`, `FunnelsTest`, and parts of `WrongFolderTest`, `OverrideTest` and `ProgramsAcrossMovesTest`.
`SavedCluster` keeps them on, and drops the packets instead.
`bench fault uplink` and `pair` proved their cut by getting no answer across it. They now prove that no answer comes directly.

`ClocksTest.aSingleReplicaThatFindsNoPeer*` ran turns that use time with two nodes of ten. Those could be [two sleepers](../design/clocks-of-two-sleepers.md), so it now asserts that the kernel opens with two, and starts a third for its turns.
## Restarts that no longer wait

The tests that rebooted a machine in place of a restart, while [notes in memory](../design/second-failures.md) existed, restart again. Those of the notes went with them.
`MembersTest.aReplicaCanCrashWhileItTakesInALongBacklog` took the role `CATCHING_UP` as the sign that the gate had opened, and now looks at the log. Its 12,000 equal writes had also become one batch, so they now differ.
The tests of [permits](../design/second-failures.md#why-permits-were-removed) went with them, and `SecondFailureTest` is as it was at 4f34d690.
`Storm` demanded that a node can restart six seconds after another's death, though its network repeats packets for two. No replica can tell those from life, so seed 500827 waited at 4f34d690. The six seconds now start at the dead member's last packet, with which that seed passes there.

## A busy vat's neighbours

| Change | Why |
|---|---|
| `LongInboxTest.aNewFloodForItGetsOneBudgetAndThenOnlyTheLeastGrants` was replaced | It demanded that a slow vat's flood stays with its sender, which is [no longer so, on purpose](../design/busy-neighbours.md#where-a-slow-vats-backlog-waits). Two tests now demand that it waits in the inbox, and that its source is slowed. `BacklogTest` and `BusyClusterTest` still demand that a slow kernel's backlog stays with its senders. |
| `EvacuationTest` waits until both relays have sent the call, and not for 100 ms | Its earlier moves now come to rest 300 ms sooner, so the call first has to dial the restarted node. Its assertions are the same. |
| `TiedAlarmsTest` went with its table | `TimerLinesTest` checks the same order on whole kernels, with moves and crashes. |
| `SendQueueTest.aLongBacklog*` says whose its backlog is | That is now stored. Its assertions are the same. |

## A second reading

A model that made none of them read the changes from "The cluster's version" to "Restarts that no longer wait". It did not run the old forms.
It did not read the changes to `FloodTest`, the punctual random runs or `bench fault`. The others are as strict as before, except these:

| Test | Verdict |
|---|---|
| `ClocksTest`'s single replicas with few peers, and `BusyClusterTest` | Stricter about the time, and **weaker about going on**. Their old forms showed that a lone node or a pair runs timers, which the product no longer does. |
| `WrongFolderTest` and `SavedCluster` | They had turned diversions off for every case, which is not the default. Now only cases that need a partial cut do. |
| `RemovedNodeTest` and `RevocationTest` | They demand less than the wishes that they replace, but enough: the removed node gains nothing, and the revoked token gets no session. It can still read `status` on the cut-off node. |
| Restarts that became reboots | They assert what they did. None put a machine back [with its memory](../measurements/promise-check.md), which the full gate had covered for a stopped node. |

`RollingUpgradeIT` turns the balancer off. Within the whole suite on crowded cores, it twice found no log where it expected a kernel. That the kernel had moved is inferred: those folders were not kept, and four runs by itself passed.

## A third reading

Another model that made none of them read what the second reading left out, and the later changes up to 6ace46f2.

| Change | Verdict |
|---|---|
| `RollingUpgradeIT` without the balancer (d8f59a3a) | The same assertions, and its cause is plausible. In the old form, a node was slowed to 30%. An idle kernel stayed on it for 100 s, but a busy one moved away, and reading its old folder then gave the very same error. That run itself failed earlier, since no peer had logged version 5. The test no longer meets such a move by chance. |
| `FloodTest` (06a60227) | As strict about the cut and the cap, with the same 3,000 requests. A paced flood through the directory is no longer tried. |
| Punctual random runs (d751cab0) | They always had one replica, and their bounds are the same. But they stub out the confirmation of the time, so they are **blind to that new wait**. |
| `bench fault uplink` and `pair` (9fd87bab) | As strict. A direct answer across the cut still fails the run. |
| `CloseTest` (76966b3d) and `LongStepsTest` (4d777ae6) | Stricter. A case of each was expected to fail, and must now pass with the same body. |
| Keyed POSTs that return once saved (a8a43186) | It replaces no test, and adds three. None of them has a fault after the 202, or reads a key with another holder's token. |
| Previews of references (25f10347) | Stricter. One case went with its feature, and an expected failure became five ordinary tests. |
| Random runs with a lone node or a second failure (456f4ce5) | **Weaker about going on**, since the operator may now override, and a lone node's clock is spared. Both match stated limits, and the oracle is unchanged. |
| Permits and notes in memory (07de1529, fbb5ec8f) | The log's tests and `SecondFailureTest` are as they were before 8ccbd4ca. |
| `MembersTest.aReplicaCanCrashWhileItTakesInALongBacklog` | Back to the form of 2836c65f, which is **weaker than its name**. There its backlog is one entry, and 3 of its 11 planned crashes happen. The form that was undone had 12,000 entries, and 5 crashes. |

## When chains, pacing, failed results and deadlocks were mended

| Change | Verdict |
|---|---|
| `OpenBugsTest` is gone | Its cases are ordinary tests in `DeepPipelinesTest`, `ManySendersTest`, `KeptFailuresTest` and `DeadlocksTest`, with the same bounds. The last runs the search itself in place of waiting an hour, since bare kernels have no map's leader. |
| `CutOffKernelTest.soDoesACallOnAPromise`, `LoopCostsTest.oneThatKeeps*` | Renamed, with more cases and the same demands. |
| `FactsTest.aSettledPromiseShows*` | It demanded that an unseen failure keeps its place, and now that it does not. |
| `RandomRunsTest.tablesFollowWhatIsLive*` has links with larger chunks | Once calls could pass a watch, seed 4 took another course, and released 1,200 calls at once. Their link paced them over 7 ms, as it should, but the check of times assumes a fixed delay. Seeds, workload, bounds and oracle are unchanged, and the short timed runs keep the usual links. The long ones are **blind to pacing**. |

The random runs with a quota now start their tenants once every node has it. About one run in a hundred had a tenant grow on a node that had not heard yet, which the manual now states.

`RecentRowsTest` is looser. Recent rows now share one array, where two can collide, so it demands that over 95% of 10,000 small rows stay cached, and no longer all. Its check of their values is unchanged.

`LateRelayTest` demanded that the second call run, after the first or without it. But nobody can tell its caller that the first has run. It now demands that the second is stranded, and that all others run once and in order.

`WebPortIT.aNodeThatIsToldToStop*` waits for its call's own effect, and [no longer for a count of promises](a-test-that-never-ended.md). Its demands are the same.

The simulated network no longer lets a new process accept a connection from one that died before it began, which TLS makes impossible. In seed 840458, with one replica and every folder emptied, such a check-in told the only keeper that the cluster existed.
Its sender had not yet heard that one kernel had begun, so that kernel was founded again. The run's check is the same. A real node that keeps such a folder while all others are empty does the same, since then [nobody remembers](../../docs/concepts/failure-model.md#if-every-copy-of-a-commit-is-lost) that kernel.

`KeyLifetimeTest.anUnusedTicketGoesWithTheKeys` takes its two tickets as one book. Its demands are the same.

## Founders that were emptied before their move had ended

`GateTest.foundersThatHaveAllBeenReplaced*` passed with its own seed, and failed with 18 of the first 60. It moved a group from members 0, 1 and 2 to 2, 3 and 4, and emptied the first three as soon as the leader knew that the change had committed.
A node ends a move later than that: only once [most disks record it](../design/rejoin-gate.md#a-member-that-had-deleted-its-copy). In those seeds neither newcomer's disk did, so two of the four voters that they knew of were empty.
That is the [documented wait](../../docs/operate/recovery.md#when-a-replica-waits) after two lost disks.

The test now ends the move as a node does, and makes the same demands of all 60 seeds. `foundersLostBeforeTheirMoveHasEnded*` keeps the earlier moment.
It demands that the empty founders elect nobody, that any wait names the two empty disks, and that an override then loses no commit. No rule changed.

## The last reading for release 0.4.0

A model that made none of these changes read those from 7c2ede78 to 5e10527b. Most only rename a test. The oracle and the existing saved folders are unchanged, and no test was deleted.

| Change | Verdict |
|---|---|
| `LateRelayTest` | It demands another outcome, exactly: the second call is stranded. The manual now says that letting go does not mend a reference while a relayed call is under way, which promises less than before |
| `WebPortIT`, `KeyLifetimeTest` | As strict |
| `GateTest`'s replaced founders | Stricter once the move has ended. Before that it allows the documented wait, which the old seed happened to miss |
| The soak | Stricter. Its limit and its three checks are the same, and it has a fourth |
| Random moves no longer excuse a target that is being retired | Stricter |
| A new process accepts no connection that its dialler has closed, if that was dialled before the process began | Kinder, and right, since no handshake could have happened |
| `sim --spread --abandon` never retires kernel 0 | **Narrower.** Other runs with `--abandon` still retire it. With that put back, 540 fresh runs had no violation, and 21 of them asked to retire it |
| Those runs' operator also overrides before `abandon` | **More lenient** about waits. It overrides a surviving group that waits for a lost node, without checking that the wait is a documented one. Loss is judged as before. Of the 540 runs, 17 needed an override, before `abandon` or after |
| `ManyReferencesIT`, changed later in 1637da7d, tries 10 rounds and not 30, and is skipped if its node lives | **Weaker.** Chance can no longer fail the build, but neither does a fix of its bug. The known issue says so |
| The outside record of an upgrade waits for the kernels before its new clients connect | It allows 120 s, where a client allowed 30. The changelog has that step, and needing an override there is still a violation |

## Changes that came with the fixes of 0.5.0

Each verdict is that of a reader who did not write the change.

| Change | Verdict |
|---|---|
| `ClocksTest`'s single replica waits for its region or most nodes. `ClocksAcrossMovesTest` starts its fast region cut off | Right for the new rule, and as strict |
| `MembershipTest` restarts nodes in turn without the map, and not together | **Weaker**, since the old form demanded service from unchecked folders |
| `OverriddenPastTest` demands the wait and then overrides, and begins its 200 ms just after a check-in | Right. It no longer checks which replica leads |
| The scenarios' `Stage` has the map on the director's node | **Narrower**: no held route cuts an actor from the map |
| `BusyClusterTest` has three nodes in each region. With two it held 3,221 frames, against a limit of 3,000 | **Weaker.** Two nodes that are cut off now stop their timers, which `FewWitnessesTest` shows |
| `OnceTest` and `SavedReplicasTest` demand `UNKNOWN` where a first result was guessed | Exact, but less is promised |
| `OwnObjectsTest`'s object that is published after `once` is expected to fail | **Weaker.** It is a known issue |
| A keyed POST that is too large gets 413. A JavaScript error's type is its name. JSON is not rounded | Right: the old forms demanded the bugs |
| `OutdatedCopiesTest` refuses the emptying of a second copy | Fair. A harmless drain has since been added |
| `FirstValuesTest`, `SleepingObjectsTest`, `VersionsTest` and `RegistryTest` demand a refusal, and then vouch | Stricter |
| `UnboundedStorageTest` retries as an operator. `DemoIT` knows nodes by their handles. `CostlyCallTest`, `SavedValuesTest`, `FirstReleaseOrdersTest` | As strict |
| `KeeperTest`'s stub answers a question about the version | Its demands are the same, but it cannot see a question that is lost |

## Tests that are strict again

The verdicts are those of readers who did not write the changes.

| Test | Verdict |
|---|---|
| `ManyReferencesIT` | It can fail again, but lets almost half of its turns fail for any reason |
| Kernel 0's retirement; pacing in the long timed runs; `MembersTest`'s long backlog; the wait for a quota; a lone node's wrong clock; `sim --nodes 1`; `MembershipTest`; the scenarios' `Stage` | Restored |
| Timed runs count confirmations of the time, except soon after a client's packet or an idle second | Sound. Ten seeds of ten fail without the renewal |
| The surges, with the seeds that failed | Stricter |
| `sim --spread --abandon` overrides only the two documented waits | **In part.** One flag stands for the whole run, and a mutant escaped |
| The oracle's [excuses](oracle-excused-too-much.md) | **In part.** The objects of a vat that left a lost kernel are still excused, and no run mixes releases |
| `BusyClusterTest` and `FloodTest` in small regions | Restored, but **fragile**: regions of two hold 2,953 frames of 3,000 |
| `RollingUpgradeIT` with the balancer | Restored, but a kernel that is found on no holder passes |

## Changes that came with the later fixes of 0.5.0

| Change | Verdict |
|---|---|
| `StreamsTest` demands a refusal of a stream past 32 MiB, and not its delivery | **Less is promised** |
| `TurnSizeTest.aTurnJustWithin*` leaves the recipient's packets out | **Weaker.** They take up to 4,622 rows |
| That test, two of `BacklogsTest`, one of `LongStepsTest` and one of `SavedKeysTest` run at version 5 | As strict there. Nothing shows their bugs at version 4 |
| `SpreadTest` allows a reference 80 ms more. `LostPreviewTest` | The cost of a fix. The old form demanded the bug |
| `OnceTest` shuffles collections that have no order of their own. The gateway's rings demand `Cycle` | As strict |
| The random runs' operators accept every new folder | They hardly test that wait |
| `ScratchKernelsTest` counts turns, and not different censuses | Sound |
| `SpreadTest`'s copied logs hold packets up, where they only reordered them. `ClocksTest` and `Stage` override a lone keeper's kernel | Accepted. They no longer cover reordering, or that kernel's unaided recovery while a node is down |
| `UntypedRecordsTest` demands a refusal. Two cases of `RemovedComponentsTest`, and two of `RevocationTest`. `HttpPosterTest`'s stalled replies | **Weaker** for the refusal, for one updated row after a rollback, and for a revocation on a full disk |
| `FullVatTest`'s failed one-way calls are parked, and their saved size is not bounded. `HeldAnswersTest` expects two more failures | **Less is promised** |
| `RestoredSessionsTest` demands `UNKNOWN`. The tests of the search's graphs | As strict |

## Changes that came with the fixes of waits and leaks

These verdicts replace those above for the same tests. They too are by readers who did not write the changes, unless it says otherwise.

| Change | Verdict |
|---|---|
| `ManyReferencesIT` needs all its turns, and sends again only those that ran out of time | Restored |
| The random runs check leaders on their own old folders only against each other | Sound. Two seeds had reported a loss that was none |
| The oracle allows `UNKNOWN` behind a dropped resolver in a restored history | Narrow, but it still allows `NOT_RUN` there, and also excuses calls from before the backup |
| `BrokenForOneHolderTest` and `ParkedOnABrokenPromiseTest` make their first repair at version 4 | As strict there. Their set-up was a bug that version 5 lacks |
| Cases of `CutOffKernelTest`, `ManySendersTest` and `BacklogsTest` that now pass raise the version first | Nothing shows their bugs at version 4 |
| `HeldAnswersTest` kills the client after its answer. `HeldRequestsTest` has a case for each version | As strict, but the one for version 4 no longer sees the held decision go on |
| `UnboundedStorageTest.aVatLeavesRoomOn*` has its writer in the vat's kernel | Weaker. The old form is kept, and expected to fail |
| `TurnSizeTest` bounds the recipient's packets again, at 5,000 rows | **Weaker** than the first form's 2,500, which never passed |
| `UntypedRecordsTest` uses the program's own class, and demands a refusal of a client's class of that simple name | **Less is promised** |
| `FullVatTest` expects both bounds on failed calls to fail | **Weaker.** Parking them stopped the vat, and dropping them lost retries |
| The oracle's excuses for a vat that left a lost kernel end at the last repair. Some runs raise the version | Stricter. Its earlier objects are still excused, and no run mixes releases |
| `sim --spread --abandon` judges each group's wait by its own nodes | Stricter, but 2.8 s of silence excuses where 3 s did, and a reopened replica counts as restarted. Two mutants of three escaped |
| The wait for a quota, `RollingUpgradeIT`, `RevocationTest` on a full disk, `ClocksTest`, `Stage`, and most cases at version 4 | Stricter |
| Timed runs allow for a link's pacing, and for a busy kernel's batching | **Looser.** They always grant the longest wait for a batch |
| The random runs' operator accepts new folders when a run is held up | **Looser.** It came after seeds met the wait that `WholeMoveTest` now shows |

## Tests that were tried against mutants

These verdicts replace those above for the same tests. They are by the changes' author, and a second reader's corrections follow them. [The mutants and their figures](oracle-excused-too-much.md) have their own page.

| Test | Verdict |
|---|---|
| `sim --spread --abandon`, and `DoomedPairTest` | Stricter. The latter catches three new mutants of three, though one only in 3% of its seeds. Whole runs still meet these waits seldom |
| The oracle after a restore | Exact where the history shows on which side of the backup a resolver was dropped |
| The oracle's excuse for the older objects of a vat that left a lost kernel | **Unchanged**, after a failed attempt. No run mixes releases |
| Timed runs' waits for a batch | In proportion to the last batch, and never past the next seal |
| The random runs' operator and new folders | A run that is held up accepts only in `WholeMoveTest`'s case. An operator's own change also does if new folders could be most of a group |
| `BusyClusterTest` and `FloodTest` in regions of one node | Both first forms run with their first bounds. The flood that pauses is expected to fail there |
| `SavedSpreadTest.aCallerThatComes*` | New. Calls meet a migration, with a client's usual patience |
| `TurnSizeTest.theRepliesToALargeTurnTakeStepsAsShortAsItsOwn` | The first bound of 2,500 rows is back, and is expected to fail |
| `UntypedRecordsTest` | A namesake cannot be migrated again, since its bytes are those of a stranger's class. It must be read until a migration, and kept after it. The expected failure for a result now demands the amount too |

Only two of the three mutants are tests. A kernel that is steadily busy still gets 5 ms. "Most of a group" counts the new folders of the whole cluster.
After one seed failed, the new check of late restarts was made to excuse a wait for any kernel's batches, and not only a lost one's.

## Changes that came with the last fixes

These verdicts are by readers who did not write the changes, unless it says otherwise.

| Change | Verdict |
|---|---|
| `FullVatTest`'s bounds on failed calls pass under a quota of 8 MiB | Weaker, so the first forms are back, and expected to fail |
| `EarlyRequestsTest` demands that the calls behind a waiting retry run in order, where it had them fail | Stricter on loss and order. Several cases no longer bound the answer's wait |
| Its cases of a plain call that passes a decision, and of a crash after an answer. `IdentityHashesTest.keysThatAreMadeOf*` | **Weaker.** Each passed under a fix that was undone, and is expected to fail |
| `StalledLinkTest.statusNamesADeadLinkBeforeAnyCallWaits` calls the check of links itself | Narrower: nothing shows that `status` calls it |
| `AuditLogTest.aHoldersEntries*` skips 31 days. `MisleadingReportsTest.theListShowsATraceAsUnfinishedWhileItsOneWayCallRests` | As strict |
| `ServiceListTest` demands exact lists from the command | Stricter, but it has no node of 0.4.0 |
| `RehearsalTest` ignores what other threads initialize, which failed it once | By its author: a turn's overflow cannot reach those |

## Changes that came with the ends of the known losses

Each design's own page lists its changed tests, with the verdicts of an independent reading by a model. These changes came from those readings, and were read once more.

| Change | Verdict |
|---|---|
| The random runs' operator declares empty replicas destroyed, for a group that is moving | Right. `override` now needs that word, and every other override must still pass without it. |
| The excuse for an only node's wrong clock covers every schedule of faults in a run | Right, since that case is in the failure model. It excuses the rest of such a run's time. |
| A run that has waited 30 s for sound replicas pauses its injected errors until they are sound | Slightly looser. That wait only prepares the loss, and the errors resume before it. |
| An idle dead link among over 12 leaders is found by `status --links` | Narrower than the old expected failure, which asked plain `status`. That now says that it tried no link. |
| Three cases of `OverrideTest` name both lost nodes | As strict. |
| `SeparateLaneObjectsTest` replaces two expected failures of `LanesTest` | Judged by its description: it covers four cases, each beside an ordinary vat that passes. |

Names on this page are those that the tests had when they were changed.

## Changes that came with the last work on loops, six replicas and fair shares

A model that had not written them compared each with its earlier form.

| Test | Change | Verdict |
|---|---|---|
| `GateStorm` | A joint step that begins while the storm heals is no cue for faults. The joint step that a run asks for still is. | As strict. It had demanded health through cuts that it made itself. |
| `FairQueueTest` | A backlog must keep 0.8 of an equal share, where it was 0.2. The old case is one of eight. | Stricter |
| `SeparateFollowersTest`, `KernelsForCoresTest` | They follow new signatures. | As strict |
| `BenchIT` | It has one more fault. | As strict |
| The audit's check that a kernel serves during a fault | A call that failed within 20 s counted as an answer. It must now succeed. The two recorded runs of `six` had the weaker check. | Stricter |

## The cases that three classes lost after 0.5.0

Each was compared with today's tests by a model that had not removed it. "Restored" means that the behaviour still exists and had no test left.

| `RestoreRulesTest` | Now |
|---|---|
| Only the token that was made for this restore is taken | No configuration has a token, so there is none to refuse. `RevokedFirstTokenTest`, `OneNodeIT` and `BackupIT` demand that an old one does not come back. |

| `UnknownComponentsTest` | Now |
|---|---|
| A step's argument, a result and a resolution are whole (three cases) | [No turn runs on a record that it partly knows](../design/rollbacks.md). The same statements must park, and lose nothing. |
| A turn that would drop or misplace a component is parked | Eight of its thirteen statements had no counterpart. **Restored.** The one on a field is in `aFieldsRecordParksItsObject*`. |
| An argument does not take on the component of the row that it replaces | In `aCallThatWouldReturnOrReplaceSuchARowIsParked`. |
| Ordinary turns run | Those that touch such a row now park, on purpose. The swap of two rows is **restored** as one of them. |
| Two expected failures on rows of numbers | Both statements now park and lose nothing. |

| `EarlyRequestsTest` | Now |
|---|---|
| A target, a value, a lane and an item of a set are compared; a request outlasts its session's leader | Kept, with a client of 0.5.0. |
| A promise of the client's own is compared | `DecidedPromisesTest`. |
| A client that was connected before the raise to version 5 | Gone with version 4. |
| A program whose promise needs an answer can be run again | **Restored** in `OnceWaitsTest`. The answer's call now comes before the block's, since `once` waits. |
| A retry gets its result though a call on it holds up the answer that it needs | **Restored** in `OnceWaitsTest`. |
| A request is not sent earlier than the decision of its target | **Restored** in `OnceWaitsTest`, though nothing can hold that decision back now. |
| Repeats hold up an answer for a minute at most (two cases); a call that is sent after that minute | No answer is held. |
| A retry gets its result, and later calls follow, while the first still waits (two cases) | `onlyItsRetryWaitsForItAndLaterCallsFollowBoth`. |
| Calls run in order though they hold up an answer; on the retry's result; after the promise is released; behind a wait for room; on a promise that is decided behind the retry; a wait for room holds up no answer (six cases) | **Restored** in `OrderBehindEarlyRequestsTest`, with a first request from a client of 0.5.0. |
| A retry holds nothing back on the first one's handles; an answer that the first needs gets past its retry, also as its target (three cases) | Each used a promise that its own thread had yet to decide, which `once` now refuses: `anUndecidedPromiseOfItsThreadIsRefusedAtOnce`. |
| A keyed or a plain call is not confirmed before its argument's decision is saved (two cases) | `aConfirmedCallKeepsAnArgumentThatWasDecidedAfterIt`. |
| A crash after the answer loses no call | It was expected to fail, and passes in `AnswersFollowSendsTest`. |
| The crash broke the first one's target; very many promises; only its skipped call would decide its promise (three cases) | They were expected to fail, and are in `OnceWaitsTest`. The last ends in a timeout. |
| The crash broke a promise of the first | `anEarlyRequestThatCannotBeCompared*`. |

## An expected failure that passed by chance

`UnboundedStorageTest.aVatLeavesRoomOnThemIfItsWritersSessionIsElsewhere` began to pass, though its bug was still there. Both followers' disks
ended with no free byte, as before, and the writer's kernel answered nothing. Only the neighbour's one small call, whose session was on another kernel, got through.
The test left both sessions' kernels to the seed. With the writer's on kernel 1 or 2, it failed in 4 of 8 runs over four seeds.

It now puts both sessions on kernel 1. The calls, the room, the waits, the seed and the assertion are the same. It fails in ten seeds of ten, on
5aeaba948 too, and is still expected to. It no longer has a neighbour whose session is apart from the writer's.

## A check of fairness that began too soon

`SharingRunsTest` failed for seed 22: one vat's calls seemed to wait for another's batch. The check gave those calls two seconds to reach the service. But the run also stalls one turn in 200 for some seconds, after the faults too,
and here it stalled a kernel on their way for six. Once they had arrived, they took turns as promised. The first guess was that a move of the service held them, and waiting for the moves changed nothing.
The check now waits until the service has the calls. Its seeds, faults and assertion are the same, and it still fails without `CallerRounds.attribute`.

## A catch-up that had become slower

`BusyClusterTest` gives a busy cluster 18 s to work off a cut of 15 s, after which no kernel may have 100 steps waiting. Seed 6 now has 104, and 30 a second later. This is the product's fault, and is not fixed.

| Seeds 1 to 8 | The most steps waiting after 18 s |
|---|---|
| 2e2346e94 | 31, 31, 31, 32, 31, 32, 32, 32 |
| 9b2ba52e4 | 31, 31, 31, 43, 31, 104, 94 (113 a second later), 31 |
| The same, without 6784fc2c5 | 33, 31, 92, 31, 31, 31, 31, 31 |

The suspect is [the wait that backlogs pass back to timers](backlogs-did-not-reach-their-timers.md), which was not taken out by itself. Undoing 6784fc2c5 or fd2511dec lets the six seeds pass, but only by chance, so both stay.
Seed 6 is now a test of its own, with the same limits, and is expected to fail.

An independent reading, by a model, found both weaker. A call's way to the shared service is no longer bounded by two seconds, so a real delay there would pass. And once seed 6 has failed, its payments are not checked.

That slowdown has since been [fixed](a-backlog-held-timers-that-fed-nothing.md), and seed 6 passes with its limits unchanged.

## A compaction's test with another workload

`RocksCheckpointTest.aFewLargeWrites*` was expected to fail with three writes of 53 MB. It passes now with two of 80 MB, and the same limit. Three passed too, at 50 MB, but the third write can race a slow compaction.
An independent reading, by a model, found that this is not the same case, and that no test has three writes now. A new expected failure, `writesThatHaveOutrun*`, has the race's worst outcome.

## Five loosened tests, read against their old forms

The reader is a model that wrote none of the changes.

| Test | Verdict |
|---|---|
| `LeakAndLoopTest.case20*` | Looser only in the layout that cuts the power, and only by `OLD_SKIPS`: eight rows a cut. Every other row, the census and the heap are bounded as before. Those rows do grow with each cut. |
| `UnsavedChangesTest.aLaterPutWins` | Still weaker than 0.5.0, which refused such turns. In its three cases a later put replaces a changed copy, as it would in a map. It asserts the exact row. |
| `StalledLinkTest.statusNamesADeadLink*` | It demands the exact link, and none after the heal. `StatusCommand` does make the same call, but this test would not notice if it stopped. |
| `ProgramsAcrossMovesTest.anAutomaticMove*` | **Weaker.** The old form demanded an answer to `end` within 70 s of the cut. Now only its audit entry must exist by then, since the answer waits for a copy in the other region. It still shows that the move does not hold the end up. |
| `EarlyBatchesAndNewLeadersTest` | Judged by its history, and not run in its old form. Its stalls were doubled because shorter ones no longer bring an election. Its random stalls must restart the neighbour with the rule taken out, so they still reach the case. |

Not read again: the random runs' paused errors, their excuse for a lone node's time, and the cases of `EarlyRequestsTest`, which have their own table above.

## Tests that now run with the defaults

| Test | Change |
|---|---|
| `TakeBackRun`, `HeadStartTest`, `PeakRunAheadTest` | The balancer is on. All pass with the same seeds and limits. Most runs of `sim ahead` end before the cluster is calm, so there it can only relieve slow nodes. |
| `SpreadTest` | It has a map of six. Its one case that then misses its limit is in `CutFollowerTest`, unchanged, beside an expected failure with six. |
| `DiversionsTest` | The staggered restart also runs with six keepers, and is expected to fail: 35 dials against 30. |
| `RollingUpgradeIT` | Unchanged. With the balancer on, its calls would cross between releases only by chance. |

## Rules that had no test

Each new test was run with its rule taken out, and failed.

| Rule | Test |
|---|---|
| A leader answers the map's challenge through its driver | `ChallengedLeaderTest`. A first form passed without the rule, since its turns only changed a field, and it had no gap between syncs. |
| A large move gets one page in a seal | `MovingVatsTest.aLargeVatIsCopiedByOnePage*` |
| A folder that a node had at version 4 is not unknown | `FolderIdsTest` |

The bound on nested `update`s still has no test.

## A planted fault that one seed no longer showed

`ScarceRunsTest` removes the rule that a leader hands over only to a quicker disk, and demanded that seed 6 then stalls. A client's extra question about the time moved that run, and it no longer stalled. The product was not at fault.
Of the first 16 seeds in which every disk is that slow, nine fail without the rule. The test now searches the first eight for the same symptom, as other such tests do, and also demands that the seed passes with the rule.
With the rule, 15 of the 16 pass. Seed 149 does not: a client's request is still unsent after ten minutes. That was not traced, and is a known issue with a test that is expected to fail.

## More seeds for the lanes' runs

`LaneRunsTest` removes `Kin.takeFence`, and demands that one of its runs then shows a call that overtook another. After the client's new question about the time, none of the 60 did. Three still failed, with a call that ran in another's place.
Of 400 seeds, 43 fail without the rule, 28 of them by overtaking, and the first of those is 65. The test now has 90 seeds, and the product must pass all of them too. The symptoms that it demands are the same, but each planted fault has 30 more runs in which to show.

An independent reading, by a model, found both of these tests stricter on the product and looser on detection, since a planted fault now has more seeds in which to show. It asked that seed 149's test accept only its own symptom, which it now does.
It would also have all eight slow seeds run with the rule, and only `takeFence` get 90. Neither was done. Nobody has tried seed 149 from before the client's change.

## Three checks that became a little looser

An independent reading, by a model, gave each of these verdicts.

| Change | Why | What could now pass |
|---|---|---|
| 74dd318ea: stalls stop after half of a random run's wait for sound replicas | Among 18 nodes some node was always stalled, so the run never came to its loss. | A replica that never catches up under stalls alone. The limit and all later checks are the same. |
| 779d724e1: the runs replace a worker that has ended, in runs with a cut or `abandon` | They always meant to, but never noticed the end. | A worker that ends for a wrong reason in such a run |
| 978b5c0a2: a closed simulated socket has no backlog, and the new `FrozenClientsTest` allows 30 s, not 15 | Frozen clients leave in waves. It takes 23 s, and 60 s without the fix. | A real socket keeps its backlog for 3 s more, which would make about 36 s. |

Of the new tests of the web port, `paused-uploads.test.js` can pass with no pile of uploads, and `awaited.test.js` accepts any failure.
