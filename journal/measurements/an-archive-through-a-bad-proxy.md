# An archive through a bad proxy

**The question.** Can an archive be restored if it was written under load and faults, to a real S3 server behind a proxy that stalls, refuses and drops?

An independent test made one run, at 4dd115c9c. The server was SeaweedFS. Six real nodes on one machine ran with `spread` and `run_ahead`. Clients made 49,064 keyed payments among 24 accounts in about four minutes.
A cut was due every 2 s, and a full copy every minute.

**The cluster's faults** were 5 kills, 2 gentle stops, 1 pause and 2 spells of stalled threads. The archiver was killed once, and vats were moved 61 times by command. The balancer's own moves were not counted.

**The proxy** saw 903 requests, from the archiver and from the commands that read the archive.

| What it did | Requests |
|---|---|
| Answered 503 | 18 |
| Dropped the request before the store | 17 |
| Lost the answer | 17 |
| Gave half of the answer | 19 |
| Stalled for 1 to 5 s | 10 |
| Stalled for 65 s | 1 |
| Was down, in two outages of 8 s | 5 |

**The result.** 70 cuts were stored. `archive list` showed one gap, of 9 s, where the archiver was killed.

Twenty different cuts were each unpacked through the proxy, exported, restored on three new nodes and run. **All twenty were right.**

- Each had 24,000,000 of 24,000,000, both in its export and in the running cluster. The exports had 24 to 77 payments in flight.
- No payment was there twice.
- None was missing that had been confirmed over 3.5 s before the cut's time.
- No export had a payment that was sent after its cut.

**Not covered:** AWS itself, pruning on S3, power cuts, services, topics and Java clients.
