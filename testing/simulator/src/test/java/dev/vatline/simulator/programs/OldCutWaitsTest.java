package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Administration;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.migration.RaiseConditions;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import dev.vatline.wire.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The raise to version 6 waits for each {@code whenCut} wait that was saved without its reference. */
class OldCutWaitsTest {
    public interface Watcher extends Remote {
        Promise<Void> watch(Watcher other);

        Promise<Integer> cuts();
    }

    interface Steps {
        void wasCut();
    }

    static final class Watching extends Durable<Steps> implements Watcher, Steps {
        private int cuts;

        @Override
        public Promise<Void> watch(Watcher other) {
            whenCut(other, Steps::wasCut);
            return Promise.done();
        }

        @Override
        public Promise<Integer> cuts() {
            return Promise.of(cuts);
        }

        @Override
        public void wasCut() {
            cuts++;
        }
    }

    private boolean agesWaits;
    private boolean hasMoved;
    private final World world = World.plan()
            .nodesPerRegion(1)
            .replicas(1)
            .clusterVersion(Versions.V5)
            .wrapKernels((id, rows, programs, settings) -> Kernel.open(id, aged(rows), programs, settings))
            .start();
    private final Client client = world.client("east");
    private final Administration operator = world.operator("east");
    private final Watcher ann = create("ann", 2);

    @BeforeEach
    void saveAnOldWait() {
        client.await(ann.watch(create("bo", 1)));
        world.settle();
        agesWaits = true;
        SimulatedNode node = world.leaderOf(2);
        node.crash();
        node.restart();
        world.settle();
        agesWaits = false;
    }

    @Test
    void aWaitThatIsVouchedForRunsOnceThoughTheCommandIsRepeated() {
        assertThatThrownBy(() -> conditions(operator).meet(Versions.V6, List.of()))
                .hasMessageContainingAll("wasCut", "--vouch cut:ann");
        assertThat(client.await(ann.cuts())).isZero();

        var _ = conditions(operator).meet(Versions.V6, List.of("cut:ann"));
        var _ = conditions(operator).meet(Versions.V6, List.of("cut:ann"));

        assertThat(client.await(ann.cuts())).isEqualTo(1);
    }

    @Test
    void aWaitIsFoundThoughItsVatMovesToAKernelThatHasBeenRead() {
        Administration meddling = (request, patience) -> {
            if (!hasMoved
                    && request instanceof AdminRequest.Examine examine
                    && examine.kernel() == 2
                    && examine.query().ranges().stream().anyMatch(range -> range.space() == Space.CONTINUATIONS)) {
                hasMoved = true;
                world.run(Duration.ofSeconds(1));
                client.await(client.frontDesk().move(Move.to("ann", 0, Move.Authority.FORCED)));
                world.settle();
            }
            return operator.ask(request, patience);
        };

        var _ = conditions(meddling).meet(Versions.V6, List.of("cut:ann"));

        assertThat(hasMoved).isTrue();
        assertThat(client.await(ann.cuts())).isEqualTo(1);
    }

    private RaiseConditions conditions(Administration cluster) {
        return new RaiseConditions(new Probe(cluster, world::await, (_, _) -> {}), Versions.V5);
    }

    private Watcher create(String name, int kernel) {
        return client.await(
                client.create(name, Watcher.class, Blueprint.of(Watching.class).onKernel(kernel)));
    }

    /** The step's message takes the reference over, so that its count stays right. */
    private Rows aged(Rows rows) {
        List<Rows.Row> old = new ArrayList<>();
        Space.CONTINUATIONS.forEach(rows, (key, in) -> {
            if (agesWaits && !Names.isSystemVat(key.major())) {
                var out = new Encoder().name(in.name());
                Value.read(in).withReferences(in.names()).write(out);
                out.names(new long[0]);
                while (in.remaining() > 0) {
                    out.tag(in.tag());
                }
                old.add(new Rows.Row(Key.toBytes(Space.CONTINUATIONS, key.major(), key.minor()), out.finish()));
            }
        });
        old.forEach(row -> rows.put(row.key(), row.value()));
        return rows;
    }
}
