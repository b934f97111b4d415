# `status` said healthy while a link was dead

**How it showed.** Two leaders were cut from each other, and each could reach every other node. Calls between their kernels waited, and `status` exited with 0.

**Cause.** It looked only at nodes and replicas.

**Fix.** Each leader reports the kernels that have acknowledged none of its waiting frames for five seconds. That is a problem if the receiver has a leader, and the line names both nodes.

**Cost.** A node's report has one more list. A dead link that nothing is waiting for is still not seen.

**Test.** `StalledLinkTest`.

Found by: an independent review of cedfcb98, by models.
