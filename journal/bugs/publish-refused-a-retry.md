# `once` refused a retry that passed an object which was published later

**How it showed.** A process ran `client.once(key, () -> hub.ask(mine))` and then published `mine`. The next process ran the same code, and was told `KeyReused` and `NOT_RUN`, though the call had run.
So was one that published first, but passed a reference that it had from `export`.

Found by: an independent tester (a model), on real nodes.

**Cause.** A fingerprint mentions a published object by its name in the cluster, and each process that passes it first [gives it another](passed-before-published.md). The fingerprint is also taken on the client's loop, so timing decided whether it saw a later `publish`.

**Fix.** An object counts as published only in the requests after the one that labels it, and one with a derived label counts as the object with the label itself.

**Cost.** An attempt from before the `publish` and one from after it are different requests. They matched when the `publish` won that race.
A promise that resolves to an object with a derived label no longer matches a direct reference to it.

**Test.** `OwnObjectsTest.aKey*`.
