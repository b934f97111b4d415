# Noticing a silent or slow leader

**The problem.** A silent leader was replaced after 0.9 s, its clients took as long again to give it up, and a leader at half speed stayed for 16 s.

Nine nodes had eight or ten cores of a quiet machine, and the builds took turns. Times are the worst chain's, in milliseconds over its floor. The later builds also have other work on speed.

| `bench fault`, `--warm-up 25` | Before (4d0a18dd) | After | Aim |
|---|---|---|---|
| `pause` | 1,284, 1,179, 1,192 | 473, 460, 453 | 500 |
| `slow-node`: the lead moves after | Not within 6 s | 1.4 s each time | 2 s |
| `slow-node`: the worst chain | 210, 96, 132 | 260, 172, 168 | |
| `kill` | 470, 290, 378 | 383, 412, 438 | 300: missed on eight cores |

## Silence

| Option | Verdict |
|---|---|
| A shorter timeout in Raft | One packet that TCP sends again, or one long turn, would depose a leader. |
| A heartbeat from the control thread each 50 ms | An earlier trial gave 433 to 499. But each is two wake-ups, for each peer of each idle node. |
| **Ask that thread only when a packet is overdue** | Chosen. It sends nothing while all is well, and a mistake needs two connections to be silent, on both followers. |

A busy leader is overdue after 60 ms, and a quiet one after its heartbeat's 220. So a quiet kernel is replaced up to 0.2 s later than a busy one. Between regions nothing has changed.

A pause of 0.2 s is rare on a healthy machine, and common on a crowded one. So a node waits four times its longest recent stall, which fades in seconds, or one and a half times one that it remembers for minutes.
It learns from its own timers, from late answers, and from [a ping to the other follower](../bugs/flooded-followers-deposed-their-leader.md). The hint is ignored while elections are backing off. A first long pause with no warning still costs one election.
`pause` and `slow-node` each had exactly one election in every run. There was no run of an hour on separate machines.

**A collector's pause** cannot be told from a process that has stopped, since the machine acknowledges packets in both. Waiting 0.1 s longer for such a machine would miss the aim for `pause`, so nothing was changed.
In the simulator a first pause of 250 ms caused no election. One of 350 ms did, and its worst chain was 392 ms late, which is about what waiting would have cost.

## A killed leader

The election now starts 20 ms after the connection closes, with no wait for a tick, and followers send no client to the lost leader. In the simulator a kill then costs a call 55 to 100 ms.
I expected real processes to follow, and they gained nothing. In one log, on a crowded machine, electing and opening the kernel took 130 ms, and few classes were loaded.
The likely rest is code that runs for the first time, and a successor that reads every row anew, but that was not shown.
With sixteen cores, and a later build run by itself (69314b82), a kill cost 190, 219 and 214.
On four crowded cores at scale 0.2 it cost 683, against 124 for simulated ten-hop chains. So no timer is left to shorten, and the rest is probably processor time.
Those cores could not time `zone`: its 18 nodes were 7 s late before the fault. No kernel stopped.

## Slowness

The probe behind the balancer takes ten samples a second, which is too few to judge within two. Now one late sample starts a second of timers, 2 ms apart, and their lateness is the share of time that was lost.
A leader hands over only to a follower in its region with no such stalls, so where all are slow nothing moves. Its own load does not count. A processor that is merely slower is still left to the balancer.

At this load half a machine is enough, so the handover costs the worst chain more than the slowness did. It should pay where the node needs over half of its time, which was not measured.

## Clients

| Option | Verdict |
|---|---|
| Give a node up after 0.3 s | A busy loop answers pings late, and each mistake sends all unsaved requests again. |
| **Keep the connection, and ask another replica who leads** | Chosen. After a false alarm the client waits longer before it asks. |
| After a closed connection, distrust that leader for 60 ms | A mere reset then cost 163 ms, against under 50. The follower knows better, so it holds the client only if its own connection closed too. |

**10,000 sessions** all dialled at once. The port turned away all but 1,024, the rest gave up in its queue after 0.9 s, and each tried again, often at the wrong follower.
Now idle sessions give way, the others wait for as long as the crowd needs, and the port has room for them. With three nodes and all sessions on eight cores, each calling every five seconds:

| A session's worst call, in seconds | Median | Worst |
|---|---|---|
| 4d0a18dd | 9.4, 10.1, 7.9 | 22.6, 24.3, 21.9 |
| 4296babf | 2.8, 2.1, 3.8 | 15.5, 14.4, 16.3 |
| 69314b82, run by itself: handshakes no longer rest on four cores or more | 1.9, 4.4, 4.4 | 2.7, 7.2, 9.7 |

So the aim of 5 s was **met in one run of three**. In that one, the follower that clients try first had won the election. In the others every session needed two handshakes.

The sessions of one dialer now share the leader that they find, so only the first few try the wrong follower. Sessions in separate processes gain nothing.
On four crowded cores, one run still took 12.9 s, with a median of 6.0.
