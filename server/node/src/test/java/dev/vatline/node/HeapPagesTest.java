package dev.vatline.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.HeapPages.Mapping;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapPagesTest {
    @Test
    void theHeapIsWhatIsInUseOfTheFirstRangeThatIsLargeEnough() {
        Mapping bottom = mebibytes(100, 200, "rw-");
        Mapping top = mebibytes(600, 612, "rw-");
        List<Mapping> mappings =
                List.of(mebibytes(2, 4, "rw-"), bottom, mebibytes(200, 600, "---"), top, mebibytes(1000, 2000, "rw-"));

        assertThat(HeapPages.heapAmong(mappings, 512 << 20)).containsExactly(bottom, top);
    }

    private static Mapping mebibytes(long low, long high, String access) {
        return new Mapping(low << 20, high << 20, access);
    }
}
