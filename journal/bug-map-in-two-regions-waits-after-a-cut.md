# In two regions, a node that dies during a cut leaves the map waiting after the heal

**How it showed.** The two regions were cut apart, and eight seconds later one of the map's two nodes in the first region died. After the heal the map had no leader, though two of its three replicas were up.
`override map` mended it, as `status` advised.

Found by: an independent tester (a model), on real nodes. [Letting the map go on without its second region](bug-map-in-two-regions-stopped.md) caused it.

**Cause.** The replica in the second region now loses its vote after three seconds of silence, as a kernel's does within a region. It gets that back only from both of the others.

**Not fixed.** If it kept its vote, the two others could not restart without an override for as long as its region was away.

**Test.** `MapInTwoRegionsTest.aNodeThatIsLostDuringACutLeavesTheMapWithALeaderAfterIt`, which is expected to fail.
