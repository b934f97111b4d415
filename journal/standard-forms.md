# Standard forms for what leaves the cluster

Receivers validate what we send, and senders print what we read. Each change here had to leave saved keys, ids and fingerprints matching.

## Times

Java's `toString` leaves the seconds out on a whole minute, which is not RFC 3339. A value holds a time as that text, so the gateway cannot tell it from a string.

| Option | Verdict |
|---|---|
| Add seconds where JSON is written | Rejected. It would change a string that only looks like a time. |
| Write seconds, and nothing else | Rejected. A keyed request that is retried by a newer client would get another fingerprint. |
| Drop `:00` from every text that is hashed | Rejected. Strings that had seconds would get other fingerprints. |
| A CBOR tag on times | Rejected. Clients of 0.5.0 refuse a tag that they do not know. |
| **Write seconds, and give that text a two-byte length** | Chosen. No release writes a short text so, and all read it. `Times` drops the seconds of a marked text wherever values are compared. |

Vats write seconds from cluster version 6, so that both releases' nodes give one answer. A client writes them at once, since it encodes a call before it knows the version. What is already saved as plain data keeps its text, so a post that is attempted again has the same body.

One case does not match. A client of 0.5.0 hashes a vat's result as it is written. If it passes such a promise to `once`, and its retry asks the vat again after the raise, the two requests differ, unless it also made the first one after the raise. The failure is `KeyReused`, and for a bare time it says `NOT_RUN`. Only a session that took the seconds out again for those clients could end that, and the kernel does not read values.

## Ids

A call's id is 64 random bits and a name, and its key was those two numbers. A key must be the same at every attempt, even if a backup from before the raise is restored and the lane takes the call again.

So the id itself says which form its key has: from version 6 its name is of another kind, which needs no new encoding. The key then has 60 of the random bits, and all 61 bits of the name's kernel and serial number. `globalId()` is never computed twice, so it is valid at once.

**Left open:** `callId()` in a call to a client's own object. A client of 0.5.0 joins the two numbers itself, and refuses a name whose top bit is set, which the variant needs. A newer client that set the bits would give an unanswered call another id just when it is delivered again, after the restart that upgrades the client. That could pay twice. It can change once those clients are no longer served. The form must follow from the id alone, so these were rejected too:

| Option | What gives one call two ids |
|---|---|
| Choose by the connection's version | The upgrade of a client that has an unanswered call. |
| Save the form at the first delivery | A return to the older client, or a restore from before that delivery. |
| Change it only for objects that are not published | Publishing the object later. Nor would it help, since only published objects need the id. |

## Numbers

A decimal is read as a double if it is that double, rounded to its own number of digits. We rounded a tie up, and C's `%.17g` rounds it to even, so 24 of 100 doubles that had been floats were refused. Either rounding now passes.

A decimal such as 12.50 reaches JavaScript as a string, and is a string if it is sent back. A study and its review agreed that this is no bug, since no digit is lost. `{"$decimal": "12.50"}` lets JavaScript say otherwise. Cap'n Web had no escapes, so there `$data` is one only around that form, and other maps travel as before.

The same readers agreed that a keyed POST with its keys in another order is the same request. Sorting every object before a vat sees it was rejected, since that changes what deployed programs see.

## Changed tests

`GatewayIT.aDecimalInPlainData*` and `WebPortIT.aRequestThatMeansAnotherOrder*` were expected failures. They now assert those two rules, as `plain-decimal.test.js` and `aKeyedRequestWithItsKeysInAnotherOrderIsTheSameRequest`.

The samples gained a map whose only key is `$decimal`. `typescript.test.js` unwraps that one map before it checks types, since the declarations leave the wrapper out.

## Second reading

This is an independent reading, by a model. Three real nodes went from 0.5.0 through a mixed cluster, the raise, a crash and a restore of a backup from before the raise, with Java clients of both releases.

- Posts that waited throughout kept their keys and their times' text. One that was sent after the raise had a valid UUID and seconds.
- Keys matched in both directions, with five kinds of time in records, sets, maps' keys and a blueprint. The exception is the case under "Times", which the run showed.
- A node of 0.5.0 refuses a newer client's choice among overloaded constructors that take a whole-minute time. The changelog says so.

**Changed tests.** Both assert the rule exactly, where the old ones could only fail.

**Rows that left without a fix.** Agreed, for both. The node gets the same bytes from a decimal that is sent back as from a string. A true retry may print its object's keys in another order.
