# A backup by the last release's command could not be restored

Found by: an independent test of backups, on real nodes.

**How it showed.** After the version was raised, 0.4.0's `vatline backup` said that it had saved one. Neither release could restore or export it.

**Cause.** From version 5 on a manifest had to end with the audit log, which that command does not write.

**Fix.** The log is read if it is there.

**Test.** `RestoreRulesTest.theLastReleasesCommand*`.
