# Fewer turns for a POST

**Problem.** One client made a twelfth as many calls by POST as by the Java client, and the aim is a quarter. [Earlier profiles](small-keys.md#costs) looked flat, but by thread they are not:
the loop of the session's kernel was the busiest, and most of its work was for the hosts' turns.

These figures are processor time, from `bench calls --kernels 1` on four cores of a crowded machine.

| µs for a POST | With a key: before | After | With none: before | After |
|---|---|---|---|---|
| The loop of the session's kernel | 139 | 100 | 128 | 57 |
| The other kernel's loop | 90 | 75 | 30 | 29 |
| Web loops | 100 | 101 | 180 | 158 |
| All threads of the nodes | 393 | 349 | 405 | 301 |
| The caller, with the JDK's client | 200 | 215 | 372 | 331 |

## What was built

| For | Change | Saves |
|---|---|---|
| Both | The gateway calls the host that has the key or the vat's name. If its map is out of date, that host passes the request on. | One turn |
| A key | The key's host looks the vat up, and only for a new key. The lookup and the call then travel as one chain. | A promise that crossed kernels, and a retry's lookup and step |
| No key | Tickets come in books of up to 64, with one row and one timer. While a session's call for tickets is under way, further requests gather for the next. | Under load, most of two turns. Alone, a request waits no longer than before. |

These were timed together. Books had been rejected for leaving rows behind a burst, but these are made for requests that have come, and go with their last ticket.

**The benchmark now calls with Netty.** The JDK's client took a third to a half of all the time, much of it in waking its own threads. A keyed POST now costs the caller 43 µs with one thread, and 70 with two.
The connections, bodies, TLS and redirects are the same. That is no gain for users, so both builds below have the new caller.
They took turns on a quiet 32-core machine, with four commands side by side on eight cores each. POSTs were timed for 14 s after 48.

| `--from` | µs of the nodes: 869d27ef | ab81ea57 | Thousands a second: 869d27ef | ab81ea57 |
|---|---|---|---|---|
| `keyed-post` | 321, 301, 286 | 275, 263, 275 | 9.0, 9.2, 9.6 | 10.8, 11.3, 10.7 |
| `post` | 345, 340, 343 | 291, 282, 290 | 8.2, 8.3, 8.1 | 8.7, 9.1, 8.9 |
| `client` | 16, 15, 15 | 16, 14, 15 | 111, 112, 115 | 111, 130, 119 |

I expected half the work on that loop to nearly double the rate with no key, and it rose by 8%. So the loop was not the limit there, and what is was not found.
The five commits in a row are one suspect. Another is the caller, which took 130 µs, or 60% of its two threads.

## Not built

| Design | Why not |
|---|---|
| The key's host answers with the result itself, and passes no promise | The answer would go back by way of that host. From another region that adds 80 ms. Release 0.6.0 [does this](crossings.md#the-keys-host-answers), since it saves a commit. |
| Tickets in the gateway's memory | Saves two commits of five. But behind a balancer, a node's restart would fail the requests that it had redirected. |
| A fresh key in place of a ticket | Keeps every result for a day. |
| One lookup for the requests that come together | One's refusal would break the reference for the others. |

## What is left

A keyed POST reaches an eleventh of the Java client's rate, and one with no key a thirteenth. Sockets and TLS are about 40% of the web loops' time, which is nearly two plain calls for each exchange, since a connection carries one request at a time.
With only 256 calls in flight the Java client itself makes a third of its rate. **HTTP/2** addresses both: many requests would share a read and a write, and thousands could be in flight.

In the kernels, a keyed POST still has three turns of hosts and two rows. One table for waiting and answered keys would save three of its four searches in vain, or about 4% of the nodes' time.
