package dev.vatline.kernel.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DropsTest {
    private static final int MANY = 6_000_000;

    private long inLots;
    private final Drops drops = new Drops((_, names) -> inLots += names.length);

    @Test
    void aStepThatDropsMillionsOfNamesTouchesFewEntries() {
        long vat = Names.of(0, 1000, Names.Kind.RECORD);

        long touched = LongStream.range(0, MANY)
                .filter(serial -> !drops.putsOff(vat, Names.of(1, 1000 + serial, Names.Kind.OBJECT)))
                .count();
        drops.closeLot();

        assertThat(touched).isLessThan(100_000).isEqualTo(MANY - inLots);
    }
}
