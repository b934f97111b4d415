# One stranger's handshakes delayed every new connection

Found by: a reading of the port's guards.

**How it showed.** While one machine dialled 10,000 times a second, a client could not connect.

**Cause.** The newest handshake went first, and the oldest connection was turned away, whoever had made them.

**Fix.** A machine that has asked for 64 handshakes without once having none waiting goes behind all others. At the node's port and the web's, a machine that has its share of the waiting connections gives up its own oldest.
Many machines that each dial a little still delay others. That is exactly what a failed leader's clients do.

**Test.** `HandshakeFloodTest` and `WaitingRoomTest`.
