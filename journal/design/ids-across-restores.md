# Ids that leave the cluster

**The problem.** Two restores of one backup [gave out the same ids](../bugs/two-restores-repeat-ids.md), and so did folders that went back unnoticed. A consumer that drops repeats by id then drops new work. Such clusters share
nothing, so only chance can keep them apart, and a `long` has no bits to spare for that.

**Chosen.** A kernel draws 64 random bits whenever it is opened. Every restore, override and return to old folders opens it, so none of them needs a rule of its own, and the kernel stores nothing.

| Id | How it takes the bits | Rejected |
|---|---|---|
| `callId()`, `globalId()` | A `UUID` of the bits and the counter. An open call saves its id, about 18 bytes. An older id has zero bits. | A random `UUID` for each call needs a secure draw on every call's path. |
| A feed's position | Its id is their sum with the counter, in 53 bits. It is compared only with the one entry of its number, so a foreign position passes once in 9 × 10¹⁵. | A `UUID` would change a saved record, programs' schemas and every consumer's table, and gain nothing. |
| A `$reference` | Its name, and the bits that the directory had when it first kept that name. | A mark that the gateway draws is simpler, but one object would show differently from each node, and a keyed retry would get another answer. |
| `uniqueId()` | It does not. It stays a `long` for use inside one cluster, and a restore still skips it ahead. | Widening it would change programs' saved keys. |

**Calls from version 4** carry no id, and can wait for months after the raise. `LateIds` names each as it leaves the queue row or the link position where the raise found it. The id is a hash of that place, the call's target and message, and random bits that the kernel saved at its raise.

| Rejected | Why |
|---|---|
| The name of the call's result, or its tag | A one-way call on an object has neither, and a result that is let go leaves the call. Other clusters have the same names. |
| Rewriting every waiting call at the raise | That takes many steps, and a backup between them has the old fault. Calls in outboxes are already encoded. |

**Test.** `TwinRestoresTest` restores one backup twice at the same instant, so that the counters meet.
