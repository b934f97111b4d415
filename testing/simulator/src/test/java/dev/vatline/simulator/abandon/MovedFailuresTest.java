package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A failure is listed in the south, and then both its caller and its callee leave. */
class MovedFailuresTest {
    interface Screening extends Remote {
        Promise<Void> check();
    }

    enum Way {
        /** An ignored call returns a promise that fails. */
        IGNORED,
        /** The caller keeps that result, and lets it go before it fails. */
        LET_GO,
        /** A step returns such a promise. */
        STEP,
        /** A call is sent to a promise that has failed. */
        REFUSED
    }

    interface Steps {
        Promise<Void> pass();

        void drop(Promise<Void> result);

        void callAnyway(Promise<Bank> broken);
    }

    interface Bank extends Screening {
        void ignoreItself();

        void ignoreTheService();

        /** Fails in some way that keeps no call, once {@link #go} has come. */
        void prepare(Way way, int times, Bank other);

        void go();

        Promise<Void> verdict();
    }

    static final class Branch extends Durable<Steps> implements Bank, Steps {
        private final Deferred<Void> verdict = newPromise();
        private final Deferred<Bank> partner = newPromise();

        @Override
        public void prepare(Way way, int times, Bank other) {
            for (int time = 0; time < times; time++) {
                switch (way) {
                    case IGNORED -> {
                        var _ = other.verdict();
                    }
                    case LET_GO -> after(Duration.ofMillis(10)).drop(other.verdict());
                    case STEP -> {
                        var _ = after(Duration.ofMillis(10)).pass();
                    }
                    case REFUSED -> after(partner.promise()).callAnyway(partner.promise());
                }
            }
        }

        @Override
        public void go() {
            verdict.resolver().reject(new Refusal("bounced"));
            partner.resolver().reject(new Refusal("bounced"));
        }

        @Override
        public Promise<Void> verdict() {
            return verdict.promise();
        }

        @Override
        public Promise<Void> pass() {
            return verdict.promise();
        }

        @Override
        public void drop(Promise<Void> result) {}

        @Override
        public void callAnyway(Promise<Bank> broken) {
            broken.as(Bank.class).go();
        }

        @Override
        public Promise<Void> check() {
            throw new Refusal("bounced");
        }

        @Override
        public void ignoreItself() {
            var _ = export(Bank.class, this).check();
        }

        @Override
        public void ignoreTheService() {
            var _ = directory().service("screening", Screening.class, "lane").check();
        }
    }

    private final Site site = Site.small();
    private final Bank bank = site.client.await(
            site.client.create("bank", Bank.class, Blueprint.of(Branch.class).onKernel(2)));

    @Test
    void aFailureThatKeepsItsCallOutlivesTheKernelThatItsVatLeft() {
        bank.ignoreItself();
        site.world.settle();
        site.move("bank", 0);
        site.abandonTheSouth();

        assertThat(failuresIn(0, 1)).containsExactly("bounced");
    }

    @Test
    void aFailureWithNoCallIsStillListedAfterTheMove() {
        failInTheServiceAndLeave();

        assertThat(failuresIn(0, 1, 2)).containsExactly("bounced");
    }

    @Test
    void aFailureWithNoCallOutlivesThatKernelToo() {
        failInTheServiceAndLeave();
        site.abandonTheSouth();

        assertThat(failuresIn(0, 1)).containsExactly("bounced");
    }

    @ParameterizedTest
    @EnumSource(Way.class)
    void alikeFailuresFollowTheirVatThroughSeveralMovesAsOneRow(Way way) {
        bank.prepare(way, 3, bank);
        site.world.run(Duration.ofSeconds(5));
        bank.go();
        site.world.settle();
        List.of(1, 2, 0).forEach(kernel -> site.move("bank", kernel));
        site.restart(0);
        site.abandonTheSouth();

        assertListedThriceInTheEastUntilDismissed();
    }

    @ParameterizedTest
    @EnumSource(Way.class)
    void aFailureThatComesAfterTheMoveIsListedAtTheNewHome(Way way) {
        bank.prepare(way, 3, bank);
        site.world.run(Duration.ofSeconds(5));
        site.move("bank", 0);
        bank.go();
        site.world.settle();
        site.abandonTheSouth();

        assertListedThriceInTheEastUntilDismissed();
    }

    @Test
    void aFailureWhoseVatIsLostBeforeItArrivesIsListedByASurvivor() {
        Bank moved = site.client.await(site.client.create(
                "moved", Bank.class, Blueprint.of(Branch.class).onKernel(0)));
        moved.prepare(Way.IGNORED, 3, moved);
        site.world.run(Duration.ofSeconds(5));
        site.move("moved", 2);
        site.abandonTheSouth();

        assertThat(failuresIn(0, 1)).isNotEmpty();
    }

    private void assertListedThriceInTheEastUntilDismissed() {
        assertThat(failuresIn(1)).isEmpty();
        assertThat(site.world.kernel(0).failures())
                .extracting(listed -> listed.failure().message() + " " + listed.times())
                .containsExactly("bounced 3");

        Probe probe = new Probe(site.world.operator("east"), site.world::await, (_, _) -> {});
        assertThat(new Incidents(probe, Space.FAILURES, null, null).decideAll(AdminRequest.Decide.Action.DISMISS, ""))
                .isOne();
        Space.OWNED_FAILURES.forEach(site.world.rows(0), (key, _) -> fail("a row is left: " + key));
    }

    private void failInTheServiceAndLeave() {
        site.client.await(
                site.client.frontDesk().createService("screening", ServicePolicy.DEFAULT, Optional.of("south")));
        site.client.serve("screening", Screening.class, () -> {
            throw new Refusal("bounced");
        });
        bank.ignoreTheService();
        site.world.settle();
        site.move("bank", 0);
        site.move("screening", 1);
    }

    private List<String> failuresIn(int... kernels) {
        return IntStream.of(kernels)
                .mapToObj(site.world::kernel)
                .flatMap(kernel -> kernel.failures().stream())
                .map(listed -> listed.failure().message())
                .toList();
    }
}
