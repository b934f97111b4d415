# A first keyed request can be sent early

**Only clients of 0.5.0 do this.** Since 0.6.0 [`once` waits in its caller](once-waits.md). The session's side stays while those clients are served.

## The problem

A keyed request [waits in the client](keyed-requests.md) for its promises. An answer that passes it can be saved while a crash loses the request. An answer that waits for it hangs, if those promises need the answer.
The client cannot tell which is so. Two rounds of rules guessed which requests belong to a call, by thread, callback and key. They left four losses and made one hang.

## The design

Both horns assume that the request must wait. Only a repeat must, in order to be compared, and a crash loses nothing of a repeat.

So there is one rule: **an answer follows every request before it, except known repeats.** When one is due, the client asks its session about the keys of the held requests. The question is a numbered request, so it follows earlier attempts and outlasts a change of leader.

| The key | The request |
|---|---|
| Is new | Goes at once, with its promises. Its fingerprint is an `OpenSum`, which has a term for each. The session finishes that when they settle, even if the client has died. |
| Has a first request whose promises have settled | Stays. Calls on its settled targets pass it, since fences put them behind the first request. |
| Has a result | Stays. Calls on the target that gave the result pass it too. |
| Has a first request that still waits | Stays, even once its own promises have settled, and holds back all that it did. The client asks again each second. |

The client also asks once a request has waited for a minute, or if the decision of its own promise is behind it. That ends the waits in which only the keyed call, or a later one, decides the promise.

An answer can be a promise that the client decides later, directly or through any vat. So a decision counts as an answer if its promise was used before one, or if its resolver is another's.
It follows only the sends since that answer, which has itself followed the rest. If it followed them all, the retry of a method that calls `once` on a stage, and then calls the result, would wait for itself.

A retry whose promises have settled is normally sent unasked. So a process remembers which keys it sent early, and its session's greeting lists those of earlier processes, by hash.
It also keeps the hash of a key whose promise it has released. Only those keys are asked about. If there are 1,000 hashes or more, that process asks about every key.

A finished sum can show that a repeat is the same, but not that it is another. So a client that lives sends the ordinary fingerprint afterwards, and the key becomes like any other.
The session cannot tell a lane from a vat, so a lookup's term has two values, and a key up to 64.

## Not chosen

| Option | Why not |
|---|---|
| Send every request at once | A retry that reaches its object sooner than the first attempt could be neither compared nor kept in order. That was the first design. |
| Let an answer wait for all held work, and fail that after a time | It refuses `payee = hub.choose(picker); once(pay(payee))`, an ordinary program. |
| Let no call at all pass a held first request | Nearly every held request would go early, which costs three requests each. |
| Wait a moment before sending early | That program would pay the moment on every call. |
| Leave an early key without a fingerprint until its client sends one | A worker that is killed under load would get `UNKNOWN` for many true retries. |
| Forget a key whose target the crash broke, so that the retry runs | A vat may have been given the first result, seen `NOT_RUN`, and refunded it. It would not help a broken argument either, since that call has run. |
| Tell the caller at once, but give the call out again after a crash | An object that is not published gets no second delivery. |

## What is left

These remain in 0.5.0's client.

- A retry gets `UNKNOWN` if the crash broke one of the early request's promises, since the first request has then run with a failure, and if they number over 1,000, or a lane is beyond the first six lookups.
- A repeat can hold up an answer, through a plain call behind it. Its promise, or its first request's, may need that answer. So after a minute [the answer passes](../bugs/call-overtook-after-a-retry-was-given-up.md), and a crash then loses that call.
- A repeat whose promise only its own skipped call would decide waits for ever. It looks like one whose promise an operator decides in an hour.

## Costs

- While keyed requests are held, an answer waits for one more round trip and commit of its session.
- An early request is three requests, and one more row until its promises settle.
- The client hashes each keyed request once more, and sends about 10 bytes more.
