# Least privilege

**The problem.** `status` needed the token that can also deploy code and end vats. A participant's token could call every method of its vat: in a trial, one called `fund` and made money. No token expired.

| Where methods are checked | Verdict |
|---|---|
| In the vat that is called | Not built. Every call would carry its grant through promises, outboxes and moves. |
| In the node, before the kernel | Not built. It would decode each request twice, and a refusal needs the session's numbering. |
| **In the client's kernel, before the request is saved** | Chosen. It already refuses requests there as not run. A token with no list decodes nothing. |

A keyed POST is the one other way in: a host sends its calls, so the host checks them.

Roles and methods are part of a holder's rights, and so [only widen](holders-rights.md). Otherwise a narrower token could read, through a shared key, the result of a call that it may not make.
An operator's request that `RequiredRoles` does not list needs an administrator, so a new one is safe by default. So does a trusted program, even to check it, since it could read the node's key.

Each node compares a token's expiry with the cluster's time. Having the keepers revoke it would need no new state, but would fail in just the regions that are cut off.
A token that expires does not count as the last administrator, or a cluster could lock itself out by waiting.

**Wrong guess.** The new fields were to be added to every grant. But a cluster's fingerprint covers its first token's bytes, and grants wait in saved calls. So a grant that needs no more keeps its short form.
