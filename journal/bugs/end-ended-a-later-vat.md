# An unanswered `end` ended a vat that another caller created after it

**Showed.** A bank sent `end` for a free name, and then had a factory in another kernel create that account and pay into it. On three real nodes with no fault,
10 of 60 accounts were gone in 0.6.0, each with a confirmed deposit.

**Cause.** A name is text and carries no fence, so the creation could reach the shard first. The shard could not tell that from a creation that had been sent first.

**Fix.** Both requests are stamped with a logical clock, and the shard refuses the `end` with `EndOvertaken`. [The design](../design/ends-and-creations.md) has the options,
the one that failed, and the costs. It waits for cluster version 7.

**Tests.** `NamesAndOrderTest.aCreationFollowsAnotherCallersEnd*` and the cases after it, and `NamesStormTest`.

Found by: an independent test.
