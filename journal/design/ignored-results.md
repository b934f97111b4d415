# Ignored results

**Problem.** `account.deposit(500);` in a Java client, with the result ignored, could fail and leave no trace: the kernel had told the client,
and counted that as observed. The same went for a vat that kept a result and never looked, and for any caller that let go while the
failure was on its way. Whether a failure was listed depended on a race. The gateway had its own patch, a two-second watch, with a race of its own.

| Option | Verdict |
|---|---|
| The client reports a failure that it collects unseen | No help for vats or for a client that dies, and nothing to retry. |
| The caller's entry stays until it settles, and records the failure | Simple, but the call cannot be retried, and an entry stays for each caller who gives up on a long wait. |
| The failure carries the call back | Sends every refused call twice, with its references. |
| The failed place keeps the undone call, and the caller says if it never looked | Chosen. |

A result's entry has one more field, cleared by any use. A call that succeeds pays nothing else. If it fails, the undone call stays under
the result's place. Letting go before the answer sends `Unseen` ahead of the count. That frame waits in places and follows
forwarders as a call does, so it needs no case for "not yet run", "on its way" or "already failed".

**A failure that is held but not yet seen.** At first its entry kept its count until the look. So the place stayed, with every forwarder on the way to it, against the promise that a resolved promise retires.

| Option | Verdict |
|---|---|
| The answer owns the undone call | Every path that discards an answer would have to release it, and none knows whether the caller had looked. |
| The answer carries a counted token | Moves and surveys would work unchanged, but an export and an entry would replace the place, which gains nothing. |
| **The answer says where the call is kept** | Chosen. A holder that has not looked asks for the call to be kept, ahead of its count. Its verdict later goes straight there. |

The verdict carries the failure, so that is still listed if the request was lost with an abandoned kernel. A survey drops a call whose maker is lost. The call itself must stay, or it could not be retried.
Such a failure costs two more lazy frames. No row has a new field, and an entry that an earlier release stored gives its count back as it would have.

**A retry must not double anything.** So the call is listed without its message wherever someone may have seen the failure: a client that died after it
was told, a keyed result, or a promise that another vat held and returned. A client that looks after it has let go reads `UNKNOWN`. A held call with a
resolver in it is not kept, since its caller may be waiting for `ResolverDropped` and would never look.

A gateway that answers 409 and then dies has not saved that it looked. Saving first would only move the gap: the node could then die before it
answers, and nobody would hear of the failure. So such an entry says that its caller ended and may have seen it.

**Only the collector knows** that Java has ignored a result. Listing after a delay instead would let an operator retry a call whose caller then reads
"threw". An idle process may never collect, so the client asks for a collection when a failure has gone unseen for a second without one.

A vat that is ended while it only awaits a result has no place to send `Unseen` to. [Its answer is marked](../bugs/ended-vats-failure-unlisted.md) instead.

`IgnoredResultsTest` lets 200 results go at random moments, over four paths and a failover, and demands that exactly the unseen ones are listed, once each.
