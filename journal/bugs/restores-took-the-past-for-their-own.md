# A restore brought back a revoked token, old ids, old folders and an old placement

| How it showed | Cause | Fix |
|---|---|---|
| A leaked first token that had been revoked administered the restored cluster. | Its digest stays in the configuration, and a backup keeps no revoked token. | A digest that cannot administer in the backup is refused, unless `restore --check --new-token` has just made it. The attempt's number is then a hash of the digest, which proves that. |
| A folder from an earlier restore of one backup overwrote a later restore. | Both had one fingerprint. | Each `--check` draws an attempt number, which the fingerprint covers. In case a line is used twice, each folder also gets a random mark, and nodes refuse a peer whose mark has changed. |
| A kernel that was added after a restore repeated ids, and a feed dropped entries unread. | Only the backup's kernels skipped. | Every new kernel of a restored cluster skips too, by the date. The skip of an old backup also goes on growing after 200 days, more slowly. |
| `placement spread` was undone in silence. | The files still say `region`. | That is refused without `--allow-region-placement`. |
| A client of the old cluster dialled for ever. | It kept the old map, whose version was higher. | A node's welcome has the fingerprint, and a client that sees it change ends. |
| `backup a/b/c` did not sync `a`. | Only the folder and its parent were synced. | Every folder above it on that file system is. |

**Cost.** A `restored` line from an earlier release keeps its cluster running, but cannot restore another. A node of a restored cluster that loses its disk must start empty, and not be restored again. A new kernel of a restored cluster
gives up as much as a quarter of its names.

**The first fix still took a token that could administer in the backup.** That let in one which was revoked afterwards, and nothing that a restore reads can know of that. Asking the old cluster fails just when a restore is needed.
So every restore now takes only the token that was made for it. Making a token at every `--check` was rejected, since that command also just verifies backups, and would leave secrets about.
Nodes are restored one by one with no network, so they cannot tell if an operator uses one pair of lines for two restores of the same backup.

**Tests.** `RestoreRulesTest`, `RestoreTest`, `RestoredClusterTest`, `StoreTest`, `BackupFolderTest`, `BackupIT`.

Found by: an independent review of cedfcb98, by models.
