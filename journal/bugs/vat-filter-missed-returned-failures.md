# `failures --vat` left out the failures that a vat had returned

**How it showed.** Of a vat's five unobserved failures, it listed the three that were thrown, and not the two from `Promise.failed`. `--dismiss all --vat` left those too.

Found by: an independent tester (a model), on real nodes.

**Cause.** Only a failure that keeps its call is saved with a vat's name.

**Fix.** The others are selected by their origin, which names the vat where they arose.

**Cost.** None. Those that arose in a client or in the kernel have no name to be selected by.

**Test.** `RetriedFailuresTest.aVatsFailuresInclude*`.
