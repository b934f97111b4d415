package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import org.junit.jupiter.api.Test;

class RangeCallsTest {
    @Test
    void eachRangeOrReversedViewOfASetOrMapIsNamedAndNoneOfAList() {
        byte[] jar = Jars.compile(source("SortedMap<Long, Long> m; LinkedHashSet<Long> s; List<Long> l;", """
                case 'a' -> m = m.tailMap(1L); case 'b' -> s.reversed();
                case 'c' -> l = l.subList(0, 1).reversed(); case 'd' -> m.keySet();""", "0"));

        assertThat(RangeCalls.in(jar))
                .satisfiesExactly(
                        first -> assertThat(first).matches("app.A \\(.*:\\d+\\): tailMap"),
                        second -> assertThat(second).endsWith(": reversed"));
    }
}
