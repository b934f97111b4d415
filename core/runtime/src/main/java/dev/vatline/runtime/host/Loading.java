package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.runtime.program.Jar;
import dev.vatline.runtime.program.ProgramCache;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Waits for jars to be loaded away from the kernel's thread. That is only a head start: a leader that takes over finds
 * nothing loading, goes on, and loads the jar in the turn that needs it.
 *
 * @param gates for each program with a jar on its way to the {@link Registry}, what the latest one waits for
 */
record Loading(Table<String, Promise<Void>> gates, ProgramCache cache, Hosts hosts) implements Steps.OfLoading {
    private static final Duration LOOK_EVERY = Duration.ofMillis(10);

    /** Resolves once these jars are loaded or refused, and the other promises have settled. */
    Promise<Void> start(List<byte[]> jars, List<Promise<Void>> others) {
        List<String> digests = jars.stream().map(Jar::digest).toList();
        for (int index = 0; index < jars.size(); index++) {
            byte[] jar = jars.get(index);
            cache.loadAhead(digests.get(index), () -> jar);
        }
        return hosts.after(others).awaitLoaded(digests);
    }

    @Override
    public Promise<Void> awaitLoaded(List<String> digests) {
        return digests.stream().anyMatch(cache::isLoading)
                ? hosts.after(LOOK_EVERY).awaitLoaded(digests)
                : Promise.done();
    }

    /** Saves a step that runs once the jars are loaded and the promises have settled, and after those of the program's earlier jars. */
    <T> T whenLoaded(String program, List<byte[]> jars, List<Promise<Void>> first, Function<HostSteps, T> step) {
        Promise<Void> gate = start(
                jars,
                Stream.concat(Stream.ofNullable(gates.get(program)), first.stream())
                        .toList());
        gates.put(program, gate);
        T result = step.apply(hosts.after(gate));
        hosts.after(gate).passedGate(program);
        return result;
    }

    /** Does something to a program now, or in a step behind its jars that are still loading. */
    <T> T inTurn(String program, Supplier<T> now, Function<HostSteps, T> step) {
        Promise<Void> gate = gates.get(program);
        return gate == null ? now.get() : step.apply(hosts.after(gate));
    }

    @Override
    public void passedGate(String program) {
        Promise<Void> gate = gates.get(program);
        if (gate != null && gate.isSettled()) {
            gates.remove(program);
        }
    }
}
