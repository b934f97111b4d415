# In two regions, the map could lose confirmed changes, and waited after a cut

**How it showed.** The two regions were cut apart, and eight seconds later one of the map's two nodes in the first region died. After the heal the map had no leader, though two of its three replicas were up.
Worse, a change such as a revocation was confirmed while only the first region had it, and was lost if that region was destroyed. The second release promised that a commit is in two regions whenever the voters are.

Found by: an independent tester (a model), on real nodes, and a model that read the code.

**Cause.** [Letting the map go on without its second region](map-in-two-regions-stopped.md) hid the regions from its log. So no commit waited for the third replica, and that lost its vote after three silent seconds.
Undoing that would bring back a map that one dead node stops for good.

**Fix.** Committing and confirming are now separate.

- The log waits for the third replica, as it used to, until that has not kept up for a second. Only then does the first region commit alone.
- An operator's change is confirmed only once that replica has it, or another node of its region has [saved](unsaved-copy-confirmed-a-change.md) a copy of the map with it (`SecondRegion`). A leader after an override starts from the newest copy that its node has heard of.
- While no node of the second region answers, a change is refused before it is made. `abandon` and a drain of those nodes go ahead, since they give that region up. A revocation takes effect, and the command says that it can still be lost.
- The third replica loses its vote only if some other node of its region is heard. So a cut leaves it a voter, and a node can still restart beside it when it is dead.

**Cost.** While the second region is away, nodes and tokens cannot be changed, as in the second release. If one of the other two replicas restarts meanwhile, the map waits for the heal, or for an override that loses nothing.
[No rule avoids both waits](second-failure-needs-an-operator.md). This one needs an operator only where a region is gone for good, and so one is needed anyway.

**Test.** `MapInTwoRegionsTest`.
