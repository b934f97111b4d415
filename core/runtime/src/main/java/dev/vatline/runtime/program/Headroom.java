package dev.vatline.runtime.program;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandles;

/**
 * Makes a stack overflow happen early, at a place where it changes nothing, and not inside the code that comes next.
 *
 * <p>Java cannot ask how much stack is left, so this calls an empty method with a very large frame. Compiled code needs
 * no such frame, but the JVM still touches each page of it first, since it may have to go back to interpreting. That
 * takes as long as about fifty metered calls.
 */
final class Headroom {
    /** Several times what a read from disk, or the loading of a class or a locale, needs in the interpreter. */
    static final int BYTES = 96 << 10;

    /** A shorter method would be inlined, and each call of its caller would then touch those pages. */
    private static final int UNINLINED_INSTRUCTIONS = 400;

    private static final ClassDesc PROBE_CLASS = ClassDesc.of(Headroom.class.getName() + "Probe");
    private static final Runnable PROBE = defineProbe();

    /** The depth at which one thread's turn last asked for headroom, for the methods that did so lately. */
    static final class Probes {
        private static final int SLOTS = 256;

        private final long[] turnsAndMethods = new long[SLOTS];
        private final int[] depths = new int[SLOTS];

        /** Notes a method's depth, and returns whether it is its greatest in this turn. */
        boolean isNew(long turn, int method, int depth) {
            int slot = method & (SLOTS - 1);
            long key = (turn << Integer.SIZE) + method;
            if (turnsAndMethods[slot] == key && depth <= depths[slot]) {
                return false;
            }
            turnsAndMethods[slot] = key;
            depths[slot] = depth;
            return true;
        }
    }

    private Headroom() {}

    /** Throws {@link StackOverflowError} unless {@link #BYTES} of stack are left. */
    static void require() {
        PROBE.run();
    }

    private static Runnable defineProbe() {
        byte[] bytes = ClassFile.of()
                .build(
                        PROBE_CLASS,
                        type -> type.withInterfaceSymbols(ClassDesc.of(Runnable.class.getName()))
                                .withField("never", CD_boolean, ClassFile.ACC_STATIC)
                                .withMethodBody(
                                        INIT_NAME,
                                        MTD_void,
                                        0,
                                        code -> code.aload(0)
                                                .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                                .return_())
                                .withMethodBody("run", MTD_void, ClassFile.ACC_PUBLIC, Headroom::writeProbe));
        try {
            Class<?> type =
                    MethodHandles.lookup().defineHiddenClass(bytes, true).lookupClass();
            return (Runnable) type.getDeclaredConstructor().newInstance();
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException(error);
        }
    }

    private static void writeProbe(CodeBuilder code) {
        for (int i = 0; i < UNINLINED_INSTRUCTIONS; i++) {
            code.nop();
        }
        // A call that is never made is a place at which compiled code could need the whole frame.
        code.getstatic(PROBE_CLASS, "never", CD_boolean)
                .ifThen(never -> never.invokestatic(ClassDesc.of(Thread.class.getName()), "yield", MTD_void))
                .iconst_0()
                .istore(BYTES / Long.BYTES)
                .return_();
    }
}
