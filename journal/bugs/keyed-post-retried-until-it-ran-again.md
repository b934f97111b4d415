# A keyed POST whose outcome was unknown was retried until it ran again

Found by: an independent tester (a model), on real nodes.

**How it showed.** A keyed call ran, and its result failed with `ResolverDropped`. Every attempt got 502, after which the manual says to send it again. Once the key had expired under those retries, the call ran again.

**Cause.** Every failure with the certainty `UNKNOWN` was a 502, whether it was the key's saved outcome or the end of this attempt's session.

**Fix.** The node asks the key's shard whether that failure is the key's own. If so, the status is 410, which is final. The failure's type could not decide it, since a program can pass on any failure. If the shard has not heard yet, the attempt gets 502 and a later one 410.

**Cost.** Such an answer waits for the key's shard. A caller that took 410 to mean `KeyLost` must read the type.

**Test.** `WebPortIT.aKeyWhoseOwnOutcomeIsUnknown*`.
