# A kernel that was partly home kept its lost replicas

**Found by** the random runs: seed 330000199 with `--crossed --abandon --replicas 6`, at 69f7466e0.

**How it showed.** After `abandon`, two nodes of the lost region were never removed. A surviving kernel went on with four replicas of six, so one more failure would have stopped it.

**Cause.** The kernel had been retired into another region, and all its replicas had gone there. The operator then kept it, so it went home one replica at a time. Its region was lost after two had arrived.
The majority survived, so it was not abandoned. But the planner looked for successors only in the lost nodes' own region, and could turn back only a move that was still under way.

| Option | Verdict |
|---|---|
| Send all replicas home at once, as they go out | Not tried. It would also spare the kernel its time in two regions. But a change of placement leaves the same state. |
| Give the kernel its survivors' region | Rejected. Retirements and new vats go by a kernel's region. A kernel that turns back keeps its region too. |
| **Replace such a replica in the region that has most of the others** | Chosen. It ends as a move that is turned back does. |

**Fix.** `Crossings`. No row or packet changes.

**Test.** `LossOfARetiringKernelTest.aKernelThatIsPartlyHome*`, with three replicas. It fails without the fix.
