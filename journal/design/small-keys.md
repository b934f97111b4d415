# Idempotency keys: one row, and no timer

**Problem.** For a day, each key had a row, a c-list entry for its result, a saved step and an alarm. That was 262 bytes for a `once` and 441 for a POST, and a `once` cost two to three plain calls.

## The design

When a key's result has settled to plain data of up to 1 KiB, the row takes the value and the time, and lets go of the promise. With a UUID as its key, a `once` now takes 85 bytes in a backup (of 1.5 million), and a POST 84 (of 40,000).
A result with references, or a failure, still needs its entry. For a POST it also keeps its long row and its timer, which lists a failure that no caller saw.

| Way to expire | Verdict |
|---|---|
| A timer for each key | Two more rows, one of which has the key again. |
| An index by time, or a list of each hour's keys | Has the key again: about 120 bytes. |
| The hour in the row's key, and one deletion of a range | A new key would be looked for in every hour. That lookup was already the largest cost. |
| **Passes over all keys** | Chosen. Nothing is stored for them, and each key is read about eight times in its life. It lives up to an eighth longer. |

Old keys need no rewriting. Their row is that of a key that waits for its result, and their timer now does what the end of that wait does. So each lives one more lifetime, in the small form.

## What went wrong

- **The first sweep fell behind for ever.** Its step waited behind a saturated session's mail, and read 2,000 keys a second while 35,000 came. Every test passed. Counting pages on real nodes, with a lifetime of ten
  seconds, showed it. Now one new key in 31 sweeps a page too, and the same run read 70,000 a second. Under such load keys stay for up to half a lifetime longer.
- **It ended a pass by asking whether any key was left.** After a large pass, that one read would skip every deleted row. The pass now notes what it leaves.
- **A new key was looked for twice,** once to refuse a repeat and once by `Heap.put`, for 8.5% of a `once`. The heap now remembers the last row that it found absent. Programs' tables gain that too.

## Costs

Later work made [keys](flat-keys.md) and [POSTs](cheaper-posts.md) cheaper.

By `bench calls --kernels 1`, for 8 s after 18 s of warming, in the [same series](turn-cost.md#each-step-by-itself) as the work on turns, whose gain is included. No key expired. Medians and ranges of three runs:

| `--from` | µs of the nodes, before | After | Thousands a second, before | After |
|---|---|---|---|---|
| `client` | 19.0 (17.3 to 20.6) | 20.0 (17.1 to 20.5) | 100 (89 to 107) | 93 (90 to 108) |
| `once` | 34.1 (30.4 to 35.0) | 31.7 (31.1 to 36.5) | 60 (57 to 68) | **53** (49 to 55) |
| `client`, three replicas | 28.2 (28.1 to 32.8) | 28.4 (26.4 to 33.3) | 81 (71 to 83) | 81 (70 to 87) |
| `once`, three replicas | 65.1 (64.4 to 71.0) | 46.5 (44.6 to 48.8) | 46 (40 to 47) | 56 (55 to 60) |
| `client`, with 256 in flight, as POSTs have | 30.4 (29.0 to 31.4) | 28.1 (27.2 to 30.4) | 31 (30 to 31) | 34 (30 to 34) |
| `post` | 293 (277 to 328) | 295 (264 to 313) | 7.9 (7.2 to 8.3) | 8.2 (7.6 to 9.2) |
| `keyed-post` | 419 (295 to 436) | 321 (320 to 324) | 6.4 (6.0 to 8.5) | 8.1 (7.8 to 8.1) |

So a `once` costs 1.6 plain calls, where the aim was 1.5. With one replica its rate fell by a tenth. The likely cause is that the work which went was off the kernel's thread, and the row's second write is on it.

Nor is the cost flat. With three replicas on a busy machine, three lots of half a million keys took 66, 80 and 83 µs each, against 34 for a plain call. The profile has 20% in merging and compacting a row with a random key on each replica, and 7% in the lookup.
The step that waits for the result could go, for an estimated 6%. But a key whose leader changed would then begin its lifetime only at the next pass.

**POSTs reach a twelfth of the Java client's rate,** where the aim was a quarter. Their profile is flat. One with no key is two HTTP exchanges, whose sockets, TLS and parsing alone cost several plain calls, and five commits in a row.
One with a key is five turns on up to four kernels. A connection carries one call at a time, so batches stay small. Hosts no longer encode their empty state twice in each turn, and take their own tickets in one turn.
These were weighed and not built:

| Design | Why not |
|---|---|
| Tickets handed out from a book, with no commit | Saves one commit of five, and leaves rows and a timer behind every burst. |
| Sending the call behind its ticket's check | Saves one more, but a refusal could no longer be told from a copy's. |
| Caching a vat's reference in the gateway | A name can pass to a new vat, and one request's refusal would break the reference for the others. |
