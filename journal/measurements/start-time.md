# A node's start time and idle memory

The targets are 1.5 s and 150 MiB. Three nodes were killed and started together, three times, and timed until every kernel served.
Memory is one node's, after 12 idle seconds. The machine was a shared 32-core one at a load of 25 to 45, so the times are rough.

| | Serving after | Resident | Its own |
|---|---|---|---|
| Serial collector, compact headers | 2.3 to 2.7 s | 153 MiB | 126 MiB |
| With an ahead-of-time cache and `-Xms16m` | 1.7 to 1.8 s | 145 MiB | 112 MiB |
| The same with G1, on two cores | 2.0 to 2.8 s | 163 MiB | 129 MiB |
| With the changes below, serial | 0.94 to 0.97 s | 108 MiB | 56 MiB |
| With the changes below, G1 | 0.93 to 1.09 s | 114 MiB | 60 MiB |

I expected the cache to be the whole answer, and it gave less than half of the gain. A log of class initialisation showed the rest.
The times are from that log, of a start that took 2.6 s to open its port:

- **0.45 s verifying a signed jar** that nodes never call. Bouncy Castle was on the class path to issue certificates, and the JVM checked its
  signature while it set up the cached classes. The JDK can sign but cannot encode a certificate, so `Der` does that in 70 lines. The JDK,
  BoringSSL and `openssl verify -x509_strict` all accept the result.
- **0.14 s of PBKDF2**, because Netty puts the key in a PKCS #12 store in memory, and takes it out again. A JKS store does not do that.
- 0.08 s setting up flight recorder events and searching for a MAC address, both in Netty. Two properties turn them off.
- **The cache was not shared.** By default the JVM maps it at a random address and patches it, so each process had a private copy.
  `ArchiveRelocationMode=0` maps it in place, which gives up that address's randomness.
- The compilers' freed memory stayed with the C library. It is now trimmed every 5 s.

G1 stays the default, for 6 MiB more: the serial collector stops a node for as long as its whole heap takes, and a node that is silent for a
second loses its kernels. Stopping at the first compiler tier cut a start's CPU from about 2.6 s to 1.7 s, but it would slow every call after
it, so it is not used.

What is left is mostly the JDK's table for P-256 (0.25 s in that log) and the TOML parser (0.3 s).

Two more options were tried, and left out. `GCTimeRatio=99` gave a node at peak load 12 pauses in place of 18, but as much pause time (428 ms against
461 ms) and 80 MB more. A periodic collection brought a node only from 190-220 MiB to 168-180 MiB after a burst of traffic.

## On the local cluster

The first command that starts nodes spends about ten seconds recording an ahead-of-time cache, which is kept with the jars. With it,
three nodes that start together on four cores lead all their kernels 1.0 to 1.4 s after the first process began. `up` reports about 0.3 s more, since it
includes its own work. An idle node has about 120 MiB resident at first and up to 141 after four minutes, of which about 60 are pages that the three share. After a burst of 1,700 calls a second, each of three had 190 to 220 MiB. This was measured on a shared 32-core virtual machine. The JVM's options are in `lib/node.options`.
