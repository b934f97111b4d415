# Running the release as the manual says

The steps for three regions had been tried with a script in place of systemd, and with one build in place of two. Going through them
as written found nothing wrong in the nodes, and several things wrong around them.

The unit ran in a Debian guest under software emulation, since the machine at hand had no systemd as its first process. A user
manager would have left out `User=` and most of the confinement, which were the parts in doubt.

| Found | Now |
|---|---|
| `status --wait 120` gave up after 20 seconds if no node answered yet. | It waits for the first node too. |
| Nothing showed which nodes had been upgraded. | The version is in `status`, the console, the metrics and the spans. |
| `node --check` passed another node's certificate. | It reads the certificate as the node does. |
| The page issued certificates with no host name. | The page uses `--host`. |
| Unpacked by root, the files belonged to the builder's user id. | The archive names root. |

The unit's exposure in `systemd-analyze security` went from 4.0 to 1.5 with a filter on system calls and several smaller settings. The node ran
under it, also from a restored backup. `MemoryDenyWriteExecute` is left out, because the JVM compiles code.

Between the two builds of the rolling upgrade, the value codec and the overlay had been rewritten with their formats unchanged. They served
together in both directions. No test holds later builds to that: the saved data folder covers files, but not packets.
