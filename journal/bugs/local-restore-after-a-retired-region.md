# A local restore refused the backup of a spread cluster with a retired region

**How it showed.** After `retire --all-in`, `restore` with no configuration said that three replicas in two regions need six nodes.

Found by: an independent tester (a model), on real nodes.

**Cause.** It took only the regions that had kernels, and so dropped one that held followers. Nor did it grow the regions when it fell back to `region` placement.

**Fix.** A region without kernels is kept if the spread needs it. If there is none, each region gets as many nodes as its replicas need.

**Cost.** None.

**Test.** `LocalRestoreTest`.
