# `status` said that a replica had restarted when it had not

**How it showed.** After a long pause of one node and the loss of another, it said so of nodes that had stayed up.

Found by: a model that read the journal.

**Cause.** It gave one reason for every replica that waits for a peer.

**Fix.** It says that only of one that is in its rejoin check, and otherwise that the replica "cannot elect a leader".

**Test.** `SecondFailureTest.statusDoesNotSay*`.
