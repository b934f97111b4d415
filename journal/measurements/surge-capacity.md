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

Only the removal of portions may gain, by the same eighth as [before](../design/packed-pages.md#one-saturated-kernel), and small calls would lose their protection. So nothing was changed.
I had expected the rests and the windows to explain the idle time, and they do not.

## A later look

On shared cores, each kernel printed its time once a second. At 73,000 calls a second a source spent 507 ms on tasks, 176 on seals and 24 on packets, and its log and sockets take about 120 more.
So all waiting together is under a fifth, and no change to flow control can close a gap of four fifths. Its profile is flat:

| Share of a source's loop | % |
|---|---|
| The step that checks an answer | 27 |
| Of that, reading and writing its object | 13 |
| The turn that sends, and taking answers | 23 |
| Seals, of which writing rows is two thirds | 24 |
| Sockets and packets | 8 |

## Steps left

- Keep an object decoded between the turns of one slice, for up to a sixth of the sources' time.
- Leave answers undecoded until the kernel can run them, so that they never become rows. Under `crowd overload` those rows double a source's seals, from 2.5 to 4.9 µs a call.
