# Kernels on empty folders were founded again at the first start after an upgrade

**How it showed.** A release was stopped, and this version started while one region's volumes were not mounted. Its kernels began afresh, `status` said healthy, and they confirmed calls.
The real folders were then refused as old, and the override that `status` advised lost those calls.

Found by: an independent tester (a model), on real nodes.

**Cause.** The releases kept no record of which kernels had begun, so the keepers began theirs empty.

**Fix.** A node that has no record, and has a log in an earlier format with a term in it, records every kernel of its map as begun. Its check-ins tell the keepers, who let no kernel be founded before they have waited for those.

**Cost.** A kernel that a release had added and not yet founded needs an `override`, which loses nothing. If no node has its real folder at that first start, nothing shows the cluster's past, since the releases wrote no spares.

**Test.** `UpgradeOnEmptyFoldersTest`.
