# A kernel ran out of names after 134 million sessions

**How it showed.** Each session took 2^19 of the kernel's 2^46 serial numbers, which lasts 15 days at 100 sessions a second. A hand-made client could also get a new lease with each request, by skipping to the end of its last.

**Options.** Very small leases that grow would make a new client's first burst wait for round trips. Passing leases on does nothing for sessions that overlap.

**Fix.** A session starts with 65,536 names, and gets a full lease when it has used half or sends an empty request, which the client does if one request needs more. When an incarnation ends, the next one in that kernel goes on with its leases, from its last used name. The spare leases are in memory, so a change of leader loses at most 16,384 pairs.
A request may use only the next two names for each of its acts, and 64 more.

**Cost.** A client's names no longer rise with the time at which it started. Nothing stored changes its form.

**Test.** `LeasesTest` and `ManyNamesTest`. `SessionsTest` reached its second lease by skipping, and now uses up the first. The bare kernels' random client told an earlier process's objects by their lower numbers, and now remembers its own.

Found by: an independent review of cedfcb98, by models.
