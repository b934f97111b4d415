# Timing a fault

**The problem.** Among hundreds of machines one is always slow, silent or restarting, and no command said what that costs a chain.
`chaos` overlaps its faults under a light load. `bench recover` times the return to usual after a long outage, with the balancer off.
`bench fault` has one fault, the peak load and default settings. Nothing here was chosen by speed, so the options have reasons and few numbers.

**Showing that the fault happened.** The aim of the work that it measures is that chains do not notice. A broken injection would then look like success.

| Proof | Verdict |
|---|---|
| Chains were slow, or a lead moved | Fails just when the product gets good. |
| The rule is in the conditions file | Shows only that it was asked for. |
| Ask the victim or the operating system | Chosen: its count of syncs, its process's state, its own question across the cut. |

With the injections taken out, runs of `kill`, `pause`, `slow-disk`, `slow-node`, `uplink` and `restart-all` each failed, and named what had not happened.

**A disk that turns slow.** `--sync-delay` is fixed when a JVM starts, and is the same for all nodes. Restarting the victim with it would have mixed cold code
into the figure, and a throttled device needs privileges. So a node's disk reads the conditions file, as its network does. A node without that file reads nothing.

**Which chains count.** Those that started up to two seconds before the fault may be under way when it strikes. Their times are read only after the load has
drained, since a chain that is still waiting could yet fail. A node's return has its own key, because it has another cause than its death: cold code.

**`pair` times `near` chains.** Every hop of a `far` chain crosses regions, so it would have ridden out a cut that holds real calls until it heals.

**Seeing the lead move.** A status waits two seconds for a silent node, so asking in turn cannot time a failover of one second. The questions overlap, five a second,
and stop once the lead has moved. They go to a third node of the victim's region, since from elsewhere a node with no uplink seems to have no kernel. Their cost is part of every figure.
The first version said 0.2 s for a paused leader whose chains were 1.4 s late: an operator's question is repeated until no leader is missing, so an early one brought back a late answer. These are asked once.

**`mixed` has links of its own.** A station's links within its region lead to the next node, which is not a random one. Changing them would have changed the
peak load, so under `mixed` each station has twelve more, which only timed chains follow.
