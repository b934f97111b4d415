package dev.vatline.runtime.program;

import dev.vatline.runtime.program.Constancy.Changeable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that nothing in a program's static fields can change once its initializers have run. A field holds either a
 * constant, or an array or collection that the program's code {@linkplain SharedValueFlow only reads}.
 */
final class Statics {
    /** A field whose every use has been followed. */
    private record Followed(Field field, int levels) {}

    private final ProgramLoader loader;
    private final SourceLines places;
    private final Constancy constancy;
    private final Deque<Object> ownObjects = new ArrayDeque<>();
    private final Set<Followed> followed = new HashSet<>();

    Statics(ProgramLoader loader, SourceLines places, Origins origins) {
        this.loader = loader;
        this.places = places;
        constancy = new Constancy(loader, origins, ownObjects::add);
    }

    List<String> problems(Collection<Class<?>> classes) {
        List<String> problems = new ArrayList<>();
        for (Class<?> type : classes) {
            for (Field field : type.getDeclaredFields()) {
                try {
                    if (Modifier.isStatic(field.getModifiers())) {
                        checkField(field, null);
                        while (!ownObjects.isEmpty()) {
                            checkObject(ownObjects.remove());
                        }
                    }
                } catch (Changeable what) {
                    ownObjects.clear();
                    problems.add(places.ofMember(SourceLines.nameOf(type), field.getName()) + ": the static field "
                            + field.getName() + " holds " + what.getMessage()
                            + ": vats cannot share mutable state. Make it a constant, with List.copyOf, Map.copyOf or a"
                            + " record, or make it in the method that uses it");
                }
            }
        }
        return problems;
    }

    private void checkObject(Object value) throws Changeable {
        Class<?> level = value.getClass();
        for (; loader.owns(level); level = level.getSuperclass()) {
            for (Field field : level.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    checkAssignments(field, value);
                    checkField(field, value);
                }
            }
        }
        if (level != Object.class && level != Record.class && level != Enum.class && !loader.isOfLibrary(level)) {
            throw new Changeable(value);
        }
    }

    /** An enum's constructors run only while it is initialized, so what they alone set is as good as final. */
    private void checkAssignments(Field field, Object owner) throws Changeable {
        if (Modifier.isFinal(field.getModifiers())) {
            return;
        }
        String what = Constancy.show(owner) + ", whose field " + field.getName();
        if (!(owner instanceof Enum)) {
            throw new Changeable(what + " is not final");
        }
        for (Site site : accesses(field)) {
            boolean isInConstructor = site.isIn("<init>")
                    && site.type().thisClass().name().equalsString(SourceLines.nameOf(field.getDeclaringClass()));
            if (SourceLines.isWrite(site) && !isInConstructor && !site.isIn("<clinit>")) {
                throw new Changeable(what + " is set by " + site);
            }
        }
    }

    private void checkField(Field field, @Nullable Object owner) throws Changeable {
        Object value = read(field, owner);
        int levels = constancy.openLevels(value);
        if (value != null && loader.isOfLibrary(value.getClass()) && followed.add(new Followed(field, 0))) {
            for (Site site : accesses(field)) {
                Site change =
                        SourceLines.isWrite(site) || site.isIn("<clinit>") ? null : SharedValueFlow.firstChange(site);
                if (change != null) {
                    throw new Changeable(Constancy.show(value) + ", which " + change + " changes");
                }
            }
        }
        if (value == null || levels == 0 || !followed.add(new Followed(field, levels))) {
            return;
        }
        // The JDK writes the code that reads the fields of records and lambdas, so it cannot be followed.
        if (owner instanceof Record || field.getDeclaringClass().isHidden()) {
            throw new Changeable(value);
        }
        for (Site site : accesses(field)) {
            Site risk =
                    SourceLines.isWrite(site) || site.isIn("<clinit>") ? null : SharedValueFlow.firstRisk(site, levels);
            if (risk != null) {
                throw new Changeable(Constancy.show(value) + ", which " + risk + " could change or pass on");
            }
        }
    }

    private List<Site> accesses(Field field) {
        return places.accesses(SourceLines.nameOf(field.getDeclaringClass()), field.getName());
    }

    private static @Nullable Object read(Field field, @Nullable Object owner) {
        try {
            field.setAccessible(true);
            return field.get(owner);
        } catch (IllegalAccessException error) {
            throw new IllegalStateException(error);
        }
    }
}
