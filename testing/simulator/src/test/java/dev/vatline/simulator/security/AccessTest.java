package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Failure;
import dev.vatline.client.Client;
import dev.vatline.kernel.Settings;
import dev.vatline.node.Tuning;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.Peer;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.FromNode.Cause;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Probe;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Each guard on a client's connection, shown refusing. */
class AccessTest {
    private static final String SECRET = "teller's secret";
    private static final Token TELLER =
            new Token("teller", Tokens.digest(SECRET), new Grant("teller", false, List.of("bank/*")));

    private final World world = World.plan().regions("east", "west").start();
    private final Operator operator = new Operator(world, "east");

    @Test
    void refusesAnUnknownTokenAndEvenTheDigestOfAKnownOne() {
        for (String token : List.of("", "guess", Tokens.digest(World.TOKEN))) {
            assertThat(Probe.client(world, "west-1", token).refusal().cause()).isEqualTo(Cause.TOKEN);
        }
    }

    @Test
    void doesNothingForAClientThatHasNotBeenWelcomed() {
        ToNode status = new ToNode.Administer(1, new AdminRequest.Status().encode());
        for (ToNode early : List.of(new ToNode.Attach(0), new ToNode.Packet(new byte[1]), status)) {
            Probe silent = bare().send(early.encode());
            Probe guessing = bare().send(new ToNode.Hello(ToNode.VERSION, "", "guess", 0).encode())
                    .send(early.encode());

            assertThat(silent.refusal().message()).contains("out of turn");
            assertThat(guessing.refusal().message()).contains("out of turn");
        }
    }

    @Test
    void refusesAnotherVersionAndAnotherCluster() {
        Probe newer = bare().send(new ToNode.Hello(ToNode.VERSION + 1, "", World.TOKEN, 0).encode());
        Probe lost = bare().send(new ToNode.Hello(ToNode.VERSION, "other", World.TOKEN, 0).encode());

        assertThat(newer.refusal().cause()).isEqualTo(Cause.VERSION);
        assertThat(lost.refusal().cause()).isEqualTo(Cause.OTHER_CLUSTER);
    }

    @Test
    void aTokenWorksEverywhereAtOnceButOnlyForItsNames() {
        Client admin = world.client("east");
        admin.await(Traffic.create(admin, "bank/1", 0));
        admin.await(Traffic.create(admin, "vault", 0));
        operator.amend(new MetadataChange.Issue(TELLER));
        Client teller = teller();

        assertThat(teller.await(teller.lookup("bank/1", Traffic.Tally.class).count(1)))
                .isEqualTo(1);
        assertThatThrownBy(() -> teller.await(teller.lookup("vault", Traffic.Tally.class)))
                .isInstanceOf(Failure.class);
        assertThatThrownBy(() -> teller.await(Traffic.create(teller, "bank/2", 0)))
                .isInstanceOf(Failure.class);
    }

    @Test
    void aSessionIsTakenOverOnlyByItsOwnHolder() {
        operator.amend(new MetadataChange.Issue(TELLER));
        Client owner = named("owner", World.TOKEN);
        owner.await(Traffic.create(owner, "bank/1", 0));

        Client stranger = named("stranger", SECRET);
        assertThat(stranger.await(stranger.lookup("bank/1", Traffic.Tally.class).count(1)))
                .isEqualTo(1);
        world.run(Duration.ofSeconds(1));
        assertThat(owner.ended()).isNotDone();

        named("standby", World.TOKEN).kernel();
        assertThat(world.await(owner.ended()).type()).isEqualTo("SessionEnded");
        assertThat(stranger.ended()).isNotDone();
    }

    @Test
    void administrationNeedsItsOwnRight() {
        operator.amend(new MetadataChange.Issue(TELLER));
        Token better = new Token("better", Tokens.digest("better"), Grant.everything("teller"));
        Probe probe = Probe.client(world, "west-2", SECRET)
                .send(new ToNode.Administer(7, new AdminRequest.Amend(new MetadataChange.Issue(better)).encode())
                        .encode());
        world.run(Duration.ofSeconds(1));

        assertThat(AdminReply.decode(((FromNode.Administered) probe.last()).reply()))
                .isEqualTo(new AdminReply.Refused("the token teller has no right to administer"));
        assertThat(((AdminReply.Tokens) operator.ask(new AdminRequest.ListTokens())).tokens())
                .extracting(Token::name)
                .containsExactly("admin", "teller");
    }

    @Test
    void revokingClosesLiveConnectionsEverywhereAndOutlastsAPowerCut() {
        operator.amend(new MetadataChange.Issue(TELLER));
        Client teller = teller();
        teller.kernel();
        List<Probe> probes = world.nodes().stream()
                .map(node -> Probe.client(world, node.name(), SECRET))
                .toList();
        assertThat(probes).noneMatch(Probe::isClosed);

        operator.amend(new MetadataChange.Revoke("teller"));
        world.run(Duration.ofMillis(300));
        assertThat(probes).allMatch(Probe::isClosed);
        assertThat(teller.ended()).isDone();

        world.losePower();
        world.node("west-2").restart();
        assertThat(Probe.client(world, "west-2", SECRET).refusal().message()).contains("the token is not known");
        world.heal();
        operator.awaitHealthy();
        assertThat(Probe.client(world, "west-2", SECRET).refusal().cause()).isEqualTo(Cause.TOKEN);
    }

    @Test
    void aNodeThatMayHaveMissedATokenDoesNotEndItsSessions() {
        world.node("west-2").destroy();
        operator.amend(new MetadataChange.Issue(TELLER));
        var cut = world.network()
                .partition(
                        List.of(world.node("west-2").host()),
                        world.nodes().stream().map(SimulatedNode::host).toList());
        world.node("west-2").restart();
        assertThat(Probe.client(world, "west-2", SECRET).refusal().cause().isFinal())
                .isFalse();

        cut.mend();
        assertThat(Probe.client(world, "west-2", SECRET).last()).isInstanceOf(FromNode.Welcome.class);
    }

    @Test
    void closesAConnectionThatDoesNotRead() {
        String longName = "n".repeat(63);
        operator.amend(new MetadataChange.Issue(new Token(longName, TELLER.digest(), TELLER.grant())));
        Probe probe = Probe.client(world, "east-1", SECRET);
        var cut = world.network().freeze(world.node("east-1").host(), probe.host());
        byte[] request = new ToNode.Administer(1, new byte[0]).encode();
        for (int round = 0; round < 70; round++) {
            for (int i = 0; i < 10_000; i++) {
                probe.send(request);
            }
            world.run(Duration.ofMillis(1));
        }
        cut.mend();

        assertThat(probe.refusal().cause()).isEqualTo(Cause.SLOW);
    }

    @Test
    void closesAConnectionThatSaysNothing() {
        assertThat(Probe.client(world, "east-1", World.TOKEN).refusal().message())
                .contains("sent nothing");
    }

    @Test
    void limitsTheNumberOfClients() {
        World small = World.plan()
                .regions("east")
                .nodesPerRegion(1)
                .replicas(1)
                .tuning(new Tuning(Settings.DEFAULT, 3_000, 60_000, 0, false, 1))
                .start();
        small.client("east").kernel();

        Operator administrator = new Operator(small, "east");
        administrator.amend(new MetadataChange.Issue(TELLER));

        assertThat(Probe.client(small, "east-0", SECRET).refusal().message()).contains("limit of 1 clients");
        assertThat(Probe.client(small, "east-0", World.TOKEN)
                        .send(new ToNode.Attach(0).encode())
                        .refusal()
                        .message())
                .contains("limit of 1 clients");
        administrator.amend(new MetadataChange.Revoke(TELLER.name()));
    }

    @Test
    void rubbishHarmsOnlyItsSender() {
        Traffic traffic = new Traffic(world);
        SplittableRandom random = world.random();
        for (int i = 0; i < 60; i++) {
            byte[] rubbish = new byte[1 + random.nextInt(40)];
            random.nextBytes(rubbish);
            Probe probe = Probe.client(world, "east-1", World.TOKEN);
            switch (i % 3) {
                case 0 -> probe.send(rubbish);
                case 1 -> probe.send(new ToNode.Administer(1, rubbish).encode());
                default -> probe.send(new ToNode.Attach(1).encode()).send(new ToNode.Packet(rubbish).encode());
            }
            assertThat(probe.refusal().cause()).isEqualTo(Cause.MALFORMED);
        }
        traffic.finish();

        assertThat(traffic.takeWorst()).isLessThan(Duration.ofMillis(150));
    }

    private Probe bare() {
        return new Probe(world, "east-1", new Peer.Client());
    }

    private Client named(String process, String token) {
        return world.clientProcess(
                        process,
                        "east",
                        options -> options.withToken(token).named("feed").onKernel(0))
                .client();
    }

    private Client teller() {
        return world.clientProcess("teller", "west", options -> options.withToken(SECRET))
                .client();
    }
}
