# A test server's port could be taken

**Found by** reading, in a search for tests that can fail by chance. It was never seen to happen.

**Cause.** `ArchiveIT` asked the system for eight free ports, closed them, and gave them to its S3 server. Those ports are in the range of outgoing connections, so another test could take one while the server started.

**Fix.** It now takes them from `Ports.free`, as nodes do. Those are below that range, and stay claimed until the test's process ends. `ArchiveIT` covers the change. No test forces the race.
