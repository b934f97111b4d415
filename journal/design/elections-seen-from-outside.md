# Closing and asking through an election

Two faults had one shape. Calls wait for a new leader for as long as it takes, but the paths around them each had a short patience of their own.

## Sessions that outlived `close()`

Six of 1,500 sessions, and their promises, were still there after a `close()` that met a change of leader.

The first guess was the kernel: a farewell that commits while the session's dismantling is lost with the leader. A probe closed a client
within milliseconds of a crash, a stop, a power loss or a pause of its leader, 150 seeds each.

| The client | Sessions left, of 600 |
|---|---|
| Holds a promise, in the leader's region or another | 0 and 0. The slowest `close()` took 1.6 s. |
| Closes within 3 ms of starting | 234 |

So the kernel was right, and the client had three faults.

1. **The farewell had three seconds**, counted from when it was first sent, though the manual promised the client's patience of 30 s. After
   that `close()` returned as if all was well. A simulated election never took so long by itself. A loaded machine's can. This is the
   only one of the three that leaves a program's promises, so it is taken to be the reported fault. That run was not repeated.
2. **No farewell was sent until `Attached` had arrived.** The kernel may have committed the session by then.
3. **A named client's first, short session** was ended without a farewell if the client closed during its start.

Now a session that may exist says farewell to each new leader until one confirms, and only the client's patience limits that. The price is that
closing against a dead cluster takes 30 s and not three. Giving up early when no node answers was rejected: a restart of a single replica
looks just like that.

**Why it was missed.** Random runs closed their clients after everything had healed, and counted promises but not sessions. `Departures`
now closes them while their leader, and perhaps a second node, is away for up to six seconds, adds a client that closes as it starts, and
counts sessions. Before the fix, 68 of the first 300 seeds failed.

A client that gave up one kernel for another during its start left an empty session there for ten minutes. It now takes a new name, and says farewell
under the old one for as long as it lives. A shorter life for sessions that have never spoken was rejected: it would also end a live client that was cut off just after its start.

**Left open.** If a client's first packet is overtaken by its whole life on another connection, or it closes before the kernel that it gave up is back, the empty session still waits its ten minutes.

## Commands that gave up

`vatline failures` once failed the suite with "kernels that did not answer: 1". `AdminClient` repeated a request that was `Unavailable`, which
covers every request to one kernel. A request to the whole cluster always got an answer, with the leaderless kernels left out, and each
command took that as final. Whether that run met an election or only a node that took over two seconds is not known. Both give the same
answer, and `AdminClient` now asks again for either, for ten seconds. The nodes' `Desk` could have waited instead, but the console shares it
and must show an election as it happens.

A backup cannot be repeated step by step, since a cut does not outlive its leader. It compares the leaders' terms after a failure, and starts
again if one has changed. That needs no list of which errors are passing.

**Why it was missed.** Tests asked after `settle()`, or in a polling loop that hid a partial answer. A backup's test demanded the failure.
