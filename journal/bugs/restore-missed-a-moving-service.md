# A restore missed a service that was moving

**Found by** an independent test of 0.6.0, on real processes, in 3 of 3 runs.

**How it showed.** The only service was between two kernels at the cut. `restore` did not demand `hold_posts`, and the trial copy posted a transfer of 70 to the real address.

**The cause.** The restore looked only in the kernels' tables of vats. A service is in none while it moves, or while it is being made.

| Option | Verdict |
|---|---|
| Always demand `hold_posts` | Complete, but it refuses the configurations of every cluster without services. |
| Hold posts in a restored cluster unless told otherwise | A cluster that 0.6.0 restored would stop posting at its upgrade. |
| Say yes if any vat is moving | It misses a creation. |
| **Say yes if any row names the services' program, or the call that makes one** | Chosen. It needs no list of the places where a service can be. A program that saves those words only has to give the setting. |

**Test.** `ServicesInTransitTest`, which cuts at many moments of a move and of a creation.
