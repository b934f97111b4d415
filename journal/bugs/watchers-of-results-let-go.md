# A watcher stayed for each result that was let go early

**How it showed.** After 1,000 calls of `other.take(source.whenClosed())`, the long-lived promise had 998 watchers, and the census showed none. Ignoring the result did the same.

**Cause.** The caller's watcher travels inside the call. Its close reached the result's place before the call had run, found nothing to cancel, and was dropped. For an ignored result, each call added a watcher for the operator.

**Fix.** The place remembers the cancelled ticket, and the reply loses that watcher when the call ends or moves on. A kernel's watchers for the operator share one ticket, so one stands for all in a place.
The census counts a place's watchers after its first among its `tickets`.

**Cost.** An optional name in a place's row. The watcher that stands for all [counts them](ignored-failures-counted-once.md).

**Test.** `HandedOnPromisesTest`. `FactsTest` expects one more entry in the census, which is a watcher.

Found by: an independent review of cedfcb98, by models.
