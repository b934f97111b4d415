# The node's pings made a busy JavaScript client end its socket

Found by: an independent test on real nodes.

**How it showed.** A caller had calls queued while 4 MiB of results came back. Its socket ended with 1006 after exactly 61 pings. Of 100,000 payments, 12,641 ran, and the caller had 3,978 results.

**Cause.** The node wrote a ping after each 64 KiB, so that a slow reader can show that it is alive. The pongs queued behind the caller's calls, and the package `ws` ends a socket that has 60 unsent.

**Fix.** At most 48 of those pings are unanswered. A message takes at most three quarters of the ones that are left, spread over its length, so its end has some too. They are numbered, since a caller need only answer the latest.

**The first fix cut slow readers.** An independent test read 440 results of 10 KB at 16 KiB/s, and lost its socket after exactly 48 pings, at 271 s. Pings were spread only within one message, so small ones used them all in 3 MiB, and buffers hold more.
The gap now grows with the pings that are unanswered: 64 KiB for the first 16, 256 KiB for the next 24, and 1 MiB for the last 8. That covers 15 MiB, where Linux's usual buffers and the node's hold about 11 MiB.
`TCP_NOTSENT_LOWAT` would show the progress through the node's own buffers, but not through a proxy's or the reader's.

**Cost.** A reader that is 1 to 7 MiB behind must take 256 KiB a minute, where 64 KiB was enough. Further behind it must take 1 MiB, and in the last buffers of a message of 16 MiB, 512 KiB.

**Test.** `memory.test.js`, "a socket is never owed as many pongs", and `PingsTest`.
