package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.client.OrderBehindRepeatsTest.Clerk;
import dev.vatline.simulator.client.OrderBehindRepeatsTest.Teller;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Process after process replays one list of keyed requests, through references of its own choice, and dies at any point, while
 * leaders restart and vats move. Each request must run once, in E-order, and every attempt must get its result.
 */
class RandomRetriesTest extends ClientTestBase {
    private static final int DESKS = 3;
    private static final int REQUESTS = 40;

    /** @param isPassed whether a teller is given the desk, and makes the call */
    private record Note(long number, int desk, boolean isPassed) {}

    private final Client operator = world.client("south");
    private final SimulatedClient process = world.clientProcess("feed", "east", options -> options.named("feed"));
    private Client client = process.client();
    private Random random;
    private boolean answersCalls;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("retries.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachRequestRunsOnceAndInOrderInAProcessThatAnswersCalls(long seed) {
        answersCalls = true;
        eachRequestRunsOnceAndInOrder(seed);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachRequestRunsOnceAndInOrder(long seed) {
        random = new Random(seed);
        operator.await(operator.create("teller", Teller.class, Blueprint.of(Clerk.class)));
        for (int desk = 0; desk < DESKS; desk++) {
            desk(operator, "desk " + desk, random.nextInt(9));
            desk(operator, "guide " + desk, random.nextInt(9));
        }
        List<Note> notes = IntStream.range(0, REQUESTS)
                .mapToObj(number -> new Note(number, random.nextInt(DESKS), random.nextInt(4) == 0))
                .toList();
        for (int count = 1; count < REQUESTS; count += random.nextInt(12)) {
            var _ = replay(notes.subList(0, count));
            world.run(Duration.ofMillis(random.nextInt(800)));
            client = process.restart();
        }

        List<Integer> places =
                replay(notes).stream().map(result -> client.await(result)).toList();

        for (int desk = 0; desk < DESKS; desk++) {
            check(desk, notes, places);
        }
    }

    private List<Promise<Integer>> replay(List<Note> notes) {
        List<Desk> desks = IntStream.range(0, DESKS).mapToObj(this::reach).toList();
        Teller teller = client.lookup("teller", Teller.class);
        List<Promise<Integer>> results = new ArrayList<>();
        for (Note note : notes) {
            Promise<Desk> promise = Promise.of(desks.get(note.desk));
            Desk desk = random.nextBoolean() && promise.isSettled() ? promise.get() : desks.get(note.desk);
            results.add(client.once(
                    "note " + note.number,
                    () -> note.isPassed ? teller.noteAt(desk, note.number) : desk.note(note.number)));
            disturb();
        }
        return results;
    }

    /** By a lookup, or by a promise that a guide passes on and that resolves late. */
    private Desk reach(int desk) {
        if (random.nextBoolean()) {
            return client.lookup("desk " + desk, Desk.class);
        }
        Deferred<Desk> late = operator.newPromise();
        operator.await(operator.lookup("guide " + desk, Desk.class)
                .setNext(late.promise().as(Desk.class)));
        world.after(
                Duration.ofMillis(random.nextInt(random.nextBoolean() ? 700 : 7_000)),
                () -> late.resolver().resolve(operator.lookup("desk " + desk, Desk.class)));
        return client.lookup("guide " + desk, Desk.class).next();
    }

    private void disturb() {
        if (answersCalls && random.nextInt(4) == 0) {
            var _ = client.export(Desk.Listener.class, Promise::of).hear(1);
        }
        switch (random.nextInt(60)) {
            case 0 -> world.nodesIn("east").get(random.nextInt(3)).restart();
            case 1 -> {
                String desk = "desk " + random.nextInt(DESKS);
                var _ = operator.frontDesk().move(Move.to(desk, random.nextInt(9), Move.Authority.FORCED));
            }
            default -> world.run(Duration.ofMillis(random.nextInt(3) * 15L));
        }
    }

    private void check(int desk, List<Note> notes, List<Integer> places) {
        List<Long> noted =
                operator.await(operator.lookup("desk " + desk, Desk.class).notes());
        List<Note> sent = notes.stream().filter(note -> note.desk == desk).toList();
        assertThat(noted).hasSameSizeAs(sent);
        int lastDirect = 0;
        for (Note note : sent) {
            int place = noted.indexOf(note.number) + 1;
            assertThat(place)
                    .as("%s in %s", note, noted)
                    .isEqualTo(places.get((int) note.number))
                    .isGreaterThan(lastDirect);
            lastDirect = note.isPassed ? lastDirect : place;
        }
    }
}
