# Work that is in the history only

A feature lands whole or not at all. These commits are ancestors of main, but none of their changes is in the product. `git cherry-pick` brings one back.

| Commit | What it has | What it lacks |
|---|---|---|
| 39681547 | Each benchmark's command beside its code, and less plumbing in the tools: about 200 lines fewer | A run of the whole suite |
| 8ccbd4ca, 20438a5a, 3e6b651c, fbb5ec8f | [Permits](second-failures.md), by which a kernel goes on after a second failure | A rule for an overridden map, and 100,000 random runs |
