# After an outage, one cut link froze the map

Found by: an independent test of [the fix for lost versions](returning-node-undid-the-map.md), on real nodes. No release had it.

**How it showed.** All nodes had restarted. With the map's leader cut from one of them, no token could be revoked until the heal.

**Cause.** The leader waited for that node's version. Its check-ins came through a third node, but a question that came that way was dropped.

**Fix.** A node answers it by the way that it came.

**Test.** `LostMapVersionsTest.oneCutLinkHoldsUpNoChangeAfterAnOutage`.
