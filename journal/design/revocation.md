# Revoking a token when a node is cut off

**Problem.** Every node checks tokens against its own copy of the charter, so that no call waits for the keepers. A node that missed
a revocation went on accepting the token, while the command said that it was revoked.

| Option | Verdict |
|---|---|
| Refuse clients once the copy is some minutes old | Losing two of the three keepers would stop every client, and a region that is cut off would stop serving itself |
| Ask the keepers at each connection | The same, and it does nothing for a connection that is open |
| Every node that hears tells all its peers | A packet between every pair of nodes, and a push can be missed |
| Let the operator's command carry the charter to each node | A node would have to take a map from a client |
| **Go on serving, ask peers, and report who has not confirmed** | Chosen |

A node asks only while the keepers do not answer it, so a healthy cluster sends nothing more. Asking every node in turn would end
in a connection between every pair, so it asks those that it is connected to, and those at distances of 1, 2, 4 and so on in the map.

**The worse hole was another.** A node that restarts with an old charter takes clients before its first check-in. A revoked token
that could administer could connect then, and have the keepers issue it a new token, since they trusted the node that passed the
request on. The test does just that, and succeeds without the fix. A request for an amendment now carries the version in which its
token was found, and the keepers take it only from the newest.

**A wrong guess.** The first test of asking peers cut a node off from the keepers alone, and passed with the asking switched off: a
node that shares a kernel with it told it anyway. The test now also leaves it one peer that it has never spoken to.

Revoking was not safe to repeat: a request whose answer was lost came back as "no such token". The keepers now accept it, and the
command looks for a misspelt name beforehand.

## Closing the rest

That still let a node that was cut off take a revoked token for as long as the cut lasted.

- **A node that hears nobody stops taking clients** after a minute. With three replicas it could serve nothing anyway. A lease from the keepers would also cover whole regions, but would stop each one that is cut off.
- **The command tells the others itself.** They save a denial of that token. The danger is an administrator who was revoked during the cut, and denies everyone else.
  A denial that lasts until some version of the map lets the sender choose a version that never comes. So a denial names its sender, and counts only while the node's map has that sender.

- **Without the map, the command sends denials to every node.** A node proposes the revocation every ten seconds, for as long as its charter lists both the denied token and the sender.
  So a denial never outlasts the outage as a second kind of revocation.
- **Revoking an administrator first gathers every node's denials**, and they commit with it. A denial that exists while its sender is in the newest charter is older than that revocation, so no clock is needed.
  Dating denials was considered, but a cut-off node with a slow clock would let a revoked administrator end others' tokens. If two administrators deny each other, both go, unless one is the last.

## Regions under `spread`

| Option | Verdict |
|---|---|
| A lease of two minutes from the map, and otherwise only the machine's own key | About 120 lines. It would refuse every client while the map is down, though all kernels serve. |
| **A node that hears no other region for a minute refuses clients** | Chosen. It is the lone node's rule, needs no map, and costs nothing, since such a region can commit nothing. |

An answer from the map's leader counts wherever that is, since it has a majority. A restart begins the minute again.

## What no node can know

| Who | One history | Another, with the same packets there |
|---|---|---|
| Under `region`, a region that neither the other nodes nor the operator can reach | The token was revoked elsewhere. | Nothing was revoked, and the region must go on serving that token. |
| A lone node that the revoking operator cannot reach | The others revoked the token. | The others were destroyed, and its holder needs `status` and `override` to save the data. |
| A node with a denial, which was away when its sender was revoked | The sender made it while still an administrator. | It had been revoked a moment earlier, and is ending other people's tokens. |

Any rule that refuses the token in the first history refuses it in the second. So `token revoke` names such nodes and exits with 1, `status` lists them, and the keepers take no change from them.
A token with `--expires` bounds the time.

A node of 0.4.0 tells no other node of its denials, and proposes none. So if only such nodes hear one while the map is down, the others get the same packets as if nobody had. The command says so, and an upgraded node proposes what it had saved.

A revoked first token could once come back with empty machines or a second restore. [No configuration holds a token now](founding.md#the-first-token-and-the-clusters-id).

## A removed node

A new client learns the removed names from a node, so it gave its token to a removed node at one of its first addresses.

| Option | Verdict |
|---|---|
| Answer a challenge with the digest, as SCRAM does | The removed node has the digest on its disk, and learns the rest from one answer. |
| Sign the TLS connection | Safe, but every reconnection costs a signature and its check, just when a leader has failed. |
| **Sign the node's name** | Chosen. What a node learns opens only itself, and a name is never used twice. Each side does the work once. |
| Convert old tokens at their first use | A client cannot know that it has been converted, so a removed node could always ask for the token. |

The token seeds an Ed25519 key, and its digest is that of the public key. So the map and the configuration keep their forms. A new prefix tells a client never to send it.
In a fresh JVM with no cache, on a busy machine, the first check of a proof took 43 ms and the next two 7 and 4. The first key and signature took 108 ms, and later signatures 2 or 3.


**What is left has no fix in the client.** A client starts with an authority and the address of a node whose certificate is good. In one history that node was removed. In another it is a member, in a region that is cut off, and must be believed.
A removed node can send the same bytes. Only a new file on the client can tell them apart, and replacing the authority gives it that with no stop, so no list of revoked certificates was added. `--expires` lets short certificates bound the time.
An old token can be checked only against its SHA-256, which the removed node has too. So whatever proves it to a member, short of the secret, that node could make as well.
So from cluster version 6 it opens nothing but its own replacement, which ends it in the same change. Whoever has learned it can do that first, but then the holder is refused and the audit log says why.
Having clients refuse to send such a token was rejected: an operator whose only administrator is old would be locked out. Nodes know one by its prefix, since the map has only digests, and so the raise cannot list them.

## Changed tests

| Test | Change, and why it is as strict |
|---|---|
| `RevocationTest.aRegionThatNobodyCanTellStopsTakingIt` (since renamed or removed) | It passes under `spread`, in `SpreadRevocationTest`. Under `region` it became a test that the region is named, makes no token, and refuses once it is back. |
| `RemovedNodeTest.aClientThatStartsLaterDoesNotTakeItForAMember` (since renamed or removed) | No client can tell. It now shows that the removed node leads to no vat, and `AuthorityTest` that an expired certificate is refused. |
| `RemovedNodeTest.itIsNotShownTheSecretOfAnEarlierReleasesToken` (since renamed or removed) | Deleted. `OldTokensTest` shows that such a secret opens nothing but one replacement. |
| `tokens.test.js` | Its unknown token has today's prefix. |

## Second reading

This is an independent reading, by a model. It agrees with both cases for the failure model. A region that must serve while it is cut off gets the same packets whether or not a token was revoked elsewhere.
A new client that reaches only a removed node gets the bytes that a member which is cut off would send. In both, only an expiry bounds the time.
