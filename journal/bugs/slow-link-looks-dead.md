# A large value never crossed a slow link

**How it showed.** 15 MiB at 400 kB a second never arrived, and nor did 8 MiB on its way up at 200 kB. The client dialled again and again, and later calls waited behind the value.

**Cause.** Only a whole packet counted as life. While it sends, a client cannot see what has left its machine, and its pings are behind the value.

**Fix.** A connection tells its listener of bytes that do not yet make a packet. The client takes them for life. So does the node, which then sends a pong every 200 ms.
A WebSocket counts each 64 KiB that moves, in either direction, and is not closed while the node itself holds up its message.

**Cost.** Up to five pongs a second during an upload.

**Tests.** `SlowLinkTest`, and `NettyNetworkTest.aLargePacketIsHeardOfBeforeItIsWhole`.

Found by: an independent review of cedfcb98, by models.
