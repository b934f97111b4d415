# Zones

The planner knew only regions. Among 600 simulated nodes, 6 kernels had two replicas in one zone at founding, 30 after six nodes had died and returned, and 185 after a zone had.
The next zone's outage stopped 47 of its region's 200 kernels.

Now a replica goes to a zone of its region that has the fewest of its group's others (`Zones`). The same history leaves 0 such kernels at each step, and all 600 serve through the outage.
The dark zone makes no version of the map. Its return still made 102, against 216 before, and their cause has not been traced.

The other options were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| Count only running nodes as places to go | A dark zone's replicas would be rebuilt in the other two, each of which could then stop kernels until all had moved back. |
| Never allow two replicas in a zone | A region with two zones could have no kernels, and no zone of three could be drained. |
| Leave founders' zones out of the fingerprint | Zones decide each group's first members, so nodes with different files would accept each other and disagree about those. A running cluster gets its zones by an amendment instead. |
