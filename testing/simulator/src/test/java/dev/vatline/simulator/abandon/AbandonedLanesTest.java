package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.store.Space;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A service is lost with the south while a vat's calls and their flush are on their way to it. */
class AbandonedLanesTest {
    interface Counter extends Remote {
        Promise<Integer> count(int number);
    }

    interface Caller extends Remote {
        /** Keeps what {@code service} gives, and renews the lane at once after each failure but the last. */
        Promise<Integer> insist(int tries);

        Promise<Void> drop();
    }

    interface CallerSteps {
        Promise<Integer> tried(Promise<Integer> result, int tries);
    }

    static final class Insister extends Durable<CallerSteps> implements Caller, CallerSteps {
        private final String service;
        private @Nullable Counter kept;

        Insister(String service) {
            this.service = service;
        }

        @Override
        public Promise<Integer> insist(int tries) {
            kept = directory().service(service, Counter.class, "a");
            Promise<Integer> result = kept.count(7);
            return after(result).tried(result, tries - 1);
        }

        @Override
        public Promise<Integer> tried(Promise<Integer> result, int tries) {
            if (result.succeeded() || tries == 0) {
                return result;
            }
            kept = directory().renewService(service, Counter.class, "a");
            return insist(tries);
        }

        @Override
        public Promise<Void> drop() {
            kept = null;
            return Promise.done();
        }
    }

    private final Site site = Site.small();
    private final Client client = site.client;
    private final String name = site.nameInShard(0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVatThatRenewsItsLaneReachesTheServiceThatReplacesIt(boolean hadItsLane) {
        create(name, "south");
        Caller caller = client.await(client.create(
                site.nameInShard(1),
                Caller.class,
                Blueprint.of(Insister.class, name).onKernel(0)));
        if (hadItsLane) {
            client.await(caller.insist(1));
        }
        site.world.isolate("south");
        Promise<Integer> lost = caller.insist(1);
        site.world.run(Duration.ofSeconds(1));
        site.abandonTheSouth();
        assertThat(site.failureOf(lost)).isEqualTo("Abandoned");
        create(name, "east");

        assertThat(site.failureOf(caller.insist(1))).isEqualTo("Abandoned");
        assertThat(client.await(caller.insist(2))).isEqualTo(7);
        client.await(caller.drop());
        site.world.run(Duration.ofSeconds(10));
        assertThat(site.world.allRows(0)).noneMatch(row -> row.key()[0] == Space.LABELS.code());
    }

    @ParameterizedTest
    @CsvSource({"east, false", "east, true", "south, false", "south, true"})
    void anOperatorRenewsALaneThatTheLossBroke(String regionOfService, boolean isKept) {
        String service = site.nameInShard(2);
        create(service, regionOfService);
        Caller caller = client.await(client.create(
                site.nameInShard(1),
                Caller.class,
                Blueprint.of(Insister.class, service).onKernel(0)));
        boolean isServiceLost = regionOfService.equals("south");
        if (isServiceLost) {
            client.await(caller.insist(1));
        }
        site.world.isolate("south");
        Promise<Integer> lost = caller.insist(1);
        if (!isKept) {
            client.await(caller.drop());
        }
        site.world.run(Duration.ofSeconds(1));
        site.abandonTheSouth();
        assertThat(site.failureOf(lost)).isEqualTo("Abandoned");
        assertThat(site.repair().strandedReferences()).isOne();
        if (isServiceLost) {
            create(service, "east");
        }

        assertThat(site.tools.start().run(true).strandedReferences()).isZero();
        site.world.run(Duration.ofSeconds(10));
        assertThat(site.failureOf(caller.insist(1))).isEqualTo(isServiceLost && isKept ? "Abandoned" : "");
    }

    private void create(String name, String region) {
        client.await(client.frontDesk().createService(name, ServicePolicy.DEFAULT, Optional.of(region)));
        client.serve(name, Counter.class, Promise::of);
    }
}
