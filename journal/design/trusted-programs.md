# Trusted programs in place of the class path

## The problem

A node could run vats from its own class path, and from jars that its file named. Such a program had no versions. It was upgraded by restarting nodes, so nothing could be
checked beforehand, and it had its own limits, its own guesses about renamings and no place in a backup. Three tests that were expected to fail, and one reading, showed the cost:

- An object that slept through the version that added `long n = 100` got the next version's 5000.
- A table that took a field's place under another name started empty.
- A migration could leave a field zero that only the constructor sets.
- All threads shared its classes, so two initializers that need each other could deadlock a node.

The benchmarks and the demo ran that way too, so every figure was of a path that users were told not to take.

## The choice

No rule at a turn can mend the first three, because the versions in between are unknown. So the class path went, and `deploy --trusted` skips the isolation checks and nothing else.
Trusted code runs in the copies for each thread that libraries already had, which ends the deadlock. Its classes are initialized at first use, since their initializers can have effects.

**Trust belongs to a version.** A flag beside the jar would have had to follow it through staging, rollback, the cache, moves and the repair of a lost shard. The stored bytes
carry a mark instead, and the digest a suffix, so all of those are unchanged. The host adds the mark, and refuses a file that already has it.

**Who may trust.** Trusted code can read a node's key, which no revocation takes back.

| Option | Verdict |
|---|---|
| Any administrator | A token would give what only access to the machines gave before. |
| An administrator with every name, or a new right | This was the first plan. It is hollow, since any administrator can issue such a token. |
| Each node's file, `allow_trusted` | Chosen. The same people decide as before. A node checks whenever it loads a jar, so a restored backup gets no trust either. |

## Adoption

Rewriting each vat's program would race with moves and with orders on their way. A fixed name for the adopting program needs no row at all, but users would have to give that name in every upgrade.
So adopted vats go on naming no program, and each host has one row that says which that stands for. A kernel that is added later gets the row with its first such vat.
The price is that `vats`, `inspect` and `export`, which read a kernel's rows, show no program for them.

An object that the class path saved is checked once, and then marked. A field that it lacks gets no initializer's value, even with `@SavedAs` of its own name or an empty migration:
a later upgrade could change that initializer, which is the first bug again. The row lists the adopting version's fields, so a checked upgrade that adds one parks no sleeper.

Two things were missed at first. The class path saved a class's own name even if it had `@SavedAs`, so a later renaming would have parked sleepers, and the row now has both names.
And adopted vats still asked the directory as nobody's, so `--reach` did not limit them. `AdoptingTest` found that.

## What being deployed costs

The benchmarks now deploy their own jar, without `--trusted`. Four vats had to leave the classes that drive them, and callers lost their static table of Zipf's law. They draw from the same
law by rejection-inversion, and a test compares all 1,000 ranks with it.

One workload met a deployed turn's limit of memory. `hog turns` sent three values of 16 MiB in a turn, and a send copies its value twice. That cannot fit in the 64 MiB that a heap of 512 MiB allows,
even from one array, which was tried. Each hog now sends the same three in three turns, so its figures cannot be compared with earlier ones. Its turn with four may end with `TurnAborted`.

These are µs of processor time for a call, over all nodes, at 0e0f2f48 and at its parent. They ran alternately with seeds 1 to 3, on four cores of a busy machine.

| Command | Class path | Deployed |
|---|---|---|
| `bench calls --warm-up 20 --seconds 8` | 30.9, 26.3, 27.9 | 25.3, 28.5, 32.3 |
| `bench chain --load peak --nodes 3 --scale 5 --warm-up 35 --seconds 12` | 362, 359, 258 | 342, 292, 347 |

The medians differ by +2% and -3%, and runs of one build by up to 40%. So no cost showed, though one of a tenth could hide here. Class-path code was already metered,
which is [most of what a deployed turn pays](isolation.md#cost).
