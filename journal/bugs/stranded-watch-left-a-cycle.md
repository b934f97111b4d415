# After `abandon`, a cycle of promises could stay in the tables for good

**How it showed.** One random run with `--abandon` ended with three places that nobody held. No answer was wrong, and nobody waited.

Found by: the random runs.

**Cause.** A survivor answered a lost vat's call with that call's own result, so the places forwarded to each other. The watch that goes round such a cycle breaks it. Here that watch had to follow a lost frame,
so it was stranded, and dropped. Each place then kept the next one's count at one, which a survey takes as right.

**Fix.** A stranded watch still fails its watcher, and then goes on as one that wants no answer. It keeps the names that it has passed, so it ends even if it is stranded at every hop.
A watch that adds a holder is as before, since it starts no search.

**Cost.** One more frame for each forwarder behind a stranded watch.

**Test.** `StrandedCyclesTest`.
