# Migrations

**The problem.** Twenty kernel files worked out a row's age from the bytes that were left in it. Chunks of format 2, a search of old rows and a first count of sizes all ran inside the serving kernel,
where every feature had to allow for them. Rows in flight had [already been missed](../bugs/released-rows-in-flight.md) once. A table could not get new keys at all, and two releases cannot serve together if each guesses.

**The decision.** `node/migration` has a numbered list of steps. A kernel's leader runs those that its rows lack, and only then opens the kernel. One row holds the number reached and a position, and commits with each step.

| Option | Verdict |
|---|---|
| Each node rewrites its files as it starts | Not built. Replicas stop at different entries, and logs hold patches of old bytes. So do the notes that undo batches which ran ahead. |
| Convert each row when it is read | What we had. The old readers can never go. |
| The leader migrates while it serves | Not built. Each reader would need both forms, and each feature a case for half a table. |
| **The leader migrates before it serves** | Chosen. Followers, crashes and restores need no code of their own. The kernel's calls wait. |

It runs after the batches that ran ahead have been decided, and after the check for lost history. A step ends at 1,000 rows or 1 MiB, and does not wait for its commit unless the log is strained.

## Speed

One kernel of a restored backup had 500,000 objects, each with a timer and a table's row. The backup had 3.2 million rows. Three nodes shared four cores of a busy machine, with one run each.

| Reading | From the node's start until that kernel served |
|---|---|
| A scan for each row | 52 s |
| Pages of up to 256 rows | 15 s |

The first design scanned for each row, so that a step always saw its own writes. Each scan makes a RocksDB iterator. Objects' fields and tables are not rewritten, so their size costs nothing from format 3.

## Adding one

1. With the last release, save a folder that has the old form. A test's `leaveWork` on a `SavedCluster` writes it. Add its digest to `SavedFoldersTest`.
2. Give a function to `Migration.ofRows`, and add that at the end of `Migrations.ofKernels`. `StoredGroup.table` keeps the counts of rows, blobs and saved sizes right. New keys need a new space.
3. Rows also travel: in a moving vat's pages, in outboxes and at gates. `SentFrames` and `ParkedFrames` show how to rewrite those.
4. That is for data from before 0.4.0. A later format needs a [new cluster version](rolling-upgrades.md#adding-a-version).

Migrations borrow the readers of parts that have not changed, such as frames and the map. Before you change one, give the older migrations a copy. The saved folders fail if you forget.

## Refusals

An `Obstacle` finds data that only the old release can finish. That is of use only while the old release can still open the folder. So a node first reads each old replica, with RocksDB read-only and the log
replayed in memory. The leader asks again before its first step, for a replica that was damaged or behind.

Two small cases became refusals, since a migration would have kept the old code alive:

- The first release's request to make a vat beside another has no counterpart, and lasts at most a minute.
- The first two releases' note of lost history speaks of one node's copy. As a row it would also stop a sound copy that replaced it.

## What stays outside the package

- `CheckpointMigration` is in `log`. Each replica has files of its own, and may not touch them before its rejoin check.
- What an old release never saved cannot be migrated into being. A via without homes, a wait for a cut without its reference and a listing without its tie are values of today's format.
- Rebuilding a program's schema runs its classes' initializers, so it waits for that program's next upgrade.

## How it was checked

- The third release's kernel tests were made to print each differently shaped row of the thirteen open-ended spaces, with its decoded fields. Of 26,445, all decoded alike after migration but one, a history that is renumbered on purpose.
- That release stopped a spread cluster at 25 moments while eight vats moved. Each set of folders finished its work.
- Real nodes of that release were killed during 80,000 ordered calls and a move. This release answered each once and in order, from the folders and from a backup.

**Wrong guesses.**

- The row with the migration's number is written outside the kernel. The random runs' digest of a leader's rows did not know it, and every run failed.
- A connection's row in a vat's cut has the table's key, but a form of its own.
- Pages grow when they are migrated, so a move's target can confirm more bytes than its source counted.
- A kernel that has lost history stops before it is migrated, so this release's copy of it can hold old rows.

Always writing the last fields costs one or two bytes in each entry, place, export and continuation.
