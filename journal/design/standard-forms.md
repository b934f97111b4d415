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
| Write seconds, and give that text a two-byte length | Built, and undone. It gave a wrong answer, which is described below. |
| Keep the text, and give it a two-byte length | Rejected. A client of 0.5.0 hashes a vat's result byte by byte, so the length counts too. |
| Take the seconds out again for clients of 0.5.0 | Rejected. The session would have to read values, and the kernel reads none. |
| Pad the value so that its hash stays the same | Rejected. The hash can be steered, but every later release would have to keep that trick. |
| **Keep the bytes, and say after the value's end which texts are times** | Chosen. A client of 0.5.0 cuts that part off before it hashes, because [dates](untyped-records.md) are there. |

**The first design was wrong.** It wrote the seconds, and dropped them again wherever this release compares values. We had not thought of the comparisons that 0.5.0 makes. Its client could pass `once` a vat's promise of a whole-minute time, and ask the vat again for a retry after the raise. It then got `KeyReused` as `NOT_RUN`, for a request that had run. A node of 0.5.0 also refused a newer client's time for overloaded constructors, and Java code that read a time as a string saw another string.

**Now** only a reader that makes JSON adds seconds: the gateway, the poster, `vatline call`, and the views for operators. No comparison knows of times. A note says "from this offset on, texts that look like whole-minute times are times", or that they are not, so a value with a thousand times grows by 9 bytes. Each note is written as a date for an offset past the largest value. A note among the writers' names would have changed how 0.5.0 reads records, since it asks whether there are any.

Vats and clients write notes from cluster version 6. Before that, a node of 0.5.0 and a newer one would post one call with two bodies. A vat that reads a time as an `Object` gets the text without seconds, and returns a plain string. Giving it the seconds would change its result's bytes at the raise, which is the wrong answer again.

**One refusal is left.** A client of 0.5.0 sends a keyed request early if it has waited a minute for a promise, or has answered a call. If the client then dies, the session finishes the fingerprint from all of the result's bytes, notes included. So a retry that asks the vat again after the raise cannot be compared with a first request from before it. The retry gets `KeyReused` as `UNKNOWN`, and `resultOf` has the result. Any mark in a result would do that.

This was run on three real nodes, through a mixed cluster, the raise, a crash and a restore, with Java clients of both releases. Six kinds of request with times matched in both directions at each stage, among them a vat's promise of a time and of a record. The run also showed the refusal above.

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

`GatewayIT.aDecimalInPlainData*` (since renamed or removed) and `WebPortIT.aRequestThatMeansAnotherOrder*` (since renamed or removed) were expected failures. They now assert those two rules, as `plain-decimal.test.js` and `aKeyedRequestWithItsKeysInAnotherOrderIsTheSameRequest`.

The samples gained a map whose only key is `$decimal`. `typescript.test.js` unwraps that one map before it checks types, since the declarations leave the wrapper out.

`TimesTest` and `StandardFormsTest` changed with the second design of times. They now ask for the seconds through a reader for JSON, and also assert that a program gets 0.5.0's text, and that the value starts with 0.5.0's bytes.

## Second reading

This is an independent reading, by a model. Three real nodes went from 0.5.0 through a mixed cluster, the raise, a crash and a restore of a backup from before the raise, with Java clients of both releases.

- Posts that waited throughout kept their keys and their times' text. One that was sent after the raise had a valid UUID and seconds.
- Keys matched in both directions, with five kinds of time in records, sets, maps' keys and a blueprint. The exception was the wrong answer under "Times", which this run of the first design showed.
- A node of 0.5.0 refused a newer client's choice among overloaded constructors that take a whole-minute time. The second design ended that.

**Changed tests.** Both assert the rule exactly, where the old ones could only fail.

**Rows that left without a fix.** Agreed, for both. The node gets the same bytes from a decimal that is sent back as from a string. A true retry may print its object's keys in another order.

**The second design of times** had its own independent reading, by a model, which found no fault. It made 30,000 random values with times, strings that look like them, maps with and without dates, and records, of which 13,115 had notes. This release showed seconds for exactly the times, also after keeping a value as an unread component. The classes of 0.5.0 read, hashed, compared and copied each value as they did their own. `TimesTest` is as strict as it was.
