# A client read its own promise as plain data

**How it showed.** A client passed the resolver of a `Deferred<List<Integer>>` to a vat, and got `Long`s back, so `contains(15)` was false for `[1, 15]`. A record came back as a map. The audit met the same with `resolve(2)`.

Found by: an independent tester (a model), on real nodes.

**Cause.** Java erases the type argument of `newPromise()` and `promise(stage)`, so the value was read as `Object`.

**Fix.** The promise learns its type from its resolver: from the parameter that declares it, at any depth, or from the promise that it is forwarded to. If the client resolves it with a value that is not plain data, it gets a copy of that object back.
A class token would have needed a change to every program, and cannot say `List<Integer>`.

That leaves a resolver that goes out with no declared type: in a blueprint's arguments, as a method's result, or inside another promise's value. The client does not have the constructor, so there the value is still plain data.

**Cost.** A call that passes a resolver walks its arguments once more.

**Test.** `OwnPromiseTypesTest`, whose last case is expected to fail.
