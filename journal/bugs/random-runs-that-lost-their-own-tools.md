# Random runs lost what they needed for their own checks

**How it showed.** About one run in a hundred of `sim --spread --abandon` failed. All four that were traced were the simulator's fault.

| Seed | Report | Cause |
|---|---|---|
| 7400145 at e9af8dd0 | A wrong result | A client and the vats know a client's object by different names. A vat in kernel 0, the registrar, joins the two for the oracle. The run retired kernel 0, so the registrar moved to kernel 1, which was then lost. The result was the right object under its other name. |
| 7400140 at e9af8dd0, 8610110 at 5dc86ce4 | `abandon` is refused | A kernel had come to have one replica on a lost node, and another restarted within seconds. It [waited for an operator](../../docs/operate/recovery.md#when-a-replica-waits), who gave an override only after `abandon`. |
| 92050029 at 6bfc6446 | The map has no leader | The same, for the map. |

**Fix.** Those runs never retire kernel 0, and check that the registrar has survived. After 60 refusals, the operator overrides the surviving groups that wait for a lost node. The oracle is unchanged. Each seed passes with that change at its own commit.
