package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.runtime.Topology;
import dev.vatline.simulator.Posts;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * How many times each way in crosses between regions, under {@code spread} with running ahead. The caller is in the east. A
 * commit that is waited for counts as two.
 */
class CrossingsTest {
    private static final long CROSSING_MILLIS = 40;

    /** A place, by one of its kernels. The caller's own is 0. */
    enum Region {
        EAST(1),
        WEST(4),
        SOUTH(7);

        final int kernel;

        Region(int kernel) {
            this.kernel = kernel;
        }
    }

    interface Till extends Remote {
        Promise<Long> pay();

        Till itself();
    }

    static final class Cashier extends Durable<Void> implements Till {
        private long payments;

        @Override
        public Promise<Long> pay() {
            return Promise.of(++payments);
        }

        @Override
        public Till itself() {
            return this;
        }
    }

    private final World world = World.plan()
            .spreadReplicas()
            .tuning(Tuning.DEFAULT.withRunningAhead(true))
            .start();
    private final Client client = world.clientProcess(
                    "caller", "east", options -> options.named("caller").onKernel(0))
            .client();
    private long payments;

    @ParameterizedTest
    @CsvSource({"EAST, 2", "WEST, 2"})
    void aCallCrossesTwice(Region ofVat, int crossings) {
        Till till = create("till", ofVat);

        assertThat(crossingsOf(() -> client.await(till.pay()))).isEqualTo(crossings);
    }

    @ParameterizedTest
    @CsvSource({"EAST, 2", "WEST, 4"})
    void aOnceAlsoWaitsUntilItsSessionHasSavedAnAnswerFromAfar(Region ofVat, int crossings) {
        Till till = create("till", ofVat);

        assertThat(crossingsOf(() -> client.await(client.once("key" + payments, till::pay))))
                .isEqualTo(crossings);
    }

    @ParameterizedTest
    @CsvSource({"EAST, EAST, 2", "EAST, WEST, 4", "WEST, EAST, 2", "WEST, WEST, 2", "WEST, SOUTH, 3"})
    void aCallOnALookupGoesByWayOfTheNamesShard(Region ofVat, Region ofName, int crossings) {
        String name = nameIn(ofName, "till");
        create(name, ofVat);

        assertThat(crossingsOf(
                        () -> client.await(client.lookup(name, Till.class).pay())))
                .isEqualTo(crossings);
    }

    @ParameterizedTest
    @CsvSource({"EAST, EAST, 2", "EAST, WEST, 4", "WEST, EAST, 4", "WEST, WEST, 2", "WEST, SOUTH, 4"})
    void aKeyedPostGoesToItsKeysHostAndItsVatAndBack(Region ofVat, Region ofKey, int crossings) {
        String name = nameIn(ofVat, "till");
        create(name, ofVat);

        assertThat(crossingsOf(() -> postWithKey(name, ofKey))).isEqualTo(crossings);
    }

    @Test
    void aValueStillWaitsBehindTheReferenceThatAnEarlierCallReturns() {
        Till till = create("till", Region.WEST);

        assertThat(crossingsOf(() -> {
                    Promise<Till> earlier = Promise.of(till.itself());
                    Object paid = client.await(till.pay());
                    assertThat(earlier.isSettled()).isTrue();
                    return paid;
                }))
                .isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"EAST, WEST, EAST, 4", "WEST, SOUTH, EAST, 5", "WEST, SOUTH, WEST, 4", "WEST, EAST, SOUTH, 5"})
    void aKeyedPostAlsoGoesByWayOfTheNamesShard(Region ofVat, Region ofName, Region ofKey, int crossings) {
        String name = nameIn(ofName, "till");
        create(name, ofVat);

        assertThat(crossingsOf(() -> postWithKey(name, ofKey))).isEqualTo(crossings);
    }

    /** Taking its ticket comes first, and is one commit. */
    @ParameterizedTest
    @CsvSource({"EAST, EAST, 2", "EAST, WEST, 4", "WEST, EAST, 2", "WEST, WEST, 2", "WEST, SOUTH, 3"})
    void theCallOfAPostWithNoKeyCrossesAsOftenAsACallOnALookup(Region ofVat, Region ofName, int crossings) {
        String name = nameIn(ofName, "till");
        create(name, ofVat);

        assertThat(crossingsOf(() -> world.await(new Posts(client, 0).sendWithoutKey(name, "pay"))))
                .isEqualTo(crossings);
    }

    private Object postWithKey(String vat, Region ofKey) {
        Posts port = new Posts(client, ofKey.kernel);
        return world.await(port.send(port.of(nameIn(ofKey, "key" + payments), vat, "pay")));
    }

    private Till create(String name, Region region) {
        return client.await(
                client.create(name, Till.class, Blueprint.of(Cashier.class).onKernel(region.kernel + 1)));
    }

    /** A name or a key whose shard is in a region. */
    private String nameIn(Region region, String prefix) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> prefix + "-" + number)
                .filter(name -> Topology.hash(name) % world.kernelIds().size() == region.kernel)
                .findFirst()
                .orElseThrow();
    }

    /** Of the third payment, since the first two open the connections of the long way and of the short one. */
    private long crossingsOf(Supplier<Object> pay) {
        for (int round = 0; round < 2; round++) {
            assertThat(pay.get()).isEqualTo(++payments);
            world.run(Duration.ofSeconds(1));
        }
        Instant start = world.now();
        assertThat(pay.get()).isEqualTo(++payments);
        return Duration.between(start, world.now()).toMillis() / CROSSING_MILLIS;
    }
}
