# A kernel was retired into a dead heir, and could then only be abandoned

**How it showed.** With one replica, a node was lost and another was drained. The drained node's kernel was retired into the dead node's, and began its merge at once. It could no longer be kept, and was abandoned with its heir, sessions and keys included.

Found by: an independent tester (a model), on real nodes.

**Cause.** Neither the choice of an heir nor the step into a merge asked who was up.

**Fix.** An heir is chosen among the kernels that are up, and the retirement is refused if there is none. No merge begins while any kernel is down, since it could not end. Until then the retirement can be cancelled, and abandoning the heir ends it.

**Cost.** A new leader of the map answers `retire` only once it knows who is up, which takes nine seconds if a node is down. The keepers need as long to notice a loss, so a merge can still begin in those seconds.

**Tests.** `RetirementTest`.
