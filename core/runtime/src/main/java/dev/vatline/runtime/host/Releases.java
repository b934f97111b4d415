package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.runtime.Role;
import dev.vatline.runtime.program.Jar;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.ProgramInfo;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Has the requests about a program wait until their jars are loaded, and then gives them to the {@link Registry} in order. */
record Releases(Registry registry, Loading loading, Adopting adopting, Hosts hosts)
        implements Calls.OfReleases, Steps.OfReleases {
    @Override
    public Promise<ProgramInfo> release(
            String program, byte[] jar, Intent intent, Optional<List<String>> reach, Optional<DeployOptions> options) {
        byte[] stored = toStore(program, jar, options.orElse(DeployOptions.NONE));
        Promise<ProgramInfo> released = whenReady(
                program,
                stored,
                registry.callers().before(stored),
                steps -> steps.releaseNow(program, stored, intent, reach, options));
        return options.orElse(DeployOptions.NONE).adopts()
                ? hosts.after(released).adoptReleased(released)
                : released;
    }

    @Override
    public Promise<Void> checkRelease(String program, byte[] jar, Intent intent, Optional<DeployOptions> options) {
        byte[] stored = toStore(program, jar, options.orElse(DeployOptions.NONE));
        return whenReady(program, stored, List.of(), steps -> steps.checkReleaseNow(program, stored, intent, options));
    }

    @Override
    public Promise<ProgramInfo> adoptReleased(Promise<ProgramInfo> released) {
        return released.succeeded() ? adopting.start(registry.classesOf(released.get()), released.get()) : released;
    }

    @Override
    public Promise<ProgramInfo> revert(String program, Optional<Integer> version) {
        return whenComparable(program, version, steps -> steps.revertNow(program, version));
    }

    @Override
    public Promise<ProgramInfo> revertToIsolated(String program, Optional<Integer> version) {
        // Even loading a trusted jar runs its code.
        requireIsolated(program, version);
        return whenComparable(program, version, steps -> steps.revertToIsolatedNow(program, version));
    }

    /** A request that was ahead of it may have changed the versions. */
    @Override
    public Promise<ProgramInfo> revertToIsolatedNow(String program, Optional<Integer> version) {
        requireIsolated(program, version);
        return registry.revertNow(program, version);
    }

    @Override
    public Promise<ProgramInfo> revertParking(String program, Optional<Integer> version, boolean mayBeTrusted) {
        if (!mayBeTrusted) {
            requireIsolated(program, version);
        }
        return whenComparable(program, version, steps -> steps.revertParkingNow(program, version, mayBeTrusted));
    }

    @Override
    public Promise<ProgramInfo> revertParkingNow(String program, Optional<Integer> version, boolean mayBeTrusted) {
        if (!mayBeTrusted) {
            requireIsolated(program, version);
        }
        return registry.revert(program, version, true);
    }

    private void requireIsolated(String program, Optional<Integer> version) {
        if (registry.wouldRevertToTrusted(program, version)) {
            throw new Refusals.NotAllowed(
                    "this token may not roll back to a trusted version: that needs the right to " + Role.ADMINISTER);
        }
    }

    private <T> T whenComparable(String program, Optional<Integer> version, Function<HostSteps, T> step) {
        List<byte[]> jars = registry.jarsOfRollback(program, version);
        jars.forEach(loading.cache()::checkAhead);
        return loading.whenLoaded(program, jars, registry.past().complete(program), step);
    }

    @Override
    public Promise<Void> subscribe(String program, int kernel) {
        return loading.inTurn(
                program, () -> registry.subscribeNow(program, kernel), steps -> steps.subscribeNow(program, kernel));
    }

    byte[] toStore(String program, byte[] jar, DeployOptions options) {
        if (options.adopts()) {
            adopting.requireNoRival(program);
        }
        return Jar.toStore(jar, options.trusted());
    }

    /** Saves a step that runs once a jar can be checked. */
    <T> T whenReady(String program, byte[] jar, List<Promise<Void>> others, Function<HostSteps, T> step) {
        loading.cache().checkAhead(jar);
        return loading.whenLoaded(
                program,
                registry.jarsOfRelease(program, jar),
                Stream.concat(registry.past().complete(program).stream(), others.stream())
                        .toList(),
                step);
    }
}
