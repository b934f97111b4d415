# A drain retired the lowest kernels into heirs that could be the busiest

Found by: an independent test on 30 separate machines.

**How it showed.** The drain of a destroyed node retired kernels 0 and 1. Their vats had been placed, so each heir got all of them, and kernel 2 got the busiest account. It had not caught up after nine minutes.

**Cause.** A drain preferred the node's own kernels, but a dead node has none once its replicas are rebuilt. Ties went to the lowest number, as did the choice of an heir.

| Option | Verdict |
|---|---|
| Retire the region's idlest kernels | One node would be left with two working kernels and another with none, which takes a copy to mend. |
| **The node's own, then the idlest of the nodes that lead the most** | Chosen. The leads end even. |
| Deal placed vats out among all kernels | Vats that were placed together would be parted. |

**Fix.** The command judges a kernel by [all its vats](drain-judged-by-the-top-vats.md). The map's leader takes the idlest heir, counting what earlier retirements will bring it. A kernel that is behind counts as a whole core.
Loads within a twentieth of a core count as equal, so an idle cluster still deals its heirs out in turn.

**Tests.** `RetiringByLoadTest`, and `ReliefTest.aRetiredKernelsHeir*`.

**At 5aeaba948** that test of `ReliefTest` fails: the heir is the busy kernel 0, and not the idle kernel 1. It ran without its two checks of `busiestVatsCores`, which 0.6.0 lacks.
`RetiringByLoadTest` was not run there, since the choice of which kernels to retire took no loads.
