package dev.vatline.runtime.program;

import dev.vatline.runtime.program.Constancy.Changeable;
import dev.vatline.values.FieldAccess;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.AbstractCollection;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that nothing in a program's static fields can change once its initializers have run. A field holds either a
 * constant, or an array or collection that the program's code {@linkplain SharedValueFlow only reads}.
 */
final class Statics {
    /** A field whose every use has been followed. */
    private record Followed(Field field, int levels) {}

    private static final Set<Class<?>> STATELESS = Set.of(
            Object.class,
            Record.class,
            Enum.class,
            Number.class,
            AbstractCollection.class,
            AbstractList.class,
            AbstractSet.class,
            AbstractMap.class);

    private final ProgramLoader loader;
    private final SourceLines places;
    private final Constancy constancy;
    private final Deque<Object> objects = new ArrayDeque<>();
    private final Set<Followed> followed = new HashSet<>();

    /** Null if libraries' objects are taken on trust, as far as the program does not plainly change them. */
    private final @Nullable Startup startup;

    /** For a version that is to run. */
    Statics(ProgramLoader loader, SourceLines places, Origins origins) {
        this(loader, places, origins, null);
    }

    /** For {@link LibraryState}, which judges libraries' classes and objects too. */
    Statics(ProgramLoader loader, SourceLines places, Origins origins, @Nullable Startup startup) {
        this.loader = loader;
        this.places = places;
        this.startup = startup;
        constancy = new Constancy(loader, origins, startup != null, objects::add);
    }

    List<String> problems(Collection<Class<?>> classes) {
        return findings(classes, _ -> true).stream()
                .map(finding ->
                        finding.text() + ": vats cannot share mutable state. Make it a constant, with List.copyOf,"
                                + " Map.copyOf or a record, or make it in the method that uses it")
                .toList();
    }

    List<Finding> findings(Collection<Class<?>> classes, Predicate<Field> isJudged) {
        List<Finding> findings = new ArrayList<>();
        for (Class<?> type : classes) {
            for (Field field : type.getDeclaredFields()) {
                try {
                    if (Modifier.isStatic(field.getModifiers()) && isJudged.test(field)) {
                        checkStatic(field);
                    }
                } catch (Changeable what) {
                    objects.clear();
                    // Another field may lead to the same thing, and must not pass for that.
                    followed.clear();
                    constancy.forget();
                    findings.add(new Finding(
                            type.getName() + "." + field.getName(),
                            places.ofMember(SourceLines.nameOf(type), field.getName()) + ": the static field "
                                    + field.getName() + " holds " + what.getMessage()));
                }
            }
        }
        return findings;
    }

    /** Whether a field that has been checked leads to one of Jackson's mappers that has setters. */
    boolean holdsMapper() {
        return constancy.hasMetMapper();
    }

    private void checkStatic(Field field) throws Changeable {
        for (Site site : accesses(field)) {
            if (!Modifier.isFinal(field.getModifiers()) && SourceLines.isWrite(site) && !isBeforeTurns(site, field)) {
                throw new Changeable("a value that " + site + " sets");
            }
        }
        try {
            checkField(field, null);
            while (!objects.isEmpty()) {
                checkObject(objects.remove());
            }
        } catch (NoClassDefFoundError missing) {
            throw new Changeable("an object that cannot be looked into without " + missing.getMessage());
        }
    }

    private void checkObject(Object value) throws Changeable {
        Class<?> level = value.getClass();
        for (; loader.owns(level) || constancy.isJudged(level); level = level.getSuperclass()) {
            for (Field field : level.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    checkAssignments(field, value);
                    checkField(field, value);
                }
            }
        }
        if (!STATELESS.contains(level) && !loader.isOfLibrary(level)) {
            throw new Changeable(value);
        }
    }

    /** What only constructors set is as good as final. A program's author can add that word, so only its enums may lack it. */
    private void checkAssignments(Field field, Object owner) throws Changeable {
        if (Modifier.isFinal(field.getModifiers())) {
            return;
        }
        String what = Constancy.show(owner) + ", whose field " + field.getName();
        if (!isFollowable(field) || (loader.owns(field.getDeclaringClass()) && !(owner instanceof Enum))) {
            throw new Changeable(what + " is not final");
        }
        for (Site site : accesses(field)) {
            if (SourceLines.isWrite(site) && !isInConstructor(site, field) && !isBeforeTurns(site, field)) {
                throw new Changeable(what + " is set by " + site);
            }
        }
    }

    private void checkField(Field field, @Nullable Object owner) throws Changeable {
        field.setAccessible(true);
        Object value = FieldAccess.get(field, owner);
        int levels = constancy.openLevels(value);
        if (value != null && loader.isOfLibrary(value.getClass()) && followed.add(new Followed(field, 0))) {
            for (Site site : loadsInTurns(field)) {
                Site change = SharedValueFlow.firstChange(site);
                if (change != null) {
                    throw new Changeable(Constancy.show(value) + ", which " + change + " changes");
                }
            }
        }
        if (value == null || levels == 0 || !followed.add(new Followed(field, levels))) {
            return;
        }
        // The JDK writes the code that reads the fields of records, so it cannot be followed.
        if (owner instanceof Record || !isFollowable(field)) {
            throw new Changeable(value);
        }
        for (Site site : loadsInTurns(field)) {
            Site risk = SharedValueFlow.firstRisk(site, levels);
            if (risk != null) {
                throw new Changeable(Constancy.show(value) + ", which " + risk + " could change or pass on");
            }
        }
    }

    /** The code of a lambda's class, or of a reviewed library, is not at hand. */
    private boolean isFollowable(Field field) {
        return places.has(SourceLines.nameOf(field.getDeclaringClass()));
    }

    private List<Site> loadsInTurns(Field field) {
        boolean isOfLibrary = loader.isOfLibrary(field.getDeclaringClass());
        return places.loads(SourceLines.nameOf(field.getDeclaringClass()), field.getName())
                .filter(site -> !isBeforeTurns(site, field) && !(isOfLibrary && isInConstructor(site, field)))
                .toList();
    }

    private boolean isBeforeTurns(Site site, Field field) {
        return startup == null
                ? site.isIn("<clinit>")
                : startup.isOverWith(site, SourceLines.nameOf(field.getDeclaringClass()));
    }

    private static boolean isInConstructor(Site site, Field field) {
        return !Modifier.isStatic(field.getModifiers())
                && site.isIn("<init>")
                && site.type().thisClass().name().equalsString(SourceLines.nameOf(field.getDeclaringClass()));
    }

    private List<Site> accesses(Field field) {
        return places.accesses(SourceLines.nameOf(field.getDeclaringClass()), field.getName());
    }
}
