package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.values.service.ServicePolicy;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A failure is listed in the south, and then both its caller and its callee leave. */
class MovedFailuresTest {
    interface Screening extends Remote {
        Promise<Void> check();
    }

    interface Bank extends Screening {
        void ignoreItself();

        void ignoreTheService();
    }

    static final class Branch extends Durable<Void> implements Bank {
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
    void oneWithNoCallIsStillListedAfterTheMove() {
        failInTheServiceAndLeave();

        assertThat(failuresIn(0, 1, 2)).containsExactly("bounced");
    }

    @Test
    @ExpectedToFail(value = "its row belongs to no vat, so no move takes it", withExceptions = AssertionError.class)
    void oneWithNoCallOutlivesThatKernelToo() {
        failInTheServiceAndLeave();
        site.abandonTheSouth();

        assertThat(failuresIn(0, 1)).contains("bounced");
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
