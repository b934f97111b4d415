# A POST that was too large said `NOT_RUN` while another attempt with its key could run

**Found by** a review of the journal's admitted costs.

**How it showed.** By reading: a keyed POST that was too large for its node got 422 and `NOT_RUN`, while an earlier attempt through a larger node was on its way to the key's shard.

**Cause.** A key that its shard did not have yet was taken for one that it would never have.

**Fix.** That refusal is always `UNKNOWN`. Its status is 410 if the key has been used, and otherwise 413, which speaks of this attempt alone.
Saving the refusal as the key's outcome would have made `NOT_RUN` true, but the caller could then not send its request again to a larger node.
A 403 keeps its `NOT_RUN`, since all of a holder's tokens have the same rights, and those only widen.

**Tests.** `too-large.test.js` and `unreadable.test.js`, in `GatewayMemoryIT`.
