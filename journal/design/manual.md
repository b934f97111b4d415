# The manual's shape

## The problem

The manual was 39 pages in one folder. Each release had held it to a word budget by packing sentences, so pronouns
replaced subjects and exceptions replaced explanations. "So it is after a timeout" stood for "A call that times out is
also attempted again". Recovery was arranged by command, and the only whole configuration shown was of three nodes in one
region, which is not what a settlement network should run.

## Options

| Option | Result |
|---|---|
| Keep packing sentences | It is how the manual got that way. |
| Drop the rare cases, to reach 30,000 words | Rejected. Nearly every rare case is a promise, a limit or a warning that still holds, such as which retries of `once` cannot be compared. |
| Move the rare cases to the journal | Rejected for those that a user can meet. The journal records decisions and is not kept current, so a promise there would go stale. |
| Guides with an example first, and the rare cases in reference tables | Chosen |

## What it came to

These are words of prose and tables, without code blocks, links' addresses, the figures or the known issues.

| | Before | After |
|---|---|---|
| Start, concepts, develop and operate | | 29,400 |
| Reference, internals and the contents | | 13,100 |
| All | 37,600 | 42,500 |

So the aim of 30,000 words was missed, and the manual grew. Naming each subject costs words, and little was said twice.
The one large saving was to list what needs cluster version 6 once, in the guide to upgrading, and not beside each feature.
A shorter manual needs fewer rules in the product. The longest lists of cases are those of `once`, lanes, copies of rows,
constructors in upgrades, `override` and the audit log.

## How it was checked

- A script looked for every quoted name and every number of the old pages in the new ones. Only reworded sample commands
  and one metric's full name differed. That finds a dropped fact, but not a changed meaning.
- The install guide's configuration was run as nine processes. A region and one more node were then destroyed, and the
  recovery guide's steps for six replicas brought every kernel back. The list of symptoms quotes what `status` printed.
- The build checks Java samples, commands, options, configurations and links, in every folder.
- The remedies in the known issues follow from each bug's cause. [Some have since been tried](#the-remedies).

## Second reading

This is an independent reading, by a model. It first did three tasks at f55434d95 from the README and the manual alone, before it had read any source, test or
journal page. **All three worked at the first try.**

| Task | What was done | Where the reader had to guess |
|---|---|---|
| Write a program | Two vats, with a chain and a step between them, on three local nodes. A keyed POST was sent twice, and ran once. | How a program gets its name, and how to give one vat a reference to another from the command line |
| Upgrade it, back it up and restore it | A saved record gained a migration. The rollback was refused, as the guide says. The restored cluster had the backup's loans and its key, and not a later loan. | A local restore has new ports and a new token, so commands timed out until `vatline env` was read again. |
| Install a cluster, and lose a disk | Three nodes from the release's archive, on loopback addresses, without systemd. One disk was deleted, refilled and accepted. | Nowhere |
| Lose two disks, which was no part of the task | `override` refused, also with `--destroyed`, until it was given `--accept-data-loss`. The one count that was checked was right afterwards. | The list of symptoms lacked what `status` printed, and "A replaced disk" promised a refill. The table of overrides asked what a log shows, which only the command can tell. No step said to accept the folders. |

The manual now covers each of those places. Two of `status`'s messages could still mislead. With two of the map's three folders empty, it says that "the folders of the map's replicas are empty", and
first suggests `init`. It also names a kernel's members by number, and not by node.

Two nodes that were restarted on empty folders had once not answered `status` within 40 s, among nine nodes on one busy core. That was tried twice more, and did not recur.
With three nodes, the command and a spinning process on one core, both nodes answered the first `status`, which ended 16 s after their start.
With the nine-node case repeated on one core, both were silent after 15 s and answered within 34 s. The one whose log was read got the map after 21 s. So a slow start on a starved core is the likely cause.

### Meanings that the rewrite had changed

The pages on time, the failure model, values, the guarantees and services were read against those of 5aeaba948. These are mended:

| The new page said | It should have said |
|---|---|
| "Time never goes back", and timers use the cluster's time | A kernel's time never goes back, and timers use that. |
| "The region is smaller", after the row for more than nine nodes | The region has one or two nodes. |
| "The loss does not spread" | It does not spread through reused numbers. It can still stop a kernel. |
| A map that is put back is noticed as a kernel is | Nothing notices while the nodes with a later map are away. |
| "Nothing is saved" if a turn drains a row's old collections | Only that change is not saved. |
| A lane keeps a caller's order, with no word of exceptions | Promises that have not settled have no order. |
| No attempt starts after a deadline, and only `NOT_RUN` was named | No call is handed out after it, and the failure can be `UNKNOWN`. A program that refunded on any such failure would pay twice. |
| A lane is renewed once "the broken one" is let go | Every broken reference must be let go. `Stranded` also breaks a lane, and a client's garbage collector can let it go. |

### The remedies

| Remedy in the known issues | Verdict |
|---|---|
| Mount the volume after a move has ended without it. Renew again after `abandon`. Fetch with `resultOf` if a vat's promise has a changing value. | Each worked when it was added to its issue's test, in a trial that was not kept. |
| `override` after a second failure, `resultOf` after a restart or across the raise, and a loop of steps | Tests already show them. |
| Override a map that has lost two disks | On real nodes it also needed `--accept-data-loss`, which the issue now says. |
| Limit a client's rate, so that refused calls do not fill a disk | Removed. A rate counts calls and not bytes, and the test fills its disks at 20 calls a second. |
| Keep a vat out of the kernel that miscounts its backlog | Removed. Nothing was shown to keep the balancer from moving it back. |
| The others | Read, and not tried |
