# The client in an application's JVM

The client was tested in JVMs that Vatline had started. An application sets up its own.

## A node's new address

The JVM keeps a name's address for 30 s, and reads that setting at its first lookup. An application has usually made one, so the client's setting of 2 s did nothing, and a call waited 27 to 29 s for a node that had moved.

| Option | Verdict |
|---|---|
| Tell users to set the property at launch | The default would stay wrong. |
| Netty's own resolver | It passes by the system's resolver too, and so by names that only that knows. |
| Vary the name's letter case, which the cache tells apart | Short names have few variants, and some resolvers tell them apart too. |
| **Call the method behind the JVM's cache** | Chosen. It is not public, so the client reaches it as `JdkFields` reaches collections' fields. It is the system's resolver, or the application's own provider, with nothing changed but the cache. |

On a JDK that lacks the method, `connect` refuses and names the launch option, as `JdkFields` does. The first version fell back to the cache with a warning, which would have brought the bug back in a path that nothing ran.

The client now changes no setting of its JVM. Nodes own theirs, and set the 2 s first. A local cluster's nodes had not.

## Modules

Values need `jdk.unsupported`. A program on the class path has it, but a modular one has only what some module requires, and jars with no descriptor require nothing.
Loading it on first need would only have put the failure off until the first `LinkedHashMap`. So the API's jar, which every application requires, has a descriptor that requires it.
The other jars state in their manifests the names that they had from their files.

An enum that was not public was refused in any named module, since "named" had stood for "the JDK's". That also stopped the test kit on the module path, whose own rows have such enums.

Netty's and SLF4J's jars have descriptors, so on the module path they are resolved only if something requires them. Such an application fails with `NoClassDefFoundError` unless it adds them, as the manual says.
Descriptors for the client and the four modules below it would end that, and would also allow `jlink`.

## Closing on an interrupted thread

`close()` threw `Interrupted` at once, and the JVM could exit with sends unsaved. That is the usual way for an executor's task to end. Its patience already bounds the wait, so it now waits, and leaves the interrupt set.
