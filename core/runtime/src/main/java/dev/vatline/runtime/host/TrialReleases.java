package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.runtime.host.Registry.Registration;
import dev.vatline.runtime.program.Coexistence;
import dev.vatline.runtime.program.Jar;
import dev.vatline.runtime.program.Schema;
import dev.vatline.values.directory.ProgramInfo;
import dev.vatline.values.directory.Trial;
import dev.vatline.values.directory.TrialRequest;
import java.util.List;
import java.util.Optional;

/** Starts a {@link Trial}, or gives it other vats. That is an ordinary change of the {@link Registry}, as is the one that ends it. */
record TrialReleases(Registry registry, Releases releases, Hosts hosts)
        implements Calls.OfTrialReleases, Steps.OfTrialReleases {
    private static final int MOST_PROBLEMS_SHOWN = 20;

    @Override
    public Promise<ProgramInfo> releaseTrial(String program, byte[] jar, TrialRequest request) {
        byte[] stored = releases.toStore(program, jar, request.options());
        return releases.whenReady(
                program,
                stored,
                request.onlyChecks() ? List.of() : registry.callers().before(stored),
                steps -> steps.releaseTrialNow(program, stored, request));
    }

    @Override
    public Promise<ProgramInfo> releaseTrialNow(String program, byte[] jar, TrialRequest request) {
        Optional<Schema> schema = registry.check(program, jar, request.intent(), request.options());
        Registration before = registry.versions().registration(program);
        String digest = Jar.digest(jar);
        String running = before.digest(before.current());
        if (digest.equals(running)) {
            throw new Refusals.UpgradeRefused(
                    "that jar is version %d, which the other vats of %s run too".formatted(before.current(), program));
        }
        SchemaHistory past = registry.past();
        List<String> problems = Coexistence.problems(
                past.jar(running), past.loaded(running), jar, registry.cache().get(digest, () -> jar));
        if (!problems.isEmpty()) {
            throw new Refusals.UpgradeRefused(
                    "the two versions could not read each other's messages, so they cannot run side by side:\n"
                            + String.join(
                                    "\n",
                                    problems.stream().limit(MOST_PROBLEMS_SHOWN).toList())
                            + "\nFirst upgrade all vats to a version that has these changes and does not use them");
        }
        if (request.onlyChecks()) {
            return registry.info(program);
        }
        return registry.release(
                program,
                jar,
                schema,
                before.reach(),
                version ->
                        new Registry.Goal(before.current(), Optional.of(new Trial(version, digest, request.vats()))));
    }
}
