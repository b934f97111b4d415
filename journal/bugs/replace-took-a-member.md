# `nodes replace` made a drain that `drain` refuses

**How it showed.** With a member named as the newcomer, the old node stayed draining, with nowhere for its replicas to go.

Found by: an independent test of the operator's tools, by a model, on real nodes.

**Cause.** Adding an equal member does nothing, so that the command can be repeated. The drain was then unchecked.

**Fix.** If the newcomer is already known, the drain's own checks apply. Refusing every known name would have refused a node that was added just before.

**Test.** `ReplacingByAMemberTest`.
