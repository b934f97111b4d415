# An old folder served a kernel that had moved away

**How it showed.** A node started on a folder from before its lone replica moved, and served that kernel until the newer map arrived.

Found by: a model that read the code.

**Cause.** The keepers' answer covers the kernels that their map places on the node, but cleared all that the node's own map did.

**Fix.** An answer clears nothing until the node has its version of the map.

**Tests.** `ForgottenPastTest.anOldFolderDoesNotServe*`.
