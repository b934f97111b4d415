# A token that could only deploy brought trusted code back

Found by: an independent test of access, on real nodes.

**How it showed.** An administrator had upgraded a trusted program to an isolated version. A token with the role `deploy` ran `rollback`, called the vat, and was given a file of the node's.

**Cause.** The right was checked by a request's options. A rollback has none, since trust belongs to the stored version.

**Fix.** For any caller but an administrator, the program's shard refuses a trusted target. It checks before it loads the jar, and again as the change begins. That is a new message between hosts, so it holds from cluster version 5.

The other commands of that role start no code that an administrator has not put in force. `versions --keep` only drops code, and `vats create` runs the present version, as any call does.

**Test.** `TrustedRollbackTest`.
