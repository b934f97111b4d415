# The map travels as differences

Each change sent the whole charter to every node: 49 kB each at 1,002 nodes, all from the map's leader.

| Option | |
|---|---|
| List the changed nodes, seats and tokens | Not built. It is a second codec, which each new field would have to join. |
| Deflate, with the old charter as its dictionary | Not built. Its window is 32 kB. |
| Pass copies down a tree | Not built. It spares the leader, but not the network, and a dead node delays a revocation. |
| **Runs of the old bytes, with the new ones between** | Chosen (`Difference`). A new token costs the leader about 310 bytes a node, announcement included. |

Each node keeps its last 32 steps in memory, or as many as are smaller than the charter. A node that is further behind gets a whole copy. So does one whose result has the
wrong digest, since after an override two charters can share a version.

Each node still writes its whole copy to disk, and a client gets the whole map when its own kernel moves. A check-in and its answer still have a bit for each kernel.
