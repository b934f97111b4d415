# The audit takes POSTs' tickets for leaked timers

**How it showed.** At 5470916f, seven of ten settings reported 1 to 16 timers left over. In each kernel that was the number of tickets' timers in a backup.

**Cause.** Every POST with no key now takes a ticket. One that is never used lasts ten minutes, and the audit waits 90 s for no timers. After that report it skips its check that all tables are empty.

**Fix.** None yet. The audit must tell those timers from others, or outlast them.

**Test.** None. `./vatline audit 1 faults` usually shows it.
