package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.bench.load.Results;
import dev.vatline.values.directory.FrontDesk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A program of many classes and vats: deploying it, upgrading it and rolling it back, each until every vat has answered. */
final class DeployCase {
    private static final int CLASSES = 100;
    private static final int VATS = 1000;

    private DeployCase() {}

    static void run(Trial trial) {
        FrontDesk desk = trial.client().frontDesk();
        String program = "program-" + trial.round();
        int classes = trial.scaled(CLASSES);
        byte[] first = MadeUpProgram.jar(classes, 100, program, trial.cluster().folder());
        byte[] second = MadeUpProgram.jar(classes, 200, program, trial.cluster().folder());
        List<Adder> vats = new ArrayList<>();

        trial.time("first", () -> trial.await(desk.deploy(program, first, FrontDesk.Intent.DEPLOY, Optional.empty())));
        trial.time(
                "create",
                () -> vats.addAll(trial.each(trial.scaled(VATS), number -> {
                    Blueprint blueprint = Blueprint.of(MadeUpProgram.className(number % classes))
                            .fromProgram(program);
                    Remote vat = trial.client().create(trial.name("" + number), Remote.class, blueprint);
                    return Promise.of(Promise.of(vat).as(Adder.class));
                })));
        callEach(trial, vats, 101);
        List<Adder> bystanders = IntStream.range(0, trial.cluster().nodes().size())
                .mapToObj(kernel -> trial.create(
                        "bystander" + kernel,
                        Adder.class,
                        BENCH.blueprint(Adder.Saved.class, 0).onKernel(kernel)))
                .toList();
        trial.time("upgrade", () -> {
            watch(trial, bystanders, desk.deploy(program, second, FrontDesk.Intent.UPGRADE, Optional.empty()));
            callEach(trial, vats, 202);
        });
        trial.time("roll_back", () -> {
            trial.await(desk.rollBack(program, Optional.empty()));
            callEach(trial, vats, 103);
        });
    }

    /** Calls a vat of another program in each kernel until a change has ended, and gives the longest that this took. */
    private static void watch(Trial trial, List<Adder> bystanders, Promise<?> change) {
        long worstNanos = 0;
        long endNanos = System.nanoTime() + Results.PATIENCE.toNanos();
        for (long total = 1; !change.isSettled() && System.nanoTime() < endNanos; total++) {
            long startNanos = System.nanoTime();
            callEach(trial, bystanders, total);
            worstNanos = Math.max(worstNanos, System.nanoTime() - startNanos);
        }
        trial.await(change);
        trial.put("bystander_worst_ms", worstNanos / 1e6);
    }

    private static void callEach(Trial trial, List<Adder> vats, long expected) {
        trial.checkEach(trial.each(vats.size(), number -> vats.get(number).add(1)), _ -> expected, "answers");
    }
}
