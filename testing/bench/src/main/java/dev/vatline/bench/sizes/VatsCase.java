package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Many named vats, placed by their names: creating them, calling each by its name, listing them and ending them. */
final class VatsCase {
    private static final int VATS = 30_000;
    private static final int PAGE = 1000;

    private VatsCase() {}

    static void run(Trial trial) {
        Client client = trial.client();
        int count = trial.scaled(VATS);
        List<String> names = IntStream.range(0, count)
                .mapToObj(number -> trial.name("" + number))
                .toList();
        trial.time(
                "create",
                () -> trial.each(
                        count,
                        number -> Promise.of(client.create(
                                names.get(number), Adder.class, BENCH.blueprint(Adder.Saved.class, number)))));
        trial.time("look_up", () -> {
            List<Long> totals = trial.each(
                    count,
                    number -> client.together(
                            () -> client.lookup(names.get(number), Adder.class).add(1)));
            trial.checkEach(totals, number -> number + 1L, "totals");
        });
        List<String> listed = new ArrayList<>();
        trial.time("list", () -> listed.addAll(list(trial)));
        trial.figures().check(listed.equals(names.stream().sorted().toList()), "the list of vats is wrong");
        trial.time("end", () -> trial.each(count, number -> client.end(names.get(number))));
        trial.checkEqual(0, list(trial).size(), "vats that are left");
    }

    private static List<String> list(Trial trial) {
        List<String> names = new ArrayList<>();
        List<Directory.Entry> page;
        do {
            page = trial.await(trial.client().list(trial.name(""), names.isEmpty() ? "" : names.getLast(), PAGE));
            page.forEach(entry -> names.add(entry.name()));
        } while (page.size() == PAGE);
        return names;
    }
}
