# An export was refused if a vat was moving

**Found by** a reading of the manual against the balancer, which moves vats by itself. An independent test met it in 1 of 51 cuts among moves.

**How it showed.** `export` wrote nothing for a cut at which a vat had stopped in one kernel and not started in the next. After a disaster there may be no other cut of that minute.

**The cause.** The reader took each kernel by itself. A stopped vat's calls are then at the source, on the link or at the target, and its last rows may be on the link.

| Option | Verdict |
|---|---|
| Hold moves during a cut | A cut would wait for a large vat, or a move for each cut. Old backups would still be refused. |
| Run the kernels until the move ends | An export runs no program, and needs none. |
| **Write the rows on the links into their target as it is read** | Chosen. The vat is read wherever its own row then is. Its calls are each in one place already. It costs one more pass over the files, to find the links' frames and what is ready to run. |

**Test.** `ExportTest.theMoneyAddsUpAmongPaymentsAndMoves`, which used to pass over such cuts. It now has three movers, and must export every cut.
