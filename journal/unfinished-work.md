# Work that is in the history only

A feature lands whole or not at all. These commits are ancestors of main, but none of their changes is in the product. `git cherry-pick` brings one back.

| Commit | What it has | What it lacks |
|---|---|---|
| 22f6692f | Zones: a node's zone, one rule for every placement, warnings in `status`, random runs and an audit setting | Its manual and journal pages, and a run of the whole suite |
| e91b398a | `bench fault zone` | Zones, the linter and a run of its test |
| d6231b90 | Each benchmark's command beside its code, and less plumbing in the tools: about 200 lines fewer | A run of the whole suite |

## The size of the source

Ending the known wrong answers was meant to leave less code. Merges, spares, stand-ins and class-path programs went, but migrations took 2,000 lines, and the checks of
upgrades and libraries 1,200. Reading the kernel, the node and the runtime for needless code then removed 1,700. There was almost no dead or repeated code to find.
Without its checkers and benchmarks, the product is about 2,600 lines larger than 2836c65f. Only removing a feature would close that gap.
