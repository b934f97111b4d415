# Closing kernels

**Problem.** `retire` [merged](retiring-kernels.md) a kernel into an heir. Meanwhile neither had a whole state, so a kernel that lost history then took its heir with it.
A test showed that, and no rule could end it. Merges reached about 57 files. Backup, `abandon`, running ahead and the client each had a case for them, and every send looked for an heir.

## Options

| Design | Verdict |
|---|---|
| Let an heir drop a part of a hand-over | More states, in the place that had bred the bugs. Not built. |
| Close the kernel, and remove it once it is empty | It never is: it has a part of the directory, and knows where its vats went. |
| **Close the kernel, keep it, and reopen it when its region grows** | Chosen. It uses only moves of vats and of replicas, and is about 1,000 lines less. |

The price is an idle kernel. A region gets a new one only when it has no closed one left, so shrinking and growing again adds none.

- **A closed kernel changes its region** when it follows its heir. Every other rule of the planner then fits it, and running ahead goes by the regions of nodes.
  Under `region` all its replicas move at once, and its region changes afterwards. So it is still at home if the heir's region is lost meanwhile.
- **Nothing depends on its staying empty.** A shard with an old map may still make a vat there, which is moved out like the others. A client with an old map may open a session there, which works.

## What is left of merges

A name contains the number of the kernel that made it, and names are held in saved values and outside the cluster. So a merged kernel's number stays as an **alias** of its heir.
The migration turns each kernel's rows on merges into that table. A merge that is under way is refused, since finishing it would need all the deleted code.

| Where a handle is turned to the heir | Verdict |
|---|---|
| At each send, as before | Built first. A promise could still have two homes. |
| In the migration | Not built. Homes are also in the calls that wait in places, inboxes and outboxes, and in the pages of moving vats. One that was missed would lose its order. |
| **As it is read from a row or a frame** | Chosen. No handle in use has an alias as its home, and its row is rewritten when it next changes. |

In a cluster that never merged, a look at the table compares a number with the length of an empty array. The gain in speed was not measured.

## Checked

- The third release ran random programs whose vats moved, merged some kernels, and took a backup. This one restored it, and the oracle judged the two parts as one history.
  All 119 runs passed, and 32 of the first 39 turned a handle. That needs both releases, so it is not among the tests.
- Those runs also passed with the turning taken out, since a link sends a frame for an alias to the heir, and the restored cluster had no faults. So `SavedMergesTest` looks at the home itself.
- 1,400 random runs with moves passed, 600 of them with lost regions and 200 under `spread`. Half of them retire kernels.

## Wrong guesses

- A move to a retiring kernel was first made due by the node's map. Another thread changes that map, so the move could have been found due and then taken its ordinary step too early. It was found by reading.
- The alert that fired after `retire` seemed to go with merges. Its rule remembered the last hour's kernels, so it also fired after `abandon`, and fell silent about a kernel that had been down for an hour. The map now says which kernels there are.
