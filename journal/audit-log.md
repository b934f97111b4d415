# The audit log

**Problem.** A bank must be able to say who deployed, deleted or overrode what. Only some of that reached a node's own log, with no name on it.

Changes commit in three different places: programs and vats in the directory's hosts, retries and breaks in one kernel, and tokens and nodes with the keepers.
An override commits nowhere, since it is given when a group cannot commit.

| Option | Why not, or why |
|---|---|
| The command line writes an entry | Any client with the token could make the change and skip the entry. |
| One log with the keepers, written before each change | A deployment would need the keepers, and so would the override that revives them. A crash would leave an entry whose change is in doubt. |
| Each group saves the entry in the commit that makes the change | Chosen. Neither can exist without the other. The reader merges the groups by time. |

These were compared on paper. The price is that reading asks every kernel, and that an abandoned kernel takes its entries with it. Entries of different groups are in the order of their clocks.

- A host saves `started` in the turn that passes a request on, and a step adds the outcome before the caller hears it. So a refused upgrade is listed too.
- An override's entry is written to a file first, and sent to the keepers until they have it. Its key comes from its content, so sending it again is harmless.
- The node that checked the token adds the holder's name. A client that sends a name of its own is refused.
- A repeated request that changes nothing adds no entry. A deployment of the same jar again does.

Requests that lack the right are not listed, and nor is the creation of vats, which applications do by the thousand.

**Trimming.** A limit on the count would bound its size, but would let a holder erase a deed with a flood of harmless changes. So entries go by age, after ten years. Each new entry removes at most two,
which needs no timer, and a wrong clock cannot empty the log.

## What can be lost

An override's entry waits on its node until the map has a leader. Entries go only with every copy of their log. If all the map's disks are lost, the nodes still have its latest 32. Abandoning a kernel loses its entries, and a restore
loses the map's: those of tokens, nodes, the placement, `retire`, `abandon` and overrides. If a kernel is silent, the command exits with 3.
