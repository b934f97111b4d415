# Only an operator founds a cluster

**Problem.** Founders that all started on empty folders founded a new, empty cluster, which looked healthy and confirmed calls. [Spares](bugs/empty-folders-founded-a-new-cluster.md) outside the data folder
narrowed that, and bred [a second bug](bugs/founders-without-spares.md). A test that wiped whole machines still failed, and had to: such machines have exactly the inputs of their first start.

| Option | Verdict |
|---|---|
| More spares, or better guesses | No rule over the same inputs can tell the two cases apart. |
| A flag or a setting for the first start | It stays in the unit file, and then protects nothing. |
| Format each folder by command | It needs a command on every machine, a second kind for a lost disk, and a formatted folder can end up in a machine image. |
| **One request to the running founders** | Chosen. It is one command from anywhere, it can first ask every founder for its past, and nothing of it is saved. |

**Design.** A kernel starts empty only on the keepers' word, so only the keepers need the permit. It is one flag in each keeper's memory, which ends with its process or at the first leader.
The node that takes `init` first asks every founder. A past is a later map, a record that a kernel began, or a kernel's replica with a term. The keepers' own term is not one, so that a founding which a power cut interrupts can be repeated.

- A restore writes the map's first replica beside the kernels'. It is already an operator's act on each machine, so it needs no `init`, and `init` refuses a configuration that names a backup.
- `override` is refused where every node is empty, since it would be a second way to found.
- The local cluster runs `init` while its folder is marked as new, and never again.

**A wrong guess.** The first version also made a lone keeper that had lost its disk wait for an operator. Four cases of `WrongFolderTest` showed that this gave up a repair which is safe.
It now makes the map again once another node says that kernels have begun, which is evidence and no guess.

**Cost.** One more command, and every founder must be up for it. Spares also kept a revoked first token out of nodes whose folders were all missing. Such nodes now take it until a real folder is back, though they hold nothing.

**What no founding rule can mend.** Two former known issues destroy every copy of a commit: an override that gives up a commit which a peer saw, and folders that all go back before any witness hears.
The disks then look the same whichever of two invoices was paid, so going on pays one twice or never, and with no witness they look just as after a power cut. The [guarantees](../docs/guarantees.md#if-every-copy-of-a-commit-is-lost) state what happens, and `ForgottenPastTest` asserts it.

**Tests.** `InitTest` and `OperationsIT`. One in seven random runs with blackouts starts every node on an empty folder.
