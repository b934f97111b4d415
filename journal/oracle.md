# The oracle and its programs

## The problem

A checker that knows the protocol shares its mistakes. This one must know only what programs did and saw, must work on
logs from separate machines with no common clock, and must not count a turn that ran and was then lost in a crash.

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

A second set of 100,800 seeds, from 200,001, then failed three times: twice for [an ordering bug](bugs-found-by-simulation.md), and once in
[the time check](changed-tests.md). So the first 100,000 had passed with that bug in place. After the fixes, 141,400 seeds that include that
set passed at `a4b59b2`, and 101,000 seeds below 105,001 at `1f43c82`.
