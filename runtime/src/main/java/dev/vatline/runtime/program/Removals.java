package dev.vatline.runtime.program;

import dev.vatline.runtime.program.Schema.Mark;
import dev.vatline.runtime.program.Schema.Part;
import dev.vatline.runtime.program.Schema.Role;
import dev.vatline.values.RemovedComponents;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The order of a program's versions and of its removals of components, from the first removal on. It is kept among the parts of the
 * history, where release 0.4.0 passes it on, and drops it at an upgrade. What has no number came before all that has one.
 */
public record Removals(Schema history) {
    private static final String VERSION = "version ";
    private static final String REMOVAL = "removal of ";

    /** The history that follows this one, which is merged with a new version's schema. */
    public Schema continuedIn(Schema merged, String digest) {
        NavigableMap<String, Part> parts = new TreeMap<>(merged.parts());
        Map<String, Part> versions = history.parts().subMap(VERSION, VERSION + Character.MAX_VALUE);
        parts.putAll(versions);
        int next = 1 + versions.keySet().stream().mapToInt(this::numberOf).max().orElse(0);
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

    /** As one version sees them. */
    public RemovedComponents seenBy(String digest, byte[] jar, LoadedProgram program) {
        SchemaBuilder running = new SchemaBuilder(new CodeReach(new Jar(jar).programClasses()), program.durableTypes());
        program.durableTypes().forEach(running::addClass);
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
                if (version > 0 || record == null || !isRemoved(part.parent())) {
                    names.add(name);
                }
            } else if (record != null) {
                later.computeIfAbsent(record.getName(), _ -> new HashSet<>()).add(name);
            }
        });
        return new RemovedComponents(names, later);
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
