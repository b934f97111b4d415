# `status` said healthy while a link was dead

**How it showed.** Two leaders were cut from each other, and each could reach every other node. Calls between their kernels waited, and `status` exited with 0.

**Cause.** It looked only at nodes and replicas.

**Fix.** Each leader reports the kernels that have acknowledged none of its waiting frames for five seconds. That is a problem if the receiver has a leader, and the line names both nodes.

If nothing else is wrong, the command also has each pair of leaders' nodes time a round trip, and names those that fail twice.

At first each trial timed three round trips within the command's two seconds, so it called a slow link dead, and `--wait` left the trial out lest that stop a rolling restart.
Now a round trip of over 250 ms is not repeated, and `--wait` tries the links too.

**Cost.** A node's report has one more list. The trial connects every pair, which is about 180,000 connections for 600 nodes. So if over 12 nodes lead kernels it needs `--links`, and without that a note says that no link was tried.
A link whose trial fails for another reason than silence is named as untried too.

Having each node probe its peers in rotation was rejected. A connection stays open once it is made, and each change of the map is sent on all that are, so probes would first have to close theirs.
And at one probe in ten seconds, a node of 600 would report answers that are up to 100 minutes old.

**Test.** `StalledLinkTest`.

Found by: an independent review of cedfcb98, by models.
