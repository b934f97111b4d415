# `nodes accept` took the old folder

Found by: an independent test of the operator's tools, which ran the manual's steps as a script (by a model).

**How it showed.** Right after a start on an empty folder, the command said that it was accepted, and `status` went on asking for that. It said so too for a node that had just been killed.

**Cause.** The map accepts the folder in a node's last check-in. For three missed check-ins, that can be an earlier process's.

**Fix.** The command asks only once the node has run for 10 seconds, by its own report. It is done only if the node still has afterwards, and `status` does not name its folder.

Checking `status` alone would pass too soon, since it goes by the same check-in. An exact check needs the folder's id in the node's report or in the request.
Without that, a longer `check_in` than the default leaves a node that answers `status` and cannot reach the map.

**Tests.** `FolderAcceptanceTest`. The request has since come to [name the folder](../design/folder-ids.md), in place of the wait.
