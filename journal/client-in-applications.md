# The client in an application's JVM

The client was tested in JVMs that Vatline had started. An application sets up its own.

## A node's new address

The JVM keeps a name's address for 30 s, and reads that setting at its first lookup. An application has usually made one, so the client's setting of 2 s did nothing, and a call waited 27 to 29 s for a node that had moved.

| Option | Verdict |
|---|---|
| Tell users to set the property at launch | The default would stay wrong. |
| Netty's own resolver | It passes by the system's resolver too, and so by names that only that knows. |
| Vary the name's letter case, which the cache tells apart | Short names have few variants, and some resolvers tell them apart too. |
| **Call the method behind the JVM's cache** | Chosen. It is not public, so the client reaches it as `JdkFields` reaches collections' fields. On a JDK that lacks it, the client uses the cache and logs the option to set. |

The client now changes no setting of its JVM. Nodes own theirs, and set the 2 s first. A local cluster's nodes had not.

## Modules

Values need `jdk.unsupported`. A program on the class path has it, but a modular one has only what some module requires, and jars with no descriptor require nothing.
Loading it on first need would only have put the failure off until the first `LinkedHashMap`. So the API's jar, which every application requires, has a descriptor that requires it.
The other jars state in their manifests the names that they had from their files.

## Closing on an interrupted thread

`close()` threw `Interrupted` at once, and the JVM could exit with sends unsaved. That is the usual way for an executor's task to end. Its patience already bounds the wait, so it now waits, and leaves the interrupt set.
