package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Outcome;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class GuardedDeliveryTest {
    private static final byte[] KEY = {1};
    private static final List<Consumer<Delivery>> READS = List.of(
            Delivery::state,
            delivery -> delivery.row(KEY),
            delivery -> delivery.hostRow(KEY),
            delivery -> delivery.rows(KEY, KEY, 1, false),
            delivery -> delivery.outcome(1));

    static Stream<Throwable> failures() {
        return Stream.of(
                new StackOverflowError(),
                new OutOfMemoryError(),
                new NoClassDefFoundError(),
                new Meter.TurnAborted("the watchdog was late"),
                new IllegalStateException());
    }

    @ParameterizedTest
    @MethodSource("failures")
    void aReadThatThrowsFailsTheKernelWhateverTheTurnCatches(Throwable failure) {
        for (Consumer<Delivery> read : READS) {
            AtomicInteger reads = new AtomicInteger();
            Delivery kernel = (Delivery)
                    Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Delivery.class}, (_, _, _) -> {
                        reads.incrementAndGet();
                        throw failure;
                    });
            Programs swallowing = delivery -> {
                var _ = catchThrowable(() -> read.accept(delivery));
                READS.forEach(
                        next -> assertThatThrownBy(() -> next.accept(delivery)).isSameAs(failure));
                return new Turn(List.of(), Outcome.Data.NOTHING);
            };

            assertThatThrownBy(() -> GuardedDelivery.around(swallowing).run(kernel))
                    .isSameAs(failure);
            assertThat(reads).hasValue(1);
        }
    }
}
