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

- A map that may have lost commits doubts every kernel. That is so after any override that was not judged to lose nothing, when a node remembers more than the map's log, and when its leader's process has known no earlier leader.
- A kernel's leader ends its own doubt. The map's receipt carries a challenge, and the leader has a majority confirm it before it sends its list again. Without that, a leader that had been paused and replaced could vouch for an old list.
- A doubted list still decides the terms before its maker's, since those are facts. The question now names its term.
- A list holds 1,024 terms. An older term also counted as final, and now gets no answer either.
- A kernel with no answer stays shut. `status` and `abandon` say why. The operator restores a backup, abandons that kernel too, or gives `--keep-unsure-calls`, which the audit log records.

A replica knows that its own override lost nothing only until it hears of another leader. A leader that cannot show that is in doubt, so a mistake can only cost a refusal.

The messages gained only optional parts, and 0.5.0 ignores the new row. So the rule holds at cluster version 5, once the map's leader runs this release. A leader of 0.5.0 cannot end its doubt.

**What is left** is in the failure model. The map does not know of its loss if a lagging replica that never restarted leads those whose folders were put back, or if an operator calls an old folder the latest.
Its leader then sees what it would after a plain failover, or after an override that lost nothing. Doubting after those too would stop a neighbour whenever the map's leader is lost along with a kernel, which is what the lists are for.

## How it was checked

`LostListsStormTest` draws the version, whether the batch is lost, whether the turn runs again, whether the map loses commits, and whether the sender dies before or after that.
The turn must not count twice, and the neighbour may stay shut only if the sender died before the map's loss. Without the rule the fourth seed fails, and with it 300 fresh seeds passed.

`RunAheadTest.noTurnCountsTwiceIfItsKernelIsLostWithTheMapsRecord` was expected to fail, and demanded that the neighbour undo the batch, which is the second guess above. It now demands that the neighbour answers nothing, and that `abandon` says why.

## Second reading

This is an independent reading, by a model. It agrees with the two histories: with A, N's leader and the list gone, nothing that is left differs. The changed test is as strict, since it still allows no second count.

It did not agree that putting back all the map's folders had to be silent. The map cannot tell that from a power cut, but it can doubt after both, as it already did for its versions.
`RunAheadTest.noTurnCountsTwiceIfAllTheMapsFoldersArePutBack` counted a turn twice until it did. A running kernel ends the doubt within seconds. The price is `--keep-unsure-calls`, if a kernel is destroyed with a batch undecided and the map then restarts as a whole.

That test ends in a refusal, and the two cases that are left have none. A map that a node of 0.5.0 leads still guesses, which was seen only by reading.
