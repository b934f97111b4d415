# `status` did not say why the map took no changes

**How it showed.** A leader whose followers answered but saved nothing was listed as healthy, while every change failed with "the map has no leader that is ready". With the first of two regions gone, `status` said only that
the map had no leader. An override did nothing there, and the way out was in the manual alone.

Found by: a model that read the code.

**Cause.** A replica reported a problem only when it took no part. And the one that is left of three has no reason to think that the others are not serving.

**Fix.** The leader of any group says so once its entries have waited five seconds with no commit. If the map has no leader and the region with most of its replicas is silent, `status` gives the three steps.

**Cost.** Such a leader's replica also counts as not ready in `/readyz`.

**Test.** `MapInTwoRegionsTest.statusSaysWhenTheMapsLeaderCannotCommit`, and `aConfirmedChangeOutlivesTheFirstRegion`, which follows the steps.
