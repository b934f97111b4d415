# An added kernel needs an override if it loses a disk before its third founder has joined

**Open.** `AbsentFounderTest` has the case, expected to fail, and shows that an override mends it without loss.

**How it shows.** [Two of three founders start an added kernel](bug-changes-waited-for-a-dead-node.md), since the third is down, paused or out of disk. One of the two loses its disk while the third still has a vote:
in the first three seconds, or 15 if the third is paused. When both are back, the kernel waits, and `status` says that two of its disks are empty. The one intact replica has every commit.

Found by: the random runs, twice in 22,000 that started twins wherever they could. Each time a twin was one of the two founders, and took its disk with it. The runs do not excuse this, so a fresh seed can still meet it.

**Cause.** The gate cannot tell these apart, and going on loses a commit in the second:

1. A and B found the kernel. C never joins. A loses its disk.
2. A and B found it. C joins, and commits with A while B is cut off. A and C lose their disks.

Once C has lost its vote, B's log says so, and the kernel goes on by itself. So this is another of the [second failures in the first seconds](bug-second-failure-needs-an-operator.md).

**Options.** Both were reasoned about, and neither was built.

| Option | Why not |
|---|---|
| C's data folder says that it has never held this replica | It needs a new record of every replica that a folder has held, or a replica's deleted folder would pass for one that never joined. And it trades a wait for a silent loss where C's folder is old as well. |
| The kernel confirms nothing until C has joined or lost its vote | This is the likelier cure, since the gate accepts empty disks while the keepers say that nothing was confirmed. But a voter cannot always be removed, so the wait needs a limit, and the window then stays. Every kernel with an absent founder would start 3 to 15 s later. |
