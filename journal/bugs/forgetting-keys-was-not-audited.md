# `abandon --forget-keys` left no entry in the audit log

**How it showed.** The manual says that each `abandon` is listed. This one, which lets a retry run twice, was not.

Found by: a model that read the code.

**Cause.** The other steps of `abandon` change the map, which the keepers list. This one goes to the directory's hosts.

**Fix.** The host that takes the request lists it, with its outcome. `cycles --collect` is still not listed, and the manual does not say that it is: it only does sooner what the cluster does by itself.

**Cost.** None.

**Test.** `AuditLogTest.forgettingLostKeysIsListed`.
