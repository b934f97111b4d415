# With a small heap, two calls stopped a service, and one answer ended every worker

**Found by** an independent test of clients and connectors.

**How it showed.** Where the largest value is 2 MiB, calls of 0.9 and 1.4 MB ended each worker that joined. So did an answer of 3 MB.

**Cause.** Batches were weighed after adding, against a fixed limit, and any failed exchange ended the worker.

**Fix.** A job or a report is weighed first. The service keeps a batch within its node's largest value, and refuses a call that would not fit one alone. A worker whose reports are refused as too large sends them one by one, and fails only the call whose report is refused alone.

**Test.** `WorkersTest.callsThatFitAlone*`, `anAnswerThatTheNodeCannotTake*` and `answersThatDoNotFitTogether*`
