# Near the hard cap, a call that sent nothing waited for minutes

Found by: a model that operated real nodes.

**How it showed.** A vat made workers faster than they could send. One unrelated call to it took 134 s.

**Cause.** The [whole vat paused](../design/many-senders.md) after each sending turn, since nobody knows beforehand which turns will send.

**Fix.** During such a pause, turns go on. One that would send on a connection near the cap is undone, and waits in its object's stall. `Rationing` then gives the stalls a turn each, in rounds, with the same pause after each send. Once no connection is near the cap, all go on. It needs cluster version 5.

That option had been passed over, as each waiting worker would poll or need a new queue. But the table of stalls is that queue, and moves, surveys and "resolution first" already know it. One alarm for the vat drives it.

An object that is made during a round waits for the next. An independent test showed that a chain of new workers otherwise starved every older sender.

A stall's steps go before its calls, and a loop of sending steps always has one waiting. So a stall that is served notes which steps are ahead of its first call.

**Cost.** Each such turn's code runs at least twice. Those that wait are counted among the turns that wait behind parked ones. A call to an object whose own turn waits still follows it.

**Test.** `ManySendersTest.aCallThatSendsNothing*` and `RationingTest`.
