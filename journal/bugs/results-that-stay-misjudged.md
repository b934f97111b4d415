# Some results of another version were still misjudged

Steps are now [parked alone](../design/unreadable-results.md), with no judging.

Found by: independent testers (models), on real nodes, and by reading the code.

| Trigger | What happens | Why it stayed |
|---|---|---|
| A step that was saved after an upgrade reads an older result, from a field or from a kernel that has yet to switch, and the new version cannot read it. | The step fails with `WrongType`, where cedfcb98 parked it. | A promise does not say which version answered it. To park every step of an upgraded program would [let any caller stop its objects](wrong-type-parks-an-object.md). |
| A step reads another program's new constant from a promise that it was passed or kept in a field, or a value whose kind that program has changed. | The same. | It cannot be told from a caller's wrong value. |
| An upgrade changes the type of a method's result. | It is accepted, and steps that wait for such a result are parked. | Stored schemas list no results. Judging results as state would also refuse upgrades that work, such as a new component of a record that only clients read. |
| A new constructor rounds a result. | The step gets the rounded value. | It cannot be told from a constructor that corrects a caller's value. |

A step that fails in this way is listed in `failures` and can be retried, unless something waited for its result. Then that gets the failure, with the certainty `UNKNOWN`.

**Tests.** `ResultsAcrossVersionsTest`.
