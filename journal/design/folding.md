# Folding the protocol's bookkeeping

**Problem.** Taken literally, the protocol gives every result a place, a count, a watch and a close, and every forwarded call
another place. An early executable model of it sent 266 frames for a ten-hop chain. At the target load
almost nothing batches, so frames that cannot share a packet cost a packet and a commit each.

**Options.**

1. *Let the runtime say which results are unused.* It cannot know when a call is made: the result may be stored later in the
   turn. And the client would need the same logic again.
2. *Keep all frames, and make them lazy.* Latency is then right, but each hop still gets a watch, a close and a drop
   from a kernel that it has no other traffic with.
3. *Have the kernel classify results after the turn*, from the list of acts.

**Choice.** The third, in `Uses` and `Effects`, for vats and clients alike. A result that is only called by the next send
becomes a step of one frame. One that is only awaited needs no place. One that is only returned inherits the reply. Forwarding,
tail calls and chain steps are then one function, `Relay.relay`.

**Why "only awaited" excludes timeouts.** A continuation that can run before the promise settles can call it or pass it, and
by then there is no place to send to. Races and timeouts therefore pay for a place. A client pays for one too, for each result
that it keeps, because it may call that result at any time.

**Why only consecutive sends fold.** A step's arguments are packed when the first frame is. If another send came between, an
argument's fence would miss it, and a fork could be overtaken.

**Lazy frames and fences.** The first plan let every frame become its handle's fence. A forwarder that passed a lazy close on
would then hand that position to the next subscriber, whose direct call would wait up to 100 ms for a frame that nobody was in
a hurry to send. So a handle has a second position, `aside`, which only its own later frames follow.

**Left out.** A callee that returns a fresh result in the middle of a chain gets an ordinary place for it. Joining the two
chains would save that, but recursion could then grow one frame without bound.
