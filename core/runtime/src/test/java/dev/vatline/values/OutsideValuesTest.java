package dev.vatline.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Failure;
import dev.vatline.api.Refusal;
import dev.vatline.runtime.Bench;
import java.math.BigDecimal;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Values that arrive as maps and decimals, as JSON does. */
class OutsideValuesTest {
    record Leg(String bank, long units, Optional<String> memo) {}

    sealed interface Order {}

    record Buy(Leg leg, List<Order> then) implements Order {}

    enum Other implements Order {
        CANCEL
    }

    record Holder(Set<Long> set, Map<Long, String> pairs) {}

    private final Scope scope = Bench.onClassPath().scope();

    @Test
    @SuppressWarnings("IdentityHashMapUsage")
    void unknownMissingAndRepeatedKeysAreRefusedByName() {
        assertRefused(Map.of("bank", "b", "unit", 500), Leg.class, "Leg has no component \"unit\"");
        assertRefused(fields("bank", "b", "units", 1, "note", null), Leg.class, "Leg has no component \"note\"");
        assertRefused(Map.of("bank", "b"), Leg.class, "Leg lacks the component \"units\"");
        assertRefused(Map.of("units", 1), Leg.class, "Leg lacks the component \"bank\"");
        assertRefused(Map.of("@type", "Buy", "leg", Map.of(), "then", List.of()), Order.class, "Buy.leg: Leg lacks");
        assertRefused(Map.of("@type", "Sell", "bank", "b", "units", 1), Leg.class, "but got \"Sell\"");
        assertRefused(Map.of("@type", "Other", "@constant", "CANCEL", "x", ""), Order.class, "no component \"x\"");
        Map<String, Object> twice = new IdentityHashMap<>(Map.of("bank", "b", "units", 5));
        twice.put(String.valueOf("units".toCharArray()), 5000);
        assertRefused(twice, Leg.class, "the component \"units\" twice");
        assertRefused(twice, Object.class, "the key \"units\" twice");
        assertRefused(Map.of("set", List.of(1, 1), "pairs", List.of()), Holder.class, "has an item twice");
        assertRefused(
                Map.of("set", List.of(), "pairs", List.of(List.of(1, "a"), List.of(1, "b"))),
                Holder.class,
                "the key \"1\" twice");
    }

    @Test
    void anAbsentOptionalIsEmptyAndTheOrderOfKeysDoesNotMatter() {
        Object cancel = fields("@constant", "CANCEL", "@type", "Other");
        assertThat(read(
                        fields("then", List.of(cancel), "leg", fields("units", 5, "bank", "b"), "@type", "Buy"),
                        Order.class))
                .isEqualTo(new Buy(new Leg("b", 5, Optional.empty()), List.of(Other.CANCEL)));
    }

    @Test
    void aNumberThatWouldChangeIsRefused() {
        for (String digits : List.of("1e400", "-1e400", "1e-400", "9007199254740993", "0.1234567890123456789")) {
            assertRefused(new BigDecimal(digits), double.class, "does not fit in Double");
        }
        for (Object number :
                List.of(new BigDecimal("1e39"), 16_777_217, new BigDecimal("0.3333333333333333"), 0.1, 1e300)) {
            assertRefused(number, float.class, "does not fit in Float");
        }
        assertRefused(Long.MAX_VALUE, double.class, "does not fit");
        assertRefused("1.5", double.class, "expected a number");
        assertRefused("1,5", BigDecimal.class, "expected a decimal");
        assertRefused("1-2-3-4-5", UUID.class, "expected UUID");
    }

    @Test
    void whateverIsPrintedOfANumberIsReadAsThatNumber() {
        Random random = new Random(3);
        for (int i = 0; i < 3000; i++) {
            double wide = Double.longBitsToDouble(random.nextLong());
            float narrow = Float.intBitsToFloat(random.nextInt());
            assertThat(read(printed(wide), double.class)).isEqualTo(wide);
            assertThat(read(printed(narrow), float.class)).isEqualTo(narrow);
            assertThat(read(read(narrow, double.class), float.class)).isEqualTo(narrow);
        }
        assertThat(read(new BigDecimal("0.10000000000000001"), double.class)).isEqualTo(0.1);
        assertThat(read(1_152_921_504_606_847_000L, double.class)).isEqualTo(0x1p60);
        assertThat(read("-Infinity", float.class)).isEqualTo(Float.NEGATIVE_INFINITY);
        assertThat(read("0.10", BigDecimal.class)).isEqualTo(new BigDecimal("0.10"));
    }

    @Test
    void halfOfASurrogatePairIsRefusedInAValueAndHarmlessInAFailure() {
        for (Object value : List.of("a\uD800", '\uDC00', Map.of("\uD800", 1), "x".repeat(99) + "\uDC00\uD800")) {
            assertThatThrownBy(() -> Values.encode(value, scope)).hasMessageContaining("half of a surrogate pair");
        }
        Failure failure =
                Outcomes.toFailure(Outcomes.threw(new Refusal("\uD800" + "\uD834\uDD1E".repeat(3000)), "here"));
        assertThat(((Failure) read(failure, Failure.class)).message()).isEqualTo(failure.message());
    }

    private static Object printed(Number number) {
        return Double.isFinite(number.doubleValue()) ? new BigDecimal(number.toString()) : number.toString();
    }

    private static Map<Object, Object> fields(Object... namesAndValues) {
        Map<Object, Object> fields = new LinkedHashMap<>();
        for (int i = 0; i < namesAndValues.length; i += 2) {
            fields.put(namesAndValues[i], namesAndValues[i + 1]);
        }
        return fields;
    }

    private Object read(Object value, Class<?> type) {
        return Values.decode(Values.encode(value, scope), type, scope);
    }

    private void assertRefused(Object value, Class<?> type, String message) {
        assertThatThrownBy(() -> read(value, type))
                .isInstanceOf(ValueException.class)
                .hasMessageContaining(message);
    }
}
