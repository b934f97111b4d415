package dev.vatline.runtime.program;

import dev.vatline.api.Conversion;
import dev.vatline.api.Durable;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.reflect.AccessFlag;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a program out of a jar: its durable classes and conversions, the classes that they mention, its libraries and its
 * resources. Its other classes are never loaded, unless it is trusted.
 */
public final class Jar {
    /** It must fit in one message, also on a node with a small heap. */
    public static final int MAX_BYTES = 7 << 20;

    static final int MAX_UNPACKED_BYTES = 32 << 20;
    private static final int MAX_HIERARCHY_DEPTH = 100;
    private static final String DURABLE = Durable.class.getName().replace('.', '/');
    private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("L([^;<:(]+)[;<]");

    private static final Pattern LIBRARY = Pattern.compile("META-INF/lib/[^/]+\\.jar");
    private static final String SERVICES = "META-INF/services/";
    private static final String CONVERSIONS = SERVICES + Conversion.class.getName();

    /** Comes before a trusted jar wherever it is stored or sent. No jar can begin with it. */
    private static final byte[] TRUST_MARK = "trusted\n".getBytes(StandardCharsets.UTF_8);

    private static final String TRUST_SUFFIX = "+trusted";

    private final boolean isTrusted;
    private final Map<String, byte[]> files = new TreeMap<>();
    private final Map<String, ClassModel> all = new TreeMap<>();
    private final Libraries libraries = new Libraries();
    private final Map<String, Set<String>> mentions = new HashMap<>();
    private int room = MAX_UNPACKED_BYTES;

    Jar(byte[] stored) {
        isTrusted = isTrusted(stored);
        byte[] jar = unmarked(stored);
        requireSmallEnough(jar);
        unpack(jar, false);
        if (isTrusted) {
            // It can find by name the classes that it does not mention.
            files.forEach(libraries::addClass);
            files.forEach((name, bytes) -> libraries.addResource(name + ".class", bytes));
        }
    }

    /** A deployer's jar as the cluster keeps it. Only the deployer's word makes it trusted, and nothing in the file. */
    public static byte[] toStore(byte[] file, boolean isTrusted) {
        if (isTrusted(file)) {
            throw new ProgramRefused("the file is not a jar");
        }
        requireSmallEnough(file);
        byte[] jar = Repacking.inOrder(file);
        return isTrusted
                ? ByteBuffer.allocate(TRUST_MARK.length + jar.length)
                        .put(TRUST_MARK)
                        .put(jar)
                        .array()
                : jar;
    }

    private static void requireSmallEnough(byte[] jar) {
        if (jar.length > MAX_BYTES) {
            throw new ProgramRefused("the jar is larger than " + (MAX_BYTES >> 20) + " MiB");
        }
    }

    static ProgramRefused unpacksToTooMuch() {
        return new ProgramRefused("the jar unpacks to more than " + (MAX_UNPACKED_BYTES >> 20) + " MiB");
    }

    static boolean isLibrary(String file) {
        return LIBRARY.matcher(file).matches();
    }

    /** Whether the stored jar with this digest is trusted. */
    public static boolean isTrusted(String digest) {
        return digest.endsWith(TRUST_SUFFIX);
    }

    boolean isTrusted() {
        return isTrusted;
    }

    static boolean isTrusted(byte[] stored) {
        return Arrays.equals(stored, 0, Math.min(stored.length, TRUST_MARK.length), TRUST_MARK, 0, TRUST_MARK.length);
    }

    private static byte[] unmarked(byte[] stored) {
        return isTrusted(stored) ? Arrays.copyOfRange(stored, TRUST_MARK.length, stored.length) : stored;
    }

    /** The file's SHA-256. A trusted jar's has a suffix, since it is another version than the same file untrusted. */
    public static String digest(byte[] stored) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(unmarked(stored)))
                    + (isTrusted(stored) ? TRUST_SUFFIX : "");
        } catch (NoSuchAlgorithmException error) {
            throw new IllegalStateException(error);
        }
    }

    Libraries libraries() {
        return libraries;
    }

    Stream<String> durableClasses() {
        return all.keySet().stream().filter(this::isDurable);
    }

    /** The program's classes, by their internal names. */
    NavigableMap<String, ClassModel> programClasses() {
        Deque<String> pending = new ArrayDeque<>();
        durableClasses().forEach(pending::add);
        if (pending.isEmpty()) {
            throw new ProgramRefused("the file is not a jar, or has no class that extends Durable");
        }
        libraries.resources(CONVERSIONS).forEach(list -> addProviders(list, pending));
        return closure(pending, all::get, Jar::addMentioned);
    }

    /** Those, and the libraries' classes that they lead to, also by a name in a text or in a list of services. */
    NavigableMap<String, ClassModel> reachableClasses(Predicate<String> isFollowed) {
        NavigableMap<String, ClassModel> own = programClasses();
        Deque<String> pending = new ArrayDeque<>(own.keySet());
        libraries.resourcesUnder(SERVICES).forEach(list -> addProviders(list, pending));
        return closure(
                pending,
                name -> own.containsKey(name) || !isFollowed.test(name) ? own.get(name) : libraries.model(name),
                Jar::addMentionedOrNamed);
    }

    /** The program's classes, and those of its libraries that were written for vats. */
    NavigableMap<String, ClassModel> classesOfVats() {
        return classesOfVatsAnd(_ -> false);
    }

    /** Those, and the libraries' interfaces that they lead to. Any may declare a remote method. */
    NavigableMap<String, ClassModel> classesOfVatsAndInterfaces() {
        return classesOfVatsAnd(name -> Stream.ofNullable(libraries.model(name))
                .anyMatch(model -> model.flags().has(AccessFlag.INTERFACE)));
    }

    private NavigableMap<String, ClassModel> classesOfVatsAnd(Predicate<String> isAlsoFollowed) {
        Set<String> own = programClasses().keySet();
        return reachableClasses(
                name -> isAlsoFollowed.test(name) || (!ReviewedLibraries.has(name) && usesTheApi(name, own)));
    }

    /** By itself, or by a class that it mentions, such as a remote interface. */
    private boolean usesTheApi(String name, Set<String> own) {
        return mentionedBy(name)
                .flatMap(other -> Stream.concat(Stream.of(other), mentionedBy(other)))
                .anyMatch(other -> other.startsWith(AllowList.packageOf(DURABLE)) || own.contains(other));
    }

    private Stream<String> mentionedBy(String libraryClass) {
        return mentions
                .computeIfAbsent(libraryClass, _ -> {
                    Deque<String> all = new ArrayDeque<>();
                    Stream.ofNullable(libraries.model(libraryClass))
                            .forEach(model -> model.constantPool().forEach(entry -> addMentioned(entry, all)));
                    return Set.copyOf(all);
                })
                .stream();
    }

    private static NavigableMap<String, ClassModel> closure(
            Deque<String> pending,
            Function<String, @Nullable ClassModel> models,
            BiConsumer<PoolEntry, Deque<String>> addNext) {
        NavigableMap<String, ClassModel> reached = new TreeMap<>();
        while (!pending.isEmpty()) {
            String name = pending.remove();
            ClassModel model = reached.containsKey(name) ? null : models.apply(name);
            if (model != null) {
                reached.put(name, model);
                model.constantPool().forEach(entry -> addNext.accept(entry, pending));
            }
        }
        return reached;
    }

    private static void addProviders(byte[] list, Deque<String> pending) {
        new String(list, StandardCharsets.UTF_8)
                .lines()
                .forEach(
                        line -> pending.add(line.replaceFirst("#.*", "").strip().replace('.', '/')));
    }

    private static void addMentionedOrNamed(PoolEntry entry, Deque<String> pending) {
        addMentioned(entry, pending);
        if (entry instanceof StringEntry text) {
            pending.add(text.stringValue().replace('.', '/'));
        }
    }

    private static void addMentioned(PoolEntry entry, Deque<String> pending) {
        if (entry instanceof ClassEntry type) {
            pending.add(type.asInternalName());
        } else if (entry instanceof Utf8Entry text && text.stringValue().indexOf(';') >= 0) {
            for (Matcher found = CLASS_IN_SIGNATURE.matcher(text.stringValue()); found.find(); ) {
                pending.add(found.group(1));
            }
        }
    }

    private boolean isDurable(String name) {
        String level = name;
        for (int depth = 0; depth < MAX_HIERARCHY_DEPTH && (all.containsKey(level) || libraries.has(level)); depth++) {
            ClassModel model = all.containsKey(level) ? all.get(level) : libraries.model(level);
            level = Objects.requireNonNull(model)
                    .superclass()
                    .map(ClassEntry::asInternalName)
                    .orElse("");
        }
        return level.equals(DURABLE);
    }

    private void unpack(byte[] jar, boolean isLibrary) {
        try (ZipInputStream in = new ZipInputStream(new ByteArrayInputStream(jar))) {
            for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
                byte[] bytes = in.readNBytes(room + 1);
                room -= bytes.length;
                if (room < 0) {
                    throw unpacksToTooMuch();
                }
                add(entry.getName(), bytes, isLibrary);
            }
        } catch (IOException error) {
            throw new ProgramRefused("the jar is damaged: " + error.getMessage());
        }
    }

    private void add(String file, byte[] bytes, boolean isOfLibrary) {
        if (!isOfLibrary && isLibrary(file)) {
            unpack(bytes, true);
        } else if (!file.endsWith(".class")) {
            libraries.addResource(file, bytes);
        } else if (!file.startsWith("META-INF/") && !AllowList.isReserved(file)) {
            String name = file.substring(0, file.length() - ".class".length());
            if (isOfLibrary) {
                libraries.addClass(name, bytes);
                return;
            }
            ClassModel model = parse(file, bytes);
            if (name.equals(model.thisClass().asInternalName())) {
                all.put(name, model);
                files.put(name, bytes);
            }
        }
    }

    private static ClassModel parse(String file, byte[] bytes) {
        try {
            return ClassFile.of().parse(bytes);
        } catch (IllegalArgumentException error) {
            throw new ProgramRefused(file + " is not a class file that Java 25 can read: " + error.getMessage());
        }
    }
}
