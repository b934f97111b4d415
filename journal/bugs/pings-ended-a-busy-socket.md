# The node's pings made a busy JavaScript client end its socket

Found by: an independent test on real nodes.

**How it showed.** A caller had calls queued while 4 MiB of results came back. Its socket ended with 1006 after exactly 61 pings. Of 100,000 payments, 12,641 ran, and the caller had 3,978 results.

**Cause.** The node wrote a ping after each 64 KiB, so that a slow reader can show that it is alive. The pongs queued behind the caller's calls, and the package `ws` ends a socket that has 60 unsent.

**Fix.** At most 48 of those pings are unanswered. A message takes half of the ones that are left, spread over its length, so its end has some too. They are numbered, since a caller need only answer the latest.

**Cost.** In the last buffers of a message of 16 MiB, a reader must take about 700 KiB a minute, where 64 KiB was enough.

**Test.** `memory.test.js`, "a socket is never owed as many pongs".
