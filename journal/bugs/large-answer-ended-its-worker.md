# An answer that was larger than a packet ended its worker's client

**Found by** a review of the fix for [large values](large-values-stopped-a-service.md).

**How it showed.** On a node with a heap of 64 MiB, an answer of just over 1 MiB ended the client, and so would end each worker in turn.

**Cause.** A node closes a connection whose request it cannot afford to read, and a client did not know that limit.

**Fix.** From version 5 a node's welcome states it. The client refuses such a request itself, with `TooLarge`, as the gateway's clients already did.

**Test.** `WorkersTest.anAnswerThatIsLargerThanAPacket*`
