# A neighbour no longer relieved a slow leader

Found by: an independent test, by reading. It was never released.

**How it showed.** In the simulator, the map's leader was stopped for 30 ms in every 50, and kept its lead beside two healthy replicas in its region.

**Cause.** [A successor must already lead a spread kernel well](../design/starved-leaders.md). That was asked of every follower in a group that spans regions.
Under `region` placement no node leads such a kernel, so none of the map's followers was ever steady. With six replicas, the same held for a neighbour that led nothing.

**Fix.** A follower asks that of itself only while its leader is in another region. Within a region the rule is that of 0.6.0 again: any steady machine will do.
Exempting only the map would have left the kernels with six replicas.

**Test.** `SlowMapLeaderTest`. Six replicas of a kernel take the same path, and have no test of their own.
