# A kernel ran out of names after 134 million sessions

**How it showed.** Each session took 2^19 of the kernel's 2^46 serial numbers, which lasts 15 days at 100 sessions a second. A hand-made client could also get a new lease with each request, by skipping to the end of its last.

**Options.** Small leases that grow would make a new client's first burst wait for round trips, and a large request would need a way to ask for more.

**Fix.** When an incarnation ends, the next one in that kernel goes on with its leases, from its last used name. The spare leases are in memory, so a change of leader loses at most 16,384 pairs.
A request may use only the next two names for each of its acts, and 64 more.

**Cost.** A client's names no longer rise with the time at which it started. Nothing stored changes.

**Test.** `LeasesTest`. `SessionsTest` reached its second lease by skipping, and now uses up the first.
