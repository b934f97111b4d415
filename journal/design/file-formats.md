# The files, byte by byte

[Storage](../../docs/internals/storage.md#formats) says which formats a release opens. This is the layout of each file. The reasons are in
[disk faults](disk-faults.md), [resident rows](resident-rows.md), [packed pages](packed-pages.md) and [backup](backup.md).

Installing a snapshot starts a new generation of segments and checkpoint. The highest generation that has a segment is the current one.
Format 1 of logs and checkpoints has no patches or resident rows. Format 2 of checkpoints has resident rows in runs, which `CheckpointMigration` describes and converts.
Formats 2 and 3 of segments are laid out as format 4, and are never given more entries.

Numbers below are unsigned, seven bits a byte, low bits first. Bytes and lists follow their length. Checksums are CRC-32C.

## The data folder

```
lock                      held while a node runs
owner                     the node and cluster that the folder belongs to
charter, begun            its copy of the map, and the kernels that have begun
echoes                    with one keeper, how far the kernels on its node had come
folder-id                 its random id, and whether the map has accepted that
trial-PROCESS/            a trial checkpoint, for a moment at each start
restored, restored-peers  marks of a restored cluster
replica-GROUP/
  log-GENERATION-NUMBER   segments of about 16 MiB
  synced                  where the last sync ended
  checkpoint-GENERATION/  RocksDB
```

## Log segment, format 4

A segment is a series of frames, then perhaps zeros or what its file held before. A frame is written only after the one before it is synced, so a bad
frame with an intact frame header anywhere after it is damage, and not a torn write.

| Part | Contents |
|---|---|
| Frame | The high half of the segment's random salt (4 bytes), body length (4), body checksum (4), header checksum (4), body. All big-endian. The header checksum also covers the frame's offset and the whole salt, so neither stored values nor a file's earlier contents can imitate a frame. |
| First body (salt 0) | `vatline log`, format, group, salt, where the previous segment's frames end, the highest index in earlier segments, pledge |
| Other bodies | Pledge, an index known to be committed, then entries, each after its index. An entry replaces any earlier one at its index, and all after that. |
| Pledge | Term, vote plus one, and whether the replica has yet to recover from an empty or damaged disk |
| Entry | Term, kind (one byte), payload. Kinds: 0 part of a batch, 1 end of a batch, 2 start of a term, 3 members, and from cluster version 6, 4 [tentative batch](final-marks.md) (the final mark, a note, the end of the batch) and 5 decision (the final mark) |
| Batch | Writes, each a byte, the rest of the key and, except for a deletion, a value. The byte's low two bits are the kind (0 insert, 1 put, 2 delete, 3 patch), and the others say how many leading bytes, up to 31, the key shares with the one before. |
| Patch | The length of the end that the old and new values share, then pairs: how many bytes stay in place, and the new bytes after them |
| Members | The entry's index, voters, learners. A voter listed again among the learners shares its vote with the last voter. |

A receipt (the file `synced`) is a segment's generation and number and where its synced frames end (8 bytes each, big-endian), then their checksum. A log
needs none, and a damaged one is ignored. The empty file `no-term` is there only until the log has its first term.

## Checkpoint, format 4

The row with the empty key holds the format, the index and term of the last entry included, the members, a bit for each key space with
rows that are not resident, and the number of **pages**. A page holds up to 512 resident rows, under the byte 255 and its first key. Rows of one
length keep only the bits in which they differ; `RowPage` has the layout. All other rows are the kernel's, as they are.

Of a row that is over 132 KiB, only that much is under its key. Its size is under the bytes 255, 255, 0 and its key. Each further piece is under 255, 255, 1, its key and its offset. Sizes and offsets take four bytes, high first.

## Small files, format 1

The format (one byte), the contents, and their checksum. They are replaced by renaming.

## Backup, format 1

| File | Contents |
|---|---|
| `kernel-N` | Parts. Each has its length and CRC-32C (four bytes each, big-endian), and a list of keys and values in ascending order. |
| `manifest` | `vatline backup` and a line feed, this format, the rows' format, the backup's number, its time, the charter, and each kernel's size, count of rows and the SHA-256 of its parts' lists. Then the SHA-256 of all that. It is written last. |
| `manifest-stopped` | The same, in its place, in a copy of one kernel that has lost history. Only that kernel has a file. |

## Archive, format 1

| Object | Contents |
|---|---|
| `cluster` | The cluster's name and id, as text. It alone is not encrypted. |
| `full/CHAIN/N`, `log/CHAIN/N` | The SHA-256 of the object before it as stored (empty in the first), and then items. An item is a tag and a kernel, followed by rows (0), a batch's parts (1) or a cut's number (2). In a full copy, that number ends the kernel's rows. In a log, zero stands for the kernel's birth. |
| `cuts/TIME_LOG_FULL_N` | A backup's manifest with no files, the number of the full copy's cut, and for each of the two chains its last segment's number and SHA-256. `N` is the first segment of the log that it needs. |

A chain's name is the time at which it began and a random number. An encrypted object is Tink's hybrid ciphertext, with the object's name as its context, of the format (one byte) and the contents after their length.
