# What a leader's thread does, and what could not be taken from it

**Problem.** A leader's thread is about 60% busy at the peak, while half of a four-core machine is idle. The aim was to make the seal cheaper, and then the turns.
One whole step went: [turns that were held for their time](../design/remembering-stalls.md). **Nothing in the seal or the turn itself got cheaper.**

## The profile

Percent of the samples of the nodes' loops, by async-profiler, in `bench chain --load peak --spread --keyed` at 2e2346e94. The first column is three of 30 four-core machines. The others ran on four cores of a busy machine.

| | 30 machines | Three nodes, `--scale 20` | The same, 44 s behind at `--scale 34` | Nine nodes, `--scale 2` |
|---|---|---|---|---|
| Turns, with their effects and timers | 44 | 52 | 54 | 23 |
| Of that, finishing held turns | 4.2 | 2.6 | 2.7 | 0.9 |
| The kernel's seal | 15 | 15 | 16 | 7 |
| Of that, rows | 10.4 | 11.7 | 11.8 | 4.1 |
| Of that, frames and packets | 3.5 | 1.9 | 2.6 | 2.2 |
| Handing the batch to the log | 2.3 | 3.0 | 3.2 | 4.1 |

The last column has six calls in a batch. Even there the kernel's seal is 7%, and sockets, TLS and the logs are about two thirds. **So the kernel's fixed cost does not decide how short batches can be.**
A seal visits only the links that were touched or are due. A cluster of 600 kernels was not profiled.

## No cost has come in since 0.6.0

The builds ran [in step](cheaper-turns.md#method) in `SimulatedPeak`, with three nodes of 1,000 vats. In six rounds, the kernels of 0.6.0 took 0.999 to 1.016 times as long as those of 2e2346e94, and made 0.1 kB more garbage a call.
The check of rows after each seal runs only in tests.

## What failed

Each is the time of the kernels and their stores beside the unchanged build's, in the same way. Three copies of one build differed by 3%, so none of these shows a gain.

| Idea | Ratio |
|---|---|
| At the start of a step, fetch the states, saved steps and counters of up to 32 woken vats, in short loops | 1.016 |
| Encode each frame when it is posted, while it is in the processor's cache | 1.007. The seal was 7% quicker, and the turns slower by as much. |
| Before a flush, fetch each changed row's value, bucket and counters | 1.009 |

As a test of what garbage costs, each call was made to allocate 5 kB more than its 10. That took 3% longer. So even half the garbage would save about 3%.

## What was weighed

| Idea | Of the thread | Why not |
|---|---|---|
| Write the leader's rows to its store on another thread | 5% | A call reads 0.8 rows from the store, so the loop would wait for that thread within a fraction of a millisecond. |
| Decode packets on another thread | 1% | The loop would fetch the objects from the other core. |
| Read cold rows ahead of their turn | 3% | Only timers say in time which rows they need, and only the first of them. |
