# Mutation testing

Random runs that pass say little until we know what they would have noticed. We ran PIT with its default mutators over
the whole kernel, against the kernel module's own tests, with 300 of the 2,000 seeds. The tests on whole clusters do not run,
so the figures understate what the suite finds. A mutant that hangs or exhausts memory counts as caught: 146 did.

| Package | Caught | | Package | Caught |
|---|---|---|---|---|
| `order` | 893 of 1,020 | | `examine` | 136 of 144 |
| `link` | 269 of 328 | | `bytes` | 115 of 122 |
| `vat` | 942 of 1,128 | | `turn` | 88 of 89 |
| `store` | 213 of 246 | | `session` | 42 of 42 |
| `frame` | 139 of 143 | | `Machine` and its records | 111 of 126 |

That is 2,948 of 3,388, or 87%. The run took 25 minutes on eight threads of a busy machine. A mutant that survives costs the whole
suite, so the suite must be short: the first attempt had 600 seeds and a few long runs, and reported nothing in six minutes.

## A figure that was too good

Earlier runs, over `order`, `link` and `vat` alone, gave 78% with random runs and 92% with focused tests. Those packages now have 85%. They
have gained about 470 mutants, many of them in scheduling that only whole clusters test. But the old method was also flawed. PIT counts a
mutant as caught when a memory pool is 90% full, and with a small heap and the serial collector, garbage filled it. One heavy test did so
by itself, and a run that included it logged over 340 such catches before we stopped it. Without that test, 36 of 719 mutants still
ended that way, among them some that change nothing. With G1 and a larger heap and code cache, 6 of 3,388 do. We do not know how many of the 92% were such.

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
run. Each has a test now.

The outer packages, and a fresh look at the inner ones, showed these.

| Gap | Why it was missed | Closed by |
|---|---|---|
| The count of promise entries could be zero, and a recount could read no rows | Every test demanded that they find nothing | Exact counts, and a recount of rows with some missing |
| Refusals, bounds and sizes in the decoders | Kernels only read what kernels wrote | Every message whole, cut short and misleading. The test of sizes found [a bug](../bugs/bugs-found-by-simulation.md#by-writing-tests-for-mutants) |
| The cache's bounds, rosters, and more alarms than fit in memory | They change no answer in a small run | Each structure against a plain collection |
| Budgets, lazy commits, and time when the clock goes back | The rig's driver is forgiving | A test that is the driver |
| What an operator reads and breaks | Tested only on whole clusters | Pages over made-up rows, and facts from real ones |
| A client's windows, and a connection that is displaced | The rig's clients always read and answer | A client that does neither |
| A result that is too large could keep its references | The large values had none | They have one |

## What still survives

| Mutants | Where |
|---|---|
| 118 | A boundary moved by one, mostly of a tuning constant |
| 152 | Pacing, crowding, windows and scheduling. The floods on whole clusters are aimed at these, but we have not shown that they catch them |
| 27 | Caches, hashes and buffers, where a mutant changes only the cost |
| 143 | The rest, which were read and not all explained |

The rest include shortcuts that change only cost, the recount's rarer complaints, and guards that another guard covers. One is the wait of a
settled entry for its close, which [the wait for its splice](../design/splices.md) seems to have made needless. It stays, since we have argued that and not proved it.

## A second reading of `order` and `link`

A later run of those two packages, without the recount and the operator's facts, caught 1,087 of 1,265 in 28 minutes on two threads. Its
survivors were read. These were real gaps. For each, one mutant was put back by hand, and its new test failed. PIT was not run again.

| Could be taken out unnoticed | What it would cost | Test |
|---|---|---|
| The fence on weight that the home has not counted | An object is collected while it is held | `LargeNumbersTest` |
| A settled promise's lingering behind a call with a result | Order | `RareOrdersTest` |
| A promise that is passed on uncalled says whose calls it follows | Order | `RareOrdersTest` |
| The check that a lingering entry is not usable | A vat could call what it had let go | `RulesTest` |
| The probe when a cycle closes after its last watch has gone | The cycle stays for ever | `RareOrdersTest` |
| Retiring more than one step's worth of lingering entries | They stay until the next packet | `LargeNumbersTest` |
| The credit for a call that is too large to send | Its connection stays charged | `LargeNumbersTest` |
| Waits for room or a cut on a settled promise, and a wait that is made after the cut | The wrong connection is watched, or nobody is told | `CapsTest` |
| The count of bytes in flight, after a loss and over all links | A link stalls, or overfills the heap | `LinksTest` |
| Each link's own timeout, and its restart at an acknowledgment | Late or needless resending | `LinksTest` |
| Telling a sender that its parked frame has passed | Its entries linger until it asks | `RareOrdersTest` |
| Using a refill only as a last resort, and sending nothing on receiving an object | Needless waits and frames | `LargeNumbersTest` |

The second row showed that **the named test of lingering passed with that wait taken out**. The answer to the second copy's watch was
already waiting when the copy came, so the vat never saw it unresolved. The test now holds the watch back. A named test of a race should
be run with its rule removed, again after each change to the protocol.

Most of the other survivors are boundaries, pacing and crowding, or change only cost. Two more [have tests now](../bugs/resolution-first-and-plain-values.md). One is not tested, and not proved
harmless: a release or a watch for something that its home has lost is counted as an anomaly.

## The Raft core

PIT ran over `log.raft` against that package's own tests, with no simulator, in a minute. It caught 452 of 493 at first, and 466 of 492 once these had tests.

| Could be taken out unnoticed | Why |
|---|---|
| A candidate's vote for itself | No scenario had two candidates ask each other, and the random schedules never elected two leaders by it |
| A deposed leader's refusal to append or send | The test's driver never kept an old leader, as a late timer does |
| The refusal of a history that differs from what has committed | Only an override makes one |
| The index in an entry of members | Nothing compared it with the entry's own |
| A voter's new timeout, and no support for a poll in a term that has begun | They change only the time |

Of the 26 left, 13 are in accessors and helpers that only code outside the core calls, and 9 move a boundary by one. Two are the check of a proposal's kind. The last two, the resignation of
one of two leaders of a term, were given a test afterwards.
