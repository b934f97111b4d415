# A network test failed on a busy machine

**How it showed.** `aConnectionThatClosesWhileItMovesTellsItsNewListenerEverything` once got no packet. With six busy loops on its two cores it did so again.

Found by: an independent tester (a model), in a run of the unit tests.

**Cause.** The test's own. It dialled and closed 50 connections at once, in a cold JVM and with one thread for all handshakes. A closed connection is rightly given up after 3 s.

**Fix.** The 50 take turns, after one that warms up the JVM. Each is still closed before its handshake, and must deliver its packet and its close.

**Cost.** None.

**Test.** The same, in `NettyNetworkTest`, which passes beside those six loops.
