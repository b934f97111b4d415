package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Rows;
import dev.vatline.client.Client;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.runtime.fatal.Culprit;
import dev.vatline.runtime.fatal.Culprits;
import dev.vatline.runtime.fatal.RunningTurns;
import dev.vatline.simulator.World;
import dev.vatline.values.Values;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is killed during two tries of a lane object's turn, which would park any other object's. */
class KilledLaneTurnsTest {
    interface Bank extends Remote {
        /** A call with a witness has its lane object save a step. */
        Promise<Void> pay(int number, Remote witness);
    }

    private static final String NAME = "bank";

    private final List<Integer> paid = new ArrayList<>();
    private List<Culprit> leftByKill = List.of();
    private String fatalMethod = "";
    private int killsLeft = 2;
    private final World world = World.plan()
            .regions("east")
            .nodesPerRegion(1)
            .replicas(1)
            .wrapKernels(this::open)
            .start();
    private final Client client = world.client("east");

    @ParameterizedTest
    @ValueSource(strings = {"pay", "service.received"})
    void noCallIsOvertakenByOneOnItsCallersOtherReference(String method) {
        world.createService(NAME, ServicePolicy.DEFAULT);
        world.client("east").serve(NAME, Bank.class, (number, _) -> {
            if (!paid.contains(number)) {
                paid.add(number);
            }
            return Promise.done();
        });
        Bank first = client.await(client.lookup(NAME, Bank.class));
        Bank second = client.await(client.lookup(NAME, Bank.class));
        world.losePower();
        world.heal();
        fatalMethod = method;

        var _ = first.pay(0, first);
        world.run(Duration.ofMinutes(1));
        var _ = first.pay(1, first);
        var _ = second.pay(2, first);
        world.run(Duration.ofMinutes(1));

        assertThat(killsLeft).isZero();
        assertThat(paid).containsExactly(0, 1, 2);
    }

    /** Each new process inherits what the last one was running. */
    private Kernel open(int id, Rows rows, Programs programs, Settings settings) {
        Map<Integer, Culprit> running = new HashMap<>();
        Culprits culprits = new Culprits(new RunningTurns(new RunningTurns.Slate() {
            @Override
            public void write(int line, Culprit culprit) {
                running.put(line, culprit);
            }

            @Override
            public void wipe(int line) {
                running.remove(line);
            }
        }));
        leftByKill.forEach(culprits::inherit);
        leftByKill = List.of();
        Programs watched = culprits.around(delivery -> {
            if (killsLeft > 0
                    && leftByKill.isEmpty()
                    && delivery.vatName().equals(NAME)
                    && Values.methodOf(delivery.message()).equals(fatalMethod)) {
                killsLeft--;
                leftByKill = List.copyOf(running.values());
                world.after(Duration.ZERO, () -> {
                    world.losePower();
                    world.heal();
                });
            }
            return programs.run(delivery);
        });
        return Kernel.open(id, rows, programs.runningWith(watched::run), settings);
    }
}
