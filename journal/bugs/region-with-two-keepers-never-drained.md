# A region with two of the map's replicas could not be drained

**How it showed.** In a cluster of two regions, the first one's kernels were retired. Its last two nodes were both refused: no other node there could take their replica of the map.

Found by: an independent tester (a model), on real nodes.

**Cause.** A replica of the map left its region only if no other node ran there. Here one did, but it had a replica already.

**Fix.** It leaves when no running node of its region can take it.

**Cost.** None.

**Test.** `RetirementTest.aRegionWithTwoReplicasOfTheMapCanBeDrained`.
