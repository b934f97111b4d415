package dev.vatline.examples.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.examples.Crashes;
import dev.vatline.examples.archive.Till.Tally;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("long")
class ArchiveTest {
    private static final int PAYMENTS = 20;

    private World world;
    private Client client;
    private SimulatedClient archivist;
    private Connection database;
    private Till till;
    private int inserts;

    /** Counts the inserts that were tried, repeats included. */
    private final Executor writer = insert -> {
        inserts++;
        insert.run();
    };

    private void start(long seed) {
        closeDatabase();
        inserts = 0;
        database = unchecked(() -> DriverManager.getConnection("jdbc:sqlite::memory:"));
        world = World.plan().seed(seed).start();
        client = world.client("east");
        archivist = archivist("archivist", "south");
        Archive archive = serve(archivist.client());
        archivist
                .client()
                .create(
                        "till",
                        Till.class,
                        Blueprint.of(ArchivingTill.class, archive).onKernel(Crashes.WEST));
        world.settle();
        till = client.await(client.lookup("till", Till.class));
    }

    @AfterEach
    void closeDatabase() {
        if (database != null) {
            unchecked(() -> {
                database.close();
                return null;
            });
        }
    }

    private SimulatedClient archivist(String host, String region) {
        return world.clientProcess(host, region, options -> options.named("archivist"));
    }

    private Archive serve(Client process) {
        return unchecked(() -> SqlArchive.serve(process, database, writer));
    }

    private void takePayments() {
        takePayments(10);
    }

    private void takePayments(long gapMillis) {
        for (int number = 1; number <= PAYMENTS; number++) {
            long cents = number;
            world.after(Duration.ofMillis(gapMillis * number), () -> till.take("ann", cents));
        }
    }

    private void assertOneRowForEachPaymentInOrder() {
        world.runUntil(() -> inserts >= PAYMENTS);
        Crashes.assertAtRest(world);
        assertThat(client.await(till.tally())).isEqualTo(new Tally(PAYMENTS, PAYMENTS));
        assertThat(unchecked(this::rows))
                .isEqualTo(LongStream.rangeClosed(1, PAYMENTS).boxed().toList());
    }

    private List<Long> rows() throws SQLException {
        List<Long> rows = new ArrayList<>();
        try (PreparedStatement query = database.prepareStatement("SELECT cents FROM payments ORDER BY rowid");
                ResultSet found = query.executeQuery()) {
            while (found.next()) {
                rows.add(found.getLong(1));
            }
        }
        return rows;
    }

    static IntStream everyInsert() {
        return IntStream.rangeClosed(1, PAYMENTS);
    }

    @ParameterizedTest
    @MethodSource("everyInsert")
    void theClientDiesBetweenAnInsertAndItsAnswer(int insert) {
        start(insert);
        takePayments();
        world.runUntil(() -> inserts >= insert);
        archivist.crash();
        world.run(Duration.ofSeconds(5));
        assertThat(client.await(till.tally()).taken()).as("payments go on").isEqualTo(PAYMENTS);

        serve(archivist.restart());

        assertOneRowForEachPaymentInOrder();
        assertThat(inserts).as("an unanswered call came again").isGreaterThan(PAYMENTS);
    }

    @Test
    void aStandbyInAnotherRegionTakesOverFromAClientThatIsStillAlive() {
        start(1);
        takePayments();
        world.runUntil(() -> inserts >= 3);

        serve(archivist("standby", "east").client());

        assertOneRowForEachPaymentInOrder();
        assertThat(archivist.client().ended()).isDone();
    }

    @Test
    void aClientThatLosesItsDatabaseLeavesItsCallsToTheStandby() throws SQLException {
        start(1);
        Connection lost = DriverManager.getConnection("jdbc:sqlite::memory:");
        SqlArchive.serve(archivist.restart(), lost, Runnable::run);
        lost.close();
        takePayments();
        world.runUntil(archivist.client().ended()::isDone);

        serve(archivist("standby", "south").client());

        assertOneRowForEachPaymentInOrder();
    }

    @ParameterizedTest
    @CsvSource({"true, 10, 4", "false, 10, 4", "true, 0, 1", "false, 0, 1"})
    void aNodeDiesAtAnyWrite(boolean hasTheTill, long gapMillis, int fewestWrites) {
        int crashes = Crashes.atEveryWrite(write -> {
            start(write);
            Crashes crash = Crashes.atWrite(
                    world, hasTheTill ? Crashes.WEST : archivist.client().kernel(), write);
            takePayments(gapMillis);
            assertOneRowForEachPaymentInOrder();
            assertThat(inserts).as("a living client runs each call once").isEqualTo(PAYMENTS);
            return crash;
        });
        assertThat(crashes).isGreaterThanOrEqualTo(fewestWrites);
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void clientsAndNodesFailAtRandom(long seed) {
        start(seed);
        SplittableRandom random = world.random();
        world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofMillis(300));
        takePayments();
        for (int restart = 0; restart < 5; restart++) {
            world.run(Duration.ofMillis(random.nextInt(1, 600)));
            serve(archivist.restart());
        }
        world.heal();
        assertOneRowForEachPaymentInOrder();
    }

    private static <T> T unchecked(Callable<T> work) {
        try {
            return work.call();
        } catch (Exception failure) {
            throw new AssertionError(failure);
        }
    }
}
