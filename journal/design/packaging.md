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

## What was tried before the first release

All from the archive. The two builds were different commits with the same formats.

| Where | Steps | Result |
|---|---|---|
| One node in a Debian 12 virtual machine, under systemd 252 | Installing, deploying, `kill -9`, upgrading, a reboot, a backup and a restore | Every deposit was kept. `systemd-analyze security` rates the unit's exposure 1.5 of 10. |
| Nine processes on one machine, under `vatline chaos --connect --rate 30` | An upgrade of each node, and back. A backup with half of them upgraded, then restored. | 86,058 calls and no violation. A node took about two seconds, and the worst chain meanwhile was 127 ms over its floor. |
| Nine network namespaces of one machine, under the same traffic | Founding, links taken down, and a destroyed node | No violation. |

The `ssh` loop has not been run on separate machines, and no upgrade has changed a format.
