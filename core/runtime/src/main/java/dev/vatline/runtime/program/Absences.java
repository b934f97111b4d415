package dev.vatline.runtime.program;

import dev.vatline.runtime.bytecode.Initializers;
import dev.vatline.runtime.program.Schema.Mark;
import dev.vatline.runtime.program.Schema.Part;
import dev.vatline.runtime.program.Schema.Role;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges an upgrade for what was saved without a part. An object or a row can sleep through the version that added one, and
 * must then get the value that it would have got in that version.
 */
final class Absences {
    private static final Set<String> EMPTY_IF_ABSENT = Set.of("list", "set", "sorted set", "map", "sorted map");
    private static final String LATE = " was added by an upgrade, and ";

    private Absences() {}

    /** Why the new version could not be trusted with a part that both have, or null. */
    static @Nullable String problem(String path, Part before, Part after, Upgrade upgrade, boolean allowRemovals) {
        Schema saved = upgrade.saved();
        boolean isLate = before.is(Mark.LATE) || before.is(Mark.REMOVED);
        if (after.is(Mark.TAKEN)) {
            return isLate && !after.type().endsWith("?")
                    ? path + LATE + "old objects may lack it: make it Optional in the migration's parameter"
                    : null;
        } else if (after.is(Mark.OVERWRITTEN) && !before.is(Mark.OVERWRITTEN) && (isLate || !allowRemovals)) {
            return path + " may have a saved value, which its @Migration would overwrite: let the migration take it"
                    + (isLate
                            ? " as an Optional"
                            : ", as an Optional if some objects lack it; if you mean it, allow removals");
        } else if (!isLate && !isNewInItsForm(path, before, saved)) {
            return null;
        } else if (before.role() == Role.COMPONENT
                && hasDefault(before)
                && after.type().endsWith("?")) {
            return (after.is(Mark.MIGRATED) && !becomesOptional(path, upgrade)) || allowRemovals
                    ? null
                    : path + LATE
                            + "would be empty in the records that have not been saved since; if you mean it, allow removals";
        } else if (before.role() == Role.COMPONENT) {
            return hasDefault(before) && after.is(Mark.NEEDS_VALUE) && !before.is(Mark.NEEDS_VALUE)
                    ? path + LATE + "would be null in old records: give the record that has it a @Migration"
                    : null;
        } else if (before.is(Mark.LATE)
                && !before.is(Mark.REMOVED)
                && after.is(Mark.NEEDS_VALUE)
                && !before.is(Mark.NEEDS_VALUE)) {
            return path + LATE
                    + "now only the constructor can set it, which does not run for old objects: add a @Migration";
        } else if (before.is(Mark.INITIALIZED) && !after.is(Mark.INITIALIZED)) {
            return path + LATE
                    + "old objects may still need its initializer: keep that, or add a @Migration that takes it";
        }
        return hasDefault(before) && after.is(Mark.STARTS_NULL) && !before.is(Mark.STARTS_NULL)
                ? path + LATE + "would be null in old objects: give it an initializer"
                : null;
    }

    /** Whether a component in an earlier form of a class is in its present form too, and is Optional there for the first time. */
    private static boolean becomesOptional(String path, Upgrade upgrade) {
        String type = Upgrade.topOf(path, upgrade.next());
        String inside = path.substring(type.length()).replaceFirst("^#\\d+", "");
        Part present = null;
        for (int form = 1; upgrade.next().parts().containsKey(Schema.formPath(type, form)); form++) {
            String same = Schema.formPath(type, form) + inside;
            Part before = upgrade.saved().parts().get(same);
            if (before != null && before.type().endsWith("?")) {
                return false;
            }
            present = upgrade.next().parts().get(same);
        }
        return present != null && !present.is(Mark.MIGRATED) && present.type().endsWith("?");
    }

    /** Why a field that both versions have cannot start as something else, or null. */
    static @Nullable String otherFirstValue(String path, Schema saved, Schema next) {
        Part before = Objects.requireNonNull(saved.parts().get(path));
        boolean mayBeAbsent = before.is(Mark.LATE)
                || (isNewInItsForm(path, before, saved)
                        && hasSaved(
                                Role.FIELD,
                                Objects.requireNonNull(saved.parts().get(before.parent()))
                                        .parent(),
                                saved));
        return mayBeAbsent && !Objects.requireNonNull(next.parts().get(path)).is(Mark.TAKEN)
                ? path + LATE + "its first value has changed, so old objects that have had no turn since would get"
                        + " the new one; if you mean it, allow removals"
                : null;
    }

    /** Why nobody could say what an old object gets for a field, or null. */
    static @Nullable String unclear(String path, Part field, Schema saved) {
        String form = field.parent();
        if (!field.is(Mark.UNCLEAR) || !wasRun(Role.FIELD, form, saved)) {
            return null;
        }
        Part before = saved.parts().get(path);
        boolean mayBeAbsent = before == null || before.is(Mark.LATE) || before.is(Mark.REMOVED) || field.is(Mark.TAKEN);
        return mayBeAbsent ? path + " may be new to an object, and " + Initializers.ADVICE : null;
    }

    /**
     * Why a migration cannot take a field, or null. A cluster can skip versions, so it may never have run the form, or the
     * version that added the field.
     */
    static @Nullable String neverSaved(String path, Part taken, Schema saved, boolean allowRemovals) {
        String form = taken.parent();
        if (saved.parts().containsKey(path) || !saved.parts().containsKey(form)) {
            return null;
        }
        String problem = "a migration takes " + path + ", which no version has saved";
        boolean isNewMigration = !saved.parts().containsKey(saved.formAfter(form));
        if (taken.type().endsWith("?")) {
            return isNewMigration && !allowRemovals ? problem + "; if you mean it, allow removals" : null;
        }
        return isNewMigration || hasSaved(Role.FIELD, form, saved) ? problem : null;
    }

    /** Why a component cannot be read from an earlier form that was saved without it, or null. */
    static @Nullable String nullInEarlierForm(String path, Part component, Schema saved) {
        String form = component.parent();
        Part before = saved.parts().get(path);
        Part parent = saved.parts().get(form);
        if (!component.is(Mark.NEEDS_VALUE)
                || parent == null
                || parent.is(Mark.REMOVED)
                || (before != null && !before.is(Mark.REMOVED))) {
            return null;
        }
        return wasRun(Role.COMPONENT, form, saved)
                ? path + " would be null in records that were saved without it: make it Optional"
                : null;
    }

    /** A cluster that never ran a form has the next one, and no field or component of this one. */
    private static boolean wasRun(Role role, String form, Schema saved) {
        return saved.parts().containsKey(form)
                && (!saved.parts().containsKey(saved.formAfter(form)) || hasSaved(role, form, saved));
    }

    private static boolean hasSaved(Role role, String form, Schema saved) {
        return saved.parts().subMap(form + ".", form + "/").values().stream()
                .anyMatch(part -> part.role() == role && part.parent().equals(form) && !part.is(Mark.MIGRATED));
    }

    /** Whether it is a field that came with a migration, and that objects in the first form therefore lack. */
    private static boolean isNewInItsForm(String path, Part part, Schema saved) {
        Part form = saved.parts().get(part.parent());
        return part.role() == Role.FIELD
                && form != null
                && form.role() == Role.FORM
                && !saved.parts()
                        .containsKey(
                                form.parent() + path.substring(part.parent().length()));
    }

    private static boolean hasDefault(Part part) {
        return Upgrade.PRIMITIVES.contains(part.type()) || EMPTY_IF_ABSENT.contains(part.type());
    }
}
