# Heavy deliveries in several kernels filled the heap together

Found by: an independent test of the [node's budget](heavy-turns-filled-the-heap-together.md), on a real node. Requests, hosts and the wait for the time were found by reading.

**How it showed.** Eight kernels of a node with 256 MiB each received a call with 76,000 references at once. Their node ran out of heap, and did so again after each of three restarts.

**Cause.** Only a program's turn claimed from the budget, and only for what it sent or saved. A call's references were adopted before that. So were an answer's. Clients' requests and hosts' turns claimed nothing.

**Fix.** Each of them claims before it begins.

| Work | While it waits |
|---|---|
| A call or an answer, for a vat or a session | It stays at the head of its queue. The answers that its promises have gained count too. |
| A frame that brings one | It is parked at the gate, as a request that waits for its host is, so only frames that must follow it wait. |
| A resolved promise that passes one on | It keeps its queue, and asks again by an alarm. |
| A host's turn | It cannot be undone, so its call claims twice as much, for passing the references on. |
| A client's request | The kernel hands its packet back. The driver stops reading that socket, and offers the packet again every 10 ms. |

The first fix claimed only at the inbox, and looked up each promise's ticket before it claimed. Calls with 76,000 unresolved promises still ended the node in one run of two. Such a promise now weighs double.

A slow turn that read the time could also run for ever. The confirmation of its time ran out after four seconds of waiting for memory, and its memory was given back while it asked again. A confirmation now lasts through that wait. It still covers only what was waiting when the vat asked.

**Cost.** A heavy call holds up its vat's later mail, and a heavy request its client's later ones, for other kernels' heavy commits. Nothing stored changes.

**Tests.** `HeapWaitsTest`, and `ManyReferencesIT.aNodeOutlivesCalls*`.
