# `status` said healthy while a link was dead

**How it showed.** Two leaders were cut from each other, and each could reach every other node. Calls between their kernels waited, and `status` exited with 0.

**Cause.** It looked only at nodes and replicas.

**Fix.** Each leader reports the kernels that have acknowledged none of its waiting frames for five seconds. That is a problem if the receiver has a leader, and the line names both nodes.

If nothing else is wrong, the command also has each pair of leaders' nodes time a round trip, and names those that fail twice.

At first each trial timed three round trips within the command's two seconds, so it called a slow link dead, and `--wait` left the trial out lest that stop a rolling restart.
Now a round trip of over 250 ms is not repeated, and `--wait` tries the links too.

**Cost.** A node's report has one more list. The trial connects every pair, so it is left out if over 12 nodes lead kernels.
Having each node probe its peers in rotation would end that limit, and was not built. A connection stays open once it is made, and each change of the map is sent on all that are, so probes must first be able to close theirs.

**Test.** `StalledLinkTest`.

Found by: an independent review of cedfcb98, by models.
