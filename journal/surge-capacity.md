# Why `surge` has half the first release's capacity

**Problem.** The aim is more than e54712f had. In turn on eight cores of a quiet machine, `bench overload surge --seconds 15` found 267, 230 and 254 thousand calls a second for that release.
A build from shortly before 101016d2 had 138, 138 and 146 thousand. That is 0.55, as it was before the work on rows and turns.

## Where the time goes

The two sources' loops are the limit, and not the target's: each has about 1.7 times its work. These profiles are from four cores of a crowded machine.

| Share of the sources' loops, % | e54712f | 101016d2 |
|---|---|---|
| The step that checks an answer | 30 | 33 |
| Of that, reading and writing its object, which has a list of four references | 17 | 16 |
| Sending, and taking answers | 20 | 23 |
| Seals | 24 | 22 |
| Time for which those loops ran | 68 | 55 |

So no one part has grown. Each costs more in about the same proportion, and the loops also run for less of the time.

## Tried

One run changed its rules every 1.5 s, and counted all kernels' steps in the last second of each. These are medians of six or seven such seconds, which ranged by more than a quarter either way.

| Variant | Thousands of steps a second |
|---|---|
| As it is | 288 |
| Heavy work never waits for a commit | 292 |
| Rows count a quarter toward a portion | 289 |
| Windows never narrow | 276 |
| No portions at all | 324 |
| Neither portions nor narrowing | 314 |

Only the removal of portions may gain, by the same eighth as [before](packed-pages.md#one-saturated-kernel), and small calls would lose their protection. So nothing was changed.
I had expected the rests and the windows to explain the idle time, and they do not.

## Steps left

- Keep an object decoded between the turns of one slice, for up to a sixth of the sources' time.
- Find what the loops wait for, with a profile of wall time on a quiet machine.
- Leave answers undecoded until the kernel can run them, so that they never become rows.
