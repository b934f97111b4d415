# A WebSocket that read slowly behind a buffer was cut

**How it showed.** A caller fetched 2 MB at 30 KB/s through a relay. After a minute the node closed the socket, though bytes had been arriving all the time.

**Cause.** The node took bytes that left its own queue for life. The operating system and the relay took the whole answer at once, and the node's pings then waited behind it.

**Fix.** A long message goes in fragments, and a ping follows each 64 KiB. The caller answers each as it gets there.

**Cost.** A ping and a pong for each 64 KiB that a node sends.

**Test.** `memory.test.js` counts the pings, and has characters that lie across fragments. The slow relay was run again on real nodes.

Found by: a model that tried to break earlier fixes.
