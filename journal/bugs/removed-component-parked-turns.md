# After a component was removed, old records parked turns for good

**How it showed.** An upgrade with `--allow-removals` dropped a payment's card. A turn that sent an old row in a call, passed it to a step or read it from a result was parked, and clients got the card in results. Release 0.4.0 left it out.

Found by: an independent test of [the fix for rollbacks](step-stripped-a-component.md) (by a model), on real nodes.

**Cause.** That fix took every unknown component for a newer version's.

**Fix.** A kernel finds the removed components in the program's history, which it already keeps for a lost shard's heir. So no message changes, and installations that 0.4.0 saved are covered. Such components are saved as before, and left out of all else.

[Its first form missed some cases](removal-depended-on-places.md).

**Cost.** A kernel reads the schema of such a program's jar when it first runs it.

**Test.** `RemovedComponentsTest`.
