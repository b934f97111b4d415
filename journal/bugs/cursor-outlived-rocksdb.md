# RocksDB could be closed under a live iterator

**How it showed.** Only with the order forced. A leader closed while it sent a snapshot: its loop closed the snapshot's cursor while another thread closed the database.

**The fix.** Once the replica's scope has ended, the sender leaves its cursor to the scope, which closes everything on one thread, in order. It costs nothing.

**Test.** `SnapshotCursorTest`.

Found by: an independent review of cedfcb98, by models.
