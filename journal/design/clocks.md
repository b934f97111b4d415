# Clocks

**Problem.** A kernel's time was the greater of its last value and its leader's wall clock. With one leader two days ahead for three
seconds, a key expired and an invoice was paid twice, a one-hour timer fired after 1.1 s, and `now()` stayed 48 hours ahead while
`status` said healthy. The old code had thought about a clock that goes back, and had trusted every step forward.

Every use of a wall clock was then listed. Only `KernelDriver` passed one into anything that decides. Tokens have no dates. The map's
liveness, backups' timeouts, the gateway and the client use steady clocks. Spans and a backup's manifest carry a date as a label. TLS checks
certificates' dates, so a clock that is wrong by years makes its node refuse connections, which costs time and no answer.

## Why it was missed

- The simulator had a clock fault, but of one minute at most. The shortest thing that expires is a session, after ten minutes.
- The oracle judged a timer by the vat's own time. A timer that fires because that time has jumped is punctual by that measure. No
  rule knew the true time.
- The test kit passed days by jumping the wall clocks. So following a jump was something that the tests relied on.

Now `Fault.WRONG_CLOCK` makes one node's clock wrong by 10 s to 14 years, and half the time kills a node at that moment. Each turn records
the true time, and the rule `TIME` compares the two. Keys, sessions and timers all go by that one value, so one rule covers them.
`WrongClockTest` puts the leader's wall clock back, in a copy of the code, and demands that the random runs notice. `World.skip` now
moves a third clock, `Loop.elapsedMillis`, so a test can skip a day while a region is cut off, and needs no majority for it.

## Options

These were weighed by argument. Only the last was built.

| Option | Why not |
|---|---|
| Elapsed time only, from the last committed value | An idle kernel commits nothing, and an outage has no elapsed time. Time would fall behind for good. |
| Limit how fast time may advance | A wrong clock still wins if it lasts, and after a real outage timers would be late for as long again. |
| Clocks in Raft's heartbeats | Nothing for a kernel with one replica. A new leader would need a round first. It ties the log to time. |
| The map's leader tells the time | Calls must go on while it is down, also after a restart. |
| Serve from the stored time until clocks agree | The jump to the true time then expires whatever was set meanwhile. An idle kernel's stored time can be days old. |
| **Each node compares clocks with the nodes that it shares a group with** | Chosen. |

A node that can win an election reaches a majority of that group, so it can also learn the time. The peers are two to about six with one
kernel a node, whatever the cluster's size, and each costs one question in ten seconds. A kernel's step reads a volatile offset in place
of the wall clock.

## What needed care

- **Readings are counted only within one round.** If the latest reading of each peer were kept, two clocks that were wrong one after the
  other would make a majority. An operator who repeats a mistake on each machine in turn does just that.
- **A reading is a range**, from the question to the answer. The node uses its own clock if that lies in the majority's range, since it is
  exact, and otherwise the range's start, so that nothing is early. A time that is inside the range is left alone.
- **One node dead, and the other restarted with a wrong clock.** Two clocks disagree, and neither can be preferred. But the peer that kept
  running has a time that a majority once backed, so answers carry that too.
- **The same after a blackout** has no such witness. Taking the earlier clock is right if the wrong one is ahead. If it is behind, `now()` is
  silently stale, and keys that are set then expire early. So kernels wait, and `status` says why. It takes three faults at
  once, and setting a clock ends it. With one replica a node at first took the earlier clock. One random run in 20,000 then had a
  node with a right clock start by its peer's wrong one. It now waits too.
- **A single node** cannot tell a jump from a laptop that has slept. It believes one that has lasted 30 s.

## A kernel that is already ahead

Setting its time back would break the promise that `now()` never goes back, and would delay every pending alarm by the whole error,
also the millisecond ones that pace links. Running at full speed would leave it wrong for ever. So it keeps the old rule of half speed:
48 hours are gone after four days, during which timers take twice as long. What is new is that it is reported. It is a note in `status`
and not a problem, because an operator can do nothing about it, and a rolling restart that waits for exit code 0 would stall for days.

## Single replicas: the first verdict

A machine whose steady clock stops too, such as a suspended VM, is behind until its next round, which is ten seconds at most. That matters only if it is not replaced as leader.
And a single replica that starts alone goes by its own clock. Both can fire timers early, and `ClocksTest` showed each. These cures were weighed by argument, and at first none was built:

| Cure | Why not |
|---|---|
| Compare clocks at each new connection | An idle connection outlasts a suspension, so there may be none. With its peers down, a single replica would stop for three seconds at each. |
| Put off the timers that were set just before a step | Those for an instant would be late by the whole step, and would fall behind timers with later times. |
| A lone starter holds the timers that its outage has passed | Two hours off with a right clock, and a minute off with a clock two hours fast, look the same to it. Timers would wait for a peer that may never return. |
| The same, only after a long outage | A smaller error still fires them. An idle kernel's stored time is old, so it does not know how long it was down. |

A time in every packet would cure the suspension for calls from other kernels, but not for those from clients, whose clocks are not trusted.

No rule can cure either without breaking another promise. In each there are two histories in which the node sees exactly the same:

| What the node sees | One history | The other |
|---|---|---|
| It starts, its clock says two days later, and no peer answers | It was off for two days, so its overdue timers must fire, though its peers may never return | It was off for a minute, so they must not |
| A call arrives, and both its clocks are where it expects them | Nothing has happened, so it must serve, though its peers may be down | It was suspended for two days, so it must ask them first |

A cluster of one node has no other clock at all, so there no waiting could tell them apart either. Putting off timers afterwards does not mend the second: the turn has already seen a stale `now()`, and may have
saved or sent a deadline that it made from that. So a cure makes a single replica need another node for every batch, which is what three replicas already do. Two nodes whose clocks disagree after an outage are in the same position, since
each history has the other's clock wrong. There they wait, as a third node or an operator can end that.

## Single replicas: one clock is not enough

That verdict put running alone above a right answer. Waiting is better, and most of the harm can be ended for far less than a peer in every batch.

- **No kernel starts by one clock**, unless the cluster has one node. Four kinds of basis for the time became one flag. So that this seldom means waiting, a node asks its own region first, and one that does not know the time asks twice as many nodes
  in each round, up to 64. Before, the last node of a region asked only the next region.
- **A link's packet carries its sender's wall clock**, where kernels have one replica. A clock that has jumped ahead makes turns wait for a comparison. Its offset is remembered, so a wrong clock does that only once.
  This costs six bytes a packet there, and one elsewhere. Comparing at a peer's reconnection was the first plan, but idle connections outlast a sleep.
- **A new connection of a client or to the web port waits for one peer's answer.** A trial stopped the whole kernel for that. By reading, callers that keep connecting would then starve it, for three seconds each while its peers are down. So only the newcomer waits,
  and nobody does once the peers are known to be silent.

`Fault.WRONG_CLOCK` used to reset a single replica's wrong clock at each restart. It no longer does. Seven cases of `ClocksTest` failed before these changes.
The later start of a client moved `SurgeTest`'s one seed past its [chancy bound](../bugs/window-opens-ahead-of-its-credits.md) of 1,500 queued calls, to 1,609. Of 24 seeds, 6 exceeded that bound before, the worst with 1,823, and 4 after, the worst with 2,511.

**What that left.** A connection can outlast the sleep, as that of a client on the same machine does, or an idle WebSocket. Its calls see the stale time until the next round. Only asking a peer for each call would show that, which adds a round trip between regions
where a region has one node. And a machine that wakes with no peer in reach sees just what one that is cut off sees, and that one must go on.

## Clocks that jump in turn

A test on real processes stepped three clocks by two days, one after another, and a timer of a day fired within seconds. The simulator shows how. The first node compares clocks at once, is outvoted, and goes on by the old time. The others then jump and follow,
but it learns that only at its next round, and a timer that it set meanwhile is overdue then. Keys last, since a step does not count toward their lives.

That was within the stated rules, but wrong, since every clock is right by then.

## Only turns that use time ask

Both cases need a peer's answer to a question that was asked after the call arrived. The earlier verdicts took that to mean a round trip for every call, but few turns use time.

| Option | Verdict |
|---|---|
| Hold a batch that used time until a peer answers | Every vat in the batch pays, and with no peer one timer stops the kernel. |
| Hold input until a peer answers | Nobody knows beforehand which calls will use time. |
| Abort the turn at `now()`, and run it again after the answer | Each such turn would run twice, with a trusted program's outside effects. |
| Do not count a step toward a timer, as for keys | `now()` is still stale, and after a real sleep every timer is late. |
| **Hold the turn's effects, as for a turn with large values** | Chosen. It runs again only if its time is over a second old at the answer, which covers both a correction and a long wait. |

This replaced the wall clock in packets, the wait of new connections, and the stop of a whole kernel for a new leader or a clock that has jumped. Hosts never wait: they time only how long things last, and steps do not count toward that.

- **One answer covers the vat's queue**, or a vat would take one such turn in a round trip. It covers the mail that was there at the question, and the steps that follow from it, for four seconds.
- **Questions are numbered.** A sleep takes no time by the sleeper's clocks, so a question and a later call can have the same millisecond.
- **They are not rounds.** If each began one, the nearest peer would always end it, and no majority would ever be counted. A wait of 200 ms begins one.
- **A peer whose own clock has just jumped vouches for nothing**, since it may have slept too.
- **A node that starts takes no earlier time from a single peer.** It used to, and would then have confirmed a sleeper's stale time back to it.

A wrong guess: that three replicas were safe because a suspended leader is replaced. With one follower down nobody can be elected, and the sleeper wakes as leader.

So the first version also asked while a follower was silent, a leader was new, or its own clock was ahead, and healthy replicas paid nothing. It is in the history as "Have a peer confirm the time for turns that use it".
But a follower can be lost in the very second of the suspension, before its silence shows, and 2 of 150 random runs still found a stale time. The other follower could refuse the stale batch, but that is in the leader's log by then,
and commits when it is elected again. **Now every such turn asks**, which also needs less code.

**Cost.** A held turn is stored in its object's stall meanwhile. In a simulated peak, where each vat's load is driven by a timer, row writes for a call rose from 6.7 to 12.4. A node asks its nearest peer first, so a question is two packets.
Where a region has one node, such a vat waits for another region, and stops while its region is cut off.

## The rules in full

A machine that was suspended may see no sign of it. So a turn that **uses time**, by calling `now()` or setting a timer or timeout for a duration, takes effect only once another node has confirmed that time.
A call from another node brings that node's time, which is enough. After any other input, such as a client's, and every three seconds, the node must ask. While turns use the time, it [asks ahead](../bugs/time-lapsed-under-steady-use.md).
The vat then waits for one round trip to the nearest node, which also covers the calls that were queued for it. If the time was wrong, or the answer takes over a second, the turn runs again.
In a region of four or more nodes it needs two answers. With too few nodes in reach the vat goes on waiting, and `status` says so. Other vats pay nothing.
In such a region, a kernel whose turns use time 300 times a second [asks before it takes a client's call](confirming-input.md), for at most 250 ms. So that call waits for the round trip, and those vats do not.

| If | Then |
|---|---|
| One clock is wrong | The time does not change. `status`, the node's log and its [metrics](../../docs/operate/monitoring.md) name it. |
| Most clocks jump, or stand still, together | That is the cluster's time. Kernels follow a jump forward within ten seconds, and timers that it passes fire then. |
| Several machines are **suspended together**, with their clocks | Two are safe in a region of four or more. Three, or two in smaller regions, can be most of the clocks that they ask. `now()` is then stale, and a timer that is set meanwhile fires early. Stop nodes before you suspend their common host. |
| After an outage three or more clocks answer, and none agree | Kernels start by the middle one. |
| A node starts, and reaches no other, or only one whose clock disagrees | Its kernels wait until a clock is set or a third node starts, and `status` says so. If the other has kept running and is ahead, its time is taken. |
| The cluster has **one node** | Its machine's clock is its time. It believes a jump once that has lasted 30 seconds, or as long as it is. Until a jump ahead is believed or undone, turns that use time wait. |
| A kernel's time is ahead of the clocks | It runs at half speed until they catch up, so its timers and expiries take twice as long. `status` notes it. |

A step of the time does not count toward the life of a key or a session. With one replica, neither does the time from a kernel's last commit to its next start. So they can last too long, but never too short.
