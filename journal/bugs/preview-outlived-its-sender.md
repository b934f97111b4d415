# A result that a client was shown early could settle a second way

**How it showed.** Under `spread`, a client got a result as a [preview](../design/regions.md#the-preview), before its own kernel had saved it. That kernel lost the batch, and the sender was abandoned
before it could send the result again. The repair then broke the promise.

| The result | What followed |
|---|---|
| Had a reference | The client ended with `ClientFailed`: "a promise has settled in two ways". `sim --abandon --spread` found this, once in 460 seeds. |
| Was a plain value under a key | A repeat of the `once` got `Abandoned`, after the first had got the value. |
| Was a plain value, and had been passed on unsettled | The client had the value, and a vat to which it passed the promise again got `Abandoned`. |

The last two were found by reading. The random runs cannot notice them, since after a loss the oracle lets a promise break for any holder. Failures were never previewed.

**Cause.** A preview was taken to be certain, because its sender had committed it and would send it again. An abandoned kernel does not.

**Fix.** A preview now settles only a result whose loss nobody could notice: a plain value, of a call that has no key, whose promise the client has not passed on. Such a result leaves the kernel as it settles.
If the program passes it on later, the client makes a new promise from its own copy. Every other outcome waits for the commit.
The client no longer counts previewed references, and no longer holds its requests after a new connection. References were later [previewed again](../design/previewing-references.md), and that [was undone](a-previewed-reference-broke.md).

| Other option | Why not |
|---|---|
| Wait only for references | My first guess. It leaves the last two rows. |
| The client breaks a reference whose preview was lost | It has one handle for each object, so a copy that it held before would break too, beyond the reach of `--renew`. If that copy went on working, its calls would not follow the lost sender's. Numbered requests and releases would need rewriting, and keyed results must still wait. |
| Show the reference, and hold back the requests that use it | The next call waits just as long, and so do the requests behind it. |
| The client gives the outcome back to its kernel | The repair may have collected the object, and the client may have died. |
| The sender also gives its answer to a follower of the client's kernel, which syncs it | It could save the wait for every result, but an election would have to gather what followers hold outside their logs. |

All were rejected on paper.

**Cost.** The outcomes that wait take one more round trip between regions. So may a preview just behind one, since a client keeps their order. A chain in `together` that ends in a plain value is as quick as before.
The chain of `bench chain` ends in a reference, so under `spread` it pays in full.

| `bench chain --spread --nodes 3 --seconds 10`, ms. Three alternate runs on four busy cores. | Before | After |
|---|---|---|
| A chain, median | 481, 493, 505 | 568, 577, 576 |
| A chain, p99 | 509, 561, 567 | 635, 632, 638 |
| The later call, whose result is plain, median | 89, 91, 93 | 150, 148, 152 |

I had expected the last row to stay. But that client gets a reference every 50 ms, so nearly every preview is behind one. Letting it pass would reorder the results of two calls on one object, and so their callbacks. I kept the order.

**Tests.** `LostPreviewTest`, of which three cases failed before. `SpreadTest` checks that plain values still wait for no commit.
