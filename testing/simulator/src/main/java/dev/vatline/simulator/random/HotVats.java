package dev.vatline.simulator.random;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A ring of vats with slow turns fills one kernel's thread, so that the balancer moves vats, leads and replicas among the faults. */
final class HotVats implements Traffic {
    static final String PREFIX = "hot-";
    static final Duration TURN = Duration.ofMillis(12);

    interface Beater extends Remote {
        void begin(Beater next);

        Promise<Void> hear(int beat);

        Promise<Count> count();
    }

    /** @param disorders how many beats did not follow the one before */
    record Count(int ended, int failed, int disorders) {}

    interface Steps {
        void beat(Beater next, int beat);

        void ended(Promise<Void> answer);
    }

    static final class Vat extends Durable<Steps> implements Beater, Steps {
        private int heard;
        private int ended;
        private int failed;
        private int disorders;

        @Override
        public void begin(Beater next) {
            beat(next, 1);
        }

        @Override
        public void beat(Beater next, int beat) {
            Promise<Void> answer = next.hear(beat);
            after(answer).ended(answer);
            if (beat < BEATS) {
                after(BETWEEN_BEATS).beat(next, beat + 1);
            }
        }

        @Override
        public Promise<Void> hear(int beat) {
            disorders += beat == heard + 1 ? 0 : 1;
            heard = beat;
            return Promise.done();
        }

        @Override
        public void ended(Promise<Void> answer) {
            ended++;
            failed += answer.succeeded() ? 0 : 1;
        }

        @Override
        public Promise<Count> count() {
            return Promise.of(new Count(ended, failed, disorders));
        }
    }

    private static final List<String> VATS =
            IntStream.range(0, 6).mapToObj(number -> PREFIX + number).toList();
    private static final int BEATS = 60;
    private static final Duration BETWEEN_BEATS = Duration.ofMillis(250);
    private static final int LONGEST_WARMING_MILLIS = 3000;

    /** The balancer moves nothing in a cluster's first twenty seconds. */
    private static final Duration UNTIL_CALM = Duration.ofSeconds(18);

    private final Scene scene;

    /** The ring starts at once, since the balancer measures for a while before it acts. */
    HotVats(Scene scene) {
        this.scene = scene;
        World world = scene.world();
        world.run(UNTIL_CALM);
        try (Client client = scene.nearClient("heater").client()) {
            List<Beater> ring = VATS.stream()
                    .map(name -> client.await(client.create(
                            name, Beater.class, Blueprint.of(Vat.class).inRegion("east"))))
                    .toList();
            int kernel = client.await(client.list(PREFIX, "", 1)).getFirst().kernel();
            VATS.forEach(
                    name -> client.await(client.frontDesk().move(Move.to(name, kernel, Move.Authority.BALANCING))));
            for (int index = 0; index < ring.size(); index++) {
                ring.get(index).begin(ring.get((index + 1) % ring.size()));
            }
        }
        world.run(
                Duration.ofMillis(new SplittableRandom(scene.setting().seed() * 139).nextInt(LONGEST_WARMING_MILLIS)));
    }

    @Override
    public void start() {}

    @Override
    public void finish() {
        try (Inspector inspector = scene.inspector("hot")) {
            finishIn(inspector);
        }
    }

    @Override
    public void finishIn(Inspector inspector) {
        boolean mayFail = Excuses.of(scene.setting()).areAny();
        for (String name : VATS) {
            inspector.find(name, Beater.class).ifPresent(vat -> {
                inspector.demand(() -> inspector.await(vat.count()).ended == BEATS, "a hot vat's call has no answer");
                Count count = inspector.await(vat.count());
                if (count.disorders > 0 || (count.failed > 0 && !mayFail)) {
                    throw inspector.world.failure("the balancer lost or reordered calls: " + name + " has " + count);
                }
            });
        }
        inspector.end(VATS);
    }
}
