# Finding a new leader

**The problem.** A kernel's leader can move at any time, and 600 nodes may be sending to it. Heartbeats between all pairs
would cost more than the calls do. A machine that is destroyed or paused sends no reset, so TCP says nothing for minutes. The
worst chain must still end within 2 s of its floor.

All figures are from `FailoverTest` in the simulator: nine nodes, 40 ms between regions, every kernel in use as a session, a first
hop and a second hop. Each is the worst call of a run, over its floor.

## What was chosen

Leaders are not in the map. Writing them there would put the keepers on the path of every failover, and send the map to every
node each time. Instead each loop keeps a hint for each kernel that it talks to, stamped with the leader's term.

- Every packet from a kernel refreshes the hint for free.
- The kernel marks the packets that will be answered. Only those start a clock, since silence after a bare acknowledgment is normal.
- After 400 ms the hinted node alone is asked. After 600 ms all the replicas are. The two steps keep a leader that is only slow from
  drawing three questions on every link.

| Fault, 90 seeds | Median | Worst |
|---|---|---|
| Killed | 193 ms | 347 ms |
| Disk full | 123 ms | 224 ms |
| Destroyed, paused or cut off | 1,006 ms | 1,462 ms |
| Can send, but hears nothing | 1,065 ms | 1,465 ms |

About 900 ms of the last two rows is the log's wait before an election. An idle node sends 25 packets a second in a cluster of 36
and in one of 1,002. The map's leader sends 48 and 370.

## Wrong guesses

**That asking on demand is enough.** A link that was quiet during the failover still points at the dead machine, and its next call
pays for the discovery, however much later it comes: 762 ms in place of 82. A chain could pay that on top of the election. Now a
new leader tells every node that it is already connected to. That is one small packet for each connection, once for each failover.

**That a follower should keep a client until there is a leader.** It saves the client from polling, so it waited two to three
seconds. But a replica whose disk has failed never learns of a leader, and it kept its clients for the whole time while answering
their pings: 2,211 ms. The wait is now 500 ms, and none on a failed replica.

**That a leader which steps down can just go quiet.** One that could send but not hear kept its followers loyal for a full timeout,
stepped down, and then they waited a second timeout: median 1,907 ms, worst 2,116. It now tells them. That alone left a worst case
of 2,045 ms, because a follower went on naming the old leader to clients until the election ended. It now names nobody.

**That a deposed leader should send its clients away at once.** At that instant it does not know its successor, so the client
searched, and sometimes tried a dead address on the way. Draining three nodes under load had a worst call of 957 ms. Waiting 20 ms
to hear from the successor made it 25 ms.

**That a connection is taken over before its listener hears anything.** After a long partition, old connection attempts arrived
already closed. The close was heard first, and then the dead connection was adopted as the way to that node, for ever. The first
test with a partition longer than five seconds found it.

**That questions are free.** They are for one sender. But a popular node that falls behind has 599, and each asked it ten times a second:
6,000 more packets a second, and as many answers, for a node whose trouble is packets. A node that has not answered is now asked
every 500 ms. In a stall of three seconds, each sender's questions fell from 22 to at most 8 (`FunnelsTest`). This was found by reading,
and whether it was part of [the failure on 600 machines](funnels.md) is not known.

## Not built

A replica that does not lead could forward a packet, not drop it and send a hint. That saves one round trip, once for each sender
and failover, and the announcement has removed most of those.

## As it ended

The map says where a kernel's replicas are, and not which of them leads. A sender starts with the first replica, and learns better
from any packet that the kernel sends, or from a replica that gets a packet and does not lead. If a packet gets no answer in
0.8 s, the sender asks that node whether it still leads. After 1 s, or at once if the connection closes, it asks the other replicas
too. It need not poll them: a new leader tells every node that it is connected to, and so do its followers in other regions.

A route that may have lost packets carries only those questions. When its leader is heard, the link sends again, once.
