# The map went on without the raise of the cluster's version

**How it showed.** The map lost the change that raised the version, and was then changed. A node that had the raise returned, took the later map, and stayed at version 4, though its kernels were at 5.

Found by: a review of the project's known faults.

**Cause.** The later map wins as a whole.

**Fix.** A node that takes a map with a lower cluster version first saves the one that it had (`LostRaise`). It then asks for the raise again, as an operator would, until the map has it, and warns in its log meanwhile.
Until then it is like any node whose map has yet to show a raise.

Keeping the higher version in the node's own copy was not chosen. Other nodes would fetch that copy, and any that had gone back to 0.4.0 would exit.

**Tests.** `LostMapVersionsTest.aNodeThatHadRaisedItsVersionDoesNotGoBack` and `theRaiseIsMadeAgain*`.
