package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.runtime.host.Registry.Registration;
import dev.vatline.values.directory.ProgramVersion;
import dev.vatline.values.directory.Trial;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lists a program's versions, and drops old ones. What a dropped version could have saved stays in the {@link SchemaHistory}, so
 * upgrades are checked as before.
 */
record StoredVersions(
        Table<String, Registration> programs,
        Table<String, Set<Integer>> dropped,
        Table<String, Trials> trials,
        Table<String, Installation> installed,
        Table<String, Trials> installedTrials,
        SchemaHistory past,
        Hosts hosts)
        implements Calls.OfStoredVersions, Steps.OfStoredVersions {
    /** How many of the newest an upgrade leaves. */
    static final int KEPT = 10;

    private static final int PAGE_ROWS = 1000;

    /** In place of the digest of a version that was lost with its shard. */
    private static final String LOST_JAR = "";

    boolean has(String program, int version) {
        return registration(program).has(version) && !droppedOf(program).contains(version);
    }

    @Override
    public Promise<List<ProgramVersion>> listVersions(String program) {
        return Promise.of(stored(program, registration(program)));
    }

    @Override
    public Promise<Void> pruneVersions(String program, int keep) {
        // The history of an earlier release is rebuilt from the jars, so that must come first.
        return past.loading()
                .whenLoaded(program, List.of(), past.complete(program), steps -> steps.pruneNow(program, keep));
    }

    @Override
    public Promise<Void> pruneNow(String program, int keep) {
        Registration at = registration(program);
        if (!past.saved(program).isComplete()) {
            throw new Refusals.UpgradeRefused("the versions of " + program + " have not been read, so repeat it");
        }
        Set<Integer> gone = new TreeSet<>(droppedOf(program));
        for (ProgramVersion old : stored(program, at)) {
            boolean isInUse = old.running()
                    || old.previous()
                    || old.version() == at.staged()
                    || trials.getOrDefault(program, Trials.NONE).digests().anyMatch(old.digest()::equals);
            if (!isInUse && old.version() <= at.digests().size() - keep) {
                gone.add(old.version());
                hosts.at(hosts.ownKernel()).dropEverywhere(program, old.digest());
            }
        }
        if (!gone.isEmpty()) {
            dropped.put(program, gone);
        }
        return Promise.done();
    }

    /** Numbers the versions of an inherited program after those of its lost shard, so that no number that an operator knows means another jar. */
    void renumberAfter(String program, int lostVersions) {
        Registration at = registration(program);
        int shift = lostVersions - Collections.frequency(at.digests(), LOST_JAR);
        if (shift <= 0) {
            return;
        }
        IntUnaryOperator moved = version -> version == 0 ? 0 : version + shift;
        programs.put(
                program,
                new Registration(
                        Stream.concat(Collections.nCopies(shift, LOST_JAR).stream(), at.digests().stream())
                                .toList(),
                        moved.applyAsInt(at.current()),
                        moved.applyAsInt(at.previous()),
                        moved.applyAsInt(at.staged()),
                        at.changing(),
                        at.kernels(),
                        at.reach()));
        dropped.put(
                program,
                IntStream.concat(
                                IntStream.rangeClosed(1, shift),
                                droppedOf(program).stream().mapToInt(moved::applyAsInt))
                        .boxed()
                        .collect(Collectors.toCollection(TreeSet::new)));
    }

    @Override
    public void dropEverywhere(String program, String digest) {
        Stream.concat(Stream.of(hosts.ownKernel()), registration(program).kernels().stream())
                .distinct()
                .filter(kernel -> !hosts.topology().isAbandoned(kernel))
                .forEach(kernel -> hosts.at(kernel).dropJar(digest));
    }

    /** A jar is stored once, however many versions and programs have it. */
    @Override
    public void dropJar(String digest) {
        boolean isNeeded = anyRow(
                        installed,
                        (_, it) -> it.current().equals(digest) || it.staged().equals(Optional.of(digest)))
                || anyRow(installedTrials, (_, it) -> it.digests().anyMatch(digest::equals))
                || anyRow(
                        programs,
                        (name, at) -> at.digests().contains(digest)
                                && stored(name, at).stream()
                                        .anyMatch(it -> it.digest().equals(digest)));
        if (!isNeeded) {
            past.jars().remove(digest);
        }
    }

    Registration registration(String program) {
        Registration registration = programs.get(program);
        if (registration == null) {
            throw new Refusals.NoSuchProgram(program);
        }
        return registration;
    }

    private List<ProgramVersion> stored(String program, Registration at) {
        Set<Integer> gone = droppedOf(program);
        int tried = trials.getOrDefault(program, Trials.NONE)
                .now()
                .map(Trial::version)
                .orElse(at.current());
        return IntStream.rangeClosed(1, at.digests().size())
                .filter(version -> !gone.contains(version))
                .mapToObj(it ->
                        new ProgramVersion(it, at.digest(it), it == at.current() || it == tried, it == at.previous()))
                .toList();
    }

    private Set<Integer> droppedOf(String program) {
        return dropped.getOrDefault(program, Set.of());
    }

    private static <V> boolean anyRow(Table<String, V> table, BiPredicate<String, V> test) {
        for (var page = table.read(table.all(), PAGE_ROWS); ; page = table.read(page.rest(), PAGE_ROWS)) {
            if (page.rows().stream().anyMatch(row -> test.test(row.key(), row.value()))) {
                return true;
            } else if (!page.hasMore()) {
                return false;
            }
        }
    }
}
