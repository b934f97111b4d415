package dev.vatline.runtime.program;

import java.util.regex.Pattern;

/**
 * A class whose initializer ran out of stack or heap stays broken until the process ends. {@link Headroom} prevents that
 * under a program's own calls, but not where the JDK only calls itself, as when it hashes nested lists. If the class is the JDK's or the
 * node's, this node would fail turns that any other would run. So it must end, and leave them to another.
 */
final class BrokenClasses {
    private static final String PREFIX = "Could not initialize class ";
    private static final int MAX_CAUSES = 8;

    /** The node's classes that a turn can come to use. */
    private static final Pattern OF_THE_NODE = Pattern.compile(
            "(dev\\.vatline\\.(api|base|client|kernel|runtime|values|wire)|io\\.netty|org\\.(rocksdb|slf4j))\\.");

    private BrokenClasses() {}

    static void endNodeIfCausedByOne(NoClassDefFoundError error) {
        String message = error.getMessage();
        if (message != null && message.startsWith(PREFIX) && isBroken(message.substring(PREFIX.length()))) {
            Thread thread = Thread.currentThread();
            thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
        }
    }

    /** Whether a failure to link came of the stack or the heap, and would not happen again. */
    static boolean wasCutShort(Throwable error) {
        Throwable cause = error.getCause();
        for (int depth = 0;
                depth < MAX_CAUSES && cause != null && cause.getClass().getClassLoader() == null;
                depth++) {
            if (cause instanceof StackOverflowError || cause instanceof OutOfMemoryError) {
                return true;
            }
            cause = cause.getCause();
        }
        return cause instanceof Meter.TurnAborted;
    }

    /** A class that fails for any other reason would fail on every node. */
    private static boolean isBroken(String name) {
        try {
            Class<?> type = Class.forName(name, false, BrokenClasses.class.getClassLoader());
            if (type.getModule().isNamed() || OF_THE_NODE.matcher(name).lookingAt()) {
                Class.forName(name, true, type.getClassLoader());
            }
            return false;
        } catch (NoClassDefFoundError error) {
            // The JVM needs stack and heap to record the cause.
            return error.getCause() == null
                    || String.valueOf(error.getCause()).matches("(?s).*(StackOverflow|OutOfMemory)Error.*");
        } catch (ClassNotFoundException | ExceptionInInitializerError _) {
            return false;
        }
    }
}
