# The simulated world

**Problem.** Ordering and recovery bugs need a rare interleaving, and one that cannot be repeated cannot be fixed. So the
production node, log, kernel, runtime and client must run in one thread under a seed. Users need the same thing for their
own vats, so there is one class, `World`, and no separate test kit that could drift from it.

**Speed.** 1,000 worlds of three nodes, each with two simulated seconds of payments under every fault, a heal and a full
check, take 13.3 s with one replica and 14.4 s with three, on two cores of a busy machine. No tuning was needed.

## The network is TCP, plus worse

| Option | For | Against |
|---|---|---|
| Datagrams only | Simple | Clients and handshakes rely on order, so the real code could not run on it |
| Ordered streams that stall, reset and time out | What production sees | A link's resending, gaps and duplicates would be reached only by resets |
| Streams, and single faults for the packets that the node declares expendable | Both | The node must say which packets those are |

The third was built. A machine that loses power tells nobody, and resets old connections when it returns; a killed process
closes them. Ten of the first 39 fault runs never recovered, and all passed once the node stopped adopting connections that
had already closed.

## Skipping days

Running a year of heartbeats is hundreds of millions of events for each replica group. Options:

| Option | Against it |
|---|---|
| Jump both clocks | Every election timer and connection times out at once |
| Jump the wall clock to the end | A timer on one machine can no longer cancel a later one on another |
| Jump it to the nearest time at which a kernel is due | During a partition a resend is always due, so nothing is skipped. This was the first plan |
| Jump it to just before the next deadline that a program has set | Cancelled timers still cost a stop |

The last was built. The world learns the deadlines from the turns that it sees, and needs nothing from the kernel. Timers
fire at their exact millisecond.

## When is it quiet?

Heartbeats never stop, so an empty event queue never comes. The world is quiet when every kernel has one leader, nothing is
unacknowledged, and no kernel has committed for 600 ms, which outlasts the lazy acknowledgments. Computing is free, so a
busy loop would stop the clock for ever; twenty million events in one instant fail the run. That guard caught a driver that
spun on a full batch while it waited to gather more.

## Staying within the promises

The fault schedule first allowed a disk to be destroyed as soon as every kernel had a leader. Seed 143 of 300 then ended
with a kernel refusing to serve: its third replica had not yet joined, so two of three disks were empty. The refusal was right
and the schedule was wrong. A world now starts only once every replica has joined, and 1,500 seeds passed.

## Longer storms

Runs of 45 simulated seconds, with syncs of up to 40 ms and a random subset of the faults, failed once in 2,794: a leader threw
from inside MicroRaft. The first guess, a false acknowledgment, was wrong. MicroRaft keeps a tenth of its snapshot interval before
each snapshot, and when it was restored less than that before one, it claims entries that it never had. Only runs that pass a
thousand commits could reach it. An interval of 16 makes the tenth one entry, which it always has. `RestartPointTest` fails
without that, and 9,571 further storms passed. `LongStormTest` is a run of this kind.

## Can the scenarios fail?

Each rule was taken out of the kernel by hand, and the order, crash and overload scenarios were run. A case's number begins
the names of its tests, in the simulator's package `scenario`.

| Without | Cases that fail |
|---|---|
| The fence | 1, 2, 3, 4, 5, 7, 9, 29 |
| The splice | 1, 2, 4, 9, 29 |
| `via` | 11 |
| Lingering | 9 |
| Duplicate detection | 1, 3, 5, 7, 9, 11, 25, 26, 29, 30 |

Case 29, a flood behind a closed splice, at first passed without the splice. Its first call had reached the promise before the
resolution, so the fence alone held the flood. Now that call crosses the resolution, and the test asserts that the splice is
there.

## Fuzzing

Jazzer starts from traffic recorded in a world. The kernel targets feed a series of packets to a kernel that has vats, promises
and a session, run it dry, and open its rows again. The log file target damages real segments, and demands an exact prefix of
the commits or a refusal.

| Target | Runs | Seconds |
|---|---|---|
| Frames from other kernels | 5.6 million | 1,054 |
| Packets from a client | 5.7 million | 1,054 |
| Values | 4.4 million | 151 |
| Envelopes between nodes, clients and operators | 39.9 million | 401 |
| Raft packets, entries and batches | 64.8 million | 401 |
| Log files | 0.74 million | 151 |

It found no fault in the product. Its one finding was in the tests' own program: it turned a standing order's interval into
zero, and the vat paid for ever. After the formats of values, copies and the log had changed, each target ran for 150 s more:
36 million inputs in all, and no finding. The targets run without Jazzer in the normal build, on their seeds and 500 mutations each.

## Attacking the overload rules

Rings of vats that flood each other's promises, under every fault and with tiny caps, passed 1,400 runs. Three attacks did not.

| Attack | Result | Now |
|---|---|---|
| One vat sends 62 MiB, just under the soft limit, over a link that a bystander shares | The bystander's call took 630 ms in place of 80: a link is first in, first out | Within 50 ms of it. A connection that crowds its link is slowed |
| A vat creates vats in a region that is cut off | Never slowed: 31 MB waited under a link cap of 1 MiB, because its own kernel's host took each request | Slowed and cut like any other flood |
| A hundred vats send 2 MiB each over one link | The bystander's call took 470 ms, because each is allowed its share | 150 ms, now that the share shrinks as the link fills. Getting within 50 ms needs a queue for each connection ahead of the link's numbering |

## Vatline's own tests on the world

They are in `simulator/src/test`, and all run in the normal build. To run one with more than its default:
`mvn -pl simulator -am test -Dtest=FaultTest -Dseeds=1000`.

| Tests | What they show | More |
|---|---|---|
| `scenario` package | Thirty numbered races, leaks, crashes and floods that have broken similar systems. Each runs in one kernel, spread over five, with a blackout after every action, with the caller as a client, and with all as clients | |
| `FaultTest`, `LongStormTest` | Payments run exactly once under each fault, and under all at once | `-Dseeds=N` |
| `RingTest`, `FloodTest` | Floods finish or are cut, in order, also under faults | `-Dseeds=N` |
| `SlowTurnsTest`, `IntakeTest` | A call waits for one slow turn at most, and large requests wait in their sockets. Each also shows that it fails with its mechanism taken out | |
| `FullHeapTest` | In a JVM with a small heap, a class-path turn that fills it is undone, and its vat goes on | |
| `OverflowTest` | A stack overflow at any depth of any operation harms no neighbour and breaks no class | |
| `FoundingTest` | With one replica, no founder starts a kernel again that has moved away | |
| `UpgradeStormTest` | An upgrade, a rollback and a new node lose and reorder nothing under faults | `-Dseeds=N` |
| `ReproducibilityTest` | A seed gives the same packets at the same times, also in another JVM | |
| `ScaleTest` | What a node pays for the size of its cluster | `-Dnodes=1000`, with a heap of a few GiB |
| `FuzzTest` | The decoders of frames, sessions, values, envelopes, log records and log files survive damaged input | `simulator/fuzz TARGET SECONDS` runs Jazzer |

## A number that did not come from the seed

Two batches of the same 150 seeds differed in four histories. Dumping every packet of one seed twice showed the first difference in an operator's `Decide`, whose number was truly random.
That number always took the same bytes, which was thought to be enough. But it is the key of a row, and a batch's length depends on the keys in it, so a packet had 220 bytes in one run and 221 in the other.

The random runs now take the number from their seed. The tests of repetition had compared only histories, which a small difference seldom reaches. A verdict now has the fingerprint of every packet too.
A test that uses `Decide.of` or `Incidents` still has a fresh number.
Afterwards 110 seeds ran in two processes each, with equal fingerprints: 60 with services, 40 gathered and 10 with six replicas.
