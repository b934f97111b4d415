# A key's cost as others pile up

**Problem.** [Small keys](small-keys.md) still cost more with each half million. A settlement network keeps a day of them, which is tens of millions for each kernel.
After about five million keys, `bench calls --kernels 1 --replicas 3 --from once` had this profile. It is from four cores of a crowded machine, where only shares compare.

| Share of the nodes' time, % | Before | After |
|---|---|---|
| RocksDB's compactions | 33 | 15 |
| Checkpoints | 6 | 13 |
| Asking RocksDB about a new key, or the filter | 10 | 1.4 |
| The rest of that search, and the key's two writes and its step | 7 | 9 |
| The callee's turn, which did not change | 3.3 | 5.2 |

Nothing in the sessions' code grew. Random keys fall on every [resident page](packed-pages.md), so each checkpoint packed and wrote up to 128 MiB again, and RocksDB compacted those copies.
At that bound the rows spilled, and it all began again. From the first spill on, each new key also asked the filter of every sorted run, for 7 µs on the kernel's loop.

## What was built

| Change | Its own gain, in turns of the callee |
|---|---|
| **Rows that scatter go straight to the disk.** An owner scatters if most of its changes are new rows with long keys, and those fall on eight pages or more. This applies once such pages pass a sixteenth of the resident memory. | Checkpoints and compactions: 12.0 to 5.4 |
| **A leader has a filter of the keys on its disk**, with about a byte for each. | The search: 3.0 to 0.3 |

The whole fell from 31 such turns to 19. Both changes were in one run, but they are in different threads of its profile. Neither changes a stored byte, and programs' tables gain from them too.

On a quiet 32-core machine the two builds then took turns, with four commands side by side on eight cores each. `once` was timed for 20 s after 42, and so after two million keys or so.

| `bench calls --kernels 1 --replicas 3` | µs: 869d27ef | ab81ea57 | Thousands a second: 869d27ef | ab81ea57 |
|---|---|---|---|---|
| `--from once` | 72, 66, 68 | 49, 46, 49 | 41, 41, 41 | 60, 63, 62 |
| `--from client` | 31, 25, 27 | 26, 27, 25 | 75, 91, 89 | 90, 89, 96 |

The pages that an owner has already are what marks it as scattered, so nothing is remembered. A filter is filled by reading the disk during checkpoints, and each search in vain pays for a kilobyte of that.
So a follower has none, and a new leader is as slow as before until its filter has grown. One filter takes at most half an overlay, which covers up to 32 million keys. Keys beyond those are asked of RocksDB as before.

| Not chosen | Why |
|---|---|
| No resident rows in a space that has spilled | Promises would stay on disk after one backlog. |
| A rule that knows keys by their prefix | With 500 keys on disk, every scan of any table in the kernel would open a cursor in RocksDB. |
| A space of their own for answered keys | Ends that, but the sweep, sizes and hosts' tables would each need a second path. |
| Whole filters held by RocksDB | Their memory has no bound, on all three replicas, and each run is still asked. |

**The cost.** Keys now reach the disk after one or two hundred thousand, where it took a million and a half. From then on, scans of that kernel's tables also read RocksDB.
A thousand sessions with a few pages each do not count as scattered, and cost what they did.

On real nodes, a million keys were sent again, and then 1.7 million after their leader was killed. Each got its first answer.
With a lifetime of 20 s, five lots of half a million took 118, 105, 74, 71 and 75 µs a key. The nodes were cold at the first, and shared their cores.

## What is left

A `once` still costs 1.9 plain calls, and the aim is 1.5. Compactions also still grow with the logarithm of the keys. On the crowded machine, with one replica, it took 31 µs against 16. These are the largest parts:

| Part | µs more | Next step |
|---|---|---|
| The step that waits for the result, and the second write of the key's row | 3.3 | One timer for a batch's keys, in place of a step for each. That may save 12%, but nothing where a batch has one key, as with keyed chains. |
| Sealing those rows | 2.6 | The same |
| Checkpoints and compactions, on each replica | 3.5 | Store a hash of 16 bytes in place of the key, which needs a second search for old keys. |
| The search, which misses the cache in four tables | 2.2 | Put resident keys into the filter too, for 0.7 µs. |
| The first write | 1.0 | |
