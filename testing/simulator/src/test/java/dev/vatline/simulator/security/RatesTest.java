package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.TokenKey;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.Posts;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.service.ServicePolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder's rate delays its sessions, and nothing else. A tally refuses a call that is repeated or out of order. */
class RatesTest {
    interface Screening extends Remote {
        Promise<Integer> clear(int number);
    }

    private World world;
    private Operator operator;
    private Client admin;

    @Test
    void aHoldersSessionsShareItsRateAndOthersAreNotDelayed() {
        start(World.plan());
        issue("ann");
        limit(100);
        issue("second");
        long startNanos = world.nowNanos();
        List<Promise<Long>> first = count(connect("ann"), 500);
        List<Promise<Long>> second = count(connect("second"), 500);

        assertThat(admin.await(count(admin, 1000).getLast())).isEqualTo(1000);
        assertThat(secondsSince(startNanos)).isLessThan(2);
        world.runUntil(() -> first.getLast().isSettled() && second.getLast().isSettled());
        assertThat(secondsSince(startNanos)).isBetween(8.9, 11.0);
        assertThat(first).allMatch(Promise::succeeded);
        assertThat(second).allMatch(Promise::succeeded);
    }

    @Test
    void aLargeRequestGoesAtOnceAndTheNextWaitsForItWithoutLosingItsSession() {
        start(World.plan());
        issue("ann");
        limit(1);
        Client client = connect("ann");
        Traffic.Tally tally = client.await(client.lookup(newTally(), Traffic.Tally.class));
        world.run(Duration.ofSeconds(2));
        long startNanos = world.nowNanos();

        client.await(client.together(() ->
                        LongStream.rangeClosed(1, 200).mapToObj(tally::count).toList())
                .getLast());
        assertThat(secondsSince(startNanos)).isLessThan(1);
        assertThat(client.await(tally.count(201))).isEqualTo(201);
        assertThat(secondsSince(startNanos)).isBetween(198.0, 201.0);
    }

    @Test
    void eachPostOfABatchCounts() {
        start(World.plan());
        issue("ann");
        limit(1);
        Posts port = new Posts(connect("ann"), 0);
        FrontDesk.Post post = port.of("key", newTally(), "count", 1);
        world.run(Duration.ofSeconds(2));
        long startNanos = world.nowNanos();

        assertThat(world.await(port.send(Collections.nCopies(50, post)).getLast()))
                .isEqualTo(1L);
        assertThat(world.await(port.send(post))).isEqualTo(1L);
        assertThat(secondsSince(startNanos)).isBetween(48.0, 51.0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachCallOfAKeyedChainCounts(boolean asksForPromises) {
        start(World.plan());
        issue("ann");
        limit(1);
        Posts port = new Posts(connect("ann"), 0);
        FrontDesk.Post post = port.of("key", newTally(), "count", 1);
        var chain = new FrontDesk.Post(
                "chain",
                "same",
                post.vat(),
                Collections.nCopies(50, post.messages().getFirst()));
        world.run(Duration.ofSeconds(2));
        long startNanos = world.nowNanos();

        world.runUntil((asksForPromises ? port.sendForPromises(chain) : port.send(chain))::isDone);
        world.runUntil(port.send(post)::isDone);

        assertThat(secondsSince(startNanos)).isBetween(48.0, 51.0);
    }

    @Test
    void theQuestionsAroundACallDoNotUseUpTheRate() {
        start(World.plan());
        issue("ann");
        limit(10);
        Client client = connect("ann");
        String name = newTally();
        long startNanos = world.nowNanos();

        for (int call = 1; call <= 100; call++) {
            client.await(client.lookup(name, Traffic.Tally.class).count(call));
            client.frontDesk().failureShown("key");
        }

        assertThat(secondsSince(startNanos)).isBetween(8.5, 10.5);
    }

    @Test
    void questionsAloneAreLimitedToSixteenTimesTheRate() {
        start(World.plan());
        issue("ann");
        limit(1);
        Client client = connect("ann");
        long startNanos = world.nowNanos();

        for (int question = 0; question < 160; question++) {
            client.await(client.frontDesk().mayHaveUsed("key"));
        }

        assertThat(secondsSince(startNanos)).isBetween(8.5, 10.5);
    }

    @Test
    void aHolderThatIsOverItsRateCanClaimANewSessionsName() {
        start(World.plan());
        issue("ann");
        issue("second");
        limit(1);
        Client client = connect("ann");
        Traffic.Tally tally = client.await(client.lookup(newTally(), Traffic.Tally.class));
        client.await(client.together(() ->
                        LongStream.rangeClosed(1, 200).mapToObj(tally::count).toList())
                .getLast());
        long startNanos = world.nowNanos();

        Client second = connect("second");
        second.await(second.frontDesk().claimSession("new"));

        assertThat(secondsSince(startNanos)).isLessThan(2);
    }

    @Test
    void removingARateFreesTheCallsThatWait() {
        start(World.plan());
        issue("ann");
        limit(1);
        Client client = connect("ann");
        List<Promise<Long>> calls = count(client, 1000);
        world.run(Duration.ofSeconds(5));
        long startNanos = world.nowNanos();

        operator.amend(new MetadataChange.Rate("ann", Optional.empty()));

        assertThat(client.await(calls.getLast())).isEqualTo(1000);
        assertThat(secondsSince(startNanos)).isLessThan(3);
    }

    @Test
    void aWorkerWithALowRateKeepsALongAttempt() {
        assertThatALongAttemptIsAnsweredBeside(0);
    }

    @Test
    void aWorkerKeepsALongAttemptWhileItsOwnSessionIsOverItsRate() {
        assertThatALongAttemptIsAnsweredBeside(20);
    }

    private void assertThatALongAttemptIsAnsweredBeside(int ownCalls) {
        start(World.plan());
        world.createService("screening", ServicePolicy.DEFAULT.withAttempts(1));
        operator.amend(new MetadataChange.Issue(
                new Token("ann", Tokens.digest(TokenKey.PREFIX + "ann"), new Grant("ann", true, Grant.ALL))));
        limit(1);
        Client worker = connect("ann");
        var _ = worker.serve("screening", Screening.class, number -> {
            var answer = new CompletableFuture<Integer>();
            world.after(Duration.ofSeconds(8), () -> answer.complete(number));
            return worker.promise(answer);
        });
        world.run(Duration.ofSeconds(5));
        Promise<Integer> call =
                admin.service("screening", Screening.class, "lane").clear(7);
        world.run(Duration.ofSeconds(1));

        var _ = count(worker, ownCalls);
        world.runUntil(call::isSettled);

        assertThat(call.failure()).isEmpty();
    }

    /** Each new leader's node allows one more second's worth. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void delayedCallsRunOnceAndInOrderThroughFaults(long seed) {
        start(World.plan().seed(seed).nodesPerRegion(3).replicas(3));
        issue("ann");
        limit(50);
        Client client = connect("ann");
        List<Promise<Long>> calls = count(client, 1500);
        long startNanos = world.nowNanos();

        var _ = world.injectFaults(Set.of(Fault.CRASH, Fault.RESET, Fault.PARTITION), Duration.ofSeconds(3));
        world.run(Duration.ofSeconds(20));
        world.heal();

        assertThat(client.await(calls.getLast())).isEqualTo(1500);
        assertThat(calls).allMatch(Promise::succeeded);
        assertThat(secondsSince(startNanos)).isGreaterThan(25);
    }

    @Test
    void aRateNeedsVersionSixAHolderAndAPositiveNumber() {
        start(World.plan().clusterVersion(Versions.V5));
        issue("ann");
        assertThat(refusalOf("ann", 5)).contains("needs cluster version 6");

        start(World.plan());
        issue("ann");
        assertThat(refusalOf("ann", 0)).contains("from 1 to");
        assertThat(refusalOf("bob", 5)).contains("no token has the holder bob");
    }

    @Test
    void aRateOutlastsItsHoldersLastTokenUntilItIsRemoved() {
        start(World.plan());
        issue("first");
        limit(7);
        operator.amend(new MetadataChange.Revoke("first"));
        world.nodes().forEach(SimulatedNode::restart);
        issue("second");
        assertThat(ratesOfAnn()).containsExactly(Optional.of(7));

        operator.amend(new MetadataChange.Rate("ann", Optional.empty()));
        issue("third");
        assertThat(ratesOfAnn()).containsExactly(Optional.empty(), Optional.empty());

        operator.amend(new MetadataChange.Revoke("second"));
        operator.amend(new MetadataChange.Revoke("third"));
        issue("fourth");
        assertThat(ratesOfAnn()).containsExactly(Optional.empty());
    }

    /** A leader of release 0.6.0 could change the rate, and would leave the old one there. */
    @Test
    void noRateIsAmongThePastRightsBeforeVersionSeven() {
        start(World.plan().clusterVersion(Versions.V6));
        issue("first");
        issue("second");
        limit(7);

        operator.amend(new MetadataChange.Revoke("first"));
        issue("third");

        assertThat(ratesOfAnn()).containsExactly(Optional.of(7), Optional.of(7));
        assertThat(world.node("east-0").metadata().pastRights())
                .extracting(Grant::holder)
                .containsExactly("ann");
    }

    @Test
    void aRateOutlastsARestore(@TempDir Path folder) {
        start(World.plan());
        issue("first");
        limit(7);
        world = World.plan()
                .regions("east")
                .restoring(Backups.take(world, folder))
                .start();
        operator = new Operator(world, "east");

        issue("second");
        assertThat(ratesOfAnn()).containsExactly(Optional.of(7));
    }

    private List<Optional<Integer>> ratesOfAnn() {
        world.run(Duration.ofSeconds(5));
        return world.node("east-0").metadata().tokens().stream()
                .filter(token -> token.isOf("ann"))
                .map(Token::callsPerSecond)
                .toList();
    }

    private void start(Plan plan) {
        world = plan.regions("east").start();
        operator = new Operator(world, "east");
        admin = world.client("east");
    }

    private void issue(String name) {
        Grant grant = new Grant("ann", false, Grant.ALL);
        operator.amend(new MetadataChange.Issue(new Token(name, Tokens.digest(TokenKey.PREFIX + name), grant)));
    }

    private void limit(int callsPerSecond) {
        operator.amend(new MetadataChange.Rate("ann", Optional.of(callsPerSecond)));
    }

    private String refusalOf(String holder, int rate) {
        return operator.ask(new AdminRequest.Amend(new MetadataChange.Rate(holder, Optional.of(rate))))
                .toString();
    }

    private Client connect(String name) {
        return world.clientProcess(
                        name,
                        "east",
                        options -> options.withToken(TokenKey.PREFIX + name).onKernel(0))
                .client();
    }

    private String newTally() {
        String name = "tally-" + world.nowNanos();
        admin.await(Traffic.create(admin, name, 0));
        return name;
    }

    private List<Promise<Long>> count(Client client, int calls) {
        Traffic.Tally tally = client.lookup(newTally(), Traffic.Tally.class);
        return LongStream.rangeClosed(1, calls).mapToObj(tally::count).toList();
    }

    private double secondsSince(long startNanos) {
        return (world.nowNanos() - startNanos) / 1e9;
    }
}
