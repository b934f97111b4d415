package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.runtime.host.Registry.Registration;
import dev.vatline.runtime.program.ProgramCache;
import dev.vatline.runtime.program.ProgramRefused;
import dev.vatline.runtime.program.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What a program's versions could have saved. What the first two releases did not note of that is worked out from the versions' jars. */
record SchemaHistory(
        Table<String, Registration> programs,
        Table<String, Schema> schemas,
        Table<String, byte[]> jars,
        ProgramCache cache,
        Loading loading,
        Waits waits) {
    private static final int MOST_VERSIONS_LOADED = 12;
    private static final int MOST_BYTES_LOADED = 4 << 20;

    /** The program's schema. One that the first release wrote, which took an {@code EnumSet} for any set, is put right once. */
    Schema exact(String name, Registration at) {
        Schema saved = Objects.requireNonNull(schemas.get(name));
        if (saved.isExact()) {
            return saved;
        }
        Schema exact = saved.madeExact(stored(at.digests().getLast()));
        schemas.put(name, exact);
        return exact;
    }

    /** All that the program's versions could have saved. */
    Schema saved(String name, Registration at) {
        Schema saved = Objects.requireNonNull(schemas.get(name));
        if (saved.hasHistory()) {
            return saved;
        }
        Schema newest = stored(at.digests().getLast());
        return (saved.isExact() ? saved : saved.madeExact(newest)).withHistory(earliest(at, newest), newest);
    }

    /**
     * Looks for parts that went and came back, in each version between the first and the last. There can be any number of
     * those, so each has a step of its own. Returns what an upgrade's check must wait for.
     */
    List<Promise<Void>> searchForGaps(String name) {
        Registration at = programs.get(name);
        return at == null || at.digests().size() <= 2 || hasHistory(name)
                ? List.of()
                : List.of(searchOnceLoaded(name, at, 2, Set.of()));
    }

    /** @param lacked the parts that the versions before this one lacked */
    Promise<Void> searchVersion(String name, int version, Set<String> lacked) {
        if (hasHistory(name)) {
            return Promise.done();
        }
        Registration at = Objects.requireNonNull(programs.get(name));
        Set<String> all = new TreeSet<>(lacked);
        all.addAll(Objects.requireNonNull(schemas.get(name)).lackedBy(stored(at.digest(version))));
        if (version + 1 < at.digests().size()) {
            return searchOnceLoaded(name, at, version + 1, all);
        }
        schemas.put(name, saved(name, at).withLate(all));
        return Promise.done();
    }

    Schema stored(String digest) {
        try {
            return schemaOf(digest, jar(digest));
        } catch (ProgramRefused _) {
            // This release refuses what an earlier one ran, and an upgrade is the way out.
            return new Schema(new TreeMap<>(), true, true);
        }
    }

    Schema schemaOf(String digest, byte[] jar) {
        return Schema.of(jar, cache.get(digest, () -> jar).durableTypes());
    }

    private Promise<Void> searchOnceLoaded(String name, Registration at, int version, Set<String> lacked) {
        return waits.after(loading.start(List.of(jar(at.digest(version))), List.of()))
                .searchVersion(name, version, lacked);
    }

    private boolean hasHistory(String name) {
        return Objects.requireNonNull(schemas.get(name)).hasHistory();
    }

    /** The schemas of as many of the first versions as one turn has time to load. */
    private List<Schema> earliest(Registration at, Schema newest) {
        List<Schema> versions = new ArrayList<>();
        long loadedBytes = 0;
        for (String digest : at.digests()) {
            Schema schema = digest.equals(at.digests().getLast()) ? newest : stored(digest);
            if (schema.parts().isEmpty()) {
                break;
            }
            versions.add(schema);
            loadedBytes += jar(digest).length;
            if (versions.size() == MOST_VERSIONS_LOADED || loadedBytes > MOST_BYTES_LOADED) {
                break;
            }
        }
        return versions;
    }

    private byte[] jar(String digest) {
        return Objects.requireNonNull(jars.get(digest));
    }
}
