# A client's one-way call could be refused without a trace

**How it showed.** By reading. If its kernel refused the whole request, as for a size limit, only the client heard. One that never asked `saved()`, or died, left no record.

**Cause.** A refusal is an event for the client, and not a failed call.

**Fix.** A refused request that has a one-way call is listed as a failure, which cannot be retried.

**Cost.** It is listed also if the client did learn of it from `saved()`.

**Test.** `SessionsTest`.

Found by: a model that reviewed cedfcb98's code and the faults that its documents admitted.
