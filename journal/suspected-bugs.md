# Suspected bugs

Each was found by reading, or seen once and not explained. None has a test. Those that have one are the README's [known issues](../README.md#known-issues).

## Could give a wrong answer

| Where | What |
|---|---|
| `abandon` | If a lost kernel had itself taken back a batch that ran ahead, and its neighbour never heard so, the neighbour keeps that batch's effects. |
| `abandon` | If a program's shard is lost in the first round of a change, survivors keep the staged jar until the change is repeated. The command prints a note. |
| `abandon` | If a move's source is lost between a waiting call's frame and its promise's answer, a count is given up twice. The survey mends that unless the place has retired. |
| `override` | Its refusal to split a kernel can miss a cut of the last three seconds. Old folders that the keepers miss can drop calls as an overridden kernel does. |
| Twins | A node that has just started can send a handshake's worth of packets to the wrong one. |
| Timers | An arriving vat's timers for one instant go by id if another instant's are being sorted. Times that part after a move's offer are not compared again. |
| Timers | An object that is slowed or parked holds its own timers back while its vat's others go on, though the manual promises their order with no exception. |
| Upgrades | A record's migration gets null for a component that no version saved. A record in form 2 that replaces another with the same components is taken for a rename. |
| `why` | It says that a call has been given to an attached client that has not published its label. |

## Security

| Where | What |
|---|---|
| Timers | A delayed step that an earlier release saved can be cancelled by a guessed number until it has run. References that it exported under a narrow interface stay wide. |
| Handshakes | A flood of them from strangers delays all new connections. |
| Audit log | It is never trimmed, and `cycles --collect` and `abandon --forget-keys` add no entry. |

## Could stop, wait or leak

| Where | What |
|---|---|
| Memory | Turns on several threads can together fill the heap. RocksDB's memory has no bound. Each token's POST session can hold 8 MiB and one answer beyond the web port's budget. |
| Last resort | A class-path turn that a page fault holds for 1.5 s is undone. Blame for a full heap counts garbage, so an innocent turn can be parked. |
| Forced stops | Three hangs and one crash of the JVM while they were built were never explained. The sweep of the JDK's methods is incomplete. |
| Twins | If a node's clock steps back across its restart, a late packet of its dead process can make it exit once. |
| Disks | The hour's soak grew from 700 to 798 MB. Reading found no leak, and it was not run again. |
| Directory | A ring of over 1,000 vats, each `beside` the next, waits for ever. |
| Retirement | Behind a frame that was relayed to a silent kernel, entries and a move's settling wait for the heal. A removed field keeps its references. A kernel that a vat leaves keeps a row for each object whose maker was abandoned. |
| Regions | Under `region`, a call between two healthy regions can wait for one that is cut off. |
| Scale | Chains that stayed slow on 24, 516 and 600 nodes were not run again, and `abandon` was never run on a large cluster. |
