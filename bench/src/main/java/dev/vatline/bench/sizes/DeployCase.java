package dev.vatline.bench.sizes;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.runtime.host.FrontDesk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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
        trial.time("upgrade", () -> {
            trial.await(desk.deploy(program, second, FrontDesk.Intent.UPGRADE, Optional.empty()));
            callEach(trial, vats, 202);
        });
        trial.time("roll_back", () -> {
            trial.await(desk.rollBack(program, Optional.empty()));
            callEach(trial, vats, 103);
        });
    }

    private static void callEach(Trial trial, List<Adder> vats, long expected) {
        trial.checkEach(trial.each(vats.size(), number -> vats.get(number).add(1)), _ -> expected, "answers");
    }
}
