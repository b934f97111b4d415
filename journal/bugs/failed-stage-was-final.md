# An exception in a worker's stage was final

**Found by** an independent test of services and their workers.

**How it showed.** An `IOException` in a stage ended its call as `THREW`, though a thrown one brought another attempt.

**Cause.** A stage's promise kept only a failure, and every settled promise was an answer.

**Fix.** It keeps the exception, and one rule judges both.

**Test.** `WorkersTest.anExceptionInAStage*`
