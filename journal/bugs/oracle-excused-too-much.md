# The oracle excused calls that no cut or loss had touched

Found by: a model that read the code.

| What it excused | Now |
|---|---|
| With a low hard cap, every call that never arrived | A kernel's observer hears of each cut. A call is excused only if its sender was cut, or a vat that resolved a promise on its way. |
| All that a vat did, if anyone had asked to move it to a kernel that was later lost | A move that fails with `MoveFailed` no longer counts, so the runs also check that such a vat has not moved. `NoSuchPlace` and `NoSuchVat` can follow a real move: taking those as refusals too gave ten false alarms in 600 runs. |
| Whatever one more `abandon` would mend, if it also freed a broken promise's entry | Only those entries are freed before the tables are checked. The manual says that they stay until the next command. |

A third of the runs of `sim --abandon` now also break promises, before, between and after the repairs.

**Cost.** `Observer` has one more method.

A later review found more.

| What was excused | Now |
|---|---|
| After a loss, a promise could break for a vat that had seen its value | What a vat has seen is final. Only a copy that it is given after letting go may differ. |
| A vat that was ever in a lost kernel, for the whole run | Only what it made, decided or held until it left. Calls to any of its objects count too, even new ones, since the lost kernel may relay them: leaving those out gave two false alarms in 370 runs. A third showed that a vat depends on its birth kernel until the repair. |
| With a low cap, any reference could arrive broken, and any promise fail as cut | An argument is broken only after its sender's own send on it went missing. A value or a promise must lead to a reference on which someone's did. |
| Any group that waited for a lost node was overridden | Only if the run had restarted the waiting replica during the loss, or had cut a voter off for three seconds. |
| Kernel 0 was never retired among lost pairs | The checker's vat and the sessions go to a safe kernel that the run does not retire. |
| A restart came six seconds after a death at the earliest | One also comes sooner. Only groups on both nodes may then wait, and their override must lose nothing. |
| A cluster's only node never had a wrong clock | It may. Only the check of the time ends then. |
| Long timed runs had links that did not pace | A hop may wait only while its link sends at its full rate. |
| Confirming the time was free in timed runs | It is free only after a client's call or an idle second, and must take one round trip. That [found a bug](time-lapsed-under-steady-use.md). |

A third review narrowed three of those again.

| What was excused | Now |
|---|---|
| A survivor whose last move had no clear answer counted as lost for the whole run. All objects of a vat that had left, and all answers from them, were excused for good | Every survivor has left by the last repair. The objects that it makes later are excused nothing, and a later call that reaches an older one must get its answer. References to older ones [may still be stranded](../../docs/operate/recovery.md). |
| Any group was overridden if the cuts had lasted three seconds, or its node had ever restarted | `SecondFailures` goes by the cuts between the group's own nodes. The replica must have restarted within five seconds of the lost one's silence, with no second to ask it. Or a survivor of that group was away for three seconds. A replica that is reopened after an injected error counts as restarted. |
| Whole clusters' timed runs knew nothing of load, so about one long run in 200 failed by a few milliseconds | The cause was [the cadence of batches](../design/stretched-batches.md), and not a link's pace. `BusyKernel` allows 5 ms after 400 turns in about a second, and 2 ms after a batch of 16. |

A fourth tried the excuses against mutants.

| What was excused | Now | Mutant |
|---|---|---|
| After a restore, a call behind a dropped resolver could be `NOT_RUN` or `UNKNOWN` | `NOT_RUN` if the promise was seen broken before the backup, and `UNKNOWN` if its resolver was made, sent or received after the restore. Otherwise either. | A cluster that never doubts fails 13 of 150 seeds. |
| A busy kernel always had the longest wait for its batch | The wait is in proportion to the last batch, and ends at the next seal. | Always waiting 2 ms fails 9 of 40 seeds. It failed none. |
| The operator accepted every new folder whenever anything was unfinished | A run that is held up accepts only the targets of a leaderless kernel whose replicas are all moving. An operator's own change also gets it if new folders could be most of a group. | None |
| Few runs met a wait after a pair's loss, since a founded group has both of the pair or neither, and every restart came early enough to be excused | Some runs restart a survivor after its groups have served for five seconds, with no excuse. `DoomedPairTest` first mixes the groups by a drain. | There, a silent voter that keeps its vote fails 39 of 72 seeds, a gate that awaits all wanted members 25 of 88, and a vote that is lost after one second 9 of 293. |

Calls to the older objects of a vat that had left a lost kernel may still be missing. One attempt demanded that once a call had arrived after the last repair, its sender's next must too, unless it may have been given another copy.
The programs pass references on all the time, so that covered 6 of 1,921 excused calls to survivors, and was left out.

No run mixes two releases. Some begin at the oldest cluster version, and raise it.

**Test.** `OracleTest.aCut*` and `aReferenceArrivesBroken*`, `LossReachTest`, `DroppedResolversTest`, `DoomedPairTest`, `SecondFailuresTest` and `PunctualityTest.aCallMayWaitOnly*`.
