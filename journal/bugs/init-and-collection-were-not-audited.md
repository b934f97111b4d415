# The audit log lacked `init` and `cycles --collect`

**How it showed.** Neither command left an entry, though one founds a cluster and the other deletes objects.

Found by: a reading of the commands against the audit log.

**Cause.** No group exists to commit a founding, and the request to collect carries no holder.

**Fix.** The node that checks the token lists both, by the file that overrides use. That needs no new packet. The entry of `init` is written once the founding is permitted, and before the answer, so a node that dies just then leaves none.

**Test.** `LostAuditEntriesTest.aCollection*`, and `InitTest.theAuditLog*`.
