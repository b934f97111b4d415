# A returning node deleted what could be the only copy of confirmed calls

**Found by** a review of the manual, which warned of it.

**How it showed.** `override --accept-data-loss` removes the missing nodes from a kernel. When one of them returned with a sound disk, it
saw that the kernel had moved away, and deleted its replica. That was the last copy of the calls that the override had given up.

**Cause.** A node deleted a replica on the map's word alone. The map does not say why a kernel has left. Two more ways led to the same loss:

- A node that was still a member, and far behind, installed a snapshot over its files before anything compared the two histories.
- A replica that had set its files aside as `damaged-*` deleted them with its folder when it later moved away.

| Option | Verdict |
|---|---|
| Set every replica aside that left while its node was down | Rejected. Each machine that is away for 70 seconds would come back with a second copy of all its data. |
| Mark the removal in the map | Rejected. It needs a new format, and misses a replica that the planner moved after the override. |
| Use the progress that the keepers remember | Rejected. It can be three seconds old, and the map has none of itself. |
| Ask the kernel's leader for its term | Chosen. An override skips 100,000 terms, so the term shows whether one came after the replica's last entry. The question exists already. |

**Fix.** `Leftovers` waits until a leader says that it serves. The replica is then deleted, unless an override lies between its last entry and
that term, or it has files that were set aside. Otherwise it is renamed to `kept-replica-*`. A snapshot sets the old files aside by the same rule.
A retired kernel has no leader to ask, so a process that never held it keeps its folder.

The last entry is compared, and not the hard state. A replica takes its group's term as soon as it hears of it.

**Cost.** A replica that has moved away stays for about a second longer, and for as long as its kernel does not serve. After an override that
lost nothing, a returning node may keep a folder that nobody needs.

**Its last entries.** At first, a returning node that was still a member replaced the entries that it did not know to be committed, as after any election.
A leader that crashes just after an answer has such an entry. Now `LogWriter` copies the segments that have them, before the write that replaces them, if an override lies between
their term and its own. To treat the replica as diverged would also have kept its checkpoint, but would send it to the gate, and an override's own survivors can have such entries.
The copy delays that one write by a segment or two of 16 MiB, and is also made after an override that lost nothing.

**Test.** `ReturningReplicaTest`.
