package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.simulator.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HalfMovedVatTest {
    interface Office extends Remote {
        Office refuse();

        Promise<String> letter();

        void read(Promise<String> letter);

        void write(Office reader, Office author);
    }

    static final class Clerk extends Durable<Void> implements Office {
        @Override
        public Office refuse() {
            throw new Refusal("no");
        }

        @Override
        public Promise<String> letter() {
            return Promise.of("x".repeat(50_000));
        }

        @Override
        public void read(Promise<String> letter) {}

        @Override
        public void write(Office reader, Office author) {
            Promise<String> letter = author.letter();
            reader.refuse().read(letter);
        }
    }

    private final Site site = Site.small();
    private final World world = site.world;

    /** The letters fill many packets, so the first calls that were kept for a retry arrive well before their vat does. */
    @Test
    void aVatThatIsLostOnItsWayLeavesNothingOfItsFailedCalls() {
        String name = site.nameInShard(0);
        Office writer = office("writer", 0);
        Office reader = office(name, 2);
        for (int letter = 0; letter < 200; letter++) {
            writer.write(reader, writer);
        }
        world.run(Duration.ofSeconds(10));
        var _ = site.startMove(name, 1);
        world.runUntil(() -> world.kernel(1).census().tickets() > 0);
        world.isolate("south");

        site.abandonTheSouth();

        world.settle();
        assertThat(world.kernel(1).census().vats()).isZero();
        assertThat(world.kernel(1).census().tickets()).isZero();
    }

    private Office office(String name, int kernel) {
        return site.client.await(
                site.client.create(name, Office.class, Blueprint.of(Clerk.class).onKernel(kernel)));
    }
}
