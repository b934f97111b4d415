# An override was refused because the survivor missed one question

Found by: the random runs (`sim --abandon --spread`). That run could not be repeated, so its own cause is not known. The test gets the same refusal.

**How it showed.** `override` said that the waiting survivor "is only cut off", and advised stopping it.

**Cause.** The node that takes the command asked each replica once. If one was silent then, and answered other nodes two seconds later, it counted as cut off.

**Fix.** The whole check is made again. The override is refused if a node that others have heard is silent a second time.

**Cost.** That refusal takes two seconds longer.

**Test.** `SecondFailureTest.anOverrideIsNotRefusedFor*`.
