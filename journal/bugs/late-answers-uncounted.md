# A result that settled after it was passed escaped the hard cap

**How it showed.** Each turn asked for 100 kB and passed the unresolved result in a call that waited behind a promise. With a hard cap of 1 MiB, 50 turns left 5 MB on disk, and the sender was neither slowed nor cut.

**Cause.** A connection counted what a call led to when it was sent. A later answer is kept beside the call, in whichever kernel that has reached, and the sender need never hear of it.

**Options.**

- A plain debit to the source can be overtaken by the call's credit, since the two may come from different kernels or follow a moved vat.
- A count that may go below zero makes order irrelevant, but a debit that is lost with an abandoned kernel would leave it there.
- Scaling up the answers of the sampled calls alone would cut a connection for one large value.

**Fix.** A call with unresolved promises names its source, and has a row in the kernel where it is: its tab. That kernel sends a `Debit` for each answer, also for those of promises inside answers. The source counts it and replies
`Debited`. Only then do the bytes join what the call will credit, so no credit can come first. If the call has left meanwhile, they are credited at once, and the call's next kernel asks again.

**Cost.** One more small row for each waiting call that has unresolved promises, and about 15 bytes in its frame. Two lazy frames for each such answer of 16 KiB or more, and a sample of the others. No speed was measured.
A vat that passes one large unresolved result in many waiting calls is now slowed or cut, as it is for a settled one. There is a new table, and new forms of a ticket and a charge. The old forms are still read, and have no tab.

**Small answers.** At first those of under 512 bytes were not counted. Calls with 100 such promises each then held over twice the hard cap. They are now sampled like the rest.

**Left, with no fix.** A cut refuses only new sends, so calls that were sent before it still get their answers. Take two histories in which a vat sends 100 calls, each with one unresolved promise. In one the answers are empty, and in the other each has 16 MiB.
No node can tell them apart until the answers exist. In the first, all the calls must be accepted. In the second they then have been too, and an accepted call must be delivered with its promise's value, so 1.6 GiB must be kept somewhere.
To reserve the largest value for each promise would cut a connection at 64 pipelined calls. The excess is counted, shows in the backlogs, and refuses the sender's next call.

**Test.** `LateAnswersTest`. Random programs have only small answers, so they were also run with every answer counted: 1,600 seeds on bare kernels passed, half of them with moves, and so did 400 simulated clusters with `--abandon`.

Found by: a model that tried to break earlier fixes.
