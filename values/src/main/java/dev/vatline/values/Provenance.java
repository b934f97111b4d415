package dev.vatline.values;

import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Where a turn's records came from and went, to tell whether each unknown component has stayed with its own record. */
final class Provenance {
    /** The records of one class that have unknown components, and one of those to name in a message. */
    private record PartlyKnown(Likeness likeness, String component) {}

    private final Map<Class<?>, PartlyKnown> byClass = new HashMap<>();

    /** The program made any other. */
    private final Set<Object> read = byIdentity();

    /** Those that were saved anywhere but in their own rows. */
    private final Set<Object> savedElsewhere = byIdentity();

    /** Those for which that would leave it open which of two places a component belongs in. */
    private final Set<Object> confined = byIdentity();

    private int newcomers;
    private @Nullable String mistake;

    void read(Object record) {
        read.add(record);
    }

    void partlyKnown(Object record, Unknown component) {
        byClass.computeIfAbsent(record.getClass(), _ -> new PartlyKnown(new Likeness(), component.name()))
                .likeness
                .add(record);
    }

    /** Whether a record is the next state of the row that these are copies of. If so, they must be saved nowhere. */
    boolean succeeds(List<Object> copies, Object next) {
        if (read.contains(next) || !Likeness.haveSameNames(copies.getLast(), next)) {
            return false;
        }
        Likeness row = new Likeness();
        copies.forEach(row::add);
        copies.forEach(this::confine);
        if (!row.includes(next)) {
            // It may be a blank that is put in several rows.
            confine(next);
        }
        return true;
    }

    /** Whether a record has another id than a row. With no id, whether it came from elsewhere with other texts or references. */
    boolean isAnother(Object row, Object next) {
        Optional<Object> id = Likeness.idOf(row);
        return id.isPresent()
                ? !Parts.areSame(id.get(), Likeness.idOf(next).orElse(null))
                : read.contains(next) && !Likeness.haveSameNames(row, next);
    }

    void written(Object record, boolean isPartlyKnown, KeptComponents.Use use) {
        PartlyKnown others = byClass.get(record.getClass());
        if (others == null) {
            return;
        } else if (isPartlyKnown && use == KeptComponents.Use.CALL) {
            note("send a %s in a call without %s", record);
        } else if (!isPartlyKnown && !read.contains(record)) {
            newcomers++;
            boolean isPassed = use == KeptComponents.Use.STEP || use == KeptComponents.Use.CALL;
            if ((isPassed && others.likeness.isBlind()) || others.likeness.includes(record)) {
                note("pass on a changed copy of a %s without %s", record);
            }
        }
        if (use != KeptComponents.Use.RESULT) {
            savedElsewhere.add(record);
            check(record);
        }
    }

    int newcomers() {
        return newcomers;
    }

    /** What the turn would do wrong. */
    Optional<String> mistake() {
        return Optional.ofNullable(mistake);
    }

    private void confine(Object record) {
        confined.add(record);
        check(record);
    }

    private void check(Object record) {
        if (confined.contains(record) && savedElsewhere.contains(record)) {
            note("have to guess which %s keeps %s", record);
        }
    }

    private void note(String what, Object record) {
        if (mistake == null) {
            String component = Objects.requireNonNull(byClass.get(record.getClass())).component;
            mistake = what.formatted(record.getClass().getSimpleName(), Values.quote(component));
        }
    }

    private static Set<Object> byIdentity() {
        return Collections.newSetFromMap(new IdentityHashMap<>(2));
    }
}
