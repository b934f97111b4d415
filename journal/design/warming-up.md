# Warming up, and stopping

**The problem.** A node's return cost more than its death. It led again two seconds after rejoining. As a follower it had run neither the kernel nor any program, so callers waited while it checked
and loaded their jar, and then while it interpreted the kernel. Waiting 20 s first had not helped, nor had an ahead-of-time cache trained under load.

The worst chain, in milliseconds over its floor, with nine nodes on a quiet machine and the builds taking turns. The later builds also have other work on speed.
Loading and rehearsing were not timed apart.

| `bench fault`, `--warm-up 25` | Before (4d0a18dd) | After |
|---|---|---|
| `restart-all`, ten cores | 2,190, 2,516, 3,465 | 418, 322, 206 |
| Its chains that were over 250 ms late | 380, 252, 281, of about 700 | 19, 8, 0, of about 1,100 |
| The return after `kill`, eight cores | 2,108, 1,285, 1,347 | 503, 215, 199 |

The price is that a rehearsal takes 2.3 to 4 s, so each node's turn in a rolling restart is about two seconds longer.
A new cluster of three pays nothing that showed: on a busy machine, a node had used 3.5 to 4.5 s of processor time before and 3.5 to 4.2 after, and held 141 to 152 MiB and 146 to 152.

## What to run

| Option | Verdict |
|---|---|
| A whole cluster inside the process, as the launcher's rehearsal does | An earlier trial gave 494 to 736 ms, for 9 s more at each start. It opens sockets and files, and one of six JVMs crashed. |
| Run a copy of the real kernel, and throw its output away | It would compile the programs too. But it reads real data, and a trusted program has effects. |
| **Three kernels in memory with a made-up program, and load the real programs** | Chosen. Most of a call's time is in the kernel and the runtime. |

So a deployed program is checked, linked and given its generated classes, but its own methods are still interpreted at first. So are the driver and a client's session.

## When to run it

| Option | Verdict |
|---|---|
| At every start | It would cost `cluster up`, each test and each idle node seconds and memory, for nobody's gain. |
| Whenever a follower sees load | After a full restart all followers would turn unready at the first traffic, and a load balancer would drop them. |
| **Once, when a replica has caught up, by how many entries it had missed** | Chosen. A new or idle cluster has missed none. It also covers a replica that a move brings. |

A busy kernel's followers also load programs that are deployed later, since a failover gives no warning. That is not reported.

Coldness travels with a follower's acknowledgments, and only a leader's choice of a successor reads it. It is relative: a leader that must stop takes a cold successor if there is no other.
The simulator models the loading and the rule, and skips the rehearsal.

## Stopping

A node closed its web port first, so a POST lost its answer though the call ran. It now hands over first, and gives waiting requests and WebSocket calls five seconds, which is half of what supervisors commonly allow.
It also waits to hear from each successor, so that it can send its clients straight there.

`cluster restart` stopped the next node as soon as the last had opened its port, which left two of three replicas at the gate. It now waits for that node's own replicas.
Waiting for the whole cluster's health would never end while another node is down on purpose.
