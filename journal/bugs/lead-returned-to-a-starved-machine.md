# With six replicas, the lead went back to a starved machine, and then stayed abroad

Found by: an independent test on real processes, in two runs of two.

**How it showed.** A leader lost 53% of its core to a rival, fell behind, and handed its kernel to its neighbour, where calls took 100 ms. Over 15 s later the neighbour stalled eight times for 25 ms.
Within a second the starved machine led again. It fell behind and handed over to another region, since the neighbour was not steady for 10 s. Calls took 1.6 and 2.0 s. The lead was still abroad 20 s later, though the neighbour was well.

**Causes.**

- A slow voter was unfit only beside a steady leader, and 110 ms of stalls make a leader merely usual. A leader in another region was excused for that, but a neighbour only for 15 s.
- A voter was next in line only if all before it were away. The slow machine was present, so its neighbour was never preferred.

**Fix.** A slow voter is unfit beside any leader that is not slow. The leader of a spread group that took over while steady keeps the lead through its own stalls, until it is slow and behind, in whichever region it is. The rule of 15 s is gone.
And a steady voter is next in line if its neighbour before it is slow.

| Other option | Why not |
|---|---|
| Pass over every slow voter in the succession | With three replicas, the lead would go from the third region to the deputy, which had been passed over for having no slack. |
| Ask only that the leader is slow too | One second of stalls makes it slow for 10 s, though it keeps up. The lead would go back to a machine that is known to fall behind. |

**Cost.** A lead that has left its home stays away while the home is slow, even if its own machine has some stalls.

[Safety does not rest on these rules](../design/starved-leaders.md#why-none-of-this-affects-safety).

**Tests.** `StarvedLeaderTest.aNeighbourThatStallsButKeepsUp*`, with a few stalls and with enough to be slow, and `aLeadThatWentAbroadReturnsToTheNeighbourOnceThatIsWell`.
