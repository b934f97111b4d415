# A smaller node

Migrations added 2,000 lines to the node. We read all of `node`, `log` and `platform`, about 43,700 lines, hoping to remove 1,400. We removed 818, and changed no stored byte.

| Change | Lines of source |
|---|---|
| Operators' requests and replies, amendments and the map's messages are encoded by their types | -282 |
| One migration for the charter, one list of routing options, one saver fewer for small files, no wrapper for a slow disk, and unused methods | -247 |
| The map says who its members are and where, in place of up to ten copies of each question | -85 |
| The other rare peer messages are encoded by their types, and a restore buffers rows as other offline work does | -85 |
| A migration of rows is a function | -63 |
| A replica no longer forwards nine setters | -56 |

## Encoding messages by their types

Half of the operators' messages already went through reflection, yet each still needed a tag and a case in two switches. Now `Records` takes a whole sealed interface, and a new message needs no codec.

A kind is written as its name. Its position would be shorter, but then adding a record would renumber others, which a rolling upgrade could not survive.
Limits that the old readers checked moved into the records' constructors, and what a constructor refuses is malformed.

The times are for encoding and decoding once, in a process that does nothing else. Each version ran three times, alternately, on a busy machine.

| | By hand | By type |
|---|---|---|
| A check-in's size | 22 bytes | 30 bytes |
| A check-in, warm | 0.2 to 0.3 µs | 0.8 to 2.2 µs |
| A row of a backup, warm | 210 to 290 ns | 90 to 260 ns |
| A process's first hello and check-in, with an ahead-of-time cache | 0.4 ms | 44 to 47 ms |
| The same without that cache | 5 to 7 ms | 99 to 206 ms |
| The first message of a further kind | under 0.1 ms | 1 to 2 ms |

We had expected the first use to cost a few milliseconds, and the cache to hide it. Neither was true. How much of it a whole node pays at its start was not measured.
So kernels' and logs' packets, diversions and the news of a leader keep their own code: a failover must not be the first use of anything slow.

The first attempt forgot that a replica's census can be null, and every `status` failed. `RecordsTest` now builds each kind of message from its type, nulls included.

## What stays

- **Founding's checks.** We expected `vatline init` to have made `Witnesses`, `FolderDoubts`, `Retreats` and `AbsentFounder` needless. It settles only whether the cluster is new. Kernels are still founded later, and volumes still go missing.
- **Aliases and `UnfinishedMerge`.** Stored maps have them, and a restored cluster's fingerprint covers an alias's bytes.
- **Resuming a count of saved sizes.** Counting afresh would be shorter, but every upgrade would then read every table.
- **`AdminClient`'s attempts beside `AdminLine`.** One pings and tries another node, and the other must never ask twice. By our estimate a shared listener is as long as what it saves.
- **Two readers of a consistent cut.** A backup dials each leader. A search for cycles runs inside a node, which has no token.
- **Raft's own codec.** It checks indexes and terms as it reads, and every commit waits for it.

A scan of the bytecode found one method that nothing called, and six that only tests did.
