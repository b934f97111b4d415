package dev.vatline.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.runtime.Bench;
import dev.vatline.wire.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORReadFeature;

/** Values are CBOR as others understand it. Jackson is the second opinion. */
class CborTest {
    private static final CBORFactory JACKSON = CBORFactory.builder()
            .enable(CBORReadFeature.DECODE_USING_STANDARD_NEGATIVE_BIGINT_ENCODING)
            .build();

    private final Scope scope = Bench.onClassPath().scope();

    @Test
    void jacksonAndTheReaderBothReadWhatIsWritten() {
        Random random = new Random(1);
        for (int i = 0; i < 5_000; i++) {
            Object value = randomValue(random, 0);
            Value written = Values.encode(value, scope);
            assertThat(Values.decode(written, Object.class, scope)).isEqualTo(value);
            try (JsonParser parser = JACKSON.createParser(ObjectReadContext.empty(), written.bytes())) {
                parser.nextToken();
                assertThat(read(parser)).isEqualTo(value);
                assertThat(parser.nextToken()).isNull();
            }
        }
    }

    @Test
    void formsThatAreNeverWrittenAreReadOrRefused() {
        assertThat(decode("1bffffffffffffffff"))
                .isEqualTo(BigInteger.TWO.pow(64).subtract(BigInteger.ONE));
        assertThat(decode("3bffffffffffffffff"))
                .isEqualTo(BigInteger.TWO.pow(64).negate());
        assertThat(decode("a26161016162820203")).isEqualTo(Map.of("a", 1L, "b", List.of(2L, 3L)));
        assertThat(decode("9f018102ff")).isEqualTo(List.of(1L, List.of(2L)));
        for (String bad : List.of(
                "ff",
                "81ff",
                "82",
                "1c",
                "6261",
                "61ff",
                "bf6161ff",
                "c000",
                "d827f6",
                "c48200f6",
                "f7",
                "5bffffffffffffffff",
                "9bffffffffffffffff",
                "d8271bffffffffffffffff")) {
            assertThatThrownBy(() -> decode(bad))
                    .as(bad)
                    .isInstanceOfSatisfying(
                            ValueException.class,
                            error -> assertThat(error.kind()).isEqualTo(ValueException.Kind.MALFORMED));
        }
        assertThatThrownBy(() -> decode("c4821b000000010000000001")).hasMessageContaining("scale");
    }

    @Test
    void whatWouldComeBackDifferentIsNotWritten() {
        assertThatThrownBy(() -> Values.encode("a\uD800", scope)).hasMessageContaining("surrogate");
        var liar = new AbstractCollection<Long>() {
            @Override
            public Iterator<Long> iterator() {
                return List.of(1L, 2L).iterator();
            }

            @Override
            public int size() {
                return 1;
            }
        };
        assertThatThrownBy(() -> Values.encode(liar, scope)).hasMessageContaining("size");
        assertThat(Values.encode(1L, scope).bytes()).containsExactly(1);
    }

    private Object decode(String hex) {
        return Values.decode(new Value(HexFormat.of().parseHex(hex), new long[1]), Object.class, scope);
    }

    private static Object randomValue(Random random, int depth) {
        return switch (random.nextInt(depth < 4 ? 9 : 7)) {
            case 0 -> random.nextLong() >> random.nextInt(Long.SIZE);
            case 1 -> randomWhole(random).shiftLeft(Long.SIZE);
            case 2 -> new BigDecimal(randomWhole(random), random.nextInt(-300, 300));
            case 3 -> random.nextDouble();
            case 4 -> random.nextFloat();
            case 5 -> random.nextBoolean();
            case 6 -> randomText(random);
            case 7 ->
                random.ints(random.nextInt(5))
                        .mapToObj(_ -> randomValue(random, depth + 1))
                        .toList();
            default -> {
                Map<String, Object> fields = new LinkedHashMap<>();
                random.ints(random.nextInt(5))
                        .forEach(_ -> fields.put(randomText(random), randomValue(random, depth + 1)));
                yield fields;
            }
        };
    }

    private static BigInteger randomWhole(Random random) {
        BigInteger magnitude = new BigInteger(random.nextInt(130), random).add(BigInteger.ONE);
        return random.nextBoolean() ? magnitude : magnitude.negate();
    }

    private static String randomText(Random random) {
        List<String> letters = List.of("a", "?", "\0", "é", "€", "\uFFFD", "🌊").subList(0, 1 + random.nextInt(7));
        StringBuilder text = new StringBuilder();
        random.ints(random.nextInt(1 << random.nextInt(10)), 0, letters.size())
                .forEach(i -> text.append(letters.get(i)));
        return text.toString();
    }

    private static Object read(JsonParser parser) {
        return switch (parser.currentToken()) {
            case START_ARRAY -> {
                List<Object> items = new ArrayList<>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    items.add(read(parser));
                }
                yield items;
            }
            case START_OBJECT -> {
                Map<String, Object> fields = new LinkedHashMap<>();
                while (parser.nextToken() != JsonToken.END_OBJECT) {
                    String name = parser.currentName();
                    parser.nextToken();
                    fields.put(name, read(parser));
                }
                yield fields;
            }
            case VALUE_STRING -> parser.getString();
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            default ->
                parser.getNumberValueExact() instanceof Integer small
                        ? Long.valueOf(small)
                        : parser.getNumberValueExact();
        };
    }
}
