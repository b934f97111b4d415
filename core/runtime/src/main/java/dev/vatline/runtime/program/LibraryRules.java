package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.AllowList.words;

import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a library may do when it runs: all that the {@link AllowList} has, and also reflect on the program, lock, and keep
 * caches. It is enough to refuse each way to get a file, a socket or a thread, since the rest needs one in hand.
 */
final class LibraryRules {
    private static final Set<String> PACKAGES = words("", """
            java/io java/lang java/lang/annotation java/lang/constant java/lang/invoke java/lang/ref java/lang/reflect
            java/nio java/nio/charset java/text java/time/zone java/util java/util/concurrent java/util/concurrent/atomic
            java/util/concurrent/locks java/util/random java/util/stream java/util/zip javax/xml/datatype org/slf4j/helpers
            """);
    private static final Set<String> CLASSES = words("java/", """
            beans/ConstructorProperties beans/Transient net/IDN net/URI net/URL net/URLDecoder net/URLEncoder
            security/AccessController security/PrivilegedAction security/PrivilegedExceptionAction sql/Date sql/Time
            sql/Timestamp util/logging/Level util/logging/LogRecord util/logging/Logger
            """);
    private static final Pattern THROWABLE = Pattern.compile("javax?/.*(Exception|Error)");
    /** The classes of those packages that are refused. */
    private static final Pattern REFUSED = Pattern.compile("""
            java/( io/(Console|File(Descriptor|InputStream|OutputStream|Reader|Writer)?|ObjectInputStream|RandomAccessFile)
                 | lang/(IO|ModuleLayer.*|Process.*|ThreadGroup|Thread\\$Builder.*|invoke/ConstantBootstraps|ref/Cleaner)
                 | util/(Timer|zip/ZipFile)
                 | util/concurrent/(CountedCompleter|Executors|ForkJoin.*|Recursive.*|StructuredTaskScope.*
                                   |SubmissionPublisher|.*PoolExecutor))
            """, Pattern.COMMENTS);

    /** Classes of which only these members are allowed. */
    private static final Map<String, Set<String>> ONLY = Map.of(
            "java/lang/System",
            words("", """
                    arraycopy currentTimeMillis getLogger getProperty getSecurityManager identityHashCode lineSeparator nanoTime
                    """),
            "java/lang/Runtime",
            words("", "availableProcessors getRuntime maxMemory version"),
            "java/lang/Thread",
            words("", """
                    currentThread getContextClassLoader getId getName getStackTrace holdsLock interrupted isInterrupted
                    onSpinWait threadId
                    """),
            "java/lang/ClassLoader",
            words("", "getResource getResourceAsStream getResources getSystemClassLoader loadClass"),
            "java/net/URL",
            words("", "getFile getPath getProtocol openStream toExternalForm toString"));

    /** Matches the class, a dot, the member and its descriptor. */
    private static final Pattern REFUSED_MEMBERS = Pattern.compile("""
              .*\\.(allocateDirect|groupingByConcurrent|mapConcurrent|parallel\\w*|setDefault|wait)\\(.*
            | .*\\.printStackTrace\\(\\)V
            | java/(io/Print(Stream|Writer)|util/Formatter)\\.<init>\\(Ljava/lang/String;.*
            | java/lang/invoke/MethodHandles\\$Lookup\\.(bind|define).*
            | java/lang/constant/\\w+\\.resolve(CallSite|Constant)Desc.*
            | java/time/zone/ZoneRulesProvider\\.(refresh|registerProvider).*
            | java/net/URI\\.toURL.*
            | java/util/concurrent/Complet\\w+\\.(\\w+Async|\\w+Executor|\\w+Timeout)\\(.*
            | java/util/concurrent/ConcurrentHashMap\\.(forEach|reduce|search)\\w*\\(J.*
            | java/util/logging/Logger\\.(getAnonymousLogger|getGlobal|getParent|global).*
            """, Pattern.COMMENTS);

    private LibraryRules() {}

    /** Whether code may use a member of a class that is outside its jar. */
    static boolean allows(String owner, String member, String descriptor) {
        String whole = owner + "." + member + descriptor;
        Set<String> only = ONLY.get(owner);
        if (REFUSED_MEMBERS.matcher(whole).matches() || AllowList.readsByAddress(whole)) {
            return false;
        } else if (only != null) {
            return only.contains(member);
        }
        return THROWABLE.matcher(owner).matches()
                || CLASSES.contains(owner)
                || (PACKAGES.contains(AllowList.packageOf(owner))
                        ? !REFUSED.matcher(owner).matches()
                        : AllowList.objection(owner, member) == null);
    }

    /** What a refused use throws. */
    static String refusal(String owner, String member, @Nullable String place) {
        return (place == null ? "" : place + ": ") + AllowList.show(owner, member)
                + " is not allowed: a vat has no files, sockets or threads, and cannot reach the node that runs it";
    }
}
