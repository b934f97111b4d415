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

- A map that may have lost commits doubts every kernel. That is so after any override that was not judged to lose nothing, and when a node remembers more than the map's log.
- A kernel's leader ends its own doubt. The map's receipt carries a challenge, and the leader has a majority confirm it before it sends its list again. Without that, a leader that had been paused and replaced could vouch for an old list.
- A doubted list still decides the terms before its maker's, since those are facts. The question now names its term.
- A list holds 1,024 terms. An older term also counted as final, and now gets no answer either.
- A kernel with no answer stays shut. `status` and `abandon` say why. The operator restores a backup, abandons that kernel too, or gives `--keep-unsure-calls`, which the audit log records.

A replica knows that its own override lost nothing only until it hears of another leader. A leader that cannot show that is in doubt, so a mistake can only cost a refusal.

The messages gained only optional parts, and 0.5.0 ignores the new row. So the rule holds at cluster version 5, once the map's leader runs this release. A leader of 0.5.0 cannot end its doubt.

**What is left** is in the failure model. If all the map's folders are put back, and no node remembers a later map, it cannot know of its loss.

## How it was checked

`LostListsStormTest` draws the version, whether the batch is lost, whether the turn runs again, whether the map loses commits, and whether the sender dies before or after that.
The turn must not count twice, and the neighbour may stay shut only if the sender died before the map's loss. Without the rule the fourth seed fails, and with it 300 fresh seeds passed.

`RunAheadTest.noTurnCountsTwiceIfItsKernelIsLostWithTheMapsRecord` was expected to fail, and demanded that the neighbour undo the batch, which is the second guess above. It now demands that the neighbour answers nothing, and that `abandon` says why.

## Second reading

This is an independent reading, by a model. It agrees with the two histories: with A, N's leader and the list gone, nothing that is left differs. The changed test is as strict, since it still allows no second count.

**A busy leader threw at the challenge.** It asked its log for the confirmation directly, in the middle of a batch, and the log refuses that after undecided batches. So a lossy override of the map could break the very kernels that ran ahead.
The storm's kernels were idle by then. The leader now asks through its kernel's driver. It showed in two of about twenty random runs, under the wider doubt that is described below, and the one that was repeated passed with the fix.
No test in the suite fails without that fix: several directed runs delivered the challenge between batches.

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
Doubting it only when every keeper has restarted was not tried. So the case is a known issue, and its test is back as an expected failure.
