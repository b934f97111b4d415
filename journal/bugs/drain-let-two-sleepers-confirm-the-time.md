# Two sleepers of five confirmed a stale time during a drain

Found by: a reading of the rule for leaving nodes, and then a test.

**How it showed.** While two nodes of five were being drained, two others were suspended together. `now()` was two days stale.

**Cause.** Nodes that were leaving did not count toward a majority, so that a dead node would not count beside its replacement. That left out live ones too.

**Fix.** A leaver is left out only once it has not answered for three seconds.

**Test.** `FewWitnessesTest.twoSleepersOfFive*`.
