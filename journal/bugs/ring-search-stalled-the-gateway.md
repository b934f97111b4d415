# The search for rings stalled the gateway

Found by: an independent test of the gateway's rings.

**How it showed.** One slow call held back 4,000 answers, and 4,000 calls waited for those. There was no ring, but other sessions' calls took up to 12 s.

**Cause.** For each call that needed an answer, the search walked the whole queue, on the gateway's loop.

**Fix.** It builds one graph of the waits, and finds its strongly connected parts in one walk. A call fails if an answer that it needs is in its own part. That also finds rings through several answers, which waited for ever.

**Tests.** `WaitGraphTest`, and the last of `rings.test.js`.
