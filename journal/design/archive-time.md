# The time of a cut

**The problem.** The archiver's own date named, ordered and aged its cuts. [One wrong clock](../bugs/wrong-clock-emptied-the-archive.md) then deleted the archive's past, or made `--at latest` restore an old cut.

**The decision.** The archiver counts on from the cluster's time by its steady clock. Its own date only decides whether it follows a leap of that time. A cut is named after every cut that the archive has, and only later cuts make one old.

| Question | Option | Verdict |
|---|---|---|
| Where does the time come from? | The archiver's date, with a warning if it differs from the cluster's | It needs the cluster's time anyway, and stores no cut while the two differ. |
| | A new request | It would wait for cluster version 7, and version 6 would need a second way. |
| | **The median of the nodes' reports of the archive** | Chosen. Each has the last cut's time and its age, whose sum is the node's time. A cut already asks for these reports. A node of 0.6.0 gives its wall clock, and the median bears a minority of wrong ones. |
| How exact is it? | The time in the answer | It is early by the answer's delay, so `--at` could take a cut with later commits. |
| | **That time, counted from the question** | Chosen. It is never early. The offset is kept for as long as later answers allow it, so the quickest answer sets it. |
| What orders cuts? | A serial number in the name | 0.6.0 would not list such a name, so there would be no way back. |
| | **A time above every name in the archive** | Chosen. It costs one listing a cut. After a cut in the future, names are late until that time has come, and `--at` [refuses the times in doubt](../bugs/at-guessed-after-a-leap.md). |
| What if the cluster's time leaps? | Follow it | After a leap back, all cuts are named within milliseconds, and `--at` takes the last of them. |
| | Never name a cut earlier than the last one plus the steady time since | After a leap ahead that is undone, names would be late for ever. |
| | **Follow it, unless the archiver's date is within half the leap of the time that was counted on** | Chosen. Two of three clocks decide, and no name is ever taken from the date. If the date leaps too, or the archiver starts during the leap, it follows. |
| What makes a cut old? | The cluster's time | A cluster of one node has one clock, and all of a cluster's clocks can share a wrong source. |
| | The later cuts, with a gap counted as five minutes | The first choice. One leap [used up a short `--keep`](../bugs/at-guessed-after-a-leap.md). |
| | **The later cuts, each counted as one `--cut-every` at most** | Chosen. A leap costs at most one cut. An archive keeps more after an outage, and a store that is full frees no cut by waiting. |

A chain with no cut may be another archiver's. It is deleted once it is old by the cluster's time. If that is wrong, the other archiver finds its chain gone and makes a new one. No cut is lost.

A node that knows of no archive, or whose last cut is in its future, tells no time. The archiver tells the nodes of itself and asks again. If that does not help, it has them forget their last cut first.

`vatline backup` still dates its folder by the operator's clock. Nothing is chosen or deleted by that date.
