# Sockets outlasted their node's service

Found by: independent tests on real nodes.

**How it showed.**

- One node of three was cut off. From second 60 it refused new sockets, but after 132 s an old one still answered pings, and its call had no outcome.
- A node was restarted with `SIGTERM`. A vat's call on a listener of one of its sockets had no outcome after 45 s, since the session lasts ten minutes. When the caller closes the socket, it fails in 30 ms.

**Cause.** Nothing told a socket that its node could no longer serve it. Its inner session took the node's refusal for a passing one, and dialled for ever. A stopping node waited only for answers, and then stopped its threads under the sessions.

**Fix.** In both cases the node ends the session with `Unavailable`, and closes the socket with 1001. A node that is left alone also closes the connections of POSTs that wait.
A stopping node ends each session once it is owed nothing, or after four seconds, and waits for those ends within its five seconds.

**Not chosen.** Ending a session that has had no connection for some time would also cover a node that cannot reach one leader. But it would end sessions during any long election, which they are promised to survive.

**Test.** `LeavingNodeIT`.
