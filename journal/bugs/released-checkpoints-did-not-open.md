# Checkpoints that the second release wrote did not open

**How it showed.** With the folders of `simulator/src/test/data` as cedfcb98 wrote them, every replica of every kernel reported "the checkpoint has 1 pages of resident rows,
and should have 2", and waited at the gate. An override, which the message offers, would have given up the data.

**Cause.** [Packed pages](../design/packed-pages.md) replaced the runs in which a checkpoint kept its resident rows, and left the format's number at 2. The saved folders were written
again at the same time, so their test still passed. The nodes' protocol had changed under its old number too.

**Fix.** Pages are format 3. A checkpoint in format 2 is converted when it opens: its runs become ordinary rows, in steps that a crash can interrupt. New entries go only into
segments of format 3, so the earlier release refuses the folder. The nodes' protocol is 3. The folders are back as released, and their digest is in a test.

**Cost.** The first start writes the resident rows once, at most about 100 MB for a replica. They are read from RocksDB until they next change. The upgrade needs a full stop.

**Tests.** `SavedReplicasTest`, `RunsTest` (since renamed or removed), `SavedFoldersTest`.

Found by: a model that reviewed the changes since cedfcb98.
