package dev.vatline.runtime.program;

import dev.vatline.runtime.program.Schema.Part;
import dev.vatline.runtime.program.Schema.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Whether a new version can take over. It is judged by what earlier versions could have saved or sent, since what they
 * did save is spread over the cluster and is still changing.
 *
 * @param saved the schemas of all earlier versions, merged
 */
public record Upgrade(Schema saved, Schema next) {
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
    private static final Set<String> PRIMITIVES =
            Set.of("boolean", "byte", "short", "int", "long", "float", "double", "char");

    /** The reasons to refuse it. */
    public List<Problem> problems(boolean allowRemovals) {
        List<Problem> problems = new ArrayList<>();
        saved.parts().forEach((path, before) -> {
            Part after = next.parts().get(path);
            if (after != null) {
                if (!canRead(before, after)) {
                    problems.add(new Problem(
                            path,
                            path + " was " + before.type() + " and is now " + after.type()
                                    + ", so what was saved could not be read"));
                }
            } else if (isKept(before.parent())) {
                String problem = removal(path, before);
                if (before.role() == Role.KEY) {
                    problems.add(new Problem(
                            before.parent(), path + " is removed from a table's key, so its rows could not be found"));
                } else if (problem != null && !allowRemovals) {
                    problems.add(new Problem(before.parent(), problem + "; if you mean it, allow removals"));
                }
            }
        });
        next.parts().forEach((path, after) -> {
            if (!saved.parts().containsKey(path) && saved.parts().containsKey(after.parent())) {
                if (after.role() == Role.KEY) {
                    problems.add(
                            new Problem(path, path + " is added to a table's key, so its rows could not be found"));
                } else if (after.role() == Role.ARGUMENT && !after.type().endsWith("?")) {
                    problems.add(new Problem(path, path + " is new, and saved messages lack it: make it Optional"));
                }
            }
        });
        return problems;
    }

    /** What could be in saved state once the new version has run. */
    public Schema merged() {
        NavigableMap<String, Part> parts = new TreeMap<>(next.parts());
        // A parent's path sorts before its parts'.
        saved.parts().forEach((path, before) -> {
            boolean isField = before.role() == Role.FIELD || before.role() == Role.FORMER_FIELD;
            boolean underFormerField =
                    parts.containsKey(before.parent()) && !next.parts().containsKey(before.parent());
            if (underFormerField) {
                parts.putIfAbsent(path, before);
            } else if (isField && parts.containsKey(before.parent())) {
                parts.putIfAbsent(path, new Part(Role.FORMER_FIELD, before.parent(), before.type()));
            }
        });
        return new Schema(parts);
    }

    /** Whether the new version has this part, as the same kind of thing. If not, one problem stands for all inside it. */
    private boolean isKept(String path) {
        Part before = saved.parts().get(path);
        Part after = next.parts().get(path);
        return before == null || (after != null && canRead(before, after));
    }

    private @Nullable String removal(String path, Part before) {
        String rename = ". To rename it, mark it @SavedAs with its old name";
        return switch (before.role()) {
            case CLASS -> "the class " + path + " is removed, and objects of it may exist" + rename;
            case INTERFACE -> path + " is removed, and objects may be exported under it" + rename;
            case METHOD -> "the method " + path + " is removed, and calls to it may be in flight" + rename;
            case STEP -> "the step " + path + " is removed, and a saved continuation may need it" + rename;
            case ARGUMENT -> path + " is removed, and saved messages may have it";
            case TABLE -> "the table " + path + " is removed, and its rows would be out of reach" + rename;
            case CASE -> "the case " + path + " is removed, and saved state may have it" + rename;
            case FIELD ->
                next.parts().entrySet().stream()
                        .filter(added -> added.getValue().equals(before)
                                && !saved.parts().containsKey(added.getKey()))
                        .findFirst()
                        .map(added -> path + " is removed and " + added.getKey() + " is added, which would start empty"
                                + rename)
                        .orElse(null);
            case FORMER_FIELD, KEY, CONTENT -> null;
        };
    }

    private static boolean canRead(Part before, Part after) {
        if (before.role() == Role.CLASS) {
            // An object that was exported under its class's only interface does not record which.
            return before.type().equals(after.type());
        }
        if (PRIMITIVES.contains(after.type()) && !PRIMITIVES.contains(before.type())) {
            return false;
        }
        if (before.role() == Role.ARGUMENT
                && before.type().endsWith("?")
                && !after.type().endsWith("?")) {
            return false;
        }
        String from = plain(before.type());
        String to = plain(after.type());
        return from.equals(to)
                || WIDENINGS.stream()
                        .anyMatch(order -> order.contains(from) && order.indexOf(from) < order.indexOf(to));
    }

    private static String plain(String type) {
        String bare = type.replace("?", "").toLowerCase(Locale.ROOT);
        return BOXES.getOrDefault(bare, bare);
    }
}
