# A vat's name led to the wrong object

**How it showed.** A constructor began with `this(limit, new Level(..))`. The vat was created, but its first object was the inner one, and the one that the blueprint described was gone.

Found by: an independent tester (a model), on real nodes.

**Cause.** The first object is taken to be the first of its class that reaches the constructor of `Durable`. Arguments are made before that.

**Fix.** If the constructor returns another object than that, the creation fails and says why. Binding the right one afterwards was rejected, since the inner one may by then have saved rows and steps under the vat's first name.

**Cost.** Such a constructor must make its other object after `super()`. It never worked.

**Test.** `FirstObjectTest`.
