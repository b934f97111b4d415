package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.values.service.ServicePolicy;
import java.time.LocalTime;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ids and times that leave the cluster have the forms that their receivers check for. */
class StandardFormsTest {
    interface Receiver extends Remote {
        Promise<UUID> key();
    }

    interface Printer extends Remote {
        Promise<String> print(Object time);
    }

    interface Till extends Remote {
        Promise<UUID> id();

        Promise<UUID> ask(Receiver receiver);

        Promise<Object> opensAt();
    }

    static final class Counter extends Durable<Void> implements Till {
        @Override
        public Promise<UUID> id() {
            return Promise.of(globalId());
        }

        @Override
        public Promise<UUID> ask(Receiver receiver) {
            return receiver.key();
        }

        @Override
        public Promise<Object> opensAt() {
            return Promise.of(LocalTime.of(9, 30));
        }
    }

    private World world;
    private Client client;
    private Till till;

    private void start(int version) {
        world = World.plan().regions("east").clusterVersion(version).start();
        client = world.client("east");
        till = client.await(client.create("till", Till.class, Blueprint.of(Counter.class)));
    }

    private static boolean isValid(UUID id) {
        return id.version() == 4 && id.variant() == 2;
    }

    @ParameterizedTest
    @CsvSource({"5, false", "6, true"})
    void aServicesKeyIsAValidUuidOnceNoNodeCanGiveTheCallAnother(int version, boolean isValid) {
        start(version);
        world.createService("bank", ServicePolicy.DEFAULT);
        var _ = client.serve("bank", Receiver.class, () -> Promise.of(client.callId()));
        Receiver bank = client.service("bank", Receiver.class, "");

        assertThat(isValid(client.await(bank.key()))).isEqualTo(isValid);
        assertThat(isValid(client.await(till.ask(bank)))).isEqualTo(isValid);
        assertThat(client.await(till.id())).matches(StandardFormsTest::isValid);
    }

    @Test
    @ExpectedToFail(
            value = "a client of 0.5.0 must get the same id, and cannot read such a one",
            withExceptions = AssertionError.class)
    void theIdOfACallToAClientsOwnObjectIsAValidUuid() {
        start(Versions.V6);
        Receiver own = client.export(Receiver.class, () -> Promise.of(client.callId()));

        assertThat(client.await(till.ask(own))).matches(StandardFormsTest::isValid);
    }

    @ParameterizedTest
    @CsvSource({"5, 09:30", "6, 09:30:00"})
    void aVatsTimeHasSecondsInJsonOnceEveryNodeAddsThem(int version, String text) {
        start(version);

        assertThat(client.await(till.opensAt())).isEqualTo("09:30");
        client.readForJson();
        assertThat(client.await(till.opensAt())).isEqualTo(text);
    }

    @ParameterizedTest
    @CsvSource({"5, 09:30", "6, 09:30:00"})
    void aClientsTimeHasSecondsInJsonOnceEveryNodeAddsThem(int version, String text) {
        start(version);
        world.createService("bank", ServicePolicy.DEFAULT);
        var _ = client.serve("bank", Printer.class, time -> Promise.of("at " + time));
        client.readForJson();

        assertThat(client.await(client.service("bank", Printer.class, "").print(LocalTime.of(9, 30))))
                .isEqualTo("at " + text);
    }
}
