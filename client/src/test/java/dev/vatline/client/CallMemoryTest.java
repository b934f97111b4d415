package dev.vatline.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CallMemoryTest {
    @Test
    void workersWhoseCallsNeverEndStayWithinTheTotalAndLeaveRoomForTheNext() {
        var memory = new CallMemory(32_000, 100, 4);
        List<CallMemory.Share> shares =
                Stream.generate(() -> memory.new Share()).limit(5).toList();
        assertThat(shares).map(CallMemoryTest::fill).containsExactly(32, 16, 8, 4, 2);

        shares.getFirst().clear();
        assertThat(fill(shares.getLast())).isEqualTo(16);
    }

    private static int fill(CallMemory.Share share) {
        int calls = 0;
        for (; share.room() > 0; calls++) {
            share.add(100);
        }
        return calls;
    }
}
