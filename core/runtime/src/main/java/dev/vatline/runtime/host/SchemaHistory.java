package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.runtime.host.Registry.Registration;
import dev.vatline.runtime.program.Conduct;
import dev.vatline.runtime.program.Creations;
import dev.vatline.runtime.program.LoadedProgram;
import dev.vatline.runtime.program.ProgramRefused;
import dev.vatline.runtime.program.RecordHistory;
import dev.vatline.runtime.program.Schema;
import dev.vatline.runtime.program.Upgrade;
import java.util.List;
import java.util.Objects;

/**
 * What a program's versions could have saved. An earlier release noted less of that, so its schema is rebuilt from the
 * stored jars, once, before the next upgrade. That runs their static initializers, so it is not done as a kernel opens.
 */
record SchemaHistory(
        Table<String, Registration> programs,
        Table<String, Schema> schemas,
        Table<String, byte[]> jars,

        Loading loading,
        Hosts hosts)
        implements Steps.OfSchemaHistory {
    Schema saved(String name) {
        return Objects.requireNonNull(schemas.get(name));
    }

    /** Returns what an upgrade's check must wait for. */
    List<Promise<Void>> complete(String name) {
        Registration at = programs.get(name);
        return at == null || saved(name).isComplete() ? List.of() : List.of(onceLoaded(name, at, 1, Schema.empty()));
    }

    /**
     * There can be any number of versions, so each has a step of its own.
     *
     * @param earlier of the versions before this one
     */
    @Override
    public Promise<Void> addVersion(String name, int version, Schema earlier) {
        Schema saved = saved(name);
        if (saved.isComplete()) {
            return Promise.done();
        }
        Registration at = Objects.requireNonNull(programs.get(name));
        Schema next = stored(at.digest(version));
        Schema all = next.parts().isEmpty() ? earlier.afterUnknownVersion(saved) : new Upgrade(earlier, next).merged();
        if (version < at.digests().size()) {
            return onceLoaded(name, at, version + 1, all);
        }
        schemas.put(name, all.inPlaceOf(saved));
        return Promise.done();
    }

    /** One version's schema, which has no parts if its jar cannot be loaded. */
    Schema stored(String digest) {
        try {
            return Schema.of(jar(digest), loaded(digest).durableTypes());
        } catch (ProgramRefused _) {
            // This release refuses what an earlier one ran, and an upgrade is the way out.
            return Schema.empty();
        }
    }

    Conduct conduct(String digest) {
        try {
            return Conduct.of(jar(digest), loaded(digest).durableTypes());
        } catch (ProgramRefused _) {
            return Conduct.UNKNOWN;
        }
    }

    /** See {@link Creations#unreadableBy}. A version that cannot be loaded is left out. */
    List<String> unreadableCreations(String senderDigest, Creations reader) {
        try {
            return creations(senderDigest).unreadableBy(reader);
        } catch (ProgramRefused _) {
            return List.of();
        }
    }

    Creations creations(String digest) {
        return new Creations(jar(digest), loaded(digest));
    }

    RecordHistory.Records records(String digest) {
        return new RecordHistory.Records(jar(digest), loaded(digest));
    }

    LoadedProgram loaded(String digest) {
        return loading.cache().get(digest, () -> jar(digest));
    }

    private Promise<Void> onceLoaded(String name, Registration at, int version, Schema earlier) {
        return hosts.after(loading.start(List.of(jar(at.digest(version))), List.of()))
                .addVersion(name, version, earlier);
    }

    byte[] jar(String digest) {
        return Objects.requireNonNull(jars.get(digest));
    }
}
