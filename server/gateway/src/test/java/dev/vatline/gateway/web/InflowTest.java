package dev.vatline.gateway.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.platform.Loop;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two messages of a mebibyte do not fit together, so the second waits for the first. */
class InflowTest {
    private static final int MIB = 1 << 20;

    /** Every timer is due at the next second. */
    private static final class Seconds implements Loop {
        private final List<Runnable> due = new ArrayList<>();
        private long nanos;

        void pass(int seconds) {
            for (int second = 0; second < seconds; second++) {
                nanos += 1_000_000_000;
                List<Runnable> tasks = List.copyOf(due);
                due.clear();
                tasks.forEach(Runnable::run);
            }
        }

        @Override
        public void execute(Runnable task) {
            due.add(task);
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            due.add(task);
            return () -> due.remove(task);
        }

        @Override
        public void offload(Runnable work, Consumer<@Nullable RuntimeException> then) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long steadyNanos() {
            return nanos;
        }

        @Override
        public long wallMillis() {
            return nanos / 1_000_000;
        }
    }

    private final class Caller {
        final Inflow.Meter meter = inflow.new Meter(() -> false);
        final EmbeddedChannel socket = new EmbeddedChannel(meter);

        Caller send(int bytes) {
            socket.writeInbound(Unpooled.wrappedBuffer(new byte[bytes]));
            socket.releaseInbound();
            socket.read();
            return this;
        }
    }

    private final Seconds loop = new Seconds();
    private final Inflow inflow = new Inflow(loop, MIB, new UnsavedMessages(MIB));
    private final Caller first = new Caller().send(MIB);

    @Test
    void aSenderThatFreezesIsCutOffOnlyOnceAnotherWaits() {
        loop.pass(30);
        assertThat(first.socket.isOpen()).isTrue();

        Caller second = new Caller().send(MIB);
        assertThat(second.meter.isDelayed()).isTrue();
        loop.pass(1);
        assertThat(first.socket.isOpen()).isFalse();
        assertThat(second.meter.isDelayed()).isFalse();
    }

    @Test
    void aSenderThatTricklesIsCutOffToo() {
        var _ = new Caller().send(MIB);
        for (int second = 0; second < 10 && first.socket.isOpen(); second++) {
            first.send(100);
            loop.pass(1);
        }

        assertThat(first.socket.isOpen()).isFalse();
    }

    @Test
    void aSlowSenderKeepsItsTurnAndTheNextIsNotBlamedForWaiting() {
        Caller second = new Caller().send(MIB);
        for (int step = 0; step < 10; step++) {
            first.send(16 << 10);
            loop.pass(4);
        }
        first.meter.finishMessage();
        var _ = new Caller().send(MIB);
        loop.pass(4);

        assertThat(first.socket.isOpen()).isTrue();
        assertThat(second.socket.isOpen()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPauseOfTheNodeIsNotBlamedOnTheSender(boolean readsBeforeTheTimer) {
        var _ = new Caller().send(MIB);
        loop.nanos += 7_000_000_000L;
        if (readsBeforeTheTimer) {
            first.send(100);
        }

        loop.pass(1);
        assertThat(first.socket.isOpen()).isTrue();
        loop.pass(5);
        assertThat(first.socket.isOpen()).isFalse();
    }

    @Test
    void aWholeBodyThatWaitsForTheClusterIsNotCutOff() {
        var _ = new Body(new byte[MIB], first.meter);
        var _ = new Caller().send(MIB);
        loop.pass(30);

        assertThat(first.socket.isOpen()).isTrue();
    }
}
