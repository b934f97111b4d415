# Rolling upgrades

**The problem.** One upgraded node in a cluster of the second release was refused: "the protocol's versions differ: 2 and 5". So were clients, both ways. Every node and every participant had to stop at once, and the only way back was a restore.

**The decision.** One number in the map covers every packet and stored format. A release has a range of them, `Versions.OF_RELEASE`. A node reads all of its range, and writes only the cluster's version. [Ending a version](ending-version-four.md) deletes its writers, and keeps its readers.

| Question | Option | Verdict |
|---|---|---|
| What does a node write? | The newest that both ends of a connection have | Not built. Packets pass through funnels, third regions and logs, so their writer does not know their reader. |
| | **The cluster's version** | Chosen. Connections between nodes have no state for it. |
| When does it rise? | By itself, once all nodes have it | What we had. Restarting the last node would end the way back. |
| | **When an operator asks** | Chosen. |
| Who has it? | Each node's last check-in says | What we had. A node that was stopped to go back still counts for nine seconds. |
| | **All are asked then** | Chosen. One that goes back in the next moment exits when it gets the new map, and cannot open a kernel that has been raised. |
| When are rows migrated? | Before the kernel serves again | That took [15 s](migrations.md#speed) for half a million objects. |
| | **While it serves** | Chosen. Moving vats carry rows between kernels, so the new release must read both forms anyway. The kernel saves 1,000 rows again in each batch, through its own tables, which keeps their counts right. |

A client is different, since it may be older than the cluster. Its hello gives its range, and the welcome names the version of that connection.

Two nodes that cannot read each other exchange the map and part. The one that is behind then catches up, or finds that its release lacks the version, and exits. That needs no message of its own.
A node with an empty folder starts at its release's oldest version, since it may be joining a cluster that can still go back. So does a new cluster, and `init` then raises it to the newest version that its founders share. Otherwise a new cluster would lack the fixes that wait for that version.
Founding straight at it was not chosen: nodes make the first map by themselves, so two of one number would differ. If `init` is interrupted just before the raise, `status` shows the command for it.

## Adding a version

The made-up next release, `testing/audit/next-release/version-8.patch`, does each of these.

1. Make `Versions.OF_RELEASE` the last release's newest and the new one.
2. Give each new form a new tag, and always read both. Write it only from the new version on. That is `Store.version()` in a kernel, the connection's for a client, and otherwise the map's.
   A node's own files must wait until that map is saved.
3. An `Optional` at the end of a message that `Records` encodes needs no version, if an older reader may ignore it.
4. For a table's rows, add `Migration.rewriting` to `Migrations.whileServing`. If moving vats carry them, also rewrite them as they arrive.
5. The release that drops the old reader puts a migration with a copy of it in the same place of `Migrations.ofKernels`. Backups and unfinished kernels need that.
6. A new table of a host or a service is safe beside the last release, which ignores it. But that release also removes none of its rows.
7. A kernel's header counts its spaces, and the last release refuses a longer one. So a new `Space` stays empty until its version.
8. Save folders, a backup and an archive that the last release wrote at its newest version, as was done for [0.5.0](ending-version-four.md#saved-data) and [0.6.0](saved-data-of-version-six.md).

The hellos, the refusals, the fetching of the map and its first two fields never change.

## How it is checked

The patch is applied to a copy of its files, which are compiled into copies of the jars. That takes seconds, so `RollingUpgradeIT` does it in every run of the tests. The audit's `rolling` uses the same build under load.
A made-up release changes only what its patch does, so the audit's `last-release` also does the whole procedure from the real one, with that release's clients. It needs that release unpacked, and so is not in the tests. Run it before every release.
The random runs have one build in one JVM, and so meet no mixed cluster.

`FormatsTest` keeps a mark for each class that writes bytes, and for each family of types that is encoded by reflection. Samples of bytes would prove more, but only of the forms that someone thought to sample.
The marks come from the bytecode, so a new writer is found by itself. Renaming a field that is written changes a mark too, and giving the same bytes a new meaning does not.

**Wrong guesses.**

- Every first map was to have version 4 for ever. A release that has dropped 4 could then never start on an empty folder.
- Any map of a later version was refused. The audit then found that the old `vatline cycles` said that the map had no leader. Now only a node needs the version, and a command only the format.
- A version that is a constant `int` is copied into each class that reads it, so changing it takes a whole build. It is now a record.
