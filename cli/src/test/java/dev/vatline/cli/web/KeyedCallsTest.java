package dev.vatline.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.kernel.Settings;
import dev.vatline.simulator.World;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyedCallsTest {
    private World world;

    @ParameterizedTest
    @ValueSource(ints = {2, 24, 168})
    void aKeyIsKeptThroughAPowerLossForItsLifetimeAndThenLeavesNothing(int hours) {
        Settings usual = Settings.DEFAULT;
        world = World.plan()
                .settings(new Settings(
                        usual.cachedRows(),
                        usual.lazyMillis(),
                        usual.resendMillis(),
                        usual.sessionMillis(),
                        usual.lastingSessionMillis(),
                        Duration.ofHours(hours).toMillis()))
                .start();
        Client client = world.client("east");
        client.await(client.create("log", Playground.class, Blueprint.of(Player.class, "log")));
        assertThat(add("east")).isEqualTo(1L);

        world.losePower();
        world.heal();
        world.skip(Duration.ofHours(hours - 1));
        assertThat(add("west")).isEqualTo(1L);

        world.skip(Duration.ofHours(2));
        world.settle();
        assertThat(add("east")).isEqualTo(2L);

        world.skip(Duration.ofHours(hours + 1));
        world.assertTablesEmpty();
    }

    /** Each round brings more than a page of new keys, and repeats some old ones. */
    @ParameterizedTest
    @CsvSource({"false, 1", "false, 2", "true, 1", "true, 2"})
    void manyKeysShareOneTimerAndEachLastsADayAndLittleMore(boolean isPost, long seed) {
        Random random = new Random(seed);
        world = World.plan().regions("east").start();
        Client client = world.clientProcess("teller", "east", options -> options.named("teller"))
                .client();
        Playground log = client.await(client.create("log", Playground.class, Blueprint.of(Player.class, "log")));
        Map<String, Object> answers = new HashMap<>();
        Map<String, Integer> sinceHours = new HashMap<>();
        for (int hour = 0; hour < 48; ) {
            Map<String, Promise<?>> sent = new LinkedHashMap<>();
            for (int i = 0; i < 600; i++) {
                sent.computeIfAbsent(
                        "key-" + random.nextInt(3000),
                        key -> isPost
                                ? post(client, key)
                                : client.once(key, () -> References.call(log, "add", List.of("item"))));
            }
            for (var each : sent.entrySet()) {
                Object first = client.await(each.getValue());
                Object answer = first instanceof FrontDesk.Keyed keyed ? client.await(keyed.last()) : first;
                if (first instanceof FrontDesk.Keyed keyed) {
                    client.release(keyed.last());
                }
                client.release(each.getValue());
                boolean isRepeat = answer.equals(answers.put(each.getKey(), answer));
                int ageHours = hour - sinceHours.getOrDefault(each.getKey(), -100);
                if (ageHours < 24 || ageHours > 27) {
                    assertThat(isRepeat).as("after %d hours", ageHours).isEqualTo(ageHours < 24);
                }
                if (!isRepeat || !isPost) {
                    sinceHours.put(each.getKey(), hour);
                }
            }
            world.settle();
            assertThat(world.census().continuations())
                    .isLessThanOrEqualTo(world.kernelIds().size());
            if (random.nextInt(3) == 0) {
                world.losePower();
                world.heal();
            }
            int hours = 1 + random.nextInt(9);
            world.skip(Duration.ofHours(hours));
            hour += hours;
        }
        client.close();
        world.skip(Duration.ofHours(28));
        world.assertTablesEmpty();
    }

    private static Promise<FrontDesk.Keyed> post(Client client, String key) {
        Scope scope = References.handleOf(client.frontDesk()).scope();
        Packed message = Packed.of(Values.message("add", List.of("item"), scope), scope);
        return client.frontDesk().callOnce(key, "request", "log", List.of(message));
    }

    private Object add(String region) {
        try (Client client = world.client(region)) {
            return client.await(client.await(post(client, "key")).last());
        }
    }
}
