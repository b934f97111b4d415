# The size of the source

Ending the known wrong answers was meant to leave less code than 2836c65f had. Merges, spares, stand-ins and class-path programs went, but migrations took 2,000 lines, and the checks of
upgrades and libraries 1,200. Reading the kernel, the node and the runtime for needless code then removed 1,700, and found almost no dead or repeated code.
Without its checkers and benchmarks, the product was still 2,581 lines larger. **This second attempt removed about 350, so the goal is missed.**

## The guess, and how it was tried

The guess was that the tools had structure to spare where they had no repeated text: one fact carried through several layers of records, boilerplate for each request,
and hand-written code where a library would do. So all of `cli`, `cluster`, `gateway` and `client` was read, with the node's packages for operators, backups, migrations and
running ahead: 34,000 lines. So were about two thirds of `runtime/program`. The class files were also searched for methods that the product never calls.

The guess was wrong. The changes below come to 1% of those 34,000 lines, and `runtime/program` gave nothing. A shared mechanism usually costs most of what it saves.

| Change | Net lines, about |
|---|---|
| `AdminLine` is the only connection that operators' requests use, where three listeners each did the handshake. `QuestionQueue` replaces four loops that each kept a few questions under way. Diagnoses ask a `Probe` for facts of one type. A stopped kernel is copied by the backup's own loop. | -135 |
| `Operator` is a mixin, which no command opens or closes | -125 |
| `Io` reports failed work on files | -40 |
| The gateway and the client share a few helpers, and the console's traces wait on a thread in place of chained callbacks | -45 |

## Weighed and left

The savings here are estimates from reading. None was built.

| Option | Lines | Why not |
|---|---|---|
| Send diagnoses the kernel's rows in place of `Fact`s | 300 | Rows are mutable, private to their packages, and can be huge. A fact is the bounded form. |
| One set of records for `status --json`, the console and the metrics | 100 | Scripts and alerts rely on the first and the last. The console's is a digest, since it must stay small at 1,000 nodes. |
| Bind the configuration with Jackson | 100 | Most of those lines are checks that name the key and its line, and they would stay. A node would load Jackson at every start. |
| Prometheus's and OpenTelemetry's own libraries | 150 | Every node would carry them, and mapping reports and spans to their models takes much of what they replace. |
| One cut for backups and for the search for cycles | 50 | A backup dials each leader, so that rows stay off the nodes' links. The search runs inside a node, which has no token. |
| Generate constructors and withers, as Lombok does | Many hundreds | It hides lines and removes no logic. |
| Move what only checkers and benchmarks call, such as `Brake`, into their modules | 200 | It changes the count and nothing else. |

Admin messages already use the generic `Records` codec. The hand-written codecs in these packages are for stored data or the hot path.

## What would close the gap

Only removing a feature that the manual describes. These are the sizes of their own files.

| Feature | Lines | What users would lose |
|---|---|---|
| Running ahead, which is off by default | 1,900 | With `spread`, each hop within a region would wait for a round trip between regions. Folders with undecided batches would need a migration. |
| `vatline export` | 460 | SQL over a backup |
| `vatline typescript` | 280 | Declarations for JavaScript callers |
| `vatline real-loss` | 270 | Loss that TCP sees, on one machine |
