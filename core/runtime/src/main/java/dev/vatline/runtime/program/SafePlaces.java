package dev.vatline.runtime.program;

import dev.vatline.runtime.logging.Loggers;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where an error can be thrown into a turn without harm to anything that outlives it: in JDK code that works only on
 * its operands, called by the program or by the code that handles the program's values.
 */
final class SafePlaces {
    private static final Set<String> PLAIN_PACKAGES = AllowList.words("", """
            java.lang java.lang.runtime java.math java.nio java.nio.charset java.text java.time java.time.chrono
            java.time.format java.time.temporal java.util java.util.concurrent.atomic java.util.function
            java.util.random java.util.regex java.util.stream jdk.internal.icu.impl jdk.internal.icu.text sun.text
            javax.xml.parsers javax.xml.xpath java.security.spec javax.crypto.spec com.sun.crypto.provider
            """);

    private static final Pattern PLAIN_CLASSES = Pattern.compile("""
              jdk.internal.util.(ArraysSupport|DecimalDigits|Preconditions)
            | java.io.(BufferedReader|ByteArray\\w+|InputStream|Reader|String(Reader|Writer))
            | java.security.(MessageDigest|Signature)(Spi)?
            | sun.security.rsa.RSA(PSS)?Signature
            | javax.crypto.(Cipher|Mac)(Spi)?
            | sun.security.provider.(ByteArrayAccess|DigestBase|DSA|MD\\d|SHA\\d?)
            | org.slf4j.helpers.MessageFormatter
            """, Pattern.COMMENTS);

    private static final String RSA = "sun.security.rsa.RSACore";
    private static final String RSA_BLINDING = RSA + "$BlindingParameters";
    private static final Set<String> RSA_ARITHMETIC = Set.of("crtCrypt", "crypt", "priCrypt", "rsa");

    /** The JDK keeps its own caches in these, so they are plain only where a program calls them itself. */
    private static final Pattern CONCURRENT_COLLECTIONS =
            Pattern.compile("java.util.concurrent.(Concurrent|CopyOnWrite).*");

    /** The classes of those packages that keep something for the whole process. */
    private static final Set<String> SHARING_CLASSES = AllowList.words("java.", """
            lang.Class lang.ClassLoader lang.ClassValue lang.Module lang.Thread lang.ThreadLocal lang.WeakPairMap
            util.Currency util.Locale util.ResourceBundle util.ServiceLoader util.TimeZone util.WeakHashMap
            """);

    private static final Set<String> CALLER_PACKAGES =
            AllowList.words("dev.vatline.", "api runtime.program values runtime.vat");

    private SafePlaces() {}

    /**
     * The frames below the JDK call that a thread is in, or null if it is unsafe to stop it there. They are missing from
     * a stack that was too deep to be read in full, which only a program's data can cause.
     */
    static @Nullable List<StackTraceElement> callerIn(StackTraceElement[] stack) {
        if (isInitializing(stack)) {
            return null;
        }
        int depth = 0;
        while (depth < stack.length && (isPlain(stack[depth].getClassName()) || isRsaArithmetic(stack, depth))) {
            depth++;
        }
        depth = belowOwnCollection(stack, depth);
        boolean isSafe = depth == stack.length
                || isProgram(stack[depth])
                || (depth > 0 && stack[depth].getClassName().startsWith(Loggers.class.getName()))
                || (depth > 0 && CALLER_PACKAGES.contains(packageOf(stack[depth].getClassName())));
        return isSafe ? List.of(stack).subList(depth, stack.length) : null;
    }

    /** The same for a thread that waits, which the JDK's locks, queues and futures all expect to be cut short. */
    static @Nullable List<StackTraceElement> waiterIn(StackTraceElement[] stack) {
        int depth = 0;
        while (depth < stack.length && stack[depth].getModuleName() != null) {
            depth++;
        }
        boolean isSafe = depth < stack.length && isProgram(stack[depth]) && !isInitializing(stack);
        return isSafe ? List.of(stack).subList(depth, stack.length) : null;
    }

    static boolean isProgram(StackTraceElement frame) {
        return ProgramLoader.owns(frame) || LibraryLoader.owns(frame);
    }

    /** Skips a concurrent collection's frames, and the general collection classes that led to them, if a program called them. */
    private static int belowOwnCollection(StackTraceElement[] stack, int from) {
        int depth = from;
        while (depth < stack.length && isCollection(stack[depth].getClassName())) {
            depth++;
        }
        return depth < stack.length && isProgram(stack[depth]) ? depth : from;
    }

    private static boolean isCollection(String type) {
        return CONCURRENT_COLLECTIONS.matcher(type).matches()
                || type.startsWith("java.util.Abstract")
                || type.startsWith("java.util.Collections");
    }

    /** A class whose initializer fails is broken for good. A program's own are then discarded. */
    private static boolean isInitializing(StackTraceElement[] stack) {
        for (StackTraceElement frame : stack) {
            if (frame.getMethodName().equals("<clinit>") && !isProgram(frame)) {
                return true;
            }
        }
        return false;
    }

    /** Blinding keeps a cache for the whole process, but makes each new entry outside it. */
    private static boolean isRsaArithmetic(StackTraceElement[] stack, int depth) {
        String method = stack[depth].getMethodName();
        if (stack[depth].getClassName().equals(RSA_BLINDING)) {
            return method.equals("<init>");
        }
        return stack[depth].getClassName().equals(RSA)
                && (RSA_ARITHMETIC.contains(method)
                        || (depth > 0 && stack[depth - 1].getClassName().equals(RSA_BLINDING)));
    }

    private static boolean isPlain(String type) {
        int nested = type.indexOf('$');
        String outer = nested < 0 ? type : type.substring(0, nested);
        return PLAIN_CLASSES.matcher(outer).matches()
                || outer.startsWith("com.sun.org.apache.")
                || outer.startsWith("com.sun.xml.internal.stream.")
                || (PLAIN_PACKAGES.contains(packageOf(type))
                        && !SHARING_CLASSES.contains(outer)
                        && !outer.endsWith(".SunJCE"));
    }

    private static String packageOf(String type) {
        return type.substring(0, Math.max(0, type.lastIndexOf('.')));
    }
}
