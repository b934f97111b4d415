package dev.vatline.runtime.program;

import dev.vatline.runtime.program.Schema.Mark;
import dev.vatline.runtime.program.Schema.Part;
import dev.vatline.runtime.program.Schema.Role;
import dev.vatline.runtime.program.Vouches.Claim;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether a new version can take over. It is judged by what earlier versions could have saved or sent, since what they
 * did save is spread over the cluster and is still changing.
 *
 * @param saved the schemas of all earlier versions, merged
 */
public record Upgrade(Schema saved, Schema next, Vouches vouches) {
    /** A reason to refuse. It is {@code near} the path of its part, or of the parent of a part that was removed. */
    public record Problem(String near, String text) {}

    /** In each list, a type can be read as any later one. */
    private static final List<List<String>> WIDENINGS = List.of(
            List.of("byte", "short", "integer", "long", "biginteger", "bigdecimal"),
            List.of("float", "double"),
            List.of("character", "string"),
            List.of("sorted set", "set", "list"),
            List.of("sorted map", "map"));

    private static final Map<String, String> BOXES = Map.of("int", "integer", "char", "character");
    static final Set<String> PRIMITIVES = Set.of("boolean", "byte", "short", "int", "long", "float", "double", "char");

    /** The type of a part which says that a record's migration takes another record that has the same form. */
    static final String LOOKALIKE = "lookalike";

    /** Messages come and go, so a method that was removed may later return with other types. */
    private static final Set<Role> IN_MESSAGES = Set.of(Role.METHOD, Role.STEP, Role.ARGUMENT, Role.RESULT);

    private static final Set<Role> STATE = Set.of(Role.FIELD, Role.TABLE, Role.COMPONENT);

    private static final String RENAME = ". To rename it, mark it @SavedAs with its old name";
    private static final String CONVERT = ". To convert it, add a @Migration";

    private static final String KEY_CODE_CHANGED =
            " is made by a constructor or a conversion that has changed, so its rows"
                    + " might not be found; if it makes the same keys as before, allow removals";

    private static final String SAME_FORM =
            " may have been saved by the record that its migration takes, and would not be converted:"
                    + " add a @Migration from that form too; if the record in this place is the same as before, use ";

    public Upgrade(Schema saved, Schema next) {
        this(saved, next, Vouches.NONE);
    }

    /** The reasons that the schemas give to refuse it. {@link ConductCheck} adds those of the code. */
    public List<Problem> problems(boolean allowRemovals) {
        List<Problem> problems = new ArrayList<>();
        saved.parts().forEach((path, before) -> {
            Part after = next.parts().get(path);
            if (before.role() == Role.KEY_CODE) {
                if (after != null && !after.type().equals(before.type()) && isKept(before.parent()) && !allowRemovals) {
                    problems.add(new Problem(path, before.parent() + KEY_CODE_CHANGED));
                }
            } else if (before.role() == Role.FIRST_VALUE) {
                if (after != null
                        && !after.type().equals(before.type())
                        && !allowRemovals
                        && isSound(before.parent())) {
                    add(before.parent(), Absences.otherFirstValue(before.parent(), saved, next), problems);
                }
            } else if (after != null && !canRead(before, after)) {
                problems.add(new Problem(path, change(path, before, after)));
            } else if (after != null) {
                add(path, Absences.problem(path, before, after, this, allowRemovals), problems);
            } else if (isKept(before.parent())) {
                add(before.parent(), removal(path, before, allowRemovals), problems);
            }
        });
        next.parts().forEach((path, after) -> {
            add(path, Absences.unclear(path, after, saved), problems);
            if (isAdded(path, after)) {
                add(path, addition(path, after), problems);
            } else if (after.is(Mark.TAKEN)) {
                add(path, Absences.neverSaved(path, after, saved, allowRemovals), problems);
            } else if (after.role() == Role.COMPONENT && after.is(Mark.MIGRATED) && isKept(after.parent())) {
                add(path, Absences.nullInEarlierForm(path, after, saved), problems);
            }
        });
        problems.addAll(unvouched(saved.signatures().problems(next.signatures())));
        return problems;
    }

    /** Those of the reasons for which old objects are parked, if an earlier release has accepted the new version. */
    public List<String> unclearFields() {
        return next.parts().entrySet().stream()
                .flatMap(part -> Stream.ofNullable(Absences.unclear(part.getKey(), part.getValue(), saved)))
                .toList();
    }

    /**
     * The further reasons to refuse it if a trial or a rollback has left an earlier version running. That version still saves and
     * sends what a later one removed, so those removals excuse nothing.
     */
    public List<Problem> problemsAfter(Schema running, boolean allowRemovals) {
        List<Problem> problems = unvouched(saved.signatures().movedBetween(running.signatures(), next.signatures()));
        return problems.isEmpty()
                ? new Upgrade(saved.stillSavedBy(running), next, vouches).problems(allowRemovals)
                : problems;
    }

    private List<Problem> unvouched(Map<String, String> byMethod) {
        return byMethod.entrySet().stream()
                .filter(each -> !vouches.has(Claim.PARAMETERS, each.getKey()))
                .map(each -> new Problem(
                        each.getKey() + "()",
                        each.getValue()
                                + ": keep their order, or add a method with another name; if each still means what the one in its place did, use "
                                + Claim.PARAMETERS.option(each.getKey())))
                .toList();
    }

    /** What could be in saved state once the new version has run. */
    public Schema merged() {
        NavigableMap<String, Part> parts = new TreeMap<>();
        // A parent's path sorts before its parts'.
        saved.parts().forEach((path, before) -> {
            Part after = next.parts().get(path);
            if (after != null) {
                parts.put(path, after.is(Mark.OVERWRITTEN) ? before.marked(Mark.OVERWRITTEN) : before);
            } else if (!IN_MESSAGES.contains(before.role())
                    && (before.role() == Role.CLASS || parts.containsKey(before.parent()))) {
                parts.put(path, before.marked(Mark.REMOVED));
            }
        });
        next.parts().forEach((path, after) -> {
            if (!after.is(Mark.MIGRATED) || saved.parts().isEmpty()) {
                Part before = saved.parts().get(path);
                boolean isLate =
                        after.canBeLate() && (isAdded(path, after) || (before != null && before.is(Mark.LATE)));
                parts.put(path, isLate ? after.marked(Mark.LATE) : after);
            }
        });
        return new Schema(parts, saved.signatures().followedBy(next.signatures(), vouches), saved.isComplete());
    }

    /** Whether the new version has this part, as the same kind of thing. If not, one problem stands for all inside it. */
    private boolean isKept(String path) {
        Part before = saved.parts().get(path);
        Part after = next.parts().get(path);
        return before == null || (after != null && canRead(before, after));
    }

    /** Whether a field that both versions have gives no other reason to refuse. */
    private boolean isSound(String field) {
        Part before = saved.parts().get(field);
        Part after = next.parts().get(field);
        return before != null
                && after != null
                && canRead(before, after)
                && Absences.problem(field, before, after, this, false) == null;
    }

    /** Whether something may have been saved that has the part's parent and lacks the part. */
    private boolean isAdded(String path, Part after) {
        Part before = saved.parts().get(path);
        Part parent = saved.parts().get(after.parent());
        return parent != null
                && isKept(after.parent())
                && !after.is(Mark.MIGRATED)
                && (before == null || (before.is(Mark.REMOVED) && !parent.is(Mark.REMOVED)));
    }

    private String change(String path, Part before, Part after) {
        if (!before.sameAs().equals(after.sameAs()) && before.type().equals(after.type())) {
            return path + " had " + typeAt(before) + " and now has " + typeAt(after) + CONVERT;
        }
        if (before.role() == Role.RESULT) {
            return path + " was " + before.type() + " and is now " + after.type()
                    + ", so whoever waits for it could not read it: add a method or a field for the new type";
        }
        boolean canConvert = before.role() != Role.KEY && before.role() != Role.CLASS;
        if (canConvert && gainsForm(path)) {
            return path + " was " + before.type() + ", and its @Migration from form 1 takes "
                    + after.type().replace("?", "")
                    + ", so what was saved could not be read: "
                    + (before.type().endsWith("?") ? "keep it Optional, and " : "")
                    + "let the migration take " + before.type().replace("?", "");
        }
        return path + " was " + before.type() + " and is now " + after.type() + ", so what was saved could not be read"
                + (canConvert ? CONVERT : "");
    }

    private static String replaced(String removed, String added) {
        return removed + " is removed and " + added + " is added, which would start empty" + RENAME + CONVERT;
    }

    private static void add(String near, @Nullable String problem, List<Problem> problems) {
        if (problem != null) {
            problems.add(new Problem(near, problem));
        }
    }

    private static String typeAt(Part part) {
        return part.sameAs().map(outer -> "the type of " + outer).orElse("a type of its own");
    }

    private @Nullable String removal(String path, Part before, boolean allowRemovals) {
        if (before.role() == Role.KEY) {
            return path + " is removed from a table's key, so its rows could not be found";
        }
        // A reader refuses a record that lacks one component and has another that it does not know.
        String added = before.role() == Role.COMPONENT ? addedComponent(before.parent()) : null;
        if (added != null) {
            return replaced(path, added);
        }
        String late =
                before.role() == Role.COMPONENT && !before.is(Mark.REMOVED) ? lateComponent(before.parent()) : null;
        if (late != null) {
            return path + " is removed, and " + late + " was added by an upgrade, so old records could not be read:"
                    + " make that Optional, or add a @Migration";
        }
        String problem = switch (before.role()) {
            case CLASS -> "the class " + path + " is removed, and objects of it may exist" + RENAME;
            case INTERFACE -> path + " is removed, and objects may be exported under it" + RENAME;
            case METHOD -> "the method " + path + " is removed, and calls to it may be in flight" + RENAME;
            case STEP -> "the step " + path + " is removed, and a saved continuation may need it" + RENAME;
            case ARGUMENT -> path + " is removed, and saved messages may have it";
            case RESULT -> path + " is removed, and whoever waits for the result may need it";
            case TABLE -> "the table " + path + " is removed, and its rows would be out of reach" + RENAME;
            case CASE -> "the case " + path + " is removed, and saved state may have it" + RENAME;
            case FORM -> "the migration to " + path + " is removed, and saved state may be in that form";
            // An object keeps a removed field, so that is harmless unless something else is meant to take its place.
            case FIELD -> addedState(before).map(other -> replaced(path, other)).orElse(null);
            case COMPONENT -> path + " is removed, and its saved values would be out of reach" + RENAME + CONVERT;
            case FORMER_FIELD, KEY, KEY_CODE, CONTENT, FIRST_VALUE, WORK -> null;
        };
        return problem == null || allowRemovals || before.is(Mark.REMOVED)
                ? null
                : problem + "; if you mean it, allow removals";
    }

    /** The path of a component that the record gains and that is not optional, or null. */
    private @Nullable String addedComponent(String record) {
        return neededComponent(record, (path, part) -> !saved.parts().containsKey(path) || isAdded(path, part));
    }

    /** The same, for one that an earlier upgrade added. */
    private @Nullable String lateComponent(String record) {
        return neededComponent(
                record, (path, part) -> saved.parts().getOrDefault(path, part).is(Mark.LATE));
    }

    private @Nullable String neededComponent(String record, BiPredicate<String, Part> test) {
        return next.parts().subMap(record + ".", record + "/").entrySet().stream()
                .filter(each -> each.getValue().parent().equals(record)
                        && !each.getValue().type().endsWith("?")
                        && test.test(each.getKey(), each.getValue()))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    /** The path of a field, a table or a component that is new anywhere in a field's class. */
    private Optional<String> addedState(Part field) {
        String type = topOf(field.parent(), saved);
        return next.parts().entrySet().stream()
                .filter(added -> STATE.contains(added.getValue().role())
                        && !saved.parts().containsKey(added.getKey())
                        && topOf(added.getKey(), next).equals(type))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** The class or the method that a part is in. */
    static String topOf(String path, Schema schema) {
        Part part = schema.parts().get(path);
        return part == null || part.role() == Role.CLASS || IN_MESSAGES.contains(part.role())
                ? path
                : topOf(part.parent(), schema);
    }

    private @Nullable String addition(String path, Part after) {
        String constructed = " is new, and the constructor sets or fills it, which does not run for old objects";
        return switch (after.role()) {
            case KEY ->
                after.type().equals("form")
                        ? after.parent()
                                + " gains a @Migration, which cannot convert a table's keys, so its rows could not be found"
                        : path + " is added to a table's key, so its rows could not be found";
            case ARGUMENT ->
                after.type().endsWith("?") ? null : path + " is new, and saved messages lack it: make it Optional";
            case COMPONENT ->
                after.is(Mark.NEEDS_VALUE)
                        ? path + " is new, and would be null in saved records: make it Optional, or add a @Migration"
                        : null;
            case FIELD ->
                after.is(Mark.NEEDS_VALUE)
                        ? path + constructed + ": give it an initializer, or add a @Migration that assigns it"
                        : null;
            case TABLE -> {
                String table = path.replace("{}", "");
                yield after.is(Mark.NEEDS_VALUE) && !gainsForm(after.parent()) && !vouches.has(Claim.EMPTY, table)
                        ? path + constructed + ": add a @Migration that fills it; if they do not need it, use "
                                + Claim.EMPTY.option(table)
                        : null;
            }
            case CONTENT -> {
                String record = Vouches.subjectOf(after.parent());
                yield after.type().equals(LOOKALIKE) && !vouches.has(Claim.RECORD, record)
                        ? after.parent() + SAME_FORM + Claim.RECORD.option(record)
                        : null;
            }
            default -> null;
        };
    }

    private boolean gainsForm(String type) {
        return next.parts().subMap(type + "#", type + "$").entrySet().stream()
                .anyMatch(form ->
                        form.getValue().parent().equals(type) && !saved.parts().containsKey(form.getKey()));
    }

    private static boolean canRead(Part before, Part after) {
        if (before.role() == Role.CLASS) {
            // An object that was exported under its class's only interface does not record which.
            return before.type().equals(after.type());
        }
        return before.sameAs().equals(after.sameAs()) && canRead(before.type(), after.type());
    }

    /** Whether a value of one type can be read as another, leaving aside what is inside it. */
    static boolean canRead(String before, String after) {
        boolean losesNull = (PRIMITIVES.contains(after) && !PRIMITIVES.contains(before))
                || (before.endsWith("?") && !after.endsWith("?"));
        if (losesNull) {
            return false;
        }
        String from = plain(before);
        String to = plain(after);
        return from.equals(to)
                || WIDENINGS.stream()
                        .anyMatch(order -> order.contains(from) && order.indexOf(from) < order.indexOf(to));
    }

    static String plain(String type) {
        String bare = type.replace("?", "").toLowerCase(Locale.ROOT);
        return BOXES.getOrDefault(bare, bare);
    }
}
