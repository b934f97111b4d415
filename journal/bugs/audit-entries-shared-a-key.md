# Two audit entries of one millisecond could share a key

Found by: `ManyTurnsTest`, once a change of timing put two of its pages into one millisecond. Release 0.5.0 has the bug too.

**How it showed.** A host was given 500 copies and kept 470. The subject `vat 1` with the detail `20` was replaced by `vat 2` with `10`.

**Cause.** Every copy, and each of the keepers' own entries, is filed by its time and a hash of its words, so that a repeat or an outcome
finds its row. The hash is Java's for strings, in which `Aa` equals `BB`. Whatever had that key was taken for the same entry.
A kernel's own entries have ids, and were safe while that kernel lasted.

**Fix.** An entry passes over the keys that other entries hold, and takes the first that is free or its own.

**Not chosen.** A better hash would move every key, so an outcome would miss the row that 0.5.0 began. It would also still collide in 32 bits.

**Cost.** One more read for each such entry, and one for each key that it passes. The rows keep their form. A leader of 0.5.0 still overwrites.
If an entry's rival is trimmed away first, a repeat of that entry takes the freed key, and the keepers then have it twice.

**Tests.** `ManyTurnsTest.auditCopiesOfOneMillisecond*` and `KeeperEntriesTest.entriesOfOneMillisecond*`.
