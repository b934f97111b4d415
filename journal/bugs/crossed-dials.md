# Two nodes whose dials crossed closed each other's connections without end

**How it showed.** Two nodes restarted together on a link of 250 ms or more each way. Both logged "it connected first" every few seconds, and no call got through.

Found by: an independent tester (a model), on real nodes.

**Cause.** A node gives up its own dial if that is over a second old when the peer's arrives, since it was probably made while the peer was down. With a slow handshake both did so, each closed what the other had taken, and both dialled again at once.

**Fix.** The node with the lower number gives up a dial at most once in 15 s. So the second round ends on its connection.

**Cost.** The first round is still wasted. If a peer is cut off twice in 15 s, the lower node may wait up to five seconds for its second dial to time out.

**Test.** `CrossedDialsTest`.
