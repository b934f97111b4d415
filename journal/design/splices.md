# What a copy follows

## The problem

A holder that is told a promise's value must keep its direct calls behind everything that they follow on the old path. Its own calls
are numbered, so the splice can count them. Other vats' calls are not, and then the splice waits for the holder's close, which costs as
much as the old path. A copy used to carry one bit: whether it followed any call. Seed 259060 showed a vat waiting for its close because
of its *own* call, after the promise had come back to it.

## Options

| A copy carries | Slow when | Verdict |
|---|---|---|
| One bit | Any second copy follows any call | What we had. It fails the time check in 78 of 300 seeds |
| The one caller, or "several" | A second copy follows another vat's call | Enough for the protocol. But a client that calls an account and then gives it to one vat twice still makes that vat wait |
| The last call: caller, ticket and number | The copy follows a call that the holder did not follow already, and the holder has not called since | Chosen. At most 31 bytes, and none on a promise that nobody has called |
| Every (ticket, number) that it follows, for the splice to count | Never | Not built. A seam goes when its close arrives, so another holder's splice could not tell "gone" from "not yet" without the home keeping a record |

One call can stand for a whole past, because a call is behind all that its handle followed. For the same reason, a call that the holder
sends after a copy has come makes its splice exact again. `SpliceTest` times each case: 40 ms where the old kernel took 80.

## An ordering bug that the argument showed

To ignore a copy that follows only its own calls, a holder must still be behind those calls even if its entry has gone and come back. We
set out to show that an entry outlives its calls, and it did not. A settled entry lingered until its close had passed at the *promise's*
home, and its calls could be anywhere on the path beyond.

The holder itself was safe, since its handle on the object kept the splice. A third vat was not:

1. Ann calls `p`, is told, and lets it go. Her call is stuck between the promise's home and the object.
2. An old copy of `p` reaches her, still unresolved and following nothing. She gives it to Eve.
3. Eve hears the value from someone else, and calls it. Her call overtakes Ann's, though Ann called and then passed.

It needs three slow links at once, and over 200,000 random runs had not met it. The entry now also lingers until its splice has passed. The
last test in `SpliceTest` is this story, and failed before the fix.

## Two searches that did not find it

With the bug put back, we tried to build random runs that would meet it. Both were removed.

| Search | Runs | Found it |
|---|---|---|
| Programs that only spread one promise from vat to vat, while many links freeze | About 120,000 | Twice |
| A driver that picks each call, pass and release itself, for one object and a few vats | About 60,000 | Never |

The second was no better at a shallower bug either. With the wait for direct calls taken out it failed 9 of 2,000 seeds, and the ordinary
programs 6, in about the same time. Neither found anything new. The order needs five moves and about seven links each in the right
state, so it was found by trying to prove an invariant, and its test spells the order out.
