package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.platform.wire.TokenKey;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Probe;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node has been removed, and its machine still has its certificate and its address. */
class RemovedNodeTest {
    private final World world = World.plan().regions("east").nodesPerRegion(5).start();
    private final SimulatedNode removed = world.node("east-4");
    private final List<String> senders = new ArrayList<>();

    @Test
    void aClientThatWasConnectedSendsItNothingWhenTheOthersFallSilent() {
        Client client = world.clientProcess("teller", "east", options -> options.onKernel(0))
                .client();
        client.await(Traffic.create(client, "tally", 0));
        remove();
        stopTheOthers();

        assertThat(senders).doesNotContain("teller");
    }

    @Test
    void whatAClientThatStartsLaterShowsItOpensNoOtherNode() {
        String secret = TokenKey.PREFIX + "secret";
        new Operator(world, "east")
                .amend(new MetadataChange.Issue(
                        new Token("teller", Tokens.digest(secret), Grant.everything("teller"))));
        remove();
        List<String> shown = new ArrayList<>();
        world.network().tap((Host from, Host to, byte[] packet) -> {
            if (to == removed.host()
                    && from.name().equals("teller")
                    && ToNode.decode(packet) instanceof ToNode.Hello hello) {
                shown.add(hello.token());
            }
        });
        world.clientProcess(
                "teller", "east", _ -> ClientOptions.of(List.of(Host.addressOf(removed.name())), null, secret));
        world.runUntil(() -> !shown.isEmpty());

        assertThat(Probe.client(world, "east-0", shown.getFirst()).refusal().message())
                .contains("not for this node");
        assertThat(Probe.client(world, "east-0", TokenKey.show(secret, "east-0"))
                        .last())
                .isInstanceOf(FromNode.Welcome.class);
        assertThat(Probe.client(world, "east-0", shown.getFirst()).refusal().message())
                .contains("not for this node");
    }

    /** To a new client, a removed node and a member that is cut off look alike. Only its certificate's expiry ends that. */
    @Test
    void aClientThatStartsLaterAndKnowsOnlyItsAddressReachesNoVatThroughIt() {
        remove();

        Client client = world.clientProcess(
                        "teller",
                        "east",
                        _ -> ClientOptions.of(List.of(Host.addressOf(removed.name())), null, World.TOKEN))
                .client();
        var time = client.future(client.frontDesk().nowMillis());
        world.run(Duration.ofSeconds(5));

        assertThat(senders).contains("teller");
        assertThat(time).isNotCompleted();
    }

    private void remove() {
        Operator operator = new Operator(world, "east");
        operator.amend(new MetadataChange.Drain(removed.name()));
        operator.awaitMap(map -> map.hasRemoved(removed.name()));
        world.run(Duration.ofSeconds(5));
        world.network().tap((Host from, Host to, byte[] packet) -> {
            if (to == removed.host()) {
                senders.add(from.name());
            }
        });
    }

    private void stopTheOthers() {
        world.nodes().stream().filter(node -> node != removed).forEach(SimulatedNode::crash);
        world.run(Duration.ofMinutes(2));
    }
}
