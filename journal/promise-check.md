# The promises, checked under faults

This check ran on a clone of **5470916f**, by a model that wrote none of the code. Every node was its own process. Clients recorded what they
sent and got back while nodes failed under load, and a checker compared that with the objects' own records. **No run lost, repeated or reordered a
saved message, or gave a false answer.** Two promises were [broken](#broken), and the audit raised a false alarm.

Most scenarios ran on one seed, so a rare failure would be missed. "Held" means only that these runs saw no violation: the
[known issues](../README.md#known-issues) break some of the same promises in cases that no run aimed at.

## What was run

| Run | Result |
|---|---|
| 19 records of 17 scenarios, with a harness that is not in this repository: 351,908 requests, 578,038 deliveries, and 238 faults and changes | 18 passed. The one that aims at a second failure needed an operator |
| 8 upgrades of clusters that a release had left in mid-work: six from cedfcb98 and two from e54712f | Passed |
| `./vatline chaos --overlap 3 --seconds 150`, with `--seed 77301`, and with `--seed 77302 --spread`: 168,826 calls and 33 faults | No violation |
| `./vatline demo`, from a clean clone | All 32 checks passed |
| `./vatline audit`, ten settings: 77401 `faults nodes single`, 77402 `abandon`, 77403 `moves`, 77411 `spread`, 77412 `retire`, 77413 `large`, 77414 `backup` and 77415 `regions` | `nodes`, `large` and `backup` passed. The other seven failed with the false alarm. `placement`, `backlog` and `clocks` were not run |

**The false alarm.** The audit waits 90 s for all timers to go, but a POST with no key that is cut short leaves a ticket, whose timer lasts ten minutes.
Each cluster that failed was started again and backed up. In every kernel, the backup named `forgetTicket` exactly as often as the audit had counted timers.
Nothing else was violated. After a violation, though, the audit skips its last check, that all tables empty. At this commit a whole audit is likely to exit with 1.

## Broken

| Promise | What happened |
|---|---|
| With one node dead, the others can restart with no override | A second failure within seconds of a first left kernels waiting for `override`, which lost nothing. It is a known issue. |
| An unfit upgrade is refused | Three changes to a key's constructor were accepted. `get` then missed a saved row, and a scan parked its turn. This was found by reading, and shown in the runtime's test bench. |

The three changes: sorting an array in place that lies inside a nested record; changing only a loop's step, from `i += 2` to `i += 1`; and moving only the end of an `if` block.
7b42954f fixed that: all three were tried again there, and are refused. Nothing else was run again on it.

## Held

| Area | Promises | Not checked in that area |
|---|---|---|
| Delivery and order | Saved sends arrive exactly once. Order holds through forks, resolution and forwarding. Every holder is told, before any message through the promise. A chain has no hidden round trip. | Power cuts: no run lost unsynced writes |
| Turns | A turn is saved whole or not at all, and no answer is taken back. Steps run once, ids never repeat, and large byte values arrive whole. | Other kinds of value; rival decisions; the order of directory calls |
| Tables | Resolved promises retire, and tables empty. | Leaks on disk or in the heap |
| Failures | "Not run" and "threw" are true. A parked turn loses nothing, and can be retried or failed. A runaway turn is undone. | Origins; retrying an unobserved failure; `Cycle`; size limits; `break` |
| Overload | It delays, and never drops, reorders or deadlocks. A cut is explicit, and lasts until `renew`. | The pace of a slowed source; fairness; a backlog larger than the heap |
| Time | Timers fire once and never early. Time never goes back, with clocks under a second apart. | A clock that is far wrong |
| Clients and the web | Resending, `saved()`, `together`, keys, takeovers, published objects, true HTTP statuses, and JavaScript's order | The lifetimes of sessions and keys; feeds and exports |
| Recovery | The cluster becomes whole after kills, pauses, partitions, and lost, old, damaged or full disks. What does not need a lost region goes on, and under `spread` all does. An override of an intact replica loses nothing. | The time of a failover; going round a cut; a map with no leader; damage with one replica |
| Operations | Adding, draining and replacing nodes, moving vats and retiring kernels lose nothing. `abandon` ends waits truthfully, keeps the survivors, and runs no key again. | Balancing; changing the placement; the truth of `status`, diagnosis and monitoring |
| Backup | A backup among moves and faults is one consistent cut, and restores with its keys. Damage is found. | A restore onto other nodes |
| Programs and releases | Upgrades and rollbacks take over with work in flight. Both releases' folders open, and their work finishes. | Isolation; refusing a later format |
| Tokens | A token reaches only its names. A revoked one is cut off, and keys belong to their holder. | TLS; the limits on strangers |

The test kit, and the refusal of a wrong folder or configuration, were not checked at all.
