# Kernels still moved onto nodes whose volumes were not mounted

**How it showed.** In three ways, a kernel's old nodes deleted their copies, and mounting the volumes then hid the new ones.

- With three replicas, `retire` moved all of them to an heir whose nodes ran on empty or old folders.
- A move went on if its target restarted on a wrong folder after the move was planned.
- A lone keeper on an empty folder took its own node for sound, until its second check-in.

Found by: an independent tester (a model), on real nodes, and a model that read the code.

**Cause.** [The first fix](kernel-moved-onto-a-wrong-folder.md) looked only at kernels with one replica, only when a move was planned, and only at those that were known to have begun when a node checked in.

**Fix.** A check-in also says which of the node's replicas are not empty. A node is in doubt until it has checked in, and while it has an empty replica of a kernel that has begun, or any replica of one that has lost history (`FolderDoubts`).
A move that would leave most of a kernel's replicas on such nodes is not settled, and is turned round (`Retreats`). The leader of a kernel is not passed to such a node for balance either.

**Cost.** A restarted node is given nothing for a check-in or two, and a move whose targets restart may start again. The nodes of a kernel that has lost history are given nothing until it is overridden or abandoned.
A check-in has one more field.

**Left.** A node that held nothing, or that has refilled from the others, is the same as one with a new disk, which must be used. Swapping its folder is then the loss of a disk.
The kernel gives no wrong answer: it waits until that folder is back. So does one whose targets restart too late for a check-in to come before the move ends.
And so does one that is moved to a node whose own kernels are all moving, since a seat does not say which holders must have a moving kernel. Doubting each empty node that a kernel is leaving would cure that, but a move that has
turned round leaves such nodes too, and two of those could wait for each other for ever. A leader's memory of who held what would not outlast it. [Folders' ids](../design/folder-ids.md) have since ended all but the late restart.

**Tests.** `WrongFolderTest`. Three of `MovesTest` moved a kernel to an old disk that lacked a second kernel, which is now called off. They retire that one first, and still fail without their own fixes.
