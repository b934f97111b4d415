package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Three regions, 40 ms apart. Kernels 0 to 2 are in the east, 3 to 5 in the west and 6 to 8 in the south. */
abstract class ClientTestBase {
    static final int WEST = 3;
    static final int SOUTH = 6;

    final World world = World.plan().seed(11).start();

    static Desk desk(Client client, String name, int kernel) {
        return client.await(
                client.create(name, Desk.class, Blueprint.of(Desk.Saved.class).onKernel(kernel)));
    }

    static Failure assertFails(ThrowingCallable action, Failure.Certainty certainty, String type) {
        Failure failure = catchThrowableOfType(Failure.class, action);
        assertThat(failure).isNotNull();
        assertThat(failure.type()).as(failure.getMessage()).isEqualTo(type);
        assertThat(failure.certainty()).isEqualTo(certainty);
        return failure;
    }

    static List<Long> upTo(long count) {
        return LongStream.range(0, count).boxed().toList();
    }

    /** Kills a process once it has waited for a second. */
    void dieDuring(SimulatedClient process, ThrowingCallable wait) {
        world.after(Duration.ofSeconds(1), process::crash);
        assertThatThrownBy(wait).isInstanceOf(SimulatedClient.Died.class);
    }

    double millisFor(Runnable action) {
        long startNanos = world.nowNanos();
        action.run();
        return (world.nowNanos() - startNanos) / 1e6;
    }
}
