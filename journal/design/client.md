# The client: names, results and silence

## Fresh names and threads

**Problem.** A client names its own results, from serial numbers that its kernel leases to it, and each request's names must
be higher than the one before's. Any thread can call, and a block of calls runs the user's code between its first name and
its last.

**Options** (reasoned, not measured).

1. *Take real names under one lock.* The lock is held while a block runs, so one slow block stops every thread. A call also
   has to wait when there is no lease: before the first connection, and in a long burst.
2. *A lease for each thread.* The kernel would need to track them all, and could no longer check freshness with one number.
3. *Aliases.* A thread takes a private name from a counter. The loop swaps in the kernel's name when it numbers the request.
   A value lists its references beside its bytes, so nothing is encoded twice.

**Choice.** The third. It also made two other things cheap, because a handle can be bound again under a new name:

- A result that was never passed to anyone is released the moment that it settles. Waiting for the collector would leave a
  row in the kernel for every call since the last collection. If the program passes the result later, the client makes a
  new promise with the same outcome. No one else knew the old name, so no one can tell.
- An exported object whose handle was collected may or may not still exist in the kernel. Giving it a new name each time
  would make `unsubscribe(listener)` fail whenever a collection came after `subscribe(listener)`. The client asks to hold
  the old name again, in a request of its own, and holds back later requests for that one local round trip.

**What went wrong.** The remade promise was not quite invisible. Random programs (seed 134 of the whole-cluster simulation)
showed a call on it being overtaken by a call on its value, since the first went through a place and the second did not.
The kernel now settles a promise at once when one request both makes and resolves it.

The first version also answered "did not run" for a call on an object of an earlier process. That process may have run it
before it died, and a caller would have refunded. It now says that the outcome is unknown.

## The connection that came back

The kernel lets the newest connection of an incarnation win, and the node numbers connections when their `Attach` arrives.
Reading both together showed a hang: the client gives up on a stalled connection and opens another, then the stalled
`Attach` arrives and wins. The live connection was dropped without a word, and the node still answered its pings. A test with
one delayed connection waited ten simulated minutes in vain. The kernel now says `Displaced`, and the client dials again.

## Noticing silence

Time from a fault at the session's leader to the next saved send, in the simulator (one seed, three replicas):

| Fault | First version | Now |
|---|---|---|
| Connection reset | 4 ms | 23 ms |
| Leader killed | 90 ms | 324 ms |
| Leader frozen | 2,008 ms | 987 ms |

The new leader was elected 954 ms after the freeze in the first version too. The extra second was the client's: its search
began again at the first replica, which was the frozen one. It now goes on from the replica after the one that failed, and
for 1.5 s does not follow a redirect back to a silent node. The price is one redirect after a plain reset. The time after a
kill depends on which follower wins and on where the client's back-off has got to.

Silence is counted in ticks of the client's loop and not in time, so that the client's own collector pause is not taken for
the node's.

## Callbacks

Futures must complete in order, and a callback must be able to wait for another future. One thread gives the first and
deadlocks on the second. A thread for each callback gives the second and loses the first. A `ForkJoinPool` of one gives both,
because `CompletableFuture.join` tells the pool, and [another thread can take over](../bugs/full-queue-reorders-callbacks.md).

## Cost

`bench calls --from client` put the whole client process at 4.8 and 5.5 µs of CPU a call in two runs, against 22 to 23 µs in the
nodes. The limit for one client is therefore its session's kernel, which is one thread. The largest single item in the
client's profile is the look-up of a result by name (17%), and it was left alone.

## Timings and releases

| What happens | What the client does |
|---|---|
| A connection closes, or leadership moves | Finds the leader, and sends again what was not saved. Nothing is lost, repeated or reordered. |
| No node serves it | Tries again within 0.4 s at first, and up to 3 s apart as the trouble lasts, at random times. |
| A node goes silent | Pings after 0.3 s, and leaves after about 1 s. A client that waits for nothing takes longer if the node has 300 clients or more. A node that is only slow gets twice as long each time. |
| No node can be reached | Keeps trying. Calls queue up to the limit of unsaved bytes, and then block. |
| The session expires, is taken over or is cut; or the token is revoked | Ends. `ended()` completes with the reason. Unsettled results fail as `UNKNOWN`, and later calls as `NOT_RUN`. |
| `close()` | Waits until every send is saved, then releases everything but a named session's keys and published objects. It waits out a change of leader, but not for results. Past its patience it leaves the session to expire, and throws a `Failure` of type `NotSaved` if a send may not be saved. |

A session expires 10 minutes after its last connection, or 7 days if it is named. If the connection ended with its kernel's leader, that time counts from when a
later leader began. Saved sends still run.

A result that was never passed to anyone leaves the kernel as soon as it succeeds or its failure is seen, even if the program keeps it. The exception
is one that resolved to an object through other promises: its session keeps it, so that its calls can say so.

`Client.open(options, loop, dialer, random, waiter)` is the same client with no threads, clock or collector of its own.
The [test kit](../../docs/develop/testing.md) uses it. There, callbacks and exported methods cannot `await`.
