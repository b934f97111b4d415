# After a restore, a call to a client got a new id, or was said not to have run

Found by: independent tests of backups and of clients, on real nodes.

**How it showed.** Three payments waited in a promise at the backup. A named client was given them under six ids. For an unnamed one, the restored vat heard `NOT_RUN`, and refunded payments that had been made.

**Cause.** The same two faults had been mended for services alone.

**Fix.** A client is given the id that the sender saved. A restore marks each session, and a call to a marked session's object never fails as `NOT_RUN`. Doubting every call in the backup would have kept vats from refunding those that stay inside the cluster.

A call of version 4 has no id, and [gets one after the raise](call-from-before-the-raise-changed-its-id.md).

**Cost.** One small row for each session of a backup, for good.

**Test.** `RestoredClientsTest`.
