package dev.vatline.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.wire.session.Event;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LeasesTest {
    @Test
    void serialsRiseAcrossLeasesAndRunOut() {
        Leases leases = new Leases();
        leases.add(3, new Event.Lease(100, 2));
        leases.add(3, new Event.Lease(500, 2));
        assertThat(leases.has(4)).isTrue();
        assertThat(leases.has(5)).isFalse();

        long[] names = LongStream.generate(() -> leases.fresh(Names.Kind.PROMISE))
                .limit(4)
                .toArray();

        assertThat(LongStream.of(names).mapToObj(Names::show)).containsExactly("p3.100", "p3.101", "p3.500", "p3.501");
        assertThat(leases.has(1)).isFalse();
    }
}
