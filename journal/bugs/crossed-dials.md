# Two nodes whose dials crossed closed each other's connections without end

**How it showed.** Two nodes restarted together on a link of 250 ms or more each way. Both logged "it connected first" every few seconds, and no call got through.

Found by: an independent tester (a model), on real nodes.

**Cause.** A node gives up its own dial if that is over a second old when the peer's arrives, since it was probably made while the peer was down. With a slow handshake both did so, each closed what the other had taken, and both dialled again at once.

**Fix.** A node takes the peer's connection, but leaves its own dial open. At first the lower number only kept its next dial, for 15 s, which was too short for [starved machines](starved-nodes-never-connected.md).

**Test.** `CrossedDialsTest`.
