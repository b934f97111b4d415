package dev.vatline.runtime.program;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Collections;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Throws an error in another thread, as a debugger can. Only the JVM's tool interface (JVMTI) does that, so this thread
 * binds its own native methods to three of that interface's functions. Their places in the tables are those of the JNI
 * and JVMTI specifications, counted from zero.
 *
 * <p>The JVM lets only one tool suspend threads. So this thread then stays, and gives its tool to any copy of this class that
 * another class loader has.
 */
@SuppressWarnings("restricted")
final class Stopper extends Thread implements LongSupplier {
    private static final int VM_GET_ENV = 6;
    private static final int JNI_VERSION = 0x00150000;
    private static final int JNI_FIND_CLASS = 6;
    private static final int JNI_NEW_GLOBAL_REF = 21;
    private static final int JNI_GET_OBJECT_CLASS = 31;
    private static final int JNI_GET_STATIC_METHOD_ID = 113;
    private static final int JNI_CALL_STATIC_OBJECT_METHOD_A = 116;
    private static final int JNI_REGISTER_NATIVES = 215;
    private static final int TOOL_VERSION = 0x30150000;
    private static final int TOOL_SUSPEND_THREAD = 4;
    private static final int TOOL_RESUME_THREAD = 5;
    private static final int TOOL_STOP_THREAD = 6;
    private static final int TOOL_ADD_CAPABILITIES = 141;
    private static final int CAN_SIGNAL_THREAD = 1 << 10;
    private static final int CAN_SUSPEND = 1 << 20;

    /** The JDK links a method handle again after 127 uses at most, and shares this class's handles with its other users. */
    private static final int USES_UNTIL_LINKED = 128;

    private static final Linker LINKER = Linker.nativeLinker();
    private static final Arena FOR_GOOD = Arena.global();

    /** Every function used here takes at most four words, and ignores the rest. */
    private static final MethodHandle CALL =
            LINKER.downcallHandle(FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

    private static boolean isAcquired;

    private final CountDownLatch tried = new CountDownLatch(1);
    private volatile long ownTool;
    private @Nullable Throwable failure;

    private Stopper() {
        super("vatline-stopper");
        setDaemon(true);
    }

    /** Throws if this JVM will not lend those powers. A debugger that was attached first keeps them to itself. */
    static synchronized void acquire() throws InterruptedException {
        if (isAcquired) {
            return;
        }
        Stopper stopper = new Stopper();
        stopper.start();
        stopper.tried.await();
        if (stopper.failure != null) {
            throw new IllegalStateException(stopper.failure.toString(), stopper.failure);
        }
        isAcquired = true;
    }

    /**
     * Holds a thread still while {@code isSafe} looks at it, so the error is thrown at the place that was judged. Returns
     * whether it was.
     */
    static boolean stopIf(Thread thread, BooleanSupplier isSafe, Error error) {
        if (suspend(thread) != 0) {
            return false;
        }
        try {
            return isSafe.getAsBoolean() && raise(thread, error) == 0;
        } finally {
            resume(thread);
        }
    }

    @Override
    public void run() {
        try {
            bindAll();
            // These do nothing. Linking them later could need a lock that the suspended thread holds.
            raise(null, null);
            resume(null);
        } catch (Throwable error) {
            failure = error;
        }
        tried.countDown();
        while (failure == null) {
            Thread.interrupted();
            LockSupport.park();
        }
    }

    /** The address of the tool that this thread opened, or zero. */
    @Override
    public long getAsLong() {
        return ownTool;
    }

    private static native int suspend(Thread thread);

    private static native int resume(@Nullable Thread thread);

    private static native int raise(@Nullable Thread thread, @Nullable Throwable error);

    private void bindAll() throws Throwable {
        MemorySegment out = FOR_GOOD.allocate(JAVA_LONG);
        SymbolLookup jvm = SymbolLookup.libraryLookup(System.mapLibraryName("jvm"), FOR_GOOD);
        require("finding the JVM", call(jvm.findOrThrow("JNI_GetCreatedJavaVMs"), out.address(), 1, 0, 0));
        long vm = out.get(JAVA_LONG, 0);
        require("opening JNI", call(function(vm, VM_GET_ENV), vm, out.address(), JNI_VERSION, 0));
        long jni = out.get(JAVA_LONG, 0);
        require("opening JVMTI", call(function(vm, VM_GET_ENV), vm, out.address(), TOOL_VERSION, 0));
        ownTool = out.get(JAVA_LONG, 0);
        long tool = empoweredTool();

        long type = ownClass(jni);
        bind(jni, type, "suspend", tool, TOOL_SUSPEND_THREAD, Thread.class);
        bind(jni, type, "resume", tool, TOOL_RESUME_THREAD, Thread.class);
        bind(jni, type, "raise", tool, TOOL_STOP_THREAD, Thread.class, Throwable.class);
    }

    private long empoweredTool() throws Throwable {
        long status = empower(ownTool);
        if ((int) status != 0) {
            for (Thread other : getAllStackTraces().keySet()) {
                boolean isCopy = other.getClass().getName().equals(Stopper.class.getName());
                long tool = isCopy ? ((LongSupplier) other).getAsLong() : 0;
                if (tool != 0 && (int) empower(tool) == 0) {
                    return tool;
                }
            }
        }
        require("asking to suspend threads", status);
        return ownTool;
    }

    /** Succeeds again for the tool that has the powers. */
    private static long empower(long tool) throws Throwable {
        MemorySegment powers = FOR_GOOD.allocateFrom(JAVA_INT, CAN_SIGNAL_THREAD | CAN_SUSPEND, 0, 0, 0);
        return call(function(tool, TOOL_ADD_CAPABILITIES), tool, powers.address(), 0, 0);
    }

    /** From here JNI can find only the JDK's classes by name, so it is asked for the class of the current thread. */
    private static long ownClass(long jni) throws Throwable {
        // These do nothing. They link every step, so that none needs a native method later.
        for (int use = 0; use < USES_UNTIL_LINKED; use++) {
            reference(jni, JNI_NEW_GLOBAL_REF, 0, 0);
        }
        long threads = reference(jni, JNI_FIND_CLASS, text("java/lang/Thread"), 0);
        long currentThread = call(
                function(jni, JNI_GET_STATIC_METHOD_ID),
                jni,
                threads,
                text("currentThread"),
                text("()Ljava/lang/Thread;"));
        long thread = reference(jni, JNI_CALL_STATIC_OBJECT_METHOD_A, threads, currentThread);
        return reference(jni, JNI_GET_OBJECT_CLASS, thread, 0);
    }

    /** A local reference ends with the next native method that this thread runs, so it is made global at once. */
    private static long reference(long jni, int index, long target, long method) throws Throwable {
        MemorySegment keep = function(jni, JNI_NEW_GLOBAL_REF);
        return call(keep, jni, call(function(jni, index), jni, target, method, 0), 0, 0);
    }

    /** A native method is passed JNI and its class before its own arguments. The tool's function wants the tool. */
    private static void bind(long jni, long type, String name, long tool, int index, Class<?>... parameters)
            throws Throwable {
        FunctionDescriptor signature = FunctionDescriptor.of(
                JAVA_INT, Collections.nCopies(1 + parameters.length, JAVA_LONG).toArray(MemoryLayout[]::new));
        MethodHandle target =
                MethodHandles.insertArguments(LINKER.downcallHandle(function(tool, index), signature), 0, tool);
        MemorySegment stub = LINKER.upcallStub(
                MethodHandles.dropArguments(target, 0, long.class, long.class),
                signature.appendArgumentLayouts(JAVA_LONG),
                FOR_GOOD);
        String descriptor = MethodType.methodType(int.class, parameters).descriptorString();
        MemorySegment method = FOR_GOOD.allocateFrom(JAVA_LONG, text(name), text(descriptor), stub.address());
        require("binding " + name, call(function(jni, JNI_REGISTER_NATIVES), jni, type, method.address(), 1));
    }

    /** Each of these interfaces is a pointer to a pointer to a table of functions. */
    private static MemorySegment function(long environment, int index) {
        return MemorySegment.ofAddress(environment)
                .reinterpret(ADDRESS.byteSize())
                .get(ADDRESS, 0)
                .reinterpret(ADDRESS.byteSize() * (index + 1))
                .getAtIndex(ADDRESS, index);
    }

    private static long call(MemorySegment function, long first, long second, long third, long fourth)
            throws Throwable {
        return (long) CALL.invokeExact(function, first, second, third, fourth);
    }

    private static long text(String text) {
        return FOR_GOOD.allocateFrom(text).address();
    }

    private static void require(String action, long status) {
        if ((int) status != 0) {
            throw new IllegalStateException(action + " failed with the code " + (int) status);
        }
    }
}
