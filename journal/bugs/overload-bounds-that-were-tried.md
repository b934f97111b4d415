# Bounds on overload that were tried and left

Found by: independent tests of limits, by a model. None of these trials was kept.

## Light clients

Clients have no timers, and are slowed only to 64 KiB a second each. The trial charged a client for each call into a [long queue](backlogs-did-not-reach-their-timers.md): about a thirty-second of that queue's wait, and 250 ms at most.
Two seconds of that were free, each other call paid one off, and the client's allowance shrank to what was left.

| 2,000 calls a second to a kernel that takes 1,000, in the simulator | Backlog after 16 s | After 32 s | Rate |
|---|---|---|---|
| 20 clients | 3,088 | 3,083 | 1,000 |
| 200 clients | 14,502 | 14,400 | 1,000 |

Without it the backlog grows by 1,000 a second. But a session's calls are one queue. A client that made ten calls a second to a desk, which passed a note to a worker with somebody else's long job,
had its next call to a calm vat answered **after 24.6 s**, though the worker's queue was shrinking. That is worse than the bug for ordinary use, and is the fault that [timers had](a-backlog-held-timers-that-fed-nothing.md).
A fix needs the client library to hold only the calls that are for the slow object, with those that must follow them. `LightSendersTest.theExcessStaysWithLightClients` is expected to fail.

## A backlog on a small heap

A small heap makes small checkpoints, and every eighth brings on a compaction of the first level. The trial wrote 144 MB of waiting frames to 500 queues, and deleted half as it went.

| Rows in a checkpoint | Checkpoints before a compaction | First level, MiB | All compactions wrote, MB | The largest, MB |
|---|---|---|---|---|
| 80,000, as with a large heap | 8 | 16 | 328 | 42 |
| 10,000, as with a small one | 8 | 16 | 392 | 28 |
| 10,000 | 24 | 48 | 125 | 61 |

Small checkpoints cost only a fifth more here, so this does not explain a drain at a third of the speed. The last row writes a third as much. But a cold read may try 24 files, and a compaction
[needs more room](compaction-filled-disks.md). It was not timed on real nodes.

## Many small vats, and refused calls

The trial cut the default quota to 32 KiB once a disk was half full, which is less than any of the test's vats saves. `UnboundedStorageTest.manySmallVatsLeaveRoomForTheirNeighbour` still failed.
The probable cause is that a kernel logs a call before its vat can refuse it, and that test's disk has less room than a log takes. The test of refused calls has that cause too. So a quota for programs would not be enough:
a session must stop taking requests while its kernel's disks are short of room for the log. That was not built.
