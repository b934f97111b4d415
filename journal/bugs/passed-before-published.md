# An object that was passed before it was published did not outlive a later process

**How it showed.** `hub.watch(listener); client.publish("archive", Archive.class, listener)` gave a lasting reference in the first process. In later ones it gave a reference that broke when the process ended.

Found by: an independent tester (a model), on real nodes.

**Cause.** The label already had an object in the cluster, and passing had made a second one, with no label.

**Fix.** The second gets a label that is derived from the first, and `publish` takes over all of those. Refusing the `publish` would have stopped programs that run today.

**Cost.** Each process that passes the object first leaves one more labelled object in the session, for as long as that lasts. The references are not equal. Publishing first avoids both.
A label of nearly 4,096 characters leaves no room to derive one, so there the second object still ends with its process. At first the whole `publish` was refused.
With 100,000 such labels it was refused too, as a model that read the code found, since they all went in one request. They now go 256 at a time.

**Later.** When a process ends, its session drops each derived label whose object nothing else refers to. Holding those objects weakly was considered, but one could then be collected while the next process's request to publish it was on its way.

**Test.** `OwnObjectsTest.restartsThatPass*`, `OwnObjectsTest.anObjectThatIsPassedBefore*`, `anObjectIsPublishedThough*` and `theLongestLabel*`.
