# An added kernel needed an override if it lost a disk before its third founder had joined

**How it showed.** [Two of three founders start an added kernel](changes-waited-for-a-dead-node.md), since the third is down, paused or out of disk. One of the two lost its disk while the third still had a vote:
in the first three seconds, or 15 if the third was paused. When both were back, the kernel waited, and `status` said that two of its disks were empty. The one intact replica had every commit.

Found by: the random runs, twice in 22,000 that started twins wherever they could. Each time a twin was one of the two founders, and took its disk with it.

**Cause.** The gate cannot tell these apart, and going on loses a commit in the second:

1. A and B found the kernel. C never joins. A loses its disk.
2. A and B found it. C joins, and commits with A while B is cut off. A and C lose their disks.

**Fix.** The first history no longer has anything to lose. Such a kernel's leader takes C's vote after half a second, and is handed to the node only once that has committed (`AbsentFounder`). Until then the keepers
say that nothing was confirmed, and the gate accepts empty disks. Afterwards B's log says that C has no vote. The gate's rule is unchanged. C's vote was of no use, since C cannot join without hearing both A and B.

The other option was a record in C's data folder that it has never held this replica. That trades a wait for a silent loss where C's folder is old as well.

**Cost.** A kernel with an absent founder starts half a second later. After five seconds it starts anyway, but [only those count in which it could have committed](slow-founder-opened-the-window.md).

**Test.** `AbsentFounderTest`. Its test that an override ends this wait is gone, since there is no wait.
