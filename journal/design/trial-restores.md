# A trial restore posts nothing

A backup that is restored as the local cluster goes on with its work. Its services posted their waiting calls to their real addresses, so trying a backup could repeat a payment.
Calls that were waiting at the backup keep their idempotency keys, but those that the copy's vats make afterwards get new ones. Following the manual showed it, and the first answer was only a warning.

Now a local restore writes `hold_posts = true` in each node's file, and `cluster up --release-posts` takes that out. Such a node starts no HTTP worker.

| Option | Verdict |
|---|---|
| A setting of the node | Chosen. Nothing stored changes, nodes that are added copy it, and a trial on real machines can use it. |
| A paused state in each service's policy | It would release one service at a time, with no restart. But the restore would have to rewrite vats' rows, and a backup of the trial would carry the pause into a real restore. |
| Remove the addresses | That also rewrites rows, and loses what the trial is meant to check. |
| Hold after every restore | A real recovery would gain a step that is easy to forget. |
| On real machines, refuse until the configuration says which | [Added later](../bugs/trial-restore-posted-for-real.md). That step cannot be forgotten. |

The alternatives were weighed, and not built.

**Starting no worker is not enough.** A service takes a call back from a silent worker after 1.5 s, which fails a call that was on its last attempt at the backup. It also fails calls that are past `--give-up-after`,
as all are in an old backup. So a held service does neither. Both rules apply again on release, as after a real restore. The limit on the backlog always applies.

Java workers need no hold: the copy has a new token and new addresses, so none comes unless an operator brings it.

`TrialRestoreIT` takes a backup while one call is on its only attempt and another waits behind it.
