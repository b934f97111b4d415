# A vat filled its followers' smaller disks

Found by: a review of the limits that the manual admits.

**How it showed.** Both followers had 4 MB of room, and their leader had plenty. One vat filled them, and its neighbour got no answer.

**Cause.** The [default quota](../design/quotas.md#the-default) went by the leader's disk alone.

**Fix.** A node whose disk would limit a vat tells its fellow replicas, each second. A leader takes the limit that most of the kernel's replicas allow, if that is below its own.

**Not chosen.** The smallest disk's limit would refuse calls that the kernel can take, while that replica is about to be moved. Check-ins are three seconds apart, so it does not go with those.

**Cost.** A new message, so it needs cluster version 5. A node with over half of its disk free sends none.

**Tests.** `UnboundedStorageTest.aVatLeavesRoomOn*`, `oneSmallDisk*`.
