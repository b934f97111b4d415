# HTTP to the outside

## The problem

Reports about other systems, tried on this one, showed that posts stayed with a name's old address (about 900 posts in 100 s, and none to the standby), lost an address's letters, and dropped the trace. The poster used Apache's
client and the span exporter the JDK's, so each had faults that the other had mended.

## The decision

Both use `PostClient`, on Apache's. The JDK's tries only a name's first address, and cannot give connections a lifetime.

| Question | Now | Not chosen |
|---|---|---|
| A name that moves | A connection lasts 30 s, and ends at a 5xx, 408 or 421. | Only the statuses. An old host that answers 200 would go on getting payments. |
| A server that closes an idle connection as a post is sent | A connection idles for 4 s, or a second less than its server says. | Sending again unasked, which would hide an attempt from `--attempts`. A server that closes sooner and does not say so can still cost an attempt. |
| `Retry-After` | Seconds or a date. For a post, it lengthens the call's rest up to the policy's longest delay. It travels in the failure's details, which 0.5.0 ignores. | Pausing the whole service, since a limit is often one account's. |
| Compression | `Accept-Encoding: identity`, since no header at all allows any coding | Decompressing, which would need a second limit on size |
| `Accept` | JSON first, and anything else last | JSON alone. Some frameworks then answer 406 after they have run the call. |
| Letters in a path or a query | Percent-encoded UTF-8 | `URI.toASCIIString`, which also normalizes them |
| Letters in a host | Refused, with the `xn--` form as the remedy | `java.net.IDN`, which maps `ß` to `ss`, and so to another host |
| Letters in a header's value, an empty value or an empty file | The attempt does not run. | Guessing a charset |
| A reply's `charset` | Ignored, as RFC 8259 says | |
| Redirects | Not followed. A 301, 302 or 303 would turn the post into a GET, and any could take credentials to another host. | |
| A collector's answer of over 1 MiB | Its status counts. | Before, the accepted spans were sent five times. |

Interim replies, a 204 with a length, and OTLP's four retried statuses were already right. The exporter's pauses now vary by chance, as OTLP asks.

## The web port

- A 202's `Location` has the key in a query unless it is plain, since proxies merge slashes in a path.
- `OPTIONS` on an open page is answered as a GET. Some load balancers probe with it, and a bare 204 would call an unready node ready. The first fix missed `/readyz`, since its test asked only `/healthz`.
- An idle connection lasts 75 s, since load balancers commonly keep theirs for 60. Some keep them for ten minutes, so that is a setting.
- A Cap'n Web value of an unknown kind fails only its call. Objects inside a `Map` or a `Set` are released. Those inside a kind that does not exist yet stay until the session ends: a search for them could take data for a reference, and release a live one.

## Changed tests

| Test | Change |
|---|---|
| `ExporterTest.aCollectorCanAskForAPauseOfUpToAMinute` | Its four values moved to `RetryAfterTest`, with dates. The limit of a minute stays here. |
| The malformed messages of `calls.test.js` | An unknown tag is no longer a breach, so that case is now a known tag with wrong parts. |
