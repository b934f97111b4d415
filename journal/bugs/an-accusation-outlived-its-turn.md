# Two kills parked a sound call, and its retry parked it again

Found by: an independent tester (a model), on real nodes.

**How it showed.** A vat had a queue of equal calls. Its leader was killed, got its kernel back, and was killed in its first turn. A later call was parked as `StoppedNode`, and parked again when it was retried.

**Cause.** A turn is known by its object and its message's hash, and an accusation lasted ten minutes whatever became of the turn. So each new leadership put an equal call on trial, or parked it.

**Fix.** An accusation is dismissed once its turn's parking, or a try that ended, has committed. The leader announces that for 10 s, and for ten minutes every node that heard it answers
a repeat of the accusation with it. Waiting for the commit keeps a culprit from being run by the next leader when its parking is lost.
A process that ends writes its accusation's id beside the turn, so the next one repeats the same accusation and not a new one.

**Costs.** A new message between nodes, and one more commit for each accusation.

**What stays.** A node cannot tell a kill from a turn that halts its process. Two kills in two tries in a row of one call, or of equal calls with none run in between since the first was reported, still park it.
The retry runs it, also if [another node that ended in that turn comes back late](late-accusation-parked-a-retry.md).
Take two histories. In one, a trusted program's call halts its process, or makes the system kill it for its memory. In the other the call is sound, and someone kills the process at the same two moments. Every disk and packet is the same.
So any retry that ends the second history by itself also ends nodes again in the first, with no operator there. One retry after a quiet spell was weighed, and not built: it would cost a real culprit two more nodes, and four kills would still park a sound call.

**Test.** `CulpritsTest`, `SlateFileTest`. `FatalTurnsIT` shows that a turn that does end nodes is still parked.
