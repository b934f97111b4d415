# A retry on a lane that a vat handed out was said not to have run

**How it showed.** A client asked a vat for a service's lane, and sent `once` on it. Its next process did the same, and got `KeyReused` as `NOT_RUN`, though the call had run.

**Cause.** A lane is a new object each time, and other objects were taken to mean another request. A login has the same effect.

**Fix.** From version 5, a fingerprint also has [a sum in which all objects are alike](../design/comparing-requests.md). If only objects differ, and both requests use one that they did not look up, the refusal is `UNKNOWN`. Another amount or method is still `NOT_RUN`.

**Cost.** A key that is reused for the same amount to another account, which a vat gave, is now `UNKNOWN` too. Nothing shows whether two objects stand for one thing.

**Tests.** `WorkersTest.aRetryOnALane*` and `OnceAcrossProcessesTest.onlyAnotherValue*`.

Found by: a review of the fix for lanes that a client looks up, by a model.
