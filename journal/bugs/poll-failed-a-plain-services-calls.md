# One poll with a wrong name failed every waiting call of a service

**Found by** an independent test of the guards, on a real node.

**How it showed.** `POST /subscribers/NAME` named a service that subscribed to nothing. It got 200 and no events, and all 20 calls that waited for that service's workers failed for good with `UnknownMethod`. `Client.subscribe` did the same.

**Cause.** A reader joined the service as an ordinary worker, and gave a final refusal to each job that was no batch.

| Option | Verdict |
|---|---|
| **A reader says in each exchange that it only reads, and the service gives it only batches** | Chosen. It also covers a service that has both a topic and callers. |
| Refuse a poll of a service that has no subscription | Not built. Only the topics' shards know the subscriptions, so each poll would need every kernel. A subscriber with callers would still lose their calls. |
| The reader gives such a call back | Rejected as the fix. That counts as an attempt, which `--attempts` turns into a failure. |
| An index of the waiting batches | Rejected. Release 0.6.0 would not keep it right, so a subscriber could starve in a mixed cluster. |

**Fix.** The notice is a report with a negative number, which a service on a node of 0.6.0 ignores, so no format changes. Such a node still hands a poll a call, and the poll now gives that back as a failed attempt. A reader's search passes over 1,000 lanes of callers at most. Behind more than that, batches wait until workers have taken some.

**Test.** `ReadersTest`.
