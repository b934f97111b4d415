package dev.vatline.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.runtime.Bench;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** JSON's numbers arrive as decimals, and are read as binary ones. */
class NumbersTest {
    private final Scope scope = Bench.onClassPath().scope();

    private Object read(BigDecimal number, Scalar shape) {
        return Values.decode(Values.encode(number, scope), shape, scope);
    }

    @ParameterizedTest
    @EnumSource(names = {"HALF_EVEN", "HALF_UP"})
    void aNumberThatWasPrintedWithEnoughDigitsIsReadHoweverItsTieWasRounded(RoundingMode ties) {
        Random random = new Random(1);
        for (int i = 0; i < 2000; i++) {
            float reading = random.nextFloat(-1, 1) * (1 << random.nextInt(24));
            BigDecimal exact = new BigDecimal(reading);

            assertThat(read(exact.round(new MathContext(17, ties)), Scalar.DOUBLE))
                    .isEqualTo((double) reading);
            assertThat(read(exact.round(new MathContext(9, ties)), Scalar.FLOAT))
                    .isEqualTo(reading);
        }
    }

    @Test
    void aFloatThatWasPrintedAsADoubleIsRead() {
        assertThat(read(new BigDecimal("5.684341886080802e-14"), Scalar.FLOAT)).isEqualTo(0x1p-44f);
    }

    @Test
    void aNumberThatWouldLoseADigitIsRefused() {
        assertThatThrownBy(() -> read(new BigDecimal("301.48001098632814"), Scalar.DOUBLE))
                .hasMessageContaining("does not fit in Double");
        assertThatThrownBy(() -> read(new BigDecimal("16777217"), Scalar.FLOAT))
                .hasMessageContaining("does not fit in Float");
    }
}
