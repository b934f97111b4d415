package dev.vatline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A vat's name leads to the object that its blueprint made, though that one's constructor makes others of its class. */
class FirstObjectTest {
    interface Level extends Remote {
        Promise<Long> limit();
    }

    static final class SavedLevel extends Durable<Void> implements Level {
        private final long limit;
        private @Nullable Level next;

        SavedLevel(long limit) {
            this(limit, new SavedLevel(1_000_000, null));
        }

        SavedLevel(long limit, String nextLimit, boolean isLast) {
            this(limit, null);
            next = isLast ? null : new SavedLevel(Long.parseLong(nextLimit), null);
        }

        private SavedLevel(long limit, @Nullable Level next) {
            this.limit = limit;
            this.next = next;
        }

        @Override
        public Promise<Long> limit() {
            return Promise.of(next == null ? -limit : limit);
        }
    }

    private final Client client = World.plan().regions("east").start().client("east");

    @Test
    void anObjectOfTheSameClassThatComesLaterIsAnotherObject() {
        Level level = client.create("levels", Level.class, Blueprint.of(SavedLevel.class, 100, "900", false));

        assertThat(client.await(level.limit())).isEqualTo(100);
    }

    @Test
    void anObjectOfTheSameClassThatComesFirstIsRefused() {
        Level level = client.create("levels", Level.class, Blueprint.of(SavedLevel.class, 100));

        assertThatThrownBy(() -> client.await(level.limit())).hasMessageContaining("before it called super()");
    }
}
