package dev.vatline.runtime.program;

import dev.vatline.runtime.program.Schema.Mark;
import dev.vatline.runtime.program.Schema.Part;
import dev.vatline.runtime.program.Schema.Role;
import dev.vatline.values.RemovedComponents;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The order of a program's versions and of its removals of components, from the first removal on. It is kept among the parts of the
 * history, where release 0.4.0 passes it on, and drops it at an upgrade. What has no number came before all that has one.
 * A rollback orders as much of that as it needs, with negative numbers.
 */
public record Removals(Schema history) {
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

    /** The versions after this one that may have had a component whose removal has no number yet. */
    public List<String> unorderedAfter(int version, List<String> digests) {
        boolean isInDoubt = numberOf(VERSION + digests.get(version - 1)) == 0
                && removedPaths().anyMatch(path -> numberOf(REMOVAL + path) <= 0);
        List<String> later = digests.subList(version, isInDoubt ? digests.size() : version);
        while (!later.isEmpty() && numberOf(VERSION + later.getLast()) > 0) {
            later = later.subList(0, later.size() - 1);
        }
        return later;
    }

    /**
     * The history for a rollback to this version.
     *
     * @param later the schemas of {@link #unorderedAfter}. One that is empty is unknown, and may have had any component.
     */
    public Schema orderedFrom(int version, String digest, List<Schema> later) {
        NavigableMap<String, Part> parts = new TreeMap<>(history.parts());
        parts.put(VERSION + digest, numbered(Integer.MIN_VALUE + version));
        removedPaths().filter(path -> numberOf(REMOVAL + path) <= 0).forEach(path -> {
            int holders = later.size();
            while (holders > 0 && lacks(later.get(holders - 1), path)) {
                holders--;
            }
            int goneBy = Integer.MIN_VALUE + version + (holders == 0 ? 0 : holders + 1);
            parts.put(REMOVAL + path, numbered(Math.min(goneBy, numberOf(REMOVAL + path))));
        });
        return new Schema(parts, history.signatures(), history.isComplete());
    }

    /** As one version sees them. */
    public RemovedComponents seenBy(String digest, byte[] jar, LoadedProgram program) {
        SchemaBuilder running = partsOf(jar, program);
        int version = numberOf(VERSION + digest);
        Set<String> names = new HashSet<>();
        Map<String, Set<String>> later = new HashMap<>();
        history.parts().forEach((path, part) -> {
            Class<?> record = running.classesByForm().get(part.parent());
            boolean isComponent = part.role() == Role.COMPONENT
                    || (part.role() == Role.RESULT && record != null && path.startsWith(part.parent() + "."));
            if (!isComponent || running.parts().containsKey(path)) {
                return;
            }
            String name = path.substring(part.parent().length() + 1);
            if (part.is(Mark.REMOVED) && numberOf(REMOVAL + path) <= version) {
                // With no numbers, it may have come after this version, and gone with its place.
                if (version != 0 || record == null || !isRemoved(part.parent())) {
                    names.add(name);
                }
            } else if (record != null) {
                later.computeIfAbsent(record.getName(), _ -> new HashSet<>()).add(name);
            }
        });
        return new RemovedComponents(names, later);
    }

    /** Whether no version reads a name that this one lacks, wherever this one reads a class of record. */
    public BiPredicate<Class<?>, String> skippedByAll(byte[] jar, LoadedProgram program) {
        SchemaBuilder running = partsOf(jar, program);
        Set<String> names = new HashSet<>(history.hasLostVersions() ? Set.of() : history.componentNames());
        Map<String, Set<String>> read = new HashMap<>();
        history.parts().forEach((path, part) -> {
            Part own = running.parts().get(path);
            if (own == null) {
                String name =
                        path.substring(Math.min(path.length(), part.parent().length() + 1));
                Class<?> record = running.classesByForm().get(part.parent());
                if (record != null) {
                    read.computeIfAbsent(record.getName(), _ -> new HashSet<>()).add(name);
                } else if (!history.isComplete()) {
                    // An earlier release may have had another path for one of this version's places.
                    names.remove(name);
                }
            } else if (!own.sameAs().equals(part.sameAs())) {
                // Another version has there a record whose parts are listed elsewhere.
                names.clear();
            }
        });
        return (record, name) -> names.contains(name)
                && !read.getOrDefault(record.getName(), Set.of()).contains(name);
    }

    private static SchemaBuilder partsOf(byte[] jar, LoadedProgram program) {
        SchemaBuilder parts = new SchemaBuilder(new CodeReach(new Jar(jar).programClasses()), program.durableTypes());
        program.durableTypes().forEach(parts::addClass);
        return parts;
    }

    private static boolean lacks(Schema version, String path) {
        return !version.parts().isEmpty() && !version.parts().containsKey(path);
    }

    private Stream<String> removedPaths() {
        return history.parts().entrySet().stream()
                .filter(each -> each.getValue().role() == Role.COMPONENT
                        && each.getValue().is(Mark.REMOVED))
                .map(Map.Entry::getKey);
    }

    private boolean isRemoved(String path) {
        Part part = history.parts().get(path);
        return part != null && part.is(Mark.REMOVED);
    }

    private int numberOf(String path) {
        Part part = history.parts().get(path);
        return part == null ? 0 : Integer.parseInt(part.type());
    }

    private static Part numbered(int number) {
        return new Part(Role.CONTENT, "", Integer.toString(number), Optional.empty(), Set.of());
    }
}
