package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.diagnosis.Incident;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.VatContents;
import dev.vatline.node.diagnosis.VatSizes;
import dev.vatline.simulator.World;
import dev.vatline.simulator.programs.DirectoryTest.Box;
import dev.vatline.simulator.programs.DirectoryTest.Counter;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.Move;
import dev.vatline.values.directory.Move.Authority;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Moves as the directory and an operator see them. Kernels 0 and 1 are in the east, and 2 and 3 in the west. */
class MovedVatsTest {
    interface Clerk extends Remote {
        /** Its step's result is let go, and fails. */
        void refuseAfter(Promise<String> gate);

        void refuse();

        Promise<Boolean> findsWhatItMade(String name, Promise<String> gate);
    }

    interface ClerkSteps {
        Promise<Void> refuseNow();

        Promise<Boolean> find(String name);
    }

    static final class Official extends Durable<ClerkSteps> implements Clerk, ClerkSteps {
        private Promise<Void> kept;

        @Override
        public void refuseAfter(Promise<String> gate) {
            kept = after(gate).refuseNow();
        }

        @Override
        public Promise<Void> refuseNow() {
            throw new Refusal("late");
        }

        @Override
        public void refuse() {
            throw new Refusal("early");
        }

        @Override
        public Promise<Boolean> findsWhatItMade(String name, Promise<String> gate) {
            directory().create(name, Box.class, EMPTY);
            kept = null;
            return after(gate).find(name);
        }

        @Override
        public Promise<Boolean> find(String name) {
            return Promise.of(directory().lookup(name, Box.class) != null && kept == null);
        }
    }

    private static final Blueprint EMPTY = Blueprint.of(Counter.class);

    private final World world = World.plan()
            .regions("east", "west")
            .nodesPerRegion(2)
            .replicas(1)
            .instantDisks()
            .start();
    private final Client client = world.client("east");

    @AfterEach
    void nothingLeaks() {
        client.close();
        world.assertTablesEmpty();
    }

    @Test
    void aMovedVatKeepsItsNameItsStateAndItsReferences() {
        Box box = client.await(client.create("a", Box.class, EMPTY.inRegion("east")));
        client.await(box.add(5));

        Directory.Entry moved = client.await(
                client.frontDesk().move(new Move("a", Optional.empty(), Optional.of("west"), Authority.OPERATOR)));

        assertThat(moved.region()).isEqualTo("west");
        assertThat(client.await(client.list("a", "", 1))).containsExactly(moved);
        assertThat(client.await(client.lookup("a", Box.class))).isEqualTo(box);
        assertThat(client.await(box.spawn("b").partner().add(0))).isEqualTo(6);
        assertThat(kernelOf("b")).isEqualTo(moved.kernel());
        assertThat(VatSizes.list(probe(), "a", VatSizes.Order.NAME, 1, VatSizes.Counting.COUNTERS)
                        .vats())
                .singleElement()
                .satisfies(vat -> assertThat(vat.kernel()).isEqualTo(moved.kernel()));
        assertThat(VatContents.of(probe(), "a", new VatContents.Selection(10, 0, 0))
                        .objects()
                        .items())
                .hasSize(1);
    }

    @Test
    void aMovedVatsNewKernelFetchesItsProgramAndFollowsUpgrades() {
        deploy(ShopJars.FIRST, FrontDesk.Intent.DEPLOY);
        Till till = client.create(
                "a", Till.class, Blueprint.of("Shop").fromProgram("shop").onKernel(0));
        Promise<Directory.Entry> moved = move("a", 3, Authority.FORCED);
        client.await(till.add(5));
        client.await(moved);

        deploy(ShopJars.SECOND, FrontDesk.Intent.UPGRADE_WITH_REMOVALS);

        assertThat(client.await(till.version())).startsWith("second");
        assertThat(client.await(till.add(1))).isEqualTo(6);
    }

    @Test
    void aPlacedVatMovesOnlyByForce() {
        client.create("numbered", Box.class, EMPTY.onKernel(0));
        client.create("first", Box.class, EMPTY.inRegion("east"));
        client.await(client.create("second", Box.class, EMPTY.beside("first")));

        assertRefused(move("numbered", 3, Authority.OPERATOR), "VatIsPlaced", "by number");
        assertRefused(move("first", 3, Authority.OPERATOR), "VatIsPlaced", "another vat was created beside it");
        assertRefused(move("second", 3, Authority.OPERATOR), "VatIsPlaced", "it was created beside");
        assertRefused(move("nobody", 3, Authority.FORCED), "NoSuchVat", "nobody");
        assertRefused(move("second", 4, Authority.FORCED), "NoSuchPlace", "no kernel 4");
        assertThat(client.await(move("second", 3, Authority.FORCED)).kernel()).isEqualTo(3);
    }

    @Test
    void aKernelsOwnRequestMovesOnlyAFreeVatWithinItsRegion() {
        client.create("free", Box.class, EMPTY.inRegion("east"));
        int home = kernelOf("free");
        client.await(client.create("numbered", Box.class, EMPTY.onKernel(home)));

        askToMoveAll(home, 2);
        assertThat(kernelOf("free")).isEqualTo(home);
        askToMoveAll(home, 1 - home);

        assertThat(kernelOf("free")).isEqualTo(1 - home);
        assertThat(kernelOf("numbered")).isEqualTo(home);
        assertThat(world.census().failures()).isZero();
    }

    @Test
    void requestsThatAreSentWithoutWaitingKeepTheirOrder() {
        Box box = client.create("a", Box.class, EMPTY.onKernel(0));
        Promise<Directory.Entry> first = move("a", 2, Authority.FORCED);
        Promise<Directory.Entry> second = move("a", 3, Authority.FORCED);
        Box neighbour = client.create("b", Box.class, EMPTY.beside("a"));
        Promise<Void> ended = client.end("a");
        Box found = client.lookup("a", Box.class);

        assertThat(client.await(first).kernel()).isEqualTo(2);
        assertThat(client.await(second).kernel()).isEqualTo(3);
        client.await(neighbour);
        assertThat(kernelOf("b")).isEqualTo(3);
        client.await(ended);
        assertRefused(Promise.of(found), "NoSuchVat", "a");
        assertRefused(box.add(1), "VatEnded", "ended");
    }

    @Test
    void failuresFromBeforeAndAfterAMoveAreListedOnceAndCanBeDismissed() {
        Clerk clerk = client.await(
                client.create("a", Clerk.class, Blueprint.of(Official.class).onKernel(0)));
        Deferred<String> gate = client.newPromise();
        clerk.refuse();
        clerk.refuseAfter(gate.promise());
        Promise<Boolean> found = clerk.findsWhatItMade("b", gate.promise());
        world.settle();
        client.await(move("a", 3, Authority.FORCED));
        gate.resolver().resolve("open");
        assertThat(client.await(found)).isTrue();
        world.settle();

        Incidents failures = new Incidents(probe(), Space.FAILURES, null, null);
        Incidents.Listing listed = failures.list(10);
        assertThat(listed.oldest()).extracting(Incident::message).containsExactly("early", "late");
        long[] ids = listed.oldest().stream()
                .mapToLong(it -> Incident.parse(it.id()))
                .toArray();
        assertThat(failures.decide(Decide.Action.DISMISS, ids, "")).isEqualTo(2);
        assertThat(world.census().failures()).isZero();
    }

    private void askToMoveAll(int from, int to) {
        Space.VATS.forEach(world.rows(from), (key, _) -> world.kernel(from).askToMove(key.major(), to));
        // Any traffic wakes the kernel.
        client.await(client.lookup("numbered", Box.class).add(0));
        world.run(Duration.ofSeconds(2));
    }

    private void deploy(byte[] jar, FrontDesk.Intent intent) {
        client.await(client.frontDesk().deploy("shop", jar, intent, Optional.empty()));
    }

    private Promise<Directory.Entry> move(String vat, int kernel, Authority authority) {
        return client.frontDesk().move(Move.to(vat, kernel, authority));
    }

    private int kernelOf(String vat) {
        return client.await(client.list(vat, "", 1)).getFirst().kernel();
    }

    private Probe probe() {
        return new Probe(world.operator("east"), world::await, (_, _) -> {});
    }

    private void assertRefused(Promise<?> result, String type, String words) {
        assertThatThrownBy(() -> client.await(result))
                .hasMessageContaining(type)
                .hasMessageContaining(words);
    }
}
