# Crowds and hogs on a quiet machine

**The question.** Do [crowds](../design/crowds.md) meet their aims, and is any hog worse than in 0.5.0? Earlier figures were single runs on busy cores.

**Method.** 83be15a38 and 0.5.0 took turns on 32 cores, three runs each. Loads ran side by side on cores of their own, and shared a disk.
In the runs marked \*, the host kept the machine's cores waiting for 1,008 s in all, against 1 to 45 s in the others. No answer was wrong.

## Crowds

These are `bench overload crowd KIND --heap 2g`, and the same with `--spread`. `overload` and `timers` had eight cores, and `account --seconds 10` had sixteen.
The figures for 0.5.0 are earlier single runs on busy cores.

| Measure | 0.5.0 | `region` | `spread` | Aim |
|---|---|---|---|---|
| `overload`: the neighbour's p99, ms | 71,000 | **335\***, 93, 89 | 139\*, 63, 58 | 250 |
| Goodput, % | 73 | 110\*, 93, **85** | 97\*, 93, **83** | 90 |
| Capacity, thousands of calls a second | | 96\*, 153, 173 | 115\*, 165, 188 | |
| `timers`: the neighbour's p99, ms | 15,000 to 33,000 | **296, 296** | **320, 291** | 250 |
| Its p50, ms | | 90, 89 | 75, 74 | |
| Another timer's lateness, ms | 16,000 to 42,000 | 14, 14 | 21, 6 | 250 |
| All fired, s | 16 to 42 | **17, 19** | **15, 15** | 10 |
| `account`: the neighbour's p99, ms | 700 | **169\***, 95, **161** | **182\***, 66, 74 | 100 |

The disturbed run of `timers` was cut off after 185 s, most of which goes to creating its vats.

| Miss | Cause | Tried | Left |
|---|---|---|---|
| Goodput | Both runs that missed had found a higher capacity. What they did under overload was 147 and 155 thousand calls a second, against 142 and 153 in the two that passed. So there is a ceiling near 150 thousand. In an earlier profile, answers that wait in inboxes became rows, which doubled a source's seals. | Answers that use no grant, and [the changes to links](../design/light-among-many.md#on-a-link) | [Leave answers undecoded](surge-capacity.md#steps-left) until they can run |
| All timers fired | Each kernel fires 333,000 on one thread, at 45 to 57 µs each, where the aim allows 30. A timer takes two steps and about three fetched rows, since its vat has left the cache and reads the time. | One flow for the crowd, and a bound on the agenda | Fetch the woken vats' rows ahead, in key order |
| The neighbour beside timers | Not traced. Its p50 is 75 to 90 ms, so every call is slow, and the longest collection was under 60 ms. The likely cause is a kernel that is always behind, whose steps and seals are long, on each of a call's three passes. | The let-off | Shorter steps while only a crowd waits |
| `account` | Not traced in these runs. Earlier, its longest waits came in the first two seconds, when 10,000 payers wake at once. That is a fifth of a run of 10 s. | A queue for a hot object, and the let-off | A run of the default 60 s |
| `surge` | It was cut off after 42 s in both releases, so it has no new figure. The last was 0.55 of the first release's, with [a flat profile](surge-capacity.md). | See that page | See that page |

## Hogs

These are `bench overload hog KIND --seconds 5` on six cores.

| Bystanders' p99, ms | 0.5.0 | 83be15a38 |
|---|---|---|
| `hot` | 122, 120, 122 | 135\*, 168, 124 |
| `burst` | 208, 168, 187 | 262\*, 204, 195 |
| `bulk` | 113, 111, 119 | 32\*, 160, 117 |
| `ring` | 175, 214, 201 | 269\*, 315, 204 |
| `promises` | 427, 290, 294 | 351\*, 263, 368 |
| `turns` | 214, 238, 283 | **757\*, 753, 547** |
| `timers` | 211, 200, 216 | Cut off after 42 s, where 0.5.0 needed 39 to 41 |

The second run of 83be15a38 waited 45 s for its cores, and the third 3 s. In the third, the first four hogs are level with 0.5.0. `crowd` and `large` were cut off in both releases, and the other nine were not run.

## Why `turns` was worse

Each kernel printed every task that waited over 60 ms, every small frame that left the shared queue, and every time that queue had to wait. This was on busy cores.

| Guess | Finding |
|---|---|
| The bystander is taken for a hot object, or is trapped in a queue of its own | No. None of its frames left the shared queue, and that queue never waited. |
| Large values push its rows out of the cache | No. Its slow slices fetched no row. |
| It is taken for a heavy flow | Yes. Its slices took 0.2 to 1.3 ms of processor time, but 2 to 20 ms on the clock. Two such in a row made it heavy, and that only halved once a second. It then waited 100 to 680 ms at a time, for the hogs' portions and held turns. |

**The change.** Only a piece's size now makes a flow heavy at once and for seconds. Time goes by its average over about four slices. Turns of 5 ms are heavy from the third slice, and of 8 ms or more from the second, as before. A few quick slices end it.
A slow slice is still charged in full, and still uses up a portion.

| Option | Verdict |
|---|---|
| The thread's processor time | It is a system call for each slice, and would not see a turn that blocks. Not built. |
| Three slow slices in a row | The wait would be rarer, but as long. Not built. |
| **An average for time** | Chosen. |

On four cores of a busy machine, bystanders' p99 was then 206, 208 and 247 ms. In turn with the last two, 83be15a38 had 438 and 572. Single runs of 0.5.0 and of 5aeaba948 had 355 and 249.
On cores that were several times overloaded, the bystander still became heavy now and then.

**What this does not show.** 0.5.0 had the same rule, so it does not explain why that release did better. The quiet machine's runs were not traced, and the change has not been timed there.
Nor is it ruled out that the [one budget for let-offs](../design/light-among-many.md#one-budget-for-all-let-offs), which 5aeaba948 lacks, made it worse.
