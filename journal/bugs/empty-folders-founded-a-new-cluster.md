# Founders that all started on empty folders founded a new, empty cluster

**How it showed.** Every node started before its volume was mounted. The cluster looked healthy, answered `NoSuchVat`, and confirmed calls that were lost when the real folders came back.

Found by: a model that read the code.

**Cause.** All that showed that a cluster had begun was in its data folders.

**Fix.** Each node keeps spares of its `charter` and `begun` files outside its data folder, and reads them when the folder has none. The rules that already stop a second founding of a kernel then apply.
Three keepers do not found the map either, since their real folders could come back one at a time and match another history by term and index.

| Option | Why not |
|---|---|
| A flag or a command for the first start | It breaks every script that founds a cluster, and a flag that stays in a unit file protects nothing. |
| A permit that the first start uses up | No command writes a real cluster's configuration, so nothing could leave one. |
| A bare mark that refuses any empty folder | A node that has lost its disk must refill with no operator. |
| Refusing to start if the spares cannot be written | It would stop running clusters whose configuration is read-only, at their upgrade. |

**Cost.** Starting again with no data means deleting the spares too. A map that loses all three folders now needs an `override`, as one that loses two does. A node writes outside its data folder,
and the systemd unit has a second state folder for that. Founders that cannot write spares [found nothing](founders-without-spares.md).

**Left.** Founders that lose their spares too have exactly what they had at their first start: the same configuration, the same secrets, empty disks and empty peers. Whatever they did then, they do again.
So a fix must give the first start an input that later ones lack, and only the operator can: that is the first option above, which stops every cluster that is founded by the releases' manuals. The clock is no such input, since
nothing says when the first start is due.

**Tests.** `ForgottenPastTest.aClusterThatLosesEveryDataFolderIsNotFoundedAgain` (since renamed or removed) and the two after it, and `SparesTest` (since renamed or removed). `norIsOneThatLosesItsSparesToo` wipes whole machines, and is expected to fail: only an explicit first start could tell them from new ones.
The simulator's `destroy` still does that, so the other tests and the random runs get no help from spares.

**Later.** [`vatline init`](../design/founding.md) replaced the spares and these tests.
