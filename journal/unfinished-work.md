# Work that is in the history only

A feature lands whole or not at all. These commits are ancestors of main, but none of their changes is in the product. `git cherry-pick` brings one back.

| Commit | What it has | What it lacks |
|---|---|---|
| 39681547 | Each benchmark's command beside its code, and less plumbing in the tools: about 200 lines fewer | A run of the whole suite |
