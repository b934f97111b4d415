# Cheaper applying and checkpoints

**Problem.** Followers' applying and checkpoints took nearly a quarter of a dense node's processor time. Shares are from single profiles of `bench chain --load peak --nodes 3 --spread --scale 20
--vats-per-node 1000` on a very busy machine. The kernel also came to write a third fewer rows between the first two, so those columns do not isolate these changes.

| Percent of the node | Before | In place, gathered, rarer | And few keys, scanned prefixes |
|---|---|---|---|
| Followers' applying | 8.5 | 7.4 | 7.1 |
| Saving layers | 11.3 | 4.0 | 5.7 |
| RocksDB's compactions | 3.2 | 0.6 | 1.1 |
| The kernel's reads | 4.5 | 5.2 | 2.5 |

- **Rarer checkpoints** were the gain. One rewrites most resident pages, so its cost follows the state and not the changes. The interval now grows with the resident rows, to three times.
  The cost is that a restart, or a deposed leader, replays up to 120 MiB.
- **In place.** An update that keeps a row's length overwrites it, with one lookup.
- **Gathered.** A follower applies 64 KiB at a time, or at its next tick, so a takeover has about a millisecond to make up.
- **Few keys.** A program's jar is a large row in the space of all tables. So each new key of any table was sought in RocksDB, for 2.7%. The keys of such a space are now in memory.
- **Scanned prefixes.** Listing programs scans a corner of that same space, which then kept all its keys in a tree, on followers too.

**Not built: followers that skip short-lived rows.** The log would name the write that each deletion cancels, and followers would stay a second behind. About half of the writes would
go, for a second pass over the rest: an estimated 3% of the node. Followers that apply nothing would replay for over a second at a takeover.
