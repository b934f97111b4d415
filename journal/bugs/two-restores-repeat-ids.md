# Two restores of one backup can give out the same ids

**How it shows.** A restore [skips ids by the backup's age](../design/edges.md#two-restores). An earlier restore that used them faster than that skip grows has already given out some of the later one's.

Found by: a model that read the code.

**A `long` has too few bits.** `uniqueId()` is a `long`, of which a kernel's serial number takes 46 bits. A restore knows only the backup and the clock: the earlier cluster may be gone, and
the backup may be a read-only copy. So its first serial is a function of the time, and must grow faster than any kernel uses them. At a million a second, all 2⁴⁶ are gone in two years, and a backup must open after that.

| Option | Why not |
|---|---|
| A random start | Two busy restores then overlap by chance, where now they do not within stated rates. |
| Slowing a restored kernel to the skip's rate | A new session takes half a million serials, so an old backup's kernel would admit one client a minute. |
| Counting restores in the backup's folder | Each machine has its own copy, and the count is missing from any copy that was made before. |
| Wider ids | Programs and their databases hold them as `long`s. |

**Fix.** [Ids that leave the cluster](../design/ids-across-restores.md) were widened after all, and `uniqueId()` stays inside it. Since 0.6.0 a restore also takes [a random start](../design/skipping-lost-numbers.md), since two restores that run side by side met for certain.
