# Rounds: every vat, exactly once

**The problem.** An upgrade added a daily timer in a migration. Only the 2,029 accounts that had traffic got it, and nothing showed the rest. A script that called them all took 64 s, and could not be interrupted without calling some twice.

**The decision.** The host that has a round's name keeps one row, with the last name that it has come to. A request lists the next page, and one turn sends that page's calls and saves the row. So a round is exactly once for the reason that any turn is.
The command sets the pace by how often it asks.

| Option | Verdict |
|---|---|
| The command calls each vat with an idempotency key | Keys expire, so a round that is taken up a day later would silently call again. It also costs a key for each vat. |
| A built-in vat, or the host, that goes on by its own timer | The study's design. It needs a timer, a way to stop, and a rule for a timer that outlives a stop. And an operator who presses Ctrl-C on a wrong command would see it go on. |
| Wait for each page's answers | One paused or parked vat would stop the round. |
| Each shard calls its own names | No list would cross the cluster, so it would be faster. But a round would have a cursor in every shard, and any lost kernel would lose a part of it. Not built. |
| **One cursor, moved on request** | Chosen. Two requests that list the same page are told apart by the cursor, and the later does nothing. |

Pages grow with the successes. In a first try, a misspelt method failed in 400 vats before the command had seen one answer.
On three nodes of a busy machine, a round called 10,000 vats in 11 s. Each page asks every shard for names, so a large cluster allows about 500 vats for each round trip.

Each call has a row until it succeeds, so the command can name those that wait or have failed.

## Migrating

An object is migrated when it is next loaded for a turn, and a vat can have many objects that nobody calls.

| Option | Verdict |
|---|---|
| Call only the vat's first object | It leaves the others. |
| The vat gives the host a list of its objects | Whoever can send that message gets a reference to every object. |
| The kernel walks the vat, as it does when a vat ends | A new state of a vat, which moves, pauses and parking would all have to know. |
| **A call that the objects pass on** | Chosen. Each turn looks at the forms of the next 128 objects, without running their code, and passes the call to the first that is behind. The kernel only gained a way to list them. |

The message holds a host's reference, which no client or program can pass. So the holder of one object cannot make a vat walk through a million, and the check in each turn is one comparison.
An object whose migration throws is parked, as in any turn, and its vat's walk waits for it. A record is converted whenever it is read, so no walk rewrites rows.

## How it is checked

The random runs that have [trials](trials.md) also have three rounds, each opened many times and moved by two requests at once. `VersionRunsTest` shows that they fail if both requests may call one page.
`RoundsTest` counts migrations among all faults and moves, and `BadDeploymentIT` kills the command and follows the manual's guide.

## Second reading

An independent reading, by a model, found two faults.

**A lost round called every vat again.** Its name was refused as a lost key is, so only until the key's lifetime had passed, or at once after `abandon --forget-keys`. Until then, new names of the lost shards were refused too,
just when an operator has the most to mend.

| Option | Verdict |
|---|---|
| Refuse every unknown name of a lost shard for good | A third of all names would be refused after the loss of one region, and all of them if it had every shard. |
| The same, with an option to say that the name is new | A script would always give it. |
| Each vat saves the rounds that it has had | A lost round could then go on. But it is a row for each vat and round, in a form that moves and adoption must know. |
| **Every kernel saves the name, and the kernel that first kept it** | Chosen. A name changes its keeper only by `abandon`, and a retired kernel keeps its host. It costs a row in each kernel, and one round trip when a round begins. |

**A token could call vats that it may not look up.** A deployer can reach them all by code, but `vats create` obeys the token's names, and a round's calls name its holder as their direct caller. Now a round obeys them too.

`TrialsAndRoundsTest.aRoundThatWasLostDoesNotStartAgain` now expects `RoundLost`, and expects it after the keys are forgotten as well. `RoundDisasterStormTest` opens rounds under faults before, while and after a region is abandoned, and fails if only its keeper knows of a round. It passed 150 more seeds from 66400001. Its vats do not move.

On three real nodes that had come from 0.5.0, two commands took one round through 1,000 vats during a trial, a pause, a node's death and a kernel's retirement. Each vat was called once, and so it was after a restore to a cut at which 240 had been called.
A walk migrated 30,000 objects of one vat once each in under 10 s, while the vat was moved.
