# Nodes that were starved of processor time never founded their cluster

Found by: a run of 300 nodes on 14 cores.

**How it showed.** 1,643 handshakes timed out, and the cluster never began.

**Cause.** A handshake had ten seconds at both ends. Each that was given up was begun again, so the work never shrank.

**Fix.** A node gives each dial twice the time that the last one had in vain, up to 320 s. The accepting end leaves the giving up to it.

**Cost.** A stranger that claims to be a node keeps its place for 320 s. Their number is bounded as before.

**Test.** `SlowSurroundingsTest.nodesWhoseHandshakes*`, in the simulator. The 300 real nodes were not run again. Thirty on one core took 245 s to found their cluster, and 243 s with 0.4.0, which shows nothing.
