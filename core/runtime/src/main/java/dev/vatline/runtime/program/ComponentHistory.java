package dev.vatline.runtime.program;

import dev.vatline.runtime.program.Schema.Mark;
import dev.vatline.runtime.program.Schema.Part;
import dev.vatline.runtime.program.Schema.Role;
import dev.vatline.values.OtherVersions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * Where one version of a program disagrees with its history about the components and forms of saved records.
 *
 * <p>Each removal of a component has a number among the history's parts, which tells one that was removed by itself from one that
 * went with its field or table. Release 0.5.0 also needs the numbers of versions.
 */
public record ComponentHistory(Schema history) {
    private static final String VERSION = "version ";
    private static final String REMOVAL = "removal of ";

    /** The history that follows this one, which is merged with a new version's schema. */
    public Schema continuedIn(Schema merged, String digest) {
        NavigableMap<String, Part> parts = new TreeMap<>(merged.parts());
        Map<String, Part> versions = history.parts().subMap(VERSION, VERSION + Character.MAX_VALUE);
        parts.putAll(versions);
        int next = 1 + versions.keySet().stream().mapToInt(this::numberOf).reduce(0, Math::max);
        merged.parts().forEach((path, part) -> {
            if (part.role() == Role.COMPONENT && part.is(Mark.REMOVED)) {
                int number = isRemoved(path) ? numberOf(REMOVAL + path) : next;
                parts.put(REMOVAL + path, numbered(number));
            }
        });
        if (parts.size() > merged.parts().size()) {
            parts.put(VERSION + digest, numbered(next));
        }
        return new Schema(parts, merged.signatures(), merged.isComplete());
    }

    /** The saved components and forms that a version lacks, at places that it has. Its turns are parked where they meet one. */
    public List<String> lackedBy(Schema version) {
        return savedPaths((path, part) -> isLacked(path, part, version.parts())
                && (part.role() == Role.COMPONENT || (part.role() == Role.FORM && !isOfAClass(part))));
    }

    /** The saved whole numbers that a later version has made decimals. Unlike other widened values, none of those can be read back. */
    public List<String> decimalsAfter(Schema version) {
        return savedPaths((path, part) -> {
            Part own = version.parts().get(path);
            return own != null && isDecimal(part) && !isDecimal(own);
        });
    }

    private static boolean isDecimal(Part part) {
        return Upgrade.plain(part.type()).equals("bigdecimal");
    }

    /** The saved components that a version has, and a later one removed. Their values are gone, or are no longer current. */
    public List<String> removedAfter(Schema version) {
        return savedPaths((path, _) -> isDropped(path, version.parts()));
    }

    /** The saved components that were removed from records which are still read. */
    public List<String> removed() {
        return savedPaths((path, part) -> isRemovedAlone(path) && !isRemoved(part.parent()));
    }

    /** The components of records' later forms that have the name of one in an earlier form. */
    public List<String> namesInSeveralForms() {
        return history.parts().entrySet().stream()
                .filter(each -> each.getValue().role() == Role.COMPONENT && !isRemoved(each.getKey()))
                .filter(each -> {
                    String form = each.getValue().parent();
                    String name = each.getKey().substring(form.length());
                    String record =
                            history.parts().getOrDefault(form, each.getValue()).parent();
                    return IntStream.range(1, history.numberOf(form))
                            .anyMatch(earlier -> history.parts().containsKey(Schema.formPath(record, earlier) + name));
                })
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Whether saved records may have a value under this name that has not been kept up. */
    boolean isSpent(String path) {
        return isRemovedAlone(path) && isSaved(path);
    }

    /** What one version must know of the others, given the names of all the components that any has had. */
    public OtherVersions seenBy(byte[] jar, LoadedProgram program, Set<String> names) {
        SchemaBuilder running = new SchemaBuilder(new CodeReach(new Jar(jar).programClasses()));
        program.durableTypes().forEach(running::addClass);
        Map<String, Part> own = running.parts();
        Set<String> removed = new HashSet<>();
        Set<String> added = new HashSet<>();
        Set<String> neverBlank = new HashSet<>();
        Set<String> dropped = new HashSet<>();
        boolean isClear = history.isComplete() && !history.hasLostVersions();
        boolean mayBeInRows = false;
        for (Map.Entry<String, Part> each : history.parts().entrySet()) {
            String path = each.getKey();
            Part part = each.getValue();
            boolean isLacked = isLacked(path, part, own);
            mayBeInRows |= isLacked && !part.type().equals(SchemaBuilder.CONSTANT) && isIn(path, Role.TABLE);
            // Another version may have there a record whose parts are listed elsewhere.
            isClear &= own.getOrDefault(path, part).sameAs().equals(part.sameAs());
            if (part.role() != Role.COMPONENT && part.role() != Role.FORMER_FIELD) {
                continue;
            }
            String name = path.substring(part.parent().length() + 1);
            Class<?> record = running.classesByForm().get(part.parent());
            if (record != null && isLacked) {
                added.add(OtherVersions.key(record, name));
                if (part.is(Mark.NEEDS_VALUE) || part.type().endsWith("?")) {
                    neverBlank.add(OtherVersions.key(record, name));
                }
            } else if (record != null && isDropped(path, own) && isSaved(path)) {
                dropped.add(OtherVersions.key(record, name));
            } else if (part.is(Mark.REMOVED) && !own.containsKey(path)) {
                removed.add(name);
            }
        }
        Set<String> blank = new HashSet<>(added);
        blank.removeAll(neverBlank);
        return new OtherVersions(
                removed, added, blank, dropped, isClear ? Set.of() : names, !names.isEmpty(), mayBeInRows || !isClear);
    }

    /** A migration that takes a removed field need not take all that was in it. */
    private boolean isLacked(String path, Part part, Map<String, Part> version) {
        Part place = version.get(part.parent());
        return !version.containsKey(path)
                && place != null
                && !(place.is(Mark.MIGRATED) && part.is(Mark.REMOVED))
                && !(part.role() == Role.COMPONENT ? isRemovedAlone(path) : isRemovedFromItsPlace(part));
    }

    private boolean isRemovedFromItsPlace(Part part) {
        return part.is(Mark.REMOVED) && (part.role() == Role.FORMER_FIELD || !isRemoved(part.parent()));
    }

    /** A version that only migrates the form that had it writes nothing without it. */
    private boolean isDropped(String path, Map<String, Part> version) {
        Part own = version.get(path);
        return own != null && !own.is(Mark.MIGRATED) && isRemovedAlone(path);
    }

    /** Whether a component was removed while its record stayed. */
    private boolean isRemovedAlone(String path) {
        Part part = history.parts().get(path);
        if (part == null || part.role() != Role.COMPONENT || !part.is(Mark.REMOVED)) {
            return false;
        }
        return !isRemoved(part.parent())
                || history.parts().subMap(part.parent() + ".", part.parent() + "/").entrySet().stream()
                        .filter(other -> other.getValue().parent().equals(part.parent()))
                        .anyMatch(other -> numberOf(REMOVAL + other.getKey()) > numberOf(REMOVAL + path));
    }

    private List<String> savedPaths(BiPredicate<String, Part> test) {
        return history.parts().entrySet().stream()
                .filter(each -> test.test(each.getKey(), each.getValue()) && isSaved(each.getKey()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** A record that is only in calls and results is saved in no field, row or step. */
    private boolean isSaved(String path) {
        return !isIn(path, Role.METHOD);
    }

    private boolean isIn(String path, Role role) {
        Part part = history.parts().get(path);
        return part != null && (part.role() == role || isIn(part.parent(), role));
    }

    private boolean isOfAClass(Part form) {
        return history.parts().getOrDefault(form.parent(), form).role() == Role.CLASS;
    }

    private boolean isRemoved(String path) {
        Part part = history.parts().get(path);
        return part != null && part.is(Mark.REMOVED);
    }

    /** What has no number came before all that has one. The rollbacks of release 0.5.0 gave some of that negative ones. */
    private int numberOf(String path) {
        Part part = history.parts().get(path);
        return part == null ? 0 : Math.max(0, Integer.parseInt(part.type()));
    }

    private static Part numbered(int number) {
        return new Part(Role.CONTENT, "", Integer.toString(number), Optional.empty(), Set.of());
    }
}
