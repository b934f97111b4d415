# Abandoning lost kernels

**Problem.** With replicas in one region, destroying it damaged the other two for good. Of 385 later payments between surviving vats, 19
were debited and never credited, because their fences named lost frames. A sixth of the surviving vats could not be looked up, and
`backup`, `drain`, `replace`, `override` and `break` refused.

**The principle.** The protocol is already safe against a kernel that is infinitely slow. So abandoning one must let nothing run that
would not have run, and must fail whatever would wait for ever. The difficulty is finding that. Ann calls Bob, who tail-calls into the lost
region. Her watcher went with the work, and no survivor has a record of where. It may even have come out again, and be about to answer.

## Finding what waits

| Option | Why not |
|---|---|
| Break every unresolved promise | Three million of them, nearly all unharmed. |
| Record at each hop where a watcher went | A cost on every call, for a day that may never come. |
| Freeze the survivors, and repair their rows | A pause that grows with the data, and a frozen cluster if the command dies. |
| Found the lost numbers again as empty kernels | No gaps in the map, but an old replica's files could meet the new group, and every link would still need mending. |
| **Survey a consistent cut while the cluster runs** | Chosen. |

The others were rejected on paper. Once no survivor hears the lost kernels, "this watcher is nowhere" and "this weight is held by nobody" can
never become false. So a backup's cut is enough, and repairs may come late. The survey extends the simulator's recount to frames in flight. Each
batch names the one before it, so two commands at once, or one repeated, cannot subtract twice.

Releasing weight that the survey failed to see would collect a live object. So random runs also survey with nothing lost, in mid-flight and under faults, and
must find nothing. That guards every later change to the rows.

## Stranded frames

A frame behind a lost one leaves the gate, or the link's mark of what has passed would never move. But then its sender would drop the position from
its fence, and the *next* call would run: the deposit without the `open`. Three things prevent that.

- The home tells the sender, and holds the mark back until that notice is acknowledged.
- In a stream, the latest frame is never yet known to be stranded. So while a kernel knows of any, a handle keeps one earlier position too.
- A reference that is known to be stranded breaks as after a cut, and is passed on as a broken promise, so it stops spreading.

I considered letting every reference work again after the command. That runs calls out of order without anyone having asked, so it is a separate
act: `--renew`. It exists because a program that keeps such a reference and never renews would otherwise be broken for good.

## What was nearly wrong

- **Order of the steps.** A vat whose shard was lost is kept alive only by that shard's weight. Repairing first would collect every such vat, so names are relisted first.
  And lookups move to the heir only at the end, or `getOrCreate` would make a second vat.
- **Net corrections.** Lost weight may be all that keeps a promise alive until an addition in flight arrives. So additions are applied at once, and taken off behind their frames.
- **Fences into the lost kernel.** I let them count as passed. The simulator (seed 2813 then) passed such a reference to a kernel that had not heard yet, and its call ran out of order
  in a kernel that was only cut off.
- **A promise with two outcomes.** One holder can have heard its value while another's answer was lost. The second's calls fail, and it passed the promise on under its own name, so the first's calls
  ran without them. Such a promise is now passed as a new, broken one, like a stranded reference.
- **The map's own replica** stayed on a dead node if the loss caught it moving, or if one node of the region had been heard a moment later than the rest: a few runs in 10,000.

## Draining before repairing

A result that is only awaited has no place, so its answer is the one copy. If its vat has left the lost kernel, 0.5.0 still failed it in three cases where a survivor had that answer.

| Case | Now |
|---|---|
| The answer lay behind a backlog, which its kernel was still discarding when it was surveyed | A survey is put off, as for a move, until every outbox for a lost kernel is empty. Reading those outboxes in the survey was rejected: a repair could then come before the answer was kept. |
| It was made after the loss, before the stand-in knew of the vat | It is kept like one from an outbox. A birth kernel that has yet to hear of the move is not told to give up, so it goes on keeping them. |
| It holds references, whose weight the lost kernel may have spent | From cluster version 6 it is kept with its copies. The survey sends it on if each name has that much weight which no survivor holds, and does not release that weight. Its promises are watched afresh. |

Counting a kept answer's weight as held was rejected. The lost kernel may have passed the answer on without acknowledging it, and the weight would then count twice.

What only the lost kernel held still fails as `UNKNOWN`: an answer that it had acknowledged, or one whose promise it had already heard and let go. The same goes for the part of a stream that a waiting call had left at its home. The survivors' rows are the same whatever the value was.

**Changed tests.** `EscapedVatsTest` now runs at version 6, and its cases at version 4 went with that version. `soItDoesIfTheAnswerComes*` and `soItDoesIfTheAnswerHolds*` pass, with more placements and kinds of reference, as `anEscapedVatGetsAnAnswerThatHoldsAnObjectAPromiseAndAResolver`, `anEscapedVatGetsAnAnswerThatIsMadeBetweenTheLossAndTheRepair`.
`soItDoesIfTheLostKernelHadTakenTheAnswer` and `StreamsTest.soItDoesOfOneThatIsLarger*` (since renamed or removed) demanded what no survivor has. `anAnswerThatOnlyTheLostKernelHad*` and `whatIsPastAWaitingCallsRoom*` demand that it fails as `UNKNOWN`, and that nothing else does.

## Measured

The random simulator loses one or two regions in a run in thirteen, and lets them come back alive. 10,000 such runs, with 1.5 million deliveries, had no violation.
In 8,261 of them a program saw a promise or a call fail from the loss, and in 680 a stranded one. Earlier batches found the last two faults above, and three in the checker itself.

Nine processes on one busy machine, with 40 ms between regions, ran 400 three-party payments a second among 90 vats. One region was cut from a neighbour, and destroyed within a second.
Twelve seconds later the command took 7 s and two surveys, and broke 3,986 promises. Between survivors 9,659 payments were debited, 9,619 credited and 40 refunded as stranded, with none in doubt.
All 60 surviving vats kept their names, and the tables drained to zero. This was one run.

In another run, three million steps waited in three surviving kernels, and nine nodes shared four busy cores with the command. One of those kernels' leaders was killed about every nine seconds, 40 times in all.
With its default heap, the command finished in 334 s and two surveys. The loss broke no promise. At one look near the end it had 17 MiB of live heap and 3.0 GiB of temporary files. Its one thread was busy for three quarters of the time.

## What a finished command may leave

The random runs used to end with a survey that let five kinds of repair pass, and freed broken promises' entries before they checked the tables. So they could not have seen a reference
that was never turned to its object, stranded or renewed, nor an entry that stayed without reason. They also ran `--renew` twice before they checked it.

Now they free nothing first, and check after one renewal. A further command may find only these:

| Left | Why the command cannot free it |
|---|---|
| The entry of a [broken promise](../bugs/promise-broken-for-one-holder.md), if the last survey listed that very entry | Its holder's calls still waited. The command now says how many there are. |
| A row that led to an object, or marked a stranded position | Something still named it at the last survey. |

Both are bounded by what existed at the loss. An entry could free itself if the end of its path sent a receipt. I did not build that: a path can also end at a lost place with calls beyond it, so the survey
would still be needed. Having a node survey by itself would put up to 1.5 GiB in its heap.
So they are a known issue. `LeftoverRowsTest` and `BrokenForOneHolderTest` have a case that is expected to fail for each kind.

## Left

- The keys of `/call` that lost shards kept are forgotten. Refusing all keys of those shards for a day would be safe, and would stop a third of keyed calls.
- A survey copies objects' rows only to drop them.
- If the map has lost its majority too, the way out is still a backup.

## Lost keys

A retry whose key had been on a lost kernel looked new, and ran again. Keeping each key in two regions would cost every keyed call a trip, and
both could be lost. An heir cannot tell a retry from a new key, so it refuses both until the lost keys would have expired, and named sessions likewise.
That is a third of new keys after one region of three, which is why an operator can end it. The status is 410 and not 502: a caller that retried
for as long as it was refused would run twice in the end.

## Every consequence

| What | Becomes |
|---|---|
| A new call to a lost object | Rejected with `Abandoned`, not run. |
| A promise that depended on a lost kernel, or whose resolver one held | Broken with `Abandoned`, unknown. Its call may still run. |
| A call between survivors that had to follow something lost | Rejected with `Stranded`, not run. So are later calls on that reference, until it is let go or renewed. `abandon --renew` renews all. |
| Calls that still wait in such a promise | Keep it broken for their sender, even if it lets go and is given it again. The command counts those entries. Once the calls have run, another `abandon` frees them, with the few small rows that led to objects which have gone since. |
| An upgrade or a rollback that waited for a lost kernel | Ends without it. If the program's own shard was lost, all survivors switch if one had, and otherwise none does. They all get one `--reach`, which the command names if they differed. |
| A call from a lost kernel that fails in a survivor | Listed in `failures`, with no call to retry. |
| Surviving vats, named sessions and programs | Keep their names. A program whose earlier jars were lost is version 1 again, and upgrades are still checked against what those saved. One that ran only in lost kernels must be deployed again. |
| A vat that had moved away from a lost kernel | Survives, but references to it or from it may be stranded. If that kernel made it, another [stands in](standing-in.md). Before cluster version 5 none does, so it cannot move, and a drain retires another kernel, or none. |
| Lost vats and sessions | Vats' names are free, and clients end. |
| Idempotency keys | A `/call` key or a session's name that a lost kernel may have had is refused with `KeyLost`, new ones too. That lasts for a key's lifetime, or until `abandon --forget-keys`. If the command notes that lost requests still wait, the lifetime starts only at a later `abandon` that finds none. So it does for sessions' names alone, while a lost caller's result is undecided. |
