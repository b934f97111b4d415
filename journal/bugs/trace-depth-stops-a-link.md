# A client's trace depth stopped a link

**How it showed.** One request whose trace had the depth 2^31 - 1 made others' calls between two kernels hang, also after restarts. A node that led both kernels exited.

**Cause.** The node added one to the client's number, and saved the frame. The encoder wrote the negative depth, and the decoder refused it, so the receiver never got past that frame.

**Fix.** A client's depth is ignored. The decoder takes any depth, and reads it as unsigned, so a frame that an earlier release saved is delivered and its trace ends there.
The other numbers that a client chooses are names, which the decoder bounds as the encoder needs, or are never added to.

**Cost.** None. The bytes are the same.

**Tests.** `HostilePacketsTest.noTraceStopsALink`, and `SessionsTest.aFrameWhoseTraceHasOverflowedIsDeliveredAfterARestart`.

Found by: an independent review of cedfcb98, by models.
