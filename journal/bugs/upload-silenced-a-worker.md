# A worker was taken for dead during a slow upload

**Found by** a review of the fix for [slowed clients](slowed-client-silenced-its-worker.md).

**How it showed.** An answer of 1 MB, on an uplink of 200 kB a second, failed its call with "its worker's silence".

**Cause.** A session's requests are numbered, so no heartbeat can pass one that is being sent.

**Fix.** While an exchange is overdue and over 16 KiB are unsaved, the worker opens a second session, which names the calls that it has. That ends after ten idle seconds. A service on a node of release 0.4.0 ignores it.

Announcing each large answer would have missed the program's own uploads, and needed a guess at the link's speed. A second session for every worker would have doubled their connections.

**Test.** `ServiceAttemptsIT.aWorkerIsNotTakenForDeadDuringASlowUpload`
