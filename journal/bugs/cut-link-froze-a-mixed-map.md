# During an upgrade, one cut link froze the map

**How it showed.** With one replica, the map's node was upgraded while its link to a node of 0.4.0 was cut. No change could be made until the heal, and `status` said healthy. No release had it.

Found by: an independent test of mixed clusters, on real nodes.

**Cause.** [The earlier fix](cut-link-froze-the-map.md) was on the side that answers, and 0.4.0 drops a ping that comes through a third node.

**Fix.** At cluster version 4, the leader asks such a node with an empty request. Every release sends its map's version before it answers one.

**Test.** `LostMapVersionsTest.atVersionFourTheNodeBehindIt*` (since renamed or removed).
