package dev.vatline.bench.crowd;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import dev.vatline.bench.crowd.Member.Counts;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Vats of a crowd, and the client that holds their references. */
record Members(Client client, List<Member> all) {
    private static final int CALLS_UNDER_WAY = 4096;

    static Members create(Client client, String prefix, int count, IntUnaryOperator kernel) {
        return new Members(
                client,
                each(
                        client,
                        count,
                        number -> Promise.of(client.create(
                                prefix + "-" + number,
                                Member.class,
                                BENCH.blueprint(Member.Saved.class).onKernel(kernel.applyAsInt(number))))));
    }

    /** Numbers past the last member start again at the first. */
    Member get(int number) {
        return all.get(number % all.size());
    }

    List<Counts> counts() {
        return each(all.size(), number -> get(number).counts());
    }

    List<Void> sleep(long untilMillis) {
        return each(all.size(), number -> get(number).sleep(untilMillis));
    }

    <T> List<T> each(int count, IntFunction<Promise<T>> call) {
        return each(client, count, call);
    }

    private static <T> List<T> each(Client client, int count, IntFunction<Promise<T>> call) {
        return Results.inWindow(
                CALLS_UNDER_WAY,
                IntStream.range(0, count).boxed().toList(),
                call::apply,
                result -> client.await(result, Results.PATIENCE));
    }
}
