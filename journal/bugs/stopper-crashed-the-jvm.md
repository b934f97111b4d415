# Preparing to stop a runaway turn could crash the JVM

Found by: a full run of the tests, in which the simulator's JVM died once.

**How it showed.** A segmentation fault in `GetStaticMethodID`, on the thread `vatline-stopper`, with a null class. It came after six minutes of tests, many of which load the runtime in class loaders of their own.

**Cause.** `Stopper` gets a local JNI reference from one call, and makes it global with the next. Any native method that returns between the two ends that reference. It therefore made one empty call first, to link every step.
But the JDK links a method handle again at its 128th use, and defines a class for that, through a native method. It also shares one handle among all users of a signature. So each copy of `Stopper` added to one count, and the crash needed the 128th use to be one of three.
The order of the tests decided that. A node has one copy, and is safe unless a library makes calls of the same signature first.

A JVM that first makes 115 or 120 such calls crashed each time, one with 117 failed to bind, and the other counts from 108 to 128 passed.

| Option | Verdict |
|---|---|
| Try again if the reference is null | A stale reference can also point to another object. |
| `PushLocalFrame` | It has the same gap before it. |
| A native library | It is a build for each platform, which this class exists to avoid. |
| **Make 128 empty calls first** | Chosen. Nothing is linked after that. It relies on the JDK's limit of 127, as the test does. |

**Test.** `StopperTest.itIsAcquiredHoweverOftenOthersHaveCalledNativeCode`.
