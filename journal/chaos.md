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
