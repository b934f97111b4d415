# The oracle and its programs

## The problem

A checker that knows the protocol shares its mistakes. This one must know only what programs did and saw, must work on
logs from separate machines with no common clock, and must not count a turn that ran and was then lost in a crash.

## The rules

| Rule | Demand |
|---|---|
| `ORDER`, `RESOLUTION_FIRST`, `RETIREMENT` | The [rules of order](../../docs/concepts/guarantees.md#order) hold. |
| `EXACTLY_ONCE` | Each message reaches its object once. |
| `RIGHT_RESULT` | Objects, arguments, values and failures are right. `NOT_RUN` is said exactly when a call did not run. |
| `WAKING` | Each wait ends once, when it is due, unless it was cancelled. |
| `TIME` | A turn's time is within 4 s of the true time, or 64 s where most clocks may jump. |
| `MONEY` | The total never changes. |
| `CAUSALITY` | Nothing is seen before its cause. |
| `PUNCTUALITY` | With no faults, each call arrives as soon as its path and its order allow. |

## A past is one number

The direct way to check E-order gives each reference that a vat holds a set of messages that its next send must follow,
and copies the set at every fork. That is quadratic, which a chaos run of millions of calls cannot afford. But the
check runs after the fact, and all the messages of one past lead to one object. So the set can be replaced by its member
that was delivered last, and a union by a maximum. A message that was never delivered ranks above all others, which also
catches a gap before a vat ends. Ranks are only compared within one object's log, and the vats' logs are first sorted
causally, so no clock is needed.

## Only committed turns

| Option | Verdict |
|---|---|
| Take the last run of each message | Hides duplicates, and a deposed leader can run a turn after its successor has |
| Each turn sends its events to a journal vat | Adds a call to every turn, and relies on the order that is being checked |
| Each object keeps its events in its own rows | Right for real processes, but objects are collected in mid-run |
| Each turn writes its number to a spare key space of the kernel's rows | Chosen. It commits or vanishes with the turn, and adds no frame |

The same wrapper around the rows saves a running digest, which every new leader checks. That compares recovered state
with live state at each failover, through the real log, checkpoints and snapshots.

A turn that throws can record nothing, so its sender notes that it will throw. Its place in the order is not checked.

## Programs that end, and do not deadlock themselves

Empty tables at the end are only a fair demand if the programs leave no garbage that the system never promised to
collect. Three rules give that. An object that keeps references has a timer that clears them, and one without a timer
holds only older objects. A resolver with one holder travels only to objects, because in a call on a promise it can end
up in its own promise's queue. A promise of room is only waited for, because calls behind it keep its connection full.

Our first programs used resolvers more slowly than they made them. A long run had 6,121 open promises after 6,333 turns,
which we first took for a leak. It also meant that few promises resolved while the programs were busy. A program now uses
a resolver with a chance that grows with the number it holds. Mutation testing then showed that handlers too seldom got
the same promise twice and kept neither copy, which gave the programs their errands. The first seed that notices a
missing splice went from 25 to 0.

## Time

Each call gets a due time from its path: to the home of its target, onward when each promise resolves, and straight to
the object if the sender had been told. A later arrival needs one of two excuses, and what decides them is the hard part.

| Version | Late behind another call | The slower case | Ablated seeds caught |
|---|---|---|---|
| First | Any call to the object in the same millisecond | Anyone who held a promise that had been called | Its own unit test showed that it excused a plain extra hop |
| Second | The same | Every call to the object, once any holder had a second copy, or was on the object's machine, after anyone's call | 60 of 300 |
| Now | A call that it had to follow | Only calls that follow the holder, if its copy follows another vat's call and has a rival | 208 of 300 |

We had expected the kernel to fail the second version somewhere, and it did once in over 20,000 timed seeds. That said little about the
kernel: it fails the present version in 78 of 300.

The present check keeps a graph of **grips**. Each is one vat's hold on one reference at one moment, and follows the vat's earlier
grip and those of its givers and resolvers. A call's predecessors are the calls in the past of its grip. A copy follows someone else's
call if one is in the past of its giver's grip on that promise. A *rival* is an earlier copy, or a settled one or a call through the
promise that comes ahead of the holder's own answer. The excuse ends when the old path would have brought the call, or when one
message has gone along it since the holder was told, whichever is first.

It errs toward excusing in three ways, each because a history does not show the thing.

- A vat is taken to hear a value as soon as there is one, and to forget nothing. Kernels are told values that programs never open.
- A vat's grip on an object includes its calls on every promise that leads there, told or not.
- What a vat is given in one millisecond, it had from the start of that millisecond. We first kept exact order, and 144 of 20,000
  seeds failed: a client's kernel had taken in a reference before the client's answer to an earlier call reached it.

Another wrong guess was that a vat hears through `via` when the call is delivered. It hears just before, and its continuation
runs first. The tests demand that each excuse covers under 5% of calls.

## What lost kernels excuse

At first, a run that lost kernels excused any missing call, any broken promise and any missing money. So it checked order, and little else. `LossReach` now follows references from the vats that
were ever on a lost kernel. Only what they made, resolved or passed on is affected, only for the vats that it reached, and only from when it was sent to them. A promise may break only after the
operator first asked, and the only money that may be missing is that of affected payments whose payer never learned the result.

| | Before | Now |
|---|---|---|
| Calls between survivors that may be missing, in 2,200 runs. One in a hundred is. | All | 33% |
| Runs that fail when kernels wrongly strand half of the calls that follow one in flight, of 200 | 1, by a crash | 82 |

Two guesses were too narrow. A promise is also affected for a vat when it merely travelled there inside a call or a value that passed a lost kernel, since that kernel may be the one that subscribes for it.
And a promise that was never resolved is affected for everybody, since a history does not show where its resolver went. A client's steps have no exact time in its kernel, so for clients only the references are narrowed.

Renewal was both too wide and too narrow. Any renewal forgave all of a vat's references, and all resolvers' lost calls to that object for every vat. But it did not follow a reference inside a settled promise,
which the manual calls the holder's own data. A past now carries the objects that its givers had renewed, and a vat remembers which lost calls it gave up by renewing. Nothing else is forgiven.

A vat that was ever on a lost kernel is affected for good, so that alone would miss a survivor that answers `Abandoned`. A history therefore also says when all losses stood repaired. A call
that a survivor then sends to a surviving object may be stranded, but not refused as if its object were lost.

`sim --abandon` keeps programs and moves going through one or two losses, freezes routes both ways before each, adds a node after the repairs, and makes and ends vats under a few names.
It found four bugs in its first 8,000 runs, and two faults of the harness. [A fifth](../bugs/abandon-during-a-merge.md) is open.

## Two levels

The programs are written once, against a narrow interface. On bare kernels they were ready when the kernel was, and
found its two cycle bugs within minutes. The bare kernels could not find the bug between the client library and the
kernel, because their scripted client does not take the library's shortcuts. The whole cluster showed it in its first 200
seeds.

## Figures

Seeds 1 to 100,000 passed on whole clusters at commit 9dea607: 17,817,039 deliveries and 1,452,248 faults, at about 34 ms
of processor time a seed. Seeds 0 to 29,999 passed on bare kernels, at about 13 ms. The oracle's, the kernel's and the random
runs' tests together take 94 s on two cores.

## What went wrong in the checks themselves

- A kernel that loops inside one step never returns to the simulated clock, so no simulated limit notices. The survey
  tool now has a watchdog on the real clock, and the tests have a timeout.
- The commit-before-send ablation first failed every seed for the wrong reason: its programs were loaded from the
  wrong class loader. Each ablation therefore names the rule that must break. With that put right, 12 of 100 seeds
  notice it.
- The simulated client has no garbage collector, so a resolver that its program dropped was never released, and its
  promise never broke. The run now releases those when the world is quiet.

A second set of 100,800 seeds, from 200,001, then failed three times: twice for [an ordering bug](../bugs/bugs-found-by-simulation.md), and once in
[the time check](../bugs/changed-tests.md). So the first 100,000 had passed with that bug in place. After the fixes, 141,400 seeds that include that
set passed at `a4b59b2`, and 101,000 seeds below 105,001 at `1f43c82`.

## What a seed decides

| | |
|---|---|
| Cluster | Nodes, regions, one or three replicas, their placement, kernels a node, tiny or usual caches, log segments and checkpoints |
| Faults | A subset of: jitter, loss, duplication and reordering; resets; partitions, one-way too; frozen routes; pauses; clock jumps; one clock that is wrong by up to years, through elections and restarts; crashes; power loss at a chosen write, with torn writes; blackouts; full and nearly full disks; failed syncs and unlinks; a bad last write; destroyed, old, corrupt and unreadable disks; destroyed regions. Some are aimed at the moment of a vote, an election, a change of members, a handover or a snapshot. Also ended vats, and clients that die and are taken over |
| Operations | In one run in three, a subset of: adding a node; draining one; clean stops; rebuilding the replicas of a node that is away for a second; a move under partitions; restarts beside a dead node; revoking a client's token; a backup; a survey; a change of placement; beginning at the oldest cluster version, and raising it among the faults; moving every vat again and again, which `--moves` adds to every run. One run in thirteen instead loses a region or two, or two nodes of spread kernels, and abandons their kernels |
| Turns | In about one run in four they take time, some of them up to 20 ms and a few up to 8 s. As many runs have a finite processor. Steps then end early, and brief work goes first |
| Bugs | In about one run in four, one turn in twenty is parked. An operator retries those, and fails the timers that always throw |
| Limits | One run in four has a soft limit of a few messages. Some of those also have a hard cap that low |
| Programs | A subset of: errands that call a promise once and keep nothing, chains on unstored results, one-way calls, tail calls, new objects, new promises, resolvers that are passed, dropped or raced, references inside data, rows, waits, joins, timers and cancels, turns that throw, stack overflows and other errors inside operations and the kernel's reads, payments, and waiting for room or for a cut |

Programs hold at most five references each, and all favour the same promise, so the same one is received many times,
settled and unsettled, let go and received again. Clients run the same programs through the real client library.

Beside the oracle, every new leader must have all earlier commits, and rows that match the last leader's digest. At the end the clients close while a leader of theirs is away, and must leave no session but a named one. Then the promise tables must be empty, and a recount of every reference from the stored rows must match the kernels' counts.

After operations, the cluster must become healthy, and a revoked token must be gone from every node. If a backup succeeds among the
faults, a second cluster is restored from it. The programs go on there too, and the turns before the cut and after it must make one
history that passes every rule. Deployed programs cannot be random ones, so upgrades have seeds of their own, in `UpgradeStormTest`.

In a run with a low hard cap, the oracle cannot tell a refused one-way call from a lost one. Other runs can.

One long run had 100,000 seeds, 17.7 million deliveries, 1.53 million faults and no violation. `./vatline sim --runs 100000 --threads 18`
took three and a half minutes, and 57 minutes of processor time, on a 32-core virtual machine.

## The kernel's own rig

The same programs also run on bare kernels, with rows in memory, in `kernel/src/test`. That is several times faster,
and can do what a whole cluster cannot: pause every timer to recount references in mid-run, work in steps of one turn,
run with no cache at all, and demand that no row is left at the end.

```console
$ mvn -q -Dquick test-compile -pl kernel -am
$ java -cp base/target/classes:wire/target/classes:kernel/target/classes:kernel/target/test-classes:oracle/target/classes dev.vatline.kernel.rig.Survey 0 20000
```

`Survey FIRST COUNT` prints a shrunk example of each way in which the seeds fail. Add `fine` for the time check, `moves` to move vats, and
`story` for the whole history.

## Showing that the checks can fail

The tests run 2,500 seeds on bare kernels and 300 on whole clusters. Other tests load a copy of the project in which one
method is rewritten, and demand that those seeds notice.

| Taken out | Must break |
|---|---|
| The fence | `ORDER` |
| The splice | `ORDER` |
| `via` | `RESOLUTION_FIRST` |
| Lingering | `ORDER` |
| Duplicate detection | `EXACTLY_ONCE` |
| Commit before send | `EXACTLY_ONCE` |
| The splice's count of calls, so that it always waits for the close | `PUNCTUALITY` |
| The name of the caller that a copy follows | `PUNCTUALITY` |
