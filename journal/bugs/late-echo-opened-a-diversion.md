# On long links, sound paths were diverted

Found by: a run with 700 ms between regions.

**How it showed.** With no fault, some chains of calls took several delays more than their path needs.

**Cause.** A round trip took longer than a node waits before it doubts a path, so one doubt followed another. The direct echo ended the first, and its slower echo through a third node then answered the second.

**Fix.** For two seconds after a direct answer, no echo through another node counts.

**Cost.** A path that is cut just after it was doubted in vain is diverted up to two seconds later.

**Test.** `SlowSurroundingsTest.everyChainOf*`.
