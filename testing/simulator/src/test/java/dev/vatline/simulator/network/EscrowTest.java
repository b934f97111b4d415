package dev.vatline.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three-party calls, while the east is cut first from the west and then from the south. */
class EscrowTest {
    private static final int VATS = 12;
    private static final Duration GAP = Duration.ofMillis(5);

    interface Party extends Remote {
        /** Calls the payee, and then has the payer call it. */
        Promise<Integer> arrange(Party payer, Party payee);

        Promise<Integer> pay(Party payee);

        Promise<Integer> credit();
    }

    static final class Bank extends Durable<Void> implements Party {
        private int credits;

        @Override
        public Promise<Integer> arrange(Party payer, Party payee) {
            var _ = payee.credit();
            return payer.pay(payee);
        }

        @Override
        public Promise<Integer> pay(Party payee) {
            return payee.credit();
        }

        @Override
        public Promise<Integer> credit() {
            return Promise.of(++credits);
        }
    }

    private final World world = World.plan().start();
    private final SplittableRandom random = world.random();
    private final List<Client> clients = List.of(world.client("east"), world.client("west"), world.client("south"));
    private final List<List<Party>> banksByClient = clients.stream()
            .map(client -> IntStream.range(0, VATS)
                    .mapToObj(vat -> client.await(client.getOrCreate(
                            "bank-" + vat, Party.class, Blueprint.of(Bank.class).onKernel(kernelOf(vat)))))
                    .toList())
            .toList();
    private final List<CompletableFuture<Integer>> betweenTheOthers = new ArrayList<>();
    private boolean isCounting;
    private boolean isStopped;

    @ParameterizedTest
    @ValueSource(ints = {50, 300, 1200, 1800})
    void callsBetweenTheOtherRegionsDoNotWaitForTheHeal(int millisBetweenCuts) {
        send();
        world.run(Duration.ofSeconds(1));
        world.network().partition(hosts("east"), hosts("west"));
        world.run(Duration.ofMillis(millisBetweenCuts));
        world.network().partition(hosts("east"), hosts("south"));
        world.run(Duration.ofSeconds(3));
        isCounting = true;
        world.run(Duration.ofSeconds(2));
        isStopped = true;
        world.run(Duration.ofSeconds(1));

        assertThat(betweenTheOthers).isNotEmpty().allMatch(answer -> answer.state() == CompletableFuture.State.SUCCESS);
    }

    private void send() {
        if (isStopped) {
            return;
        }
        int[] vats = random.ints(3, 0, VATS).toArray();
        Client client = clients.get(vats[0] % 3);
        List<Party> banks = banksByClient.get(vats[0] % 3);
        CompletableFuture<Integer> answer =
                client.future(banks.get(vats[0]).arrange(banks.get(vats[1]), banks.get(vats[2])));
        if (isCounting && IntStream.of(vats).allMatch(vat -> vat % 3 != 0)) {
            betweenTheOthers.add(answer);
        }
        world.after(GAP, this::send);
    }

    /** The vats go round the regions, starting in the east. */
    private static int kernelOf(int vat) {
        return vat % 3 * 3 + vat / 3 % 3;
    }

    private List<Host> hosts(String region) {
        return world.nodesIn(region).stream().map(SimulatedNode::host).toList();
    }
}
