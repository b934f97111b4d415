# After a restore, a pipelined payment was said not to have run

Found by: independent tests of backups, and a record of clients' calls on real nodes.

**How it showed.** `bank.account(id).pay()` waited for a client's or a service's answer at the backup, and the old cluster then paid. In the restored one the first call failed as `UNKNOWN`, but the payment as `NOT_RUN`, so its vat refunded it. So did a call on a promise whose resolver a client had held.

**Cause.** The doubt was a certainty, which belongs to one call. Each call behind it got `NOT_RUN` in its place.

**Fix.** Such a failure has "after a restore" in its origin, and no call that it fails is `NOT_RUN`. The origin already crosses promises, kernels and vats' rows, so no format changes. A promise's kernel cannot tell who dropped its resolver, so a restored cluster marks every `ResolverDropped`.

An error that the client or the service itself throws stays `THREW`, but is marked too. It was not at first, until a test had a worker refuse a repeated call because the old cluster had used its result.

**Cost.** One small row in each restored kernel. Calls behind these failures never have `NOT_RUN` there, even if they are new.

**Test.** `RestoredClientsTest.aCallOnARestoredClientsAnswerIsNotSaidNotToHaveRun`, `aCallOnOneThatIsRefusedTheSecondTimeIsNotSaidNotToHaveRun`, `aCallOnTheResultOfOneWhoseObjectIsGoneIsNotSaidNotToHaveRun`.
