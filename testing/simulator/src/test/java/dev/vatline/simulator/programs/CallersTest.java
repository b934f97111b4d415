package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Caller;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.TokenKey;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Topology;
import dev.vatline.simulator.Posts;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallersTest {
    private static final String ASKS = """
            package app; import dev.vatline.api.*;
            interface Who extends Remote { Promise<Caller> who(); }
            class Vat extends Durable<Void> implements Who { public Promise<Caller> who() { return Promise.of(caller()); } }""";

    interface Who extends Remote {
        Promise<Caller> who();
    }

    interface Source extends Remote {
        Who next();
    }

    interface Desk extends Who {
        Desk other(String vat);

        Promise<Caller> ask(Who other);

        Promise<Caller> askThrough(Source source);

        Promise<Caller> afterSignal();

        Promise<Caller> afterDelay();

        Promise<Caller> maker();

        void signal();

        void noteIfSignalled();

        Promise<List<Caller>> noted();
    }

    interface DeskSteps {
        Promise<Caller> who();
    }

    static final class Clerk extends Durable<DeskSteps> implements Desk, DeskSteps {
        private final Caller maker = caller();
        private final Deferred<Void> signal = newPromise();
        private final List<Caller> noted = new ArrayList<>();

        @Override
        public Promise<Caller> who() {
            return Promise.of(caller());
        }

        @Override
        public Desk other(String vat) {
            return directory().lookup(vat, Desk.class);
        }

        @Override
        public Promise<Caller> ask(Who other) {
            return other.who();
        }

        @Override
        public Promise<Caller> askThrough(Source source) {
            return after(source.next()).who();
        }

        @Override
        public Promise<Caller> afterSignal() {
            return after(signal.promise()).who();
        }

        @Override
        public Promise<Caller> afterDelay() {
            return after(Duration.ofMinutes(1)).who();
        }

        @Override
        public Promise<Caller> maker() {
            return Promise.of(maker);
        }

        @Override
        public void signal() {
            signal.resolver().forward(Promise.done());
        }

        @Override
        public void noteIfSignalled() {
            if (!signal.promise().isSettled()) {
                throw new Refusal("not yet");
            }
            noted.add(caller());
        }

        @Override
        public Promise<List<Caller>> noted() {
            return Promise.of(noted);
        }
    }

    private final World world = World.plan().regions("east").start();
    private final Client admin = world.client("east");
    private final Client ann = holder("ann");
    private final Client bob = holder("bob");

    @TempDir
    Path folder;

    @Test
    void aConstructorAndACallHaveTheirOwnSenders() {
        Desk desk = desk("a", 1, ann);

        assertThat(ann.await(desk.who())).isEqualTo(direct("ann"));
        assertThat(ann.await(desk.maker())).isEqualTo(direct("admin"));
    }

    @Test
    void aKeyFollowsAPipelinedChainAndTheCallsThatAVatMakes() {
        Desk first = desk("a", 1, ann);
        Desk second = desk("b", 2, ann);
        ann.await(first);
        ann.await(second);

        assertThat(ann.await(ann.once("k1", () -> first.other("b").other("a").who())))
                .isEqualTo(new Caller("ann", Optional.of("k1"), true));
        assertThat(ann.await(ann.once("k2", () -> first.ask(second))))
                .isEqualTo(new Caller("ann", Optional.of("k2"), false));
    }

    @Test
    void aKeyedPostHasItsHolderAndKey() {
        desk("a", 1, ann);
        Scope scope = References.handleOf(ann.frontDesk()).scope();
        List<Packed> who = List.of(Packed.of(Values.message("who", List.of(), scope), scope));

        for (String key : List.of("p1", "p2", "p3")) {
            Promise<Object> result =
                    ann.await(ann.frontDesk().callOnce(key, "", "a", who)).last();
            assertThat(ann.await(result)).isEqualTo(Map.of("holder", "ann", "key", key, "isDirect", true));
        }
    }

    @Test
    void eachPostOfABatchHasItsOwnKey() {
        ann.await(desk("a", 1, ann));
        Posts port = new Posts(ann, 0);
        int shards = world.map().directoryKernels();
        List<String> keys = IntStream.range(0, 100)
                .mapToObj(number -> "p" + number)
                .filter(key -> Topology.hash(key) % shards == 0)
                .toList();

        assertThat(port.send(keys.stream().map(key -> port.of(key, "a", "who")).toList()))
                .map(answer -> world.await(answer))
                .hasSizeGreaterThan(1)
                .isEqualTo(keys.stream()
                        .map(key -> Map.of("holder", "ann", "key", key, "isDirect", true))
                        .toList());
    }

    @Test
    void aStepHasTheCallerThatSavedItWhoeverSettlesItsPromise() {
        Promise<Caller> waiting = desk("a", 1, ann).afterSignal();
        world.settle();

        bob.lookup("a", Desk.class).signal();

        assertThat(ann.await(waiting)).isEqualTo(direct("ann"));
    }

    @Test
    void aTimerKeepsItsCallerThroughAMoveAndAPowerCut() {
        Promise<Caller> waiting = desk("a", 1, ann).afterDelay();
        world.settle();
        admin.await(admin.frontDesk().move(Move.to("a", 2, Move.Authority.FORCED)));
        world.losePower();
        world.heal();

        assertThat(ann.await(waiting, Duration.ofMinutes(2))).isEqualTo(direct("ann"));
    }

    @Test
    void aServicesAnswerDoesNotLendItsWorkersName() {
        Desk desk = desk("a", 1, ann);
        Desk workers = admin.await(admin.lookup("a", Desk.class));
        world.createService("source", ServicePolicy.DEFAULT);
        var _ = admin.serve("source", Source.class, () -> workers);
        Source source = ann.service("source", Source.class, "");

        assertThat(ann.await(desk.askThrough(source))).isEqualTo(direct("ann"));
        assertThat(ann.await(source.next().who())).isEqualTo(direct("ann"));
    }

    @Test
    void aFailedCallThatAnOperatorRetriesIsStillItsSenders() {
        Desk desk = desk("a", 1, ann);
        desk.noteIfSignalled();
        desk.signal();
        world.settle();

        for (Fact fact :
                world.kernel(1).examine(Query.of(Range.all(Space.FAILURES))).facts()) {
            world.await(world.operator("east")
                    .ask(Decide.of(
                            1,
                            Decide.Action.RETRY,
                            ((Fact.Failed) fact).failure().id())));
        }

        assertThat(ann.await(desk.noted())).containsExactly(direct("ann"));
    }

    @Test
    void aHolderThatIsNotListedIsRefusedAndNeverTakenForAnother() {
        Desk desk = desk("a", 1, ann);
        amend(world, new MetadataChange.Callers(List.of("an*"), false, List.of()));

        assertThat(ann.await(desk.who())).isEqualTo(direct("ann"));
        assertThatThrownBy(() -> bob.await(bob.lookup("a", Desk.class).who()))
                .hasMessageContaining("caller is not known");
    }

    @Test
    void aProgramThatAsksHasItsCallersFromTheMomentItIsDeployed() {
        deploy(
                admin,
                "plain",
                ASKS.replace("Promise<Caller>", "Promise<String>").replace("caller()", "vatName()"));
        assertThat(world.nodes())
                .allMatch(node -> node.metadata().callers().holders().isEmpty());

        deploy(admin, "asks", ASKS);

        assertThat(world.nodes())
                .allMatch(node -> node.metadata().callers().holders().equals(Grant.ALL));
        assertThat(admin.await(
                        admin.create("v", Who.class, Blueprint.of("app.Vat").fromProgram("asks"))
                                .who()))
                .isEqualTo(direct("admin"));
    }

    @Test
    void aDeploymentKeepsAnAdministratorsList() {
        amend(world, new MetadataChange.Callers(List.of("ann"), false, List.of()));

        deploy(admin, "asks", ASKS);

        assertThat(world.nodes())
                .allMatch(node -> node.metadata().callers().holders().equals(List.of("ann")));
    }

    @Test
    void aRestoredClusterGoesOnCarryingCallers() {
        desk("a", 1, ann);

        World restored = World.plan()
                .seed(2)
                .regions("east")
                .restoring(Backups.take(world, folder))
                .start();

        Client client = restored.client("east");
        assertThat(client.await(client.lookup("a", Desk.class).who()).isDirect())
                .isTrue();
    }

    @Test
    void nothingCarriesACallerBeforeTheRaise() {
        World old = World.plan().regions("east").clusterVersion(Versions.V5).start();

        assertThatThrownBy(() -> deploy(old.client("east"), "asks", ASKS))
                .hasMessageContaining("needs cluster version 6");
        assertThat(amend(old, new MetadataChange.Callers(Grant.ALL, false, List.of()))
                        .reason())
                .contains("needs cluster version 6");
    }

    private void deploy(Client client, String program, String source) {
        client.await(client.frontDesk()
                .deploy(program, SourceJars.compile(source, folder), Intent.DEPLOY, Optional.empty()));
    }

    private Desk desk(String name, int kernel, Client user) {
        world.carryCallers();
        admin.await(admin.create(name, Desk.class, Blueprint.of(Clerk.class).onKernel(kernel)));
        return user.lookup(name, Desk.class);
    }

    private Client holder(String name) {
        String secret = TokenKey.PREFIX + name;
        amend(
                world,
                new MetadataChange.Issue(new Token(name, Tokens.digest(secret), new Grant(name, false, Grant.ALL))));
        return world.clientProcess(name, "east", usual -> ClientOptions.of(usual.addresses(), null, secret))
                .client();
    }

    private static AdminReply amend(World world, MetadataChange change) {
        AdminReply reply = world.await(world.operator("east").ask(new AdminRequest.Amend(change)));
        world.run(Duration.ofSeconds(1));
        return reply;
    }

    private static Caller direct(String holder) {
        return new Caller(holder, Optional.empty(), true);
    }
}
