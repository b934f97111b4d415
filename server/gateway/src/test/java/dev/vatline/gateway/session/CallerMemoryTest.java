package dev.vatline.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CallerMemoryTest {
    private static final long MIB = 1 << 20;

    private final CallerMemory memory = new CallerMemory(128 * MIB);
    private final List<CallerMemory.Share> large = shares(2, 64 * MIB);

    @Test
    void theLargestCallersGiveWayToASmallOneHoweverManyAreIdle() {
        var _ = shares(500, 1000);
        CallerMemory.Share small = shares(1, 2 * MIB).getFirst();

        assertThat(small.limitBytes()).isGreaterThan(small.usedBytes());
        assertThat(small.isFarOver()).isFalse();
        assertThat(large).allMatch(share -> share.usedBytes() > share.limitBytes());
    }

    @Test
    void callersThatGrowFasterThanTheLargestGiveWayGetEqualShares() {
        assertThat(shares(100, 2 * MIB)).allMatch(share -> share.usedBytes() > share.limitBytes());
    }

    @Test
    void callersThatHaveLeftNoLongerCountAsLarge() {
        large.forEach(CallerMemory.Share::close);

        assertThat(shares(129, MIB)).allMatch(share -> share.usedBytes() > share.limitBytes());
    }

    private List<CallerMemory.Share> shares(int count, long bytes) {
        List<CallerMemory.Share> shares =
                Stream.generate(memory::share).limit(count).toList();
        shares.forEach(share -> share.add(bytes));
        return shares;
    }
}
