# Work that is in the history only

A feature lands whole or not at all. These commits are ancestors of main, but none of their changes is in the product. `git cherry-pick` brings one back.

| Commit | What it has | What it lacks |
|---|---|---|
| 22f6692f, 21203e87 | Zones: a node's zone, one rule for every placement, warnings in `status`, random runs and an audit setting | The linter, the whole suite, its audit setting, a release's folders, and the leads below |
| e91b398a | `bench fault zone` | Zones, the linter and a run of its test |
| 39681547 | Each benchmark's command beside its code, and less plumbing in the tools: about 200 lines fewer | A run of the whole suite |

## Leads in the zones' code

These come from reading it, and none was reproduced.

- Replacing a node into another zone, or draining a zone's last, can give one zone a majority. So can `Retreats`.
- A dead node that is alone in its zone is never rebuilt elsewhere.
- The planner and `ZoneCheck` count nodes with no zone differently. A zone cannot be removed.
- The local fault commands go by the founding plan's zones, and not the map's.
- `Planner.waysToMake` and `evenReplicas` may undo each other if load forbids the swap of leaders.

A zone's return was measured at 102 versions of the map on 600 simulated nodes.
