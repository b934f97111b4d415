# A stopped worker let a lane's later call pass an attempt that still ran

**Found by** an independent test of the clients, on real nodes.

**How it showed.** A call had a deadline, and its attempt timed out and still ran. The worker was stopped, as for a new release, and `stop()` ended in 1 ms. Within ten seconds the lane's next call ran on another worker, and the calls took effect in the order 2, 1. It failed 3 times of 3.

**Cause.** A stopping worker waited for such attempts only if its latest policy could give calls up. A deadline gives a call up under any policy, and the policy can change after the stop. The stopped worker sent no more heartbeats, so the service freed the lane after 1.5 s.

**Fix.** A stop always waits for them, and the flag is deleted. Telling the worker each call's deadline was rejected, since it would leave the case of a later policy.

**Cost.** Under the default policy, `stop()` can now take up to a minute after an attempt's timeout.

**Test.** `WorkersTest.aStoppingWorkerAndItsLaneWait*`.
