package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.values.service.ServicePolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call to a client waits in a promise at the backup, and the old cluster then delivers it. */
class RestoredClientsTest {
    interface Payer extends Remote {
        Promise<Void> pay();
    }

    interface Gate extends Remote {
        /** Lets the call go, and tells the certainty of its failure. */
        Promise<String> open();
    }

    interface GateSteps {
        Promise<String> tell();
    }

    static final class GatedCaller extends Durable<GateSteps> implements Gate, GateSteps {
        private final Deferred<Payer> target = newPromise();
        private final Promise<Void> result = target.promise().as(Payer.class).pay();
        private final Payer payer;

        GatedCaller(Payer payer) {
            this.payer = payer;
        }

        @Override
        public Promise<String> open() {
            target.resolver().resolve(payer);
            return after(result).tell();
        }

        @Override
        public Promise<String> tell() {
            return Promise.of(
                    result.failure().map(failure -> failure.certainty().name()).orElse("none"));
        }
    }

    interface Till extends Remote {
        void ring();
    }

    interface Ringer extends Remote {
        Promise<Void> ringTwice(Till till);

        Promise<Void> release();
    }

    static final class TwiceRinger extends Durable<Void> implements Ringer {
        private final Deferred<Till> held = newPromise();
        private final List<Till> tills = new ArrayList<>();

        @Override
        public Promise<Void> ringTwice(Till till) {
            tills.add(till);
            Till target = held.promise().as(Till.class);
            target.ring();
            target.ring();
            return Promise.done();
        }

        @Override
        public Promise<Void> release() {
            held.resolver().resolve(tills.getFirst());
            return Promise.done();
        }
    }

    interface Bank extends Remote {
        Payer account();
    }

    private final List<UUID> payments = new ArrayList<>();

    @TempDir
    Path folder;

    @Test
    void aCallToAClientComesAgainWithTheSameId() {
        assertKeepsItsId(Versions.V6);
    }

    @Test
    void aCallFromBeforeTheRaiseComesAgainWithTheSameId() {
        assertKeepsItsId(Versions.V5);
    }

    @Test
    void equalOneWayCallsToAServiceFromBeforeTheRaiseEachKeepAnIdOfTheirOwn() {
        World world = World.plan().regions("east").clusterVersion(Versions.V5).start();
        world.createService("till", ServicePolicy.DEFAULT);
        Client client = world.client("east");
        Ringer ringer = client.create("ringer", Ringer.class, Blueprint.of(TwiceRinger.class));
        client.await(ringer.ringTwice(client.await(client.lookup("till", Till.class))));
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Raise(Versions.V6))));
        world.run(Duration.ofSeconds(5));
        Restore backup = Backups.take(world, folder);

        releaseRings(world);
        releaseRings(World.plan().seed(2).regions("east").restoring(backup).start());

        assertThat(payments).hasSize(4);
        assertThat(payments.subList(0, 2)).doesNotHaveDuplicates().isEqualTo(payments.subList(2, 4));
    }

    private void releaseRings(World world) {
        Client client = world.client("east");
        client.serve("till", Till.class, () -> payments.add(client.callId()));
        client.await(client.lookup("ringer", Ringer.class).release());
        world.run(Duration.ofSeconds(5));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ifItsObjectIsGoneItIsNotSaidNotToHaveRun(boolean isNamed) {
        World world = World.plan().regions("east").start();
        Client client = isNamed ? named(world) : world.client("east");
        World restored = payAndRestore(world, client, client.export(Payer.class, payer(client)));

        Client next = restored.client("east");
        assertThat(next.await(next.lookup("gate", Gate.class).open())).isEqualTo("UNKNOWN");
    }

    @Test
    void aCallOnTheResultOfOneWhoseObjectIsGoneIsNotSaidNotToHaveRun() {
        World world = World.plan().regions("east").start();
        Client client = world.client("east");
        Deferred<Bank> later = client.newPromise();
        Payer payer = client.export(Payer.class, payer(client));
        Gate gate = client.await(client.create(
                "gate",
                Gate.class,
                Blueprint.of(GatedCaller.class, later.promise().as(Bank.class).account())));
        Restore backup = Backups.take(world, folder);
        later.resolver().resolve(client.export(Bank.class, () -> payer));
        client.await(gate.open());

        Client next =
                World.plan().seed(2).regions("east").restoring(backup).start().client("east");
        assertThat(next.await(next.lookup("gate", Gate.class).open()))
                .isEqualTo(payments.isEmpty() ? "NOT_RUN" : "UNKNOWN");
    }

    @ParameterizedTest
    @ValueSource(strings = {"unnamed", "named", "service"})
    void aCallOnARestoredClientsAnswerIsNotSaidNotToHaveRun(String kind) {
        World world = World.plan().regions("east").start();
        Client client = kind.equals("named") ? named(world) : world.client("east");
        Payer payer = client.export(Payer.class, payer(client));
        var later = new CompletableFuture<Payer>();
        Bank slow = () -> client.promise(later).as(Payer.class);
        world.createService("bank", ServicePolicy.DEFAULT.givingUpAfter(Duration.ofSeconds(20)));
        client.serve("bank", Bank.class, slow);
        Bank bank = kind.equals("service") ? client.lookup("bank", Bank.class) : client.export(Bank.class, slow);
        Gate gate = client.await(client.create("gate", Gate.class, Blueprint.of(GatedCaller.class, bank.account())));
        Restore backup = Backups.take(world, folder);
        later.complete(payer);
        client.await(gate.open());
        assertThat(payments).hasSize(1);

        Client next =
                World.plan().seed(2).regions("east").restoring(backup).start().client("east");
        assertThat(next.await(next.lookup("gate", Gate.class).open())).isEqualTo("UNKNOWN");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallOnOneThatIsRefusedTheSecondTimeIsNotSaidNotToHaveRun(boolean isService) {
        World world = World.plan().regions("east").start();
        Client client = named(world);
        Payer payer = client.export(Payer.class, payer(client));
        var later = new CompletableFuture<Payer>();
        Bank slow = () -> client.promise(later).as(Payer.class);
        world.createService("bank", ServicePolicy.DEFAULT);
        client.serve("bank", Bank.class, slow);
        Bank bank = isService ? client.lookup("bank", Bank.class) : client.publish("bank", Bank.class, slow);
        Gate gate = client.await(client.create("gate", Gate.class, Blueprint.of(GatedCaller.class, bank.account())));
        Restore backup = Backups.take(world, folder);
        later.complete(payer);
        client.await(gate.open());
        assertThat(payments).hasSize(1);

        Client next =
                named(World.plan().seed(2).regions("east").restoring(backup).start());
        Bank refusing = () -> {
            throw new Refusal("already used");
        };
        next.serve("bank", Bank.class, refusing);
        var _ = next.publish("bank", Bank.class, refusing);
        assertThat(next.await(next.lookup("gate", Gate.class).open())).isEqualTo("UNKNOWN");
    }

    private void assertKeepsItsId(int version) {
        World world = World.plan().regions("east").clusterVersion(version).start();
        Client client = named(world);
        Client next = named(payAndRestore(world, client, client.publish("payer", Payer.class, payer(client))));
        var _ = next.publish("payer", Payer.class, payer(next));

        assertThat(next.await(next.lookup("gate", Gate.class).open())).isEqualTo("none");
        assertThat(payments).hasSize(2).containsOnly(payments.getFirst());
    }

    private World payAndRestore(World world, Client client, Payer payer) {
        Gate gate = client.await(client.create("gate", Gate.class, Blueprint.of(GatedCaller.class, payer)));
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Raise(Versions.V6))));
        world.run(Duration.ofSeconds(5));
        Restore backup = Backups.take(world, folder);
        client.await(gate.open());
        return World.plan().seed(2).regions("east").restoring(backup).start();
    }

    private Payer payer(Client client) {
        return () -> {
            payments.add(client.callId());
            return Promise.done();
        };
    }

    private static Client named(World world) {
        return world.clientProcess("bank", "east", options -> options.named("bank"))
                .client();
    }
}
