# Ending the known losses: what it cost, and how it was checked

Release 0.5.0 listed 16 losses and 20 wrong answers. Each has a page of its own. This page has what belongs to all of them together.

**Outcome.** No listed loss is left, and four wrong answers are. Not every row was fixed: over a dozen were cases that no node can prevent, and went to the [failure model](../../docs/concepts/failure-model.md), and four became plain rules.
Main code gained 11,280 lines and lost 5,092, although the aim was to delete guessing. Independent readings of the new mechanisms found over twenty bugs, and at least three were in the readings' own fixes. Six of them could lose data silently.

## The cost to the main job

These are three alternate runs on 32 idle cores, of 69739fe7 and 2c82e418. Every answer was right. No change was meant to gain speed, and none was timed by itself.

    vatline bench chain --load peak --warm-up 30 --seconds 15 --node-option=-XX:ActiveProcessorCount=2 --nodes 15 --scale 20 \
        --vats-per-node 1000 --node-option=-Xmx3g --spread --run-ahead --keyed

| | 69739fe7 | 2c82e418 |
|---|---|---|
| `near`, p50 in ms | 601, 536, 537 | 556, 620, 494 |
| `near`, p99 | 906, 1,040, 1,063 | 888, 877, 1,090 |
| `near`, cores for each node | 0.81, 0.78, 0.80 | 0.81, 0.82, 0.78 |
| `far`, p50 | 739, 722, 740 | 755, 734, 726 |
| `far`, p99 | 1,008, 1,000, 935 | 1,073, 942, 1,047 |
| `far`, cores for each node | 0.80, 0.80, 0.80 | 0.79, 0.83, 0.86 |

The ranges overlap, with 300 chains in each run. `far` may take up to a tenth more processor time for a call. `bench calls` and a lane's flush were not timed.

## Checks

- **Records of real nodes under faults, at f58cd4c5.** 28 of 31 runs passed, with 384,796 requests. They include four rolling upgrades from 69739fe7 with its clients. They have no services, tokens, overrides or power cuts.
  Five runs each took 46 to 59 s to recover once, at the same time. Overload is the likely cause, but that was not shown.
  The three that failed began on the first three releases, and raised the version with an old token, without the changelog's step. With that step and the same seeds, two passed.
  The first release's run failed as it does at 69739fe7: a true retry of a key that it saved gets `UNKNOWN`, and does not run again.
- **Earlier bugs' scripts, at 765cc964.** No bug came back. 168 of 179 passed with only the founding adapted, and nine more as adapted copies, of which one has a lighter load. One of the other two is in the failure model. The other shows a narrowed promise: a region that is cut off gets no answer to `end`.
- **Not run on the last code:** the whole `vatline audit`, and a long campaign of whole-cluster random runs. After the last fix to audit copies, only 80 fresh runs of `--abandon --moves` were made, and the hang before it came once in about 300.

## Noticed, and left

| Where | What |
|---|---|
| The raise | It cannot list tokens from before 0.4.0 beforehand. It refuses to run with one, since it used to take effect and then exit with 1. |
| `/readyz` | With only a region's outgoing traffic cut, one node answered 200 for about a minute while its web calls hung. |
| `restore` | Nothing refuses a `restored` line that has been used before. With the old `id` left in, the message blames other settings. |
| The audit log | A clock over 90 days ahead should be able to trim recent entries from a full share. |
| `Router` | A stop at an impossible frame was built and [taken out](impossible-frames.md), so that invariant is checked only in the random runs. |
| The random runs | They have `once`, services and keyed calls. Programs' upgrades and rollbacks are only in `RollbackStormTest`. They never break a lane. |
| The console | Only its wrong answers were fixed. Its faults of layout remain. |
| The linter | It takes almost four minutes for the whole tree, and one warning hides all later modules' findings. |
