# An idle Java client did not list a refused call whose result it had ignored

**How it showed.** A service made a call that was too large, ignored the result, and was killed 15 s later. `vatline failures` was empty.

Found by: an independent tester (a model), on real nodes.

**Cause.** [Such a refusal is listed](ignored-refusal-vanished.md) when its result is collected. The client asked for a collection only for failures that the kernel had told it of, and dozed with a refusal still to send.

**Fix.** Refused results are watched as failed ones are, and the client does not doze until it has sent their refusals.

**Cost.** A collection, when a refusal has gone unseen for a second.

**Test.** `ClientIT.anIdleClientHasARefusalListed*`.
