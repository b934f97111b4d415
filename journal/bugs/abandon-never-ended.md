# `abandon` could fail every time, or end nodes, while it rebuilt the directory

Until the command ends, the lost shards have no heir, no vat moves and `end` waits. Three things in the survivors could keep it from ever ending.

| How it showed | Cause | Fix |
|---|---|---|
| One host's turn read the state of a hundred vats at once. With roots of a few megabytes that is more than a node's heap. | A page of vats was bounded only by their number, and each one's class is read from its state. | A page also ends at 4 MiB. |
| The command failed with `NotAllowed` | An heir counted a surviving session's name against its holder's 100,000. | The limit applies only to new names. |
| The command failed with `ProgramRefused` | An heir loads each program to learn what it saves, and this release refuses some jars that an earlier one ran. The upgrade that mends such a program needs the heir. | The heir takes it, and the command prints a note. |

A fourth fault was in the same code. An heir counts a program as version 1, and so sent its history to no new kernel. After a second loss, an upgrade
that misread old rows was accepted. An heir now passes on the history that it was given.

**Cost.** If a program cannot be loaded and no kernel has its history, its next upgrade [needs the deployer's word](upgrade-checked-against-nothing.md).

**Test.** `LargeVatsTest`, `InheritedSessionsTest` and two in `RegistryTest`. The first measures the page, and no real node was run out of heap.

Found by: a model that tried to break earlier fixes.
