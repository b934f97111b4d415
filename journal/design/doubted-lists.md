# The map answers for a lost kernel's batch only if it can know

**The problem.** Kernel N has run a batch that kernel A [sent early](running-ahead.md), and A is abandoned before N has heard that batch's fate. N then [asks the map](running-ahead-and-the-map.md) for A's last list of the batches that it took back.
A batch that the list does not speak of counted as final, because a leader that took it back would first have saved a later list. That argument needs a map that has lost nothing.
After `override map --accept-data-loss`, N kept the first run of a turn that had run again, and nobody was told.

## No rule can decide it

Both histories end with A, N's leader and two of the map's three disks destroyed.

1. The batch was stored. N's leader heard so, and answered a client. N must keep it.
2. The batch was lost. A's next leader saved a list on the two lost disks, ran the turn again, and answered a client. N must undo it.

What is left is the same in both. So N must not choose.

| Option | Verdict |
|---|---|
| Keep the batch, and warn at the override | A guess. The turn counts twice, and its effects spread. |
| Undo it | A guess too, which loses confirmed calls. |
| Keep each list on more nodes | It only changes which disks must be lost. |
| Never decide a lost kernel's batch, and delete the lists | Every `abandon` would cost the lost kernel's region, though the map nearly always knows. |
| Refuse the `abandon` itself | The map cannot tell whether anyone waits. It also misses an abandonment by 0.5.0, or by a version that the map's log has lost. |
| **The map does not answer while it is in doubt** | Chosen. Only a kernel that needs such a batch stops, and it stops before it opens. |

## The rule

- A map that may have lost commits doubts every kernel. That is so after any override, when a node remembers more than the map's log, and when [too few running keepers](#folders-that-were-put-back) can show that it has lost none.
- A kernel's leader ends its own doubt. The map's receipt carries a challenge, and the leader has a majority confirm it before it sends its list again. Without that, a leader that had been paused and replaced could vouch for an old list.
- A doubted list still decides the terms before its maker's, since those are facts. The question now names its term.
- A list holds 1,024 terms. An older term also counted as final, and now gets no answer either.
- A kernel with no answer stays shut. `status` and `abandon` say why. The operator restores a backup, abandons that kernel too, or gives `--keep-unsure-calls`, which the audit log records.

The messages gained only optional parts, and 0.5.0 ignores the new row. So the rule holds at cluster version 5, once the map's leader runs this release. A leader of 0.5.0 cannot end its doubt.

At first an override that was judged to lose nothing raised no doubt, and nor did folders that were put back. The readings below found both, and [the last section](#folders-that-were-put-back) ends them.

## How it was checked

`LostListsStormTest` draws the version, whether the batch is lost, whether the turn runs again, whether the map loses commits, and whether the sender dies before or after that.
The turn must not count twice, and the neighbour may stay shut only if the sender died before the map's loss. Without the rule the fourth seed fails, and with it 300 fresh seeds passed.

`RunAheadTest.noTurnCountsTwiceIfItsKernelIsLostWithTheMapsRecord` was expected to fail, and demanded that the neighbour undo the batch, which is the second guess above. It now demands that the neighbour answers nothing, and that `abandon` says why.

## Second reading

This is an independent reading, by a model. It agrees with the two histories: with A, N's leader and the list gone, nothing that is left differs. The changed test is as strict, since it still allows no second count.

**A busy leader threw at the challenge.** It asked its log for the confirmation directly, in the middle of a batch, and the log refuses that after undecided batches. So a lossy override of the map could break the very kernels that ran ahead.
The storm's kernels were idle by then. The leader now asks through its kernel's driver. It showed in two of about twenty random runs, under the wider doubt that is described below, and the one that was repeated passed with the fix.
Several directed runs passed without that fix, since they delivered the challenge between batches. `ChallengedLeaderTest` now fails without it. It sends a challenge every millisecond to a kernel whose turns write rows.

**The silent case is real.** With all the map's folders put back, a directed run counted a turn twice. It has its own two histories, which end with A destroyed and every node of the map starting on the same folder.

1. The power failed, the folders are the latest, and the batch was stored.
2. The folders are copies from before A's next leader took the batch back.

The same holds if a lagging replica leads those that were put back, or if an operator calls an old folder the latest.

The map could still doubt after both, and that was tried: a leader whose process had known no earlier one doubted every live kernel. The directed run then ended in a refusal.
But the eighth seed of the random runs that lose spread kernels, which puts no folder back, could then never finish `abandon`. That refuses a loss which is within the promises, to cover an act that the manual forbids. So it was taken out, and the reader agrees that the case belongs in the failure model.
A doubt that needs every keeper to have restarted would refuse less, and was not built.

A map that a node of 0.5.0 leads still guesses. That was seen only by reading.

## Third reading

Another independent reading, by a model, agreed that no node can tell the map's put-back folders from a power cut. The pair of histories also needs the first pair's conditions: the neighbour's leader answered a client in one, and has lost its memory in both.

It did not agree that the double count cannot be prevented. The neighbour could stay shut. The rule that was tried doubted the map whenever its leader's process had known no earlier leader, which was too wide.
Doubting it only when every keeper has restarted was not tried. So the case became a known issue, until the next section's rule.

## Folders that were put back

No disk can show that it is the latest. A process that has not restarted can, since it has forgotten nothing. The question is which such processes are enough.

| The map doubts | Verdict |
|---|---|
| When its leader's process has known no earlier leader | Built in 47e9d356c, and taken out. One restarted keeper that wins an election is enough, so it refused an ordinary `abandon`. It also misses a lagging leader. |
| When every keeper that elected the leader has restarted | Rejected on paper. One replica that lags and never restarts can lead two that were put back. |
| When the keepers that have not restarted miss some majority, judged at each election | Rejected on paper. A leader that was paused goes on in its old term, with no election, once the others are put back. |
| Never, but keepers also hold each list in memory, and pass it to those that restart | Rejected on paper. It is a second replication protocol, and a kernel's failover would wait for it. |
| **When those that have not restarted miss some majority, judged at each election and each restart** | Chosen. |

**The rule,** from cluster version 6:

- A replica of the map draws a random *opening* whenever it reads its disk, and its acknowledgments carry that. One row of the map has every keeper's opening.
- A *witness* is a keeper that follows the present leader under the opening in that row.
- The leader holds a *review* when it is elected, and when an opening, the members or the abandoned kernels change. The review passes if every majority has a witness, among both the row's members and today's. Each commit is on a majority, so the leader then has them all.
- If most keepers have restarted, or the witnesses stay too few for three seconds, the leader doubts every kernel. It saves the new openings only with that verdict.
- A kernel that an earlier review saw abandoned is never doubted again, since the log that has the review has its last list. The map answers for a kernel only after such a review, which costs an `abandon` two commits.
- Every override of the map raises the doubt. `--accept-risk` is only the operator's word that no folder is old. That deleted the code which tracked overrides that lose nothing.

Two details came from trying to break the argument. A witness of a sitting leader must acknowledge an entry that was made after the new opening was seen. Otherwise two restarts could be accepted one at a time, each on the other's stale word.
And where two or more keepers are no witnesses, a new leader may have overwritten a witness's commits. There a witness counts only if it voted for that leader, and no leader came between without a review.

The log decides nothing by any of this. It only reports who is present, so elections, the rejoin check, overrides and founding are as they were. No change of the map and no kernel's failover waits for a review.

**A doubt in the middle of a term reached no kernel.** Kernels sent their lists again only to a new leader of the map, so such a doubt stayed until the next election. The answer to a check-in now carries the challenge.

**A doubted kernel must not run ahead.** The eighth seed failed again with the rule as first built. A power cut raised the doubt, one kernel had not yet answered it, and it then sent a batch early and was destroyed.
A leader that has heard of the doubt now sends nothing early until it has ended it, which takes up to a second and three round trips.

**What it refuses.** Restarts in turn raise no doubt. Nor do two lost keepers of six and a restart of a third. A power cut of most keepers does, and each running kernel ends its own doubt within about four seconds.
So only a kernel that is destroyed before such a power cut, or within those seconds, leaves its neighbours shut. Its loss is already outside the promises. If it comes first, the two histories above show that no node can tell that case from folders that were put back. If it comes within those seconds, that is a known issue. The operator has `--keep-unsure-calls`.

**What is left.** A machine that is put back with its memory, from a snapshot of a running virtual machine, has its old opening. That gives two more histories, under the first pair's conditions:

1. Every keeper is suspended. The batch was stored, and A is destroyed. The keepers wake.
2. Every keeper is copied with its memory. A's next leader saves a list and runs the turn again, and A is destroyed. The copies wake.

The keepers have the same disks, memories and clocks in both. Refusing both would mean a doubt whenever the map has been silent, which any partition brings about.
And before the raise, keepers send no opening, so the bug of 0.5.0 stays until then.

### How it was checked

`OldMapStormTest` draws a map of three or six, one of seven mishaps of its keepers, and whether the sender dies before or after it, with or without a second run of its turn.
No turn may count twice. The neighbour may stay shut only if the sender died first and the mishap could have hidden a loss. `ReviewTest` has the rule's cases, among them the witness that did not vote, which no storm is known to reach.

| Runs | Result |
|---|---|
| 168 fresh runs of that storm | None failed. All 72 with restarts in turn, one old folder or lost keepers were abandoned with no flag, and so were all whose sender outlived the mishap. |
| With no doubt from a review: 8 runs that put folders back | Three counted a turn twice. |
| With reviews that can fail only at an election: 10 runs with laggards | Two counted a turn twice, under a leader that had been paused. |
| `sim --abandon --spread`: seeds 1 to 60, and over 200 fresh ones | One fresh seed, 55100042, could not finish `abandon` without the flag. |

In that seed two of the three keepers restarted together, a moment before the kernel's last batch, and the kernel was cut off before the map had a leader again. So the rule refused as designed, and that is its price: one of these 200 runs, which crowd their faults into seconds.
The runs' operator now gives `--keep-unsure-calls`, but only if most keepers restarted later than five seconds before the cut. The map has lost nothing in those runs, so all their checks still apply.

That refusal could be narrowed. A batch that was sent after the restarts cannot be in a lost list, but only clocks could show that order. A node could also stop running ahead when its connection to the map's leader breaks, which would slow every chain at each such failure. Neither was built.

`RunAheadTest.noTurnCountsTwiceIfAllTheMapsFoldersArePutBack` now passes unchanged. Its copy at cluster version 5 is still expected to fail.

## Fourth reading

This is an independent reading, by a model, of the rule above.

**A change of members could miss every witness.** The argument took each commit to be on a majority of the row's members or of today's. But a change of members commits on a majority of the *new* ones, and the entry that makes them can be lost too.

| The keepers, as the old folders have them | Witnesses, which lag | Those that were put back may have |
|---|---|---|
| A and B, with C as a learner | A | given C a vote, and gone on as two of three |
| A, B and C, with D taking C's place | A and C | ended the replacement, and gone on as B and D |
| Four voters | Two | dropped one witness, and gone on as two of three |

In each the witnesses meet every majority, so the review passed. A new leader now needs witnesses that *are* a majority, unless the members are six fixed votes or a lone pair, which cannot change without one of them. A sitting leader needs no more than before, since nobody else was elected.
`ReviewTest` has the three cases, and each fails without the fix. They were found by reading, and no simulated cluster has shown the double count that way.

**The snapshots' two histories are agreed.** The keepers' disks, memories and packets are the same in both.

**Seed 55100042 is not such a pair.** Its batch was sent after the restarts, so no lost list could speak of it, and only the map's ignorance of that order refuses it. It is now a known issue, with a directed test.
A sender that was destroyed 0.3 s after the keepers' power cut left its neighbour shut in 8 of 8 seeds, and one that was destroyed after 1.2 or 2.5 s in none.

| Changed test | Verdict |
|---|---|
| The runs' operator may give `--keep-unsure-calls` | **Weaker.** It was allowed in 6 of 30 fresh runs, and used in none. There a needless doubt would pass unseen, and it also counts keepers that restart seconds apart. It hides no wrong answer and no other wait, since the flag only ends a doubt. `OldMapStormTest` still demands no flag after restarts in turn. |
| `Landlord` lets leaders settle | As strict. It compares the same names. |
| The put-back test is expected to fail at version 5 | Its assertions are unchanged. |

**Cost.** In a simulated cluster of 300 idle kernels on 30 nodes, the map had a doubt 0.6 s after a power cut. Every kernel had ended it 4.3 s after the cut if only the six keepers lost power, and 2.2 s after if all nodes did. Thirty kernels took the same times, but simulated processors are free.
Killing the keepers in turn raised no doubt. Three real nodes that came from 0.5.0 logged one doubt at the raise, none when they were killed in turn, and one when all were killed. A leader did not log its doubts before.

### Why version 5 keeps the bug

| Attempt | Result |
|---|---|
| Send openings at version 5 too | Built, by dropping one condition. The put-back test then passes, and so do the other 29 of its class. But 0.5.0's own decoder refuses such an acknowledgment ("1 bytes follow the end of the message"), so it could not lead a map with a follower of this release. |
| Send them only to a leader that runs this release | Not built. A keeper can go back at any moment before the raise. A keeper of 0.5.0 is never a witness, so a mixed map would doubt often, and a kernel that 0.5.0 leads cannot end a doubt. A map that 0.5.0 leads would still guess. |
| Doubt when the leader's process has known no earlier leader | That needs no new packet. It is 47e9d356c, which refused an ordinary `abandon` and misses a lagging leader. |
| Do not run ahead before the raise | Not built. Every hop within a region would wait for a commit between regions throughout an upgrade, to cover an act that the manual forbids. The known issue offers it as a setting. |
