# Mutation testing of the kernel

Random runs that pass say little until we know what they would have noticed. We ran PIT with its default mutators over
the kernel's tests, with 300 of the 2,000 seeds, so the figures understate what the whole suite finds. A mutant that hangs
or exhausts memory counts as caught. The packages `store`, `frame`, `session`, `turn` and `bytes` were not mutated, nor
was the class that schedules the kernel's work.

| Package | Random runs alone | With better programs and focused tests |
|---|---|---|
| `order` | 631 of 806 | 741 of 816 |
| `link` | 212 of 277 | 260 of 277 |
| `vat` | not run | 838 of 915 |
| Together | 843 of 1,083 (78%) | 1,839 of 2,008 (92%) |

The first attempt had 600 seeds, a few long runs and a heap of 1 GiB, and reported nothing in six minutes. A mutant that
survives costs the whole suite, so the suite must be short. The two runs above took 10 and 17 minutes on six threads of a
busy machine.

## What the survivors showed

| Gap | Why random runs missed it | Closed by |
|---|---|---|
| A settled promise's lingering could be removed | It needs a settled copy, then an unresolved one, and a slow direct link | Errands in the programs, and a test of exactly that order |
| The probes that break a cycle | Nearly every cycle also has a watch or a call that finds it | Cycles that nobody holds |
| Resending, gaps, windows, lazy acknowledgments | They change only the time, and the timed runs lose nothing | Packets carried by hand between two kernels |
| Pacing rates and the moment of a cut | The oracle allows any send to be refused when caps are low | Tests with exact counts of bytes |
| Weights that run out, long queues, long paths, large values | A random run has under 200 calls, all small | Tests with more than one step's worth |
| Rules that confine a vat | The programs never break one | A misdeed for each rule |

The second run showed more: a wait for a cut that is made before the cut, a cut that carries through resolution, a full
link, a client that answers with a reference that it does not hold, and a result that is too large after its call has
run. Each has a test now. The table is from before those. A third run, over only five of the classes that had these gaps, caught 213
of 218 mutants.

## What still survives

- Boundaries of tuning constants, and shortcuts that change only cost, such as pruning a fence early.
- Code for frames that name nothing, which sound kernels never send. The fuzzers are aimed at that.
- A crowded link, a displaced connection, and a promise that a client makes and resolves at once. The whole-cluster tests
  are aimed at these, and PIT does not run them.
- A few that we have not explained: a settled promise adding its own name to `via`, the report that a parked frame has
  passed (a later acknowledgment seems to cover it), and the order of a paced object's continuations and calls.
