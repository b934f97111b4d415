# Subscribing waits for every kernel

**Found by** a reading of 0.6.0. It is still open, and none of these options has been built.

**How it shows.** While one kernel is down, `subscribe` and `unsubscribe` do not return. The change is saved, and holds in every kernel that is up. The other one gets it when it is back.

**Cause.** Each kernel deletes entries by its own copy of the list, and a silent kernel may only be cut off. It can go on deleting what its old subscribers have passed, which a new subscriber was promised.

| Option | What it would break |
|---|---|
| Return once the shard has the list | A new subscriber could miss entries that were emitted after `subscribe` had returned. After `unsubscribe -`, a cut-off kernel could go on discarding. |
| Have a kernel ask the shard before each deletion, or hold a lease from it | While the shard is down or cut off, no entry of the topic could be deleted anywhere, and the vats' quotas would fill. |
| Return early for a topic's first subscriber, since no kernel has a list to delete by | Nothing, unless all the kernels that have the list are abandoned. It helps no later change. |

**Test.** `UnsubscribingTest.subscribersCanChangeWhileAKernelIsDown` is expected to fail.
