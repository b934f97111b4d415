# Two processes under one node's name both voted, and commits were lost

**How it showed.** A node was started on a second machine while the first still ran. Peers accepted both, so each made a majority with another replica. Logs said that
"the group went on without entries that this replica had as committed".

**Cause.** A peer was known by its name alone. The newcomer passed the gate like any restart, and the first process never went back to it.

**Fix.** Each process draws a number, and gives it in its hello, in its first answer and in diverted packets. A hello also names the process that it is meant for. A node talks to one process
of a name (`Incarnations`). If a second comes while the first is connected, the first is challenged: if it answers, the second is refused, and after 0.9 s of silence the first is. The loser is never heard again,
and exits with 1 when it is told. Nodes tell each other whom they have displaced as they connect, so one that restarts knows again before it passes the gate.

Letting the newest always win is simpler. But then a clone stops a healthy node, and so does a hello from a dead process that is read late. The number therefore begins with the process's start time, and one that
seems older must come twice, 0.9 s apart. Without that, a healthy node exited in 9 of 1,500 random runs.

**Cost.** The first dial to a node that has restarted is repeated. After a power cut, a node is let in once its old connections are reset, or after 0.9 s. Funnels are not checked, since they carry
only kernels' packets.

**Tests.** `TwinsTest`. One in nine of the random runs with three replicas also starts twins, on empty or copied disks, among its other faults. With the rule taken out and twins in every such run, 6 of 400 runs fail.

Found by: an independent review of cedfcb98, by models.
