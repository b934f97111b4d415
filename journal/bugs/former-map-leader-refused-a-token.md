# A former leader of the map refused a valid token for good

**How it showed.** The map's leader was paused and cut off, and the others made a token. Just after it woke, it told a client that the token was not known, and the client gave up.

Found by: an independent tester (a model), on real nodes.

**Cause.** A refusal is final once the map's leader has said that there is no newer map. That answer had no majority behind it, and the node gave it to itself.

**Fix.** A node that meets an unknown token asks for a proven answer, and only such an answer makes the refusal final. It waits up to two seconds more for the proof, while a leader answers.

**Cost.** While unknown tokens arrive, each node that gets them causes up to four empty commits of the map a second. If the map cannot commit, the refusal is not final.

**Test.** `NewTokenTest`.
