# Entries of the audit log were lost with their group

**How it showed.** `audit-log` lacked a kernel's entries after `abandon`, those about tokens and nodes after a restore, and all but the latest 32 of those after the loss of the map's disks.

Found by: a reading of the journal, and then simulated clusters.

**Cause.** Each entry was saved only by the group that made its change, and a backup had no rows of the keepers.

**Fix.** From cluster version 5, entries get [second copies](../design/audit-log.md#second-copies), and the manifest has the keepers'.

**Test.** `LostAuditEntriesTest`.
