# A failed promise in a feed's entry seemed to stop a JavaScript consumer for good

**How it showed.** Every read whose page had that entry rejected with the promise's failure, so the consumer got no position to go on from.

Found by: an independent tester (a model), on real nodes.

**Cause.** A value goes to JavaScript with its promises replaced by their values, and fails if one has. The manual did not say so, or how to go on.

**Nothing in the product changed.** Each other part of the page can already be awaited by its path, such as `page[1].position`, so the consumer can read every entry. So it can get past an entry with a key that Cap'n Web would drop, which `/call` can read. The manual now shows it.
Putting an `Error` in the promise's place was rejected: programs that rely on the rejection would take it for a value.

**Test.** `errors.test.js`: "a failed promise fails the value that holds it, but each other part can be read". It passed before the report too.
