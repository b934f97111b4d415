# Starting in a container

**Problem.** Trying other systems' bug reports on 0.5.0 found five faults in what happens before a node serves.

| Fault | Cause | Now |
|---|---|---|
| `data = "${VOLUME:-/srv/x}/data"` passed `--check`, and a confirmed call went with the container | Only `${NAME}` was expanded, and the rest was a relative path | A text with an unexpanded variable is refused. So is a path with `~`, `$NAME`, a URL's scheme, or quotes or spaces around it. `--check` prints the folder. |
| `https://host:7400` passed as an address, and used up a node's name | Anything before the last colon was the host | The host must be a name or an IP address. Saved addresses are still read as they were written. `nodes add` and a new configuration refuse `0.0.0.0` as a node's address. |
| A fresh container listened after 23 to 36 s on two cores, and lost `SIGTERM` meanwhile | The launcher first recorded its cache, and had no trap | `vatline node FILE` records nothing, and listened after 2 s. `vatline prepare` records the cache, and the launcher handles signals. |
| A cache from a processor with AVX killed the node with `SIGILL` on one without | JDK 25 keeps about 840 adapters in it as machine code | It is recorded with `-XX:-AOTAdapterCaching`. The node then started on an emulated Nehalem. |
| `VATLINE_JAVA_OPTIONS` lost all but its first line | `read` takes one line | It is split at any white space outside quotes. |

**Options that were rejected.**

- *Expanding `${NAME:-default}`.* A node that has run with such a path has its data in the folder of that literal name, and would silently have started on another. A default also hides the unset variable that it stands in for.
- *Recording the cache in the background.* A container would do so at every start, for half a minute of two cores, beside a node that is catching up.
- *`xargs` or `JDK_JAVA_OPTIONS` to split the options.* Small images lack the first. The second prints a note, and its options come before the node's own, so they could override none.
- *Refusing `0.0.0.0` in every configuration.* It works on one machine, and a cluster's `nodes` can never be edited. So a configuration with a first token, which an earlier release founded, may keep it.

**Second reading.** An independent reading, by a model, found one refusal with no way out. A founder's host such as `127.1`, or a name with
letters outside ASCII, passed in 0.5.0. The list of founders can never be edited, so such a cluster could not have been upgraded. A configuration
with a first token now keeps any host, and `ConfigFileTest` demands the refusal of a new one. A path that is now refused has an upgrade step.

**Tests.** `ConfigFileTest`, `AddressTest` and `LauncherIT`.
