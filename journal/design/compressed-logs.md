# Compressing logs between regions

**Problem.** Under `spread` with running ahead, a call at the peak sent 1,385 bytes, and the aim was half. Without undo rows it still sent about 850, of which 715 were logs' packets between regions.
Those are the bytes that an operator pays for.

The options were tried on 30 MB of one node's recorded log packets, from `bench chain --load peak --spread --run-ahead --keyed` with nine nodes at `--scale 12` and no undo rows. The mean packet had 7 KB.
Times are one thread's processor time on a busy machine, and each packet was compressed by itself.

| | Bytes left | To compress, ns a byte | To expand |
|---|---|---|---|
| **LZ4, native** | 0.66 | 3.3 | 0.7 |
| LZ4, in Java | 0.67 | 8.5 | 2.4 |
| zstd, level -1 | 0.60 | 4.8 | 1.5 |
| zstd, level 1 | 0.54 | 6.2 | 2.5 |
| The JDK's deflate, level 1 | 0.56 | 28.8 | 9.2 |

An earlier recording, with longer batches, had given 0.59 for LZ4 and 0.45 for zstd.

With LZ4 and no undo rows, a call on 15 dense nodes sent 565 and 579 bytes in two runs, against about 850 with plain packets.

LZ4 was chosen, because it is enough for the aim and processor time is the scarcer. Its library unpacks 150 KB of native code into the temporary folder, and falls back to Java if it cannot.
A node leaves that file behind, and the next start deletes any that are over an hour old. zstd would save another 85 bytes a call for twice the time, and adds 6 MB to the release.

- **Each packet stands alone.** A dictionary that lasts across packets would also remove the released packets, which repeat their batch's outboxes. But a log's packets may be lost, copied or diverted, so every such path would need that state.
- **A batch is compressed once for both followers.** Their packets differ only in an epoch near the start, so the first 16 bytes stay plain. My first version compared whole packets, which would never have matched.
- **Only between regions, and from version 6.** The choice is in `Channels.encode`. A compressed packet is read as the same message as a plain one, so nothing above the connection knows of it.
- **Second copies stay plain.** They are 5% of the bytes while nothing is lost.
- **Not on disk.** A sync's cost hardly depends on its size.

A packet's length now depends on its contents. Someone who can both watch the network and put text into a kernel's batches could learn from that whether the text also occurs elsewhere in the same batch.

## Second reading

An independent reading, by a model, found no fault, and no test was changed. Native and Java code each read the other's blocks for 2,000 random packets, and the library fell back to Java when its temporary folder was missing.
The two give blocks of different lengths, so simulated byte counts can differ on a machine where the native code cannot load.
The first packet loads the library on its loop, which took 0.3 s on an overloaded machine. That happens once in a node's life, and was left.
[Rolling upgrades from 0.5.0](forms-of-version-six.md#on-real-processes) turned compression on under load.
