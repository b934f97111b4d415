# `status` said healthy while a link was dead

**How it showed.** Two leaders were cut from each other, and each could reach every other node. Calls between their kernels waited, and `status` exited with 0.

**Cause.** It looked only at nodes and replicas.

**Fix.** Each leader reports the kernels that have acknowledged none of its waiting frames for five seconds. That is a problem if the receiver has a leader, and the line names both nodes.

If nothing else is wrong, the command also has each pair of leaders' nodes time a round trip, and names those that fail twice. `--wait` does not, so that a slow link cannot stop a rolling restart.

**Cost.** A node's report has one more list. The trial connects every pair, so it is left out if over 12 nodes lead kernels.

**Test.** `StalledLinkTest`.

Found by: an independent review of cedfcb98, by models.
