# Planned changes threw away the answers of posts under way

**Found by** independent tests of services and their workers.

**How it showed.** A 200 that came 1.5 s after `SIGTERM` was lost, and its call failed or was posted again. So was one that came after the kernel's lead had gone home, or 82 s after the service had moved.

**Cause.** A node's worker lasted as long as the node's part in the service, and not as long as its own posts. Only its own node knew its token, so it could not follow the lead. For that reason it was closed after a fixed time, even if it could still report.

**Fix.** From cluster version 5 a node takes another member's workers by its certificate, with only the right to serve. So a worker follows the lead as any client does. One that takes no more calls ends when its answers are saved, or when its service has stopped answering. A node that stops hands its kernels over after five seconds, so that new calls are posted, and then waits for the rest. One that is drained says in its check-ins that it still posts, and is removed only afterwards.

Keeping the lead until the posts had ended would have let a slow address hold up every vat of the kernel. A token in the map would have needed the map's leader at each start.

**Test.** `ServiceAttemptsIT.aNodeThatIsStopped*`, `aNodeThatGivesTheLeadBack*`, `aNodeThatIsDrained*`, `aPostOutlasts*` and `WorkersTest.aStoppingWorker*`
