# What real nodes showed of the new flow control

[Flow control](flow-control.md) had passed the simulator. `bench recover` and `hog promises` were written to try it on real processes, and the
slowest calls were laid beside every step, seal, commit and collection. Local figures are from a busy machine. They show causes, and little else.

## Three idle kernels at 200 turns a second

At `--scale 42` on three nodes, with no fault, each kernel did 200 turns a second on a third of a core, for minutes. Heavy vats rested while any link
was behind. Their unread mail counted as waiting work, so other kernels got no grants, so their links were behind and their vats rested too.

Vats no longer rest for a link, except after one turn that could fill a link by itself, and then for no longer than it cost. Clients' large packets still wait, since
a socket holds no mail. The price is `turns`, at about 700 ms where it had been 383.

## A starved node went on taking frames in

With a tenth of its time, a node ran 300 turns a second and took in 25,000 frames. A simulated kernel with a budget of 2,000 calls shows both causes.

| | Calls that it held after 6 s |
|---|---|
| Before | 11,111 |
| Mail counts as it arrives, and not after its vat's next slice | 5,887 |
| And light flows' overdraft is paid back from later grants. It had been new in every round trip. | 2,619 |

## Bystanders were taken for hogs

The first guess was large commits. Most slow calls had no slow commit beside them.

| Found | Change |
|---|---|
| A flow was heavy on a link after 16 KiB in a second, which is 50 small calls. It then waited for a round of 100 queues. | It is heavy only if it is ahead of its share of what leaves. The worst simulated call went from 220 ms to under 110, and `burst` locally from 239 to 99 and 136. |
| All that arrives from one kernel has one waker, so a bystander was sent behind with the heavy vats. | A flow with 32 light slices in a row is spared. |
| A burst that just filled the window left no heavy queue, and so nobody might overdraw. | A short shared queue may too. |
| The bystanders shared a heap with the hog's clients, which paused for up to 290 ms. | They have a process of their own. |

Sparing every flow that was woken later than the heavy ones was tried too. `burst` went to 330 and 352 ms, because a client wakes its vats in many packets.

## A surge that meets a failover

A narrow window lapsed after a second with no credit that asked it to wait. A client then sent its 8 MiB: 11,395 calls were under way where 1,000 should be, and that needed no failover.

| Option | Most calls under way, in four kinds of failover | Against it |
|---|---|---|
| Double it each second | 1,657 | Held calls stayed at the slowest pace, and a round of `hog promises` took 5 s and not 1.8. |
| Double it eight times a second, unless a link is stalled or the leader is new | 10,313 | A client that came back late found its window forgotten. |
| Double it only while the source waits, and keep it for five seconds | 1,746 | Chosen. |

## 3,000 clients

Idle clients sent 10,000 pings a second. On a cold node a round of the loop took 100 ms, and a step at most 20. Steps and portions now grow when two rounds in a row are
long, an unanswered ping is not repeated, and a crowded node tells its idle clients to ping less. Slowing every idle client was tried first. A fault test failed, rightly: such a client no longer
found a new leader before it needed one.

## Measured

| `bench recover`, single runs | First release | This |
|---|---|---|
| `clients --scale 1`, nine nodes on six cores: rejoined, leading, usual times | 15.1 s, 17.2 s, not in 45 s | 3.0 s, 7.2 s, 8.5 s |
| The same: the slowest client's call | 126 s | 15 s |
| The same on a slower machine of eight cores | | 9.7 s, 12.3 s, 23.5 s |
| `squeeze --nodes 3 --scale 12`: usual times, and turns with a backlog over those without | 6.3 s, 3.0 | 2.3 s, 5.9 |
| `cut --nodes 3 --scale 12` | 7.8 s, 2.9 | 4.1 s, 4.6 |
| `cut --nodes 3`, and `squeeze` on nine nodes, at 55% of capacity | | **Not in 90 s** |

Bystanders' p99 in ms on eight-core machines, where calm is about 89. The build had the first option for windows, and the rule that failed for `burst`.

| Hog | First release | This |
|---|---|---|
| `compute` | 136, 142 | 122, 125 |
| `rows` | 124, 125 | 123, 124 |
| `ring` | 117, 125 | 125, 126 |
| `bulk` | 110, 117 | 129, **155** |
| `hot` | 104, 122 | **140**, **158** |
| `burst` | 113, 132 | **330**, **352** |
| `crowd` | 174, 274 | **203**, **442** |
| `promises` | 245, 315 | **362**, **444** |
| `deaf` | 657, 801 | **612**, **663** |
| `turns` | 1,858, 1,923 | **691**, **705** |
| `large` | 2,653, 3,922 | **597**, **867** |

Goodput at twice capacity was 0.97 and 0.98 from vats, and 0.86 and 0.92 from clients. The first release had 0.88 to 0.97, and 1.14 to 1.22. Its capacity from vats was 184,000 to 221,000 calls a second,
against 147,000 to 150,000. A held flood filled at 78 to 81 MB/s against 87 to 95, and drained at 80 to 82 against 60 to 68.

## Not done

**A backlog still gathered at the gate**, which was [mended later](working-off-a-backlog.md). After a cut under heavy load, one kernel had 70,000 frames parked there and 35,000 calls behind paced objects, with almost empty inboxes. Grants count neither, so it went
on taking frames in, and releasing them took up to a third of its time. Counting them all would throttle a kernel whose frames wait for a region that is cut off, so only those that can move should count.
The guess that heavy flows overtake a rewound shared queue was built, and changed nothing. The measured capacity also flatters, since it is taken before the unresolved promises exist.

**A large value is still one commit.** Sessions do not use chunks. On its way out and back, 16 MiB are committed whole up to four times, and a small call waits behind each. Chunks from clients would remove one of the four. The rest
need a turn's effects to be held back while its blob is written in portions, and blobs that are stored in parts.

In `promises`, a call meets several turns of 15 to 25 ms and collections of 10 to 30 ms on its way through both kernels.
