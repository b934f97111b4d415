# A kernel served from empty or old disks, and `status` called it healthy

**How it showed.** A node with one replica started before its volume was mounted. It founded its kernel again, answered `NoSuchVat`, and was backed up. Old folders served too, with one replica or three.
If a peer noticed, three replicas only reopened in turn for ever, and `abandon` said that the kernel was not lost. A real folder that came back was deleted as damaged.

**Cause.** Nothing outside a kernel's own disks knew how far it had come. The keepers did note which kernels had served, but only afterwards, and a lone founder never asked.

**Fix.**

- A blank kernel serves only once the keepers have committed that it has begun. Empty founders pass the gate only on a majority's word that it has not. Every node saves those bits, and reminds keepers that have lost their disks.
- Leaders report their commit index as they check in. One that is elected behind that, or that a peer contradicts, refuses to serve (`HistoryCheck`). A deposed leader sees the same signs, so it first stands again and must win the very next term.
  The refusal is a row of the kernel, so it holds for every replica, and goes when the latest folders are put back.
- An override lifts a refusal that only the keepers caused. One that a peer caused stays, because the link's numbers no longer agree, and `abandon` now takes that kernel.
- A replica that has seen a commit never founds its group, even if its folder vanishes while it runs.
- A copy that has commits which its group lacks is set aside as `damaged-*`.

A cluster that loses every data folder at once needs [a record outside them](empty-folders-founded-a-new-cluster.md).

**Cost.** A new kernel needs the map to have a leader, and a new map waits up to nine seconds for absent nodes. A restarted node's first leaders waited about two seconds if the keepers did not answer, and then [served unchecked](old-folders-served-beside-a-silent-map.md).
The keepers commit up to twice a second under load. They know nothing of the last three seconds, and with one replica they share a disk with their own node's kernels.

**Tests.** `ForgottenPastTest`, which also has the gaps that remain. `RestoreTest` now makes its unrestored kernels by restoring only one region, since a restored kernel that is wiped later is stopped earlier, at the gate.

Found by: an independent review of cedfcb98, by models.
