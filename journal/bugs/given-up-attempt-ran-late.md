# An attempt that was given up took effect after later calls of its lane

**Found by** a review of the manual's caveats.

**How it showed.** A worker's stage took 3 s, under a timeout of 1 s and one attempt. The lane's next call ran at once, and the first then overwrote its effect. Such a stage also took no place, so a worker with a limit of one ran two.

**Cause.** A timeout was taken for the end of the attempt, although its worker could see that it still ran.

**Fix.** A stage keeps its place, as a method does. The worker also tells the service when an attempt overruns, and when it ends. At first it did so only if the policy could give calls up, so `services set` let a lane pass such an attempt. The caller still hears on time, but the lane waits. A call that is answered holds nothing up, since its late attempt is a repeat under a stored key. Release 0.4.0 would never let such a lane go on, so the service heeds this from cluster version 5.

Cancelling the stage was rejected. That marks a future as done without stopping its work, and fails it for every other call that shares it.

**What cannot be mended.** Take a post that was sent, and got no reply. In one history the request was lost. In another it rests in a proxy, and is applied a day later. Every node sees the same in both. If the lane ever goes on, the second breaks its order, and if it never does, the first has not been given up. Only the address can tell, by refusing a call that is older than its last. The same pair exists for a worker that is dead or only paused, and for a stage that is lost or only slow.

So a worker waits for one minute, and then logs a warning. The caller is told `UNKNOWN`, and no other lane is touched. The default policy gives nothing up.

**Test.** `ServicesTest.anAttemptThatWasGivenUp*`, `aLaneWaitsForARunningAttempt*`, `aLaneWaitsAMinute*`, `aLaneDoesNotWait*` and `WorkersTest.aStageThatOutlastsItsTimeout*`. `LanesTest.aReceiverCanRefuse*` shows that a call's [position](../design/lanes.md#positions) lets the receiver refuse a longer one.
