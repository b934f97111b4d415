# A POST answered 200 with references that did not work

**How it showed.** With one kernel, a result with 60,000 references was answered 200, and passing one of them failed with `NoSuchReference`.

Found by: an independent tester (a model), on real nodes.

**Cause.** A shard saved a row and a timer for each reference in one turn, which passed the 100,000 acts of a turn. The web port gave the result whether or not that had succeeded.

**Fix.** A shard is given 10,000 references in each call. If keeping them fails, the POST is answered `UNKNOWN`, with a message that the call has run: 410 if they are too large, and otherwise 502.

**Cost.** A result whose references cannot be kept is no longer shown.

**Test.** `ManyShownReferencesTest`, and `CallAnswerTest.aCallWhoseReferencesCouldNotBeKeptIsNotSaidNotToHaveRun`.
