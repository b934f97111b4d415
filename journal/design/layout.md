# The layout, a node's class path and the quick tests

**Problem.** A newcomer met 18 modules side by side, names that needed a glossary, and tests called `norDoesItIfItIsCutOff`.

| Decision | Options, and what failed |
|---|---|
| Modules are grouped as `core/`, `server/` and `testing/`, in one commit while no branch was open. | Artifacts keep their names. Classes in `runtime.host` and `runtime.service` keep theirs, since stored objects name them. |
| `Charter` became `ClusterMetadata`, `Seat` became `ReplicaSet`, and so on. | The first try also renamed `PeerMessage.CharterCopy`, whose name is part of a packet. `FormatsTest` noticed, so such records keep the old word. |
| The launcher leaves the simulator, the checkers and the benchmarks off a node's class path. | A folder of their own would have broken scripts that use `lib/*`. The start-up cache is recorded with a node's jars, and fits a command's too, since they come first. |
| `./vatline test --quick` leaves out most of the simulator's tests, and the classes that are tagged as long. | With no tags it took 26 minutes of processor time. [It now takes ten](../measurements/test-time.md#the-quick-tests). |

A node's class path is now spelled out, so its command line is long. `LocalNode` took such a node for stopped, until it was mended.

## Left over from the work of the same days

| Where | What |
|---|---|
| Libraries | The archive's cipher brought an older Protocol Buffers, and nodes then ended at their first exported span. Only `ConsoleIT` noticed. Nothing in the build refuses such a downgrade. |
| The record | 16 recorded runs of 22cb606f passed, with 175,458 requests and 185 faults and changes, all spread and running ahead. They had six replicas, batches of keys, archives and the upgrade from 0.5.0. They had no power cuts, wrong clocks, services, topics or pauses. The slowest calls took 37 s, and were not traced. |
| Timings | These have no figure from a quiet machine: six replicas against three, faults in the safe configuration, the archive's cost, `caller()` when unused, topics at a million vats, the neighbours' loads and the hogs, the ways in, the gate in regions of two, and compression and riding acknowledgments alone. |
| Hogs | On busy cores, `timers` and `crowd` had a p99 of 2.9 and 2.2 s, against about 0.8 and 0.6 in 0.5.0. Their calm times were also much higher. |
| Random runs | Final marks have 88,000 of the 100,000 that were asked for. |
| `CutFollowerTest.aFollowerThatIsCutFromItsNeighbourIsGoneAround` | It passes by its moment. At five of eight other moments it takes 3,260 ms, against a limit of 3,000. |
| `BusySleepersStormTest` | Seed 77300150 answers rightly after 8 s, against a limit of 6. It was [traced later](../bugs/a-client-rested-after-a-redirect.md). |
| Second readings | Nobody has read the fixes that the independent readings made, nor their changes to tests, such as `LeakAndLoopTest.case20` and the tests that now ask for a map of three. |
