# A finished backup was deleted if the map had no leader

Found by: an independent test of [backups that resume](an-election-restarted-a-backup.md), on real nodes. No release had it.

**How it showed.** Every row had been copied when the map's node died. The command waited 40 s, and deleted its files.

**Cause.** The map's part of the audit log was read last.

**Fix.** It is read just after the cut, as the map is.

**Test.** `CutTest.aBackupNeedsNoMap*`.
