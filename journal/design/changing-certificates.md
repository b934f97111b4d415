# Changing certificates

**The problem.** A second authority in `authority.pem` passed `--check` and was ignored, so nodes with its certificates then refused to start. A chain to a company's root was refused, and so was an RSA key. Each renewal needed a restart.

| Question | Option | Verdict |
|---|---|---|
| When are files read again? | On a signal or a command | Not built. Tools that renew certificates only write files. |
| | When their dates change, or the file system says so | Not built. Copies can keep dates, and mounted secrets change by swapping a link. |
| | **Compare their text every second** | Chosen. It is three small reads, off the loops. A client has no such thread, and compares before it dials. |
| Files that do not fit together | **Keep the last good set, and show why in `status`** | A certificate and its key never change at the same instant. It counts as a problem, since that node could not restart. |
| Open connections | Keep them all | A stolen key would go on working after its authority was dropped. |
| | Close them at every change | Each routine renewal would cause elections. |
| | **Close those that a dropped authority vouched for** | Chosen. |

The JDK's PKIX validator judges a node's own chain before it is used, as a server's and as a client's. So a missing intermediate shows on that node, and not as refusals on the others.

**A company's root vouches for more than nodes.** A node takes a newer map from a peer that it has never heard of, since all those that it knew may have been replaced. With a shared root, any server of the company could have sent one.
Such a stranger now needs a certificate with this node's issuer, and its subject apart from the name. Demanding a mark such as `OU=vatline` would be stricter, but many authorities do not let the requester choose it.

**Wrong guess.** The cluster's fingerprint was thought to depend on its authority. It covers only the `[cluster]` settings, so nothing that is stored had to change.
