# Chaos on real processes

The simulator cannot find what lives in RocksDB, Netty, real files or a JVM that starts slowly. The chaos run has to see inside real nodes
without trusting them.

## How objects record what they saw

| Option | |
|---|---|
| Objects report to a client | The reports use the ordering and delivery that are under test, and double the traffic. |
| Nodes write a trace file | It holds turns that ran and were lost before their commit, and a destroyed disk takes its part away. |
| Each object appends to a table in its own state | A turn is recorded exactly if it committed, and the record is replicated. Chosen. |

The danger in the third is a commit that is lost whole, record and all. Clients cover that: they record outside the cluster, and every
deposit answers with the new balance, so a turn that ran again differently, or not at all, contradicts what a client was told.

To see that it can fail, I rolled a node with one replica back by two seconds under this traffic. The oracle reported 1,731 violations in 7,678
calls. Unit tests swap, drop and repeat a sighting.

## A full disk without privileges

A small file system needs root. Setting the running process's file size limit to zero needs nothing, works at any moment, and is undone as
quickly. The error number differs from a real full disk's.

## What it found

No wrong answer, in any run with three replicas. It found a cost. A leader whose disk failed delayed chains by 1.6 to 3.0 s, against 1.0 s
for one that was frozen and 0.4 s for one that was killed, although it was the only one of the three that knew that something was wrong. It stepped
down in silence, with its connections open, so the others waited for timeouts. It now tells its followers, and lets its clients go, and the worst of 33 such faults cost 0.5 s.

In the first runs a fault lasted four seconds at most, and the worst chain often equalled the fault's length, which looked like no failover at
all. `--hold 12` showed that it was only slow.

## The traffic

Up to nine clients start jobs on a schedule that does not wait for results:

| Share | Job |
|---|---|
| 45% | A chain through ten banks, which ends in a deposit |
| 20% | Open an account, deposit in it, and have a third vat pay into it, all before it exists |
| 20% | Deposit through a promise before, while and after it resolves |
| 10% | Deposit in an account that will be opened up to five seconds later |
| 5% | A call that changes state and throws, with a deposit behind it |

## What each fault cost

`./vatline chaos --seconds 1800 --seed 31` made 943,611 calls through 260 faults, with no violation. It ran on a shared 32-core virtual machine
whose load was mostly between 45 and 90, which makes the worst figures worse.

"Chain" is the worst chain that a fault touched, over its floor. "Whole again" runs from the end of the fault, which for a dead node is the start of
its process, until every replica has caught up and leadership is even. It includes a deliberate wait of two seconds before leadership returns.
Calls flow long before that. Each pair is the median fault and the worst, in milliseconds.

| Fault | Times | Chain | Worst | Whole again | Worst |
|---|---:|---:|---:|---:|---:|
| Kill a node | 11 | 354 | 714 | 4,058 | 5,055 |
| Stop a node cleanly | 11 | 382 | 579 | 4,152 | 5,387 |
| Destroy a node and its disk | 33 | 376 | 1,961 | 4,706 | 8,361 |
| Pause a node | 33 | 1,062 | 1,428 | 2,293 | 2,629 |
| Cut a node off | 8 | 1,158 | 1,497 | 2,286 | 2,514 |
| Cut what a node sends | 8 | 1,113 | 1,539 | 2,378 | 2,628 |
| Cut what a node hears | 8 | 1,143 | 1,283 | 2,238 | 2,649 |
| Lose 1% between regions | 16 | 127 | 503 | 131 | 222 |
| Lose 10% between regions | 16 | 777 | 1,795 | 340 | 1,463 |
| Restore an old disk | 33 | 344 | 925 | 4,138 | 5,783 |
| Damage a log | 11 | 318 | 1,265 | 3,980 | 5,226 |
| Damage a checkpoint | 11 | 305 | 599 | 3,904 | 5,773 |
| Damage any file | 10 | 476 | 723 | 4,903 | 6,087 |
| Fill a disk | 33 | 186 | 519 | 2,659 | 3,106 |
| Cut a region off | 8 | 2,491 | 4,189 | 297 | 490 |
| Kill every node | 10 | 8,376 | 10,849 | 7,027 | 8,938 |

In the last two, the calls that need those nodes wait for as long as the fault lasts, which was up to four seconds.

On 30 separate two-core virtual machines in three regions 40 ms apart, with `--seconds 300 --rate 150 --seed 41`, there were 391,263
calls and no violation:

| Fault | Worst chain over its floor |
|---|---|
| One node loses power, and its unsynced writes | 820 and 1,007 ms |
| A machine and its disk are destroyed; its replicas are rebuilt elsewhere | 956 ms |
| One node is paused for 6 s | 1,097 ms |
| A region loses power for 3 s | 6,244 ms |
| Every node loses power for 1 s, or for 3 s | 5,833 ms, and 7,835 ms |
| A region is cut off for 30 s | 31,693 ms |

A 30-minute run on the same machines (`--rate 60 --seed 77`) made 941,646 calls with no violation. It had about 60 faults: power cuts of
one node, of a region and of every node, wiped disks, pauses, partitions, packet loss and a destroyed machine.

At three times the peak load, nine machines went through 20 power cuts, six of them of every node, while their logs reused old segments. All of about 3.3 million calls were right.

At peak load, destroying a machine cost the worst chain 1,261 ms on 102 nodes. It cost 1,311 ms on 30
nodes when the kernel that it led held 2 GiB.

## A frozen region is not a destroyed one

"Destroy a region and restart" froze the region, and restarted another node 6 s later. The cluster then waited for an operator. This machine's TCP still answered for the frozen
processes, so they kept their votes for 15 s, as the manual says of frozen nodes. A destroyed machine answers nothing, so the region is now cut off as well, and killed after 3 s.
The restart still comes at 6 s. Seed 5 fails without that, and passes with it.
