package dev.vatline.runtime.program;

import dev.vatline.api.Durable;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the confined and metered form of one jar's classes: its own at once, and a library's when it is first needed. */
final class Rewriter {
    private static final int MAX_HIERARCHY_DEPTH = 100;

    /** @param members each one's name and descriptor */
    private record Outline(String parent, boolean isInterface, Set<String> members) {
        static Outline of(ClassModel model) {
            Set<String> members = new HashSet<>();
            model.methods().forEach(it -> members.add(it.methodName() + "" + it.methodType()));
            model.fields().forEach(it -> members.add(it.fieldName() + "" + it.fieldType()));
            return new Outline(
                    model.superclass().map(ClassEntry::asInternalName).orElse(""),
                    model.flags().has(AccessFlag.INTERFACE),
                    members);
        }
    }

    private final Libraries libraries;
    private final boolean isTrusted;
    private final Map<String, Outline> outlines = new ConcurrentHashMap<>();
    private final Map<String, byte[]> own = new HashMap<>();
    private final Map<String, byte[]> ofLibraries = new ConcurrentHashMap<>();

    /** By package: whether it has a list, a set or a map with a {@code hashCode} of its own. */
    private final Map<String, Boolean> hasCollections = new ConcurrentHashMap<>();

    private final ClassHierarchyResolver hierarchy;

    Rewriter(Map<String, ClassModel> models, Libraries libraries, boolean isTrusted) {
        this.isTrusted = isTrusted;
        this.libraries = libraries;
        models.forEach((name, model) -> outlines.put(name, Outline.of(model)));
        models.forEach((name, model) -> {
            if (isHashingCollection(model, models)) {
                hasCollections.put(AllowList.packageOf(name), true);
            }
        });
        ClassHierarchyResolver inJar = this::infoOf;
        // A library can mention an optional one that is absent, in code that never runs.
        hierarchy = inJar.orElse(ClassHierarchyResolver.ofClassLoading(Durable.class.getClassLoader()))
                .orElse(_ -> ClassHierarchyInfo.ofClass(ConstantDescs.CD_Object));
    }

    boolean isTrusted() {
        return isTrusted;
    }

    Libraries libraries() {
        return libraries;
    }

    /** Throws {@link ProgramRefused} if it cannot be done. */
    void addOwn(String internalName, ClassModel model, SourceLines places, TimelessCode code) {
        try {
            own.put(
                    internalName,
                    Metering.rewrite(
                            model,
                            hierarchy,
                            isTrusted,
                            new Confinement(this),
                            new IdentityHiding(this, model),
                            code,
                            isDurable(internalName)));
        } catch (IllegalArgumentException error) {
            throw new ProgramRefused(places.ofClass(internalName) + ": " + unmetered(error));
        }
    }

    byte @Nullable [] ownClass(String internalName) {
        return own.get(internalName);
    }

    byte @Nullable [] libraryClass(String internalName) {
        byte[] known = ofLibraries.get(internalName);
        if (known != null) {
            return known;
        }
        try {
            ClassModel model = libraries.model(internalName);
            if (model == null) {
                return null;
            }
            byte[] bytes = Metering.rewrite(
                    model,
                    hierarchy,
                    true,
                    new Confinement(this),
                    new IdentityHiding(this, model),
                    new TimelessCode(Map.of(internalName, model)),
                    isDurable(internalName));
            ofLibraries.put(internalName, bytes);
            return bytes;
        } catch (IllegalArgumentException error) {
            throw new LinkageError(internalName.replace('/', '.') + ": " + unmetered(error));
        }
    }

    /** The class outside the jar in which the search for a member goes on, or null if a class of the jar declares it. */
    @Nullable
    String ownerOutside(MemberRefEntry member) {
        String owner = member.owner().asSymbol().isArray()
                ? "java/lang/Object"
                : member.owner().asInternalName();
        for (int depth = 0; depth < MAX_HIERARCHY_DEPTH; depth++) {
            Outline outline = outlineOf(owner);
            if (outline == null) {
                break;
            } else if (outline.members.contains(member.name() + "" + member.type())) {
                return null;
            }
            owner = outline.parent;
        }
        return owner;
    }

    /**
     * A list, a set, a map or an entry can be equal to one of the JDK's, so the JDK's tables must get the same hash from both.
     * A collection's package may help to work that out.
     */
    boolean mustHashAsTheJdk(ClassModel model) {
        return hashesAsOneOf(List.of(Map.Entry.class), model, Map.of())
                || hasCollections.computeIfAbsent(
                        AllowList.packageOf(model.thisClass().asInternalName()),
                        name -> libraries.modelsIn(name).anyMatch(each -> isHashingCollection(each, Map.of())));
    }

    /** One of the JDK's or the API's. */
    static Optional<Class<?>> classOutside(String internalName) {
        try {
            return AllowList.isReserved(internalName)
                    ? Optional.of(Class.forName(internalName.replace('/', '.'), false, Durable.class.getClassLoader()))
                    : Optional.empty();
        } catch (ClassNotFoundException _) {
            return Optional.empty();
        }
    }

    private boolean isHashingCollection(ClassModel model, Map<String, ClassModel> others) {
        return hashesAsOneOf(List.of(List.class, Set.class, Map.class), model, others);
    }

    private boolean hashesAsOneOf(List<Class<?>> kinds, ClassModel model, Map<String, ClassModel> others) {
        if (model.methods().stream().noneMatch(method -> method.methodName().equalsString("hashCode"))) {
            return false;
        }
        Set<String> ancestors = new HashSet<>();
        for (Deque<ClassModel> pending = new ArrayDeque<>(List.of(model)); !pending.isEmpty(); ) {
            ClassModel next = pending.remove();
            Stream.concat(next.superclass().stream(), next.interfaces().stream())
                    .map(ClassEntry::asInternalName)
                    .filter(ancestors::add)
                    .flatMap(name ->
                            Stream.ofNullable(others.containsKey(name) ? others.get(name) : libraries.model(name)))
                    .forEach(pending::add);
        }
        return ancestors.stream()
                .flatMap(name -> classOutside(name).stream())
                .anyMatch(ancestor -> kinds.stream().anyMatch(kind -> kind.isAssignableFrom(ancestor)));
    }

    private boolean isDurable(String internalName) {
        return Stream.iterate(outlineOf(internalName), Objects::nonNull, outline -> outlineOf(outline.parent))
                .limit(MAX_HIERARCHY_DEPTH)
                .anyMatch(outline -> outline.parent.equals(SourceLines.nameOf(Durable.class)));
    }

    private @Nullable Outline outlineOf(String internalName) {
        return outlines.computeIfAbsent(
                internalName,
                name -> libraries.has(name) ? Outline.of(Objects.requireNonNull(libraries.model(name))) : null);
    }

    private @Nullable ClassHierarchyInfo infoOf(ClassDesc type) {
        Outline outline = outlineOf(AllowList.internalName(type));
        if (outline == null) {
            return null;
        }
        return outline.isInterface
                ? ClassHierarchyInfo.ofInterface()
                : ClassHierarchyInfo.ofClass(ClassDesc.ofInternalName(outline.parent));
    }

    private static String unmetered(IllegalArgumentException error) {
        return "the class cannot be metered: "
                + String.valueOf(error.getMessage()).lines().findFirst().orElse("");
    }
}
