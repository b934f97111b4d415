# A failure that JavaScript sent back as data lost `NOT_RUN`

Found by: an independent test of the clients and the web port.

**How it showed.** A record with a `Failure` went to JavaScript and back unchanged, and the vat read `THREW`, so it would not refund.

**Cause.** The reader applied the rule for thrown errors to all errors.

**Fix.** It keeps the certainty. The answer of a method that throws is still `THREW`. A resolver's `reject` passes the certainty on, as in Java.

**Tests.** `errors.test.js`, "a failure that is data keeps its certainty".
