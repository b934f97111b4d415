package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import dev.vatline.bench.sizes.Mirror.Line;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Large values, from the client to a vat on another node and back, a few at a time. The scale multiplies their size. */
final class ValuesCase {
    private static final int IN_FLIGHT = 4;

    private ValuesCase() {}

    static void run(Trial trial) {
        Mirror mirror = trial.create(
                "mirror", Mirror.class, BENCH.blueprint(Mirror.Saved.class).onKernel(1));
        SplittableRandom random = new SplittableRandom(trial.seed());
        reflect(trial, "64k", 500, () -> bytes(random, trial.scaled(64 << 10)), mirror::bytes);
        reflect(trial, "1m", 50, () -> bytes(random, trial.scaled(1 << 20)), mirror::bytes);
        reflect(trial, "lines", 50, () -> lines(random, trial.scaled(10_000)), mirror::lines);
    }

    private static <T> void reflect(
            Trial trial, String key, int calls, Supplier<T> fresh, Function<T, Promise<T>> call) {
        ArrayDeque<BooleanSupplier> checks = new ArrayDeque<>();
        List<Boolean> verdicts = new ArrayList<>();
        trial.time(key, () -> {
            for (int number = 0; number < calls; number++) {
                T value = fresh.get();
                Promise<T> answer = call.apply(value);
                checks.add(() -> Objects.deepEquals(value, trial.await(answer)));
                if (checks.size() == IN_FLIGHT) {
                    verdicts.add(checks.remove().getAsBoolean());
                }
            }
            checks.forEach(check -> verdicts.add(check.getAsBoolean()));
        });
        trial.checkEach(verdicts, _ -> true, key + " values");
    }

    private static byte[] bytes(SplittableRandom random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static List<Line> lines(SplittableRandom random, int count) {
        return Stream.generate(() -> new Line(random.nextLong(), random.nextInt(), "note " + random.nextInt(1000)))
                .limit(count)
                .toList();
    }
}
