# Uploads to a paused vat stopped their token's other requests

Found by: an independent test on real nodes.

**How it showed.** After about 125 MiB of `respond-async` POSTs to a paused vat, a small POST to a sound vat took 24 s or more, and so did `GET /call/KEY`. Another token's took 0.02 s.

**Cause.** A token's requests on one web thread shared a session. The waiting calls stayed charged to it, so the cluster slowed it to 64 KiB/s, and every request queued behind the uploads.

**Fix.** The POSTs that can pile up have a second session: those with `respond-async`, and those of over 16 KiB. POSTs have no order among them, so nothing else changes.

| Option | Verdict |
|---|---|
| A session for each vat | Sessions count as a node's clients, and a token can reach 30,000 vats. |
| Refuse a POST to a vat for which the session has much waiting | The web port hears nothing more of a call after its 202, so it has no such count. |

**Still open.** That token's other large or `respond-async` POSTs through the node are still slowed.

**Test.** `GatewayMemoryIT.uploadsToAPausedVat*`.
