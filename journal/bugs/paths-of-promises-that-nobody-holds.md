# `PathTooLong` came from promises that nobody held

**How it showed.** `tool = pool.borrow(); tool.use(); pool.giveBack(tool);` failed in round 4,097. So did a call that returns a step's result, whose step returns a call's result, after 2,048 rounds.

**Cause.** The pool kept the promise that it was given and lent that, so each round added a name to its `via`, and nothing ever took one out. In the second form each round pinned two more forwarders.

**Options.** Keeping only the newest few hundred names is simple, but a holder further back could then get a call before the resolution. Only a promise's home knows that nobody holds it.
Pruning a list as it passes that home is not enough: a vat that only passes `borrow` on is the home of every result, and never sees the list.

**Fix.** Each promise in a `via` has its home beside it. When an entry settles with more than 32, the kernel drops those of the older ones whose place has retired, and asks the other homes about theirs. It remembers the
answers for a while, in memory. A parked step can outlast its promise's place, so a call whose list has been pruned waits for every stalled step that awaited a promise for its target.

A step's result counts the rounds that led to it. After 256, a call whose result the step returns is a tail call: the place waits for the final value, and its watcher travels on from round to round.

The watcher at first travelled for one round only. It was looked for in the first place of a roster, and it stands in the second. So every 256 rounds were pinned anew, and a loop that ended in a reference
still failed with `PathTooLong` after 4,296 rounds, since the answer gathers all their names. The first tests ended in a number.

Loops that [move, keep their results or forward resolvers](long-paths-of-unheld-promises.md) needed more.

**Cost.** Two to four bytes for each promise in a `via`, two new frames, and two optional numbers in a place's row. Names that a release put in a list have no home beside them, and stay.

**Test.** `HandedOnPromisesTest`, `PruningTest` and `DeepStepsTest`. With every list pruned from its first name, 1,900 random runs passed, 900 of them with `--moves` and 500 with `--abandon`.
Random programs never reach a step that hands its result over, so `DeepStepsTest` has the moves, merges, restarts and losses for that.

Found by: an independent review of cedfcb98, by models.
