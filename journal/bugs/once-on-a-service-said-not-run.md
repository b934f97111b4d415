# After a restart, `once` on a service said that a payment had not run

**Found by** an independent test of clients and connectors.

**How it showed.** A named session looked a service up, and paid through it with `once`. The next process did the same, and got `KeyReused`, as `NOT_RUN`.

**Cause.** A fingerprint knew a reference by its object, and each lookup of a service makes a new one.

**Fix.** The client remembers what it asked the directory for, and a lane counts by the names of its service and itself. Such a fingerprint is never exact, so a mismatch is `UNKNOWN`, also with a key that 0.4.0 saved.
The directory's answer does not say whether it is a vat. So the client [looks each name up twice](once-waited-for-the-directory.md), which needs no new message.

One lasting object for each lane would have needed a row for every lane that was ever named, and a refusal would have broken it for all its holders. Counting vats by name too would have told a vat that was looked up from the same vat in a result.

**Test.** `ServicesTest.aRestartedClientsKeyedCallGetsItsFirstAnswerHoweverItHoldsTheLane`
