# Work that is in the history only

A feature lands whole or not at all. These commits are ancestors of main, but none of their changes is in the product. `git cherry-pick` brings one back.

| Commit | What it has | What it lacks |
|---|---|---|
| 29ee1e74, 8505ed13, 80099e70 | [Permits](second-failures.md#why-permits-were-removed), by which a kernel goes on after a second failure | A way to keep a frozen process from using one beside its successor |
| 39681547 | Each benchmark's command beside its code, and less plumbing in the tools: about 200 lines fewer | A run of the whole suite |
