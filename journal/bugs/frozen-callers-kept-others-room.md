# Frozen callers kept the room that others' large messages needed

Found by: independent tests on real nodes.

**How it showed.**

| Who froze | What another caller saw |
|---|---|
| One JavaScript process, after 4 MiB of a message | On that web thread, a call of 7 MiB took 59 s, and one of 200 KiB took 54 s. |
| 48 Java clients with results unread, on a heap of 512 MiB | A result of 50 KiB took 46 to 49 s. |

**Cause.** Both kinds of room went to whoever came first, until the general limit of 60 s of silence.

**Fix.** While another caller waits for the room, whoever makes no progress in it loses its connection after five seconds.

- A web sender must bring 16 KiB for each five seconds in which the node asks for bytes. The time in which it waits for its turn does not count, nor does that of a whole body.
- A Java client must have neither sent nor read. Its events are saved, so it loses nothing.

| Option | Verdict |
|---|---|
| Always give one event to a client that has nothing unwritten | The memory would grow with the number of clients. |
| Close a client whose backlog stands still, even if it pings | Buffers hide a slow reader's progress, so on narrow links many clients could close each other for ever. |
| Close them whether or not anybody waits | A long pause of one caller would cost its connection for nothing. |

Frozen callers that were still waiting for the room get it in their turn, and keep it for five seconds too. Eight clients, with room for two, delayed a sound one by 23 s in the simulator.

The simulator counted a closed connection's backlog for as long as its path was frozen. A real one lets go of it within three seconds, so it now counts none.

**The first fix closed sound clients.** In an independent test, 24 Java clients each read a result of 7 MiB at 150 KB/s from a node with a heap of 256 MiB, and 10 lost their connections. A client pinged only when it heard nothing, so one that was downloading sent nothing, and buffers hid its progress.
A client now pings after two seconds of downloading without a word. Those of 0.6.0 and earlier do not, so the rule spares them, and a frozen one keeps its room for 60 s as before. TCP's count of acknowledged bytes could tell those apart, but only on Linux, and not behind a proxy.

**It also blamed a sender for the node's pause.** After a pause of 7 s, the same test's upload of a steady 30 KB/s was closed, since the timer ran before the bytes in its socket were read. While anybody waits for room, a pause now counts as one second at most.

**Test.** `InflowTest`, `FrozenClientsTest` and `SlowLinkTest.aClientThatDownloadsIsNeverSilentForLong`.
