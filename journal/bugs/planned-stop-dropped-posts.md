# A planned stop threw away the answers of posts under way

**Found by** an independent test of services and their workers.

**How it showed.** A 200 that came 1.5 s after `SIGTERM` was lost, and its call failed or was posted again.

**Cause.** The node handed its kernels over and aborted its posts at once.

**Fix.** It first stops taking calls, and waits up to five seconds for those that it has.

**Still open.** A node that gives up the lead and goes on running cannot report its posts, since only it knows their worker's token.

**Test.** `ServiceAttemptsIT.aNodeThatIsStoppedWaitsForItsPosts`
