package dev.vatline.cli.web;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** A seeded value of most types, which favours those that JSON or JavaScript could spoil. */
public record Sample(
        long whole,
        BigInteger huge,
        BigDecimal amount,
        double wide,
        float narrow,
        String text,
        Optional<Instant> time,
        Set<UUID> ids,
        Map<String, String> named,
        Map<DayOfWeek, Long> hours,
        Kind kind,
        List<Sample> parts) {
    /** A sealed type with both kinds of case. */
    public sealed interface Kind {}

    public record Fixed(int rate, char grade) implements Kind {}

    public enum Floating implements Kind {
        DAILY
    }

    public static Sample of(long seed) {
        return of(new Random(seed * 0x9E37_79B9_7F4A_7C15L), 2);
    }

    /** JavaScript's own package writes a negative zero as 0, before a node sees it. */
    Sample asInJavaScript() {
        return new Sample(
                whole,
                huge,
                amount,
                wide + 0.0,
                narrow + 0.0f,
                text,
                time,
                ids,
                named,
                hours,
                kind,
                parts.stream().map(Sample::asInJavaScript).toList());
    }

    private static Sample of(Random random, int depth) {
        return new Sample(
                any(random, random.nextLong() >> random.nextInt(64), Long.MIN_VALUE, 1L << 53, (1L << 53) - 1),
                new BigInteger(random.nextInt(300), random).subtract(BigInteger.TEN),
                any(
                        random,
                        new BigDecimal(new BigInteger(random.nextInt(120), random), random.nextInt(-30, 30)),
                        new BigDecimal("12.10"),
                        new BigDecimal("1E+20"),
                        new BigDecimal("-1E+400")),
                any(
                        random,
                        Double.longBitsToDouble(random.nextLong()),
                        Math.scalb(random.nextDouble(), random.nextInt(80)),
                        Double.NaN,
                        Double.NEGATIVE_INFINITY,
                        -0.0,
                        Double.MIN_VALUE,
                        Double.MAX_VALUE,
                        0x1p60),
                any(
                        random,
                        Float.intBitsToFloat(random.nextInt()),
                        Math.scalb(random.nextFloat(), random.nextInt(80)),
                        0.1f,
                        Float.POSITIVE_INFINITY,
                        Float.MIN_VALUE,
                        Float.MAX_VALUE),
                any(random, "", "NaN", "5", "Zoë \uD83D\uDE00 \"\n\0\u2028"),
                any(
                        random,
                        Optional.empty(),
                        Optional.of(Instant.ofEpochSecond(random.nextInt(), random.nextInt(1_000_000_000)))),
                any(random, Set.of(), Set.of(new UUID(random.nextLong(), 1), new UUID(2, 3))),
                any(
                        random,
                        Map.of(),
                        Map.of("$vat", "bank"),
                        Map.of("$reference", "o1"),
                        Map.of("$data", ""),
                        Map.of("$decimal", "1.50"),
                        Map.of("7", "a", "@type", "b")),
                any(random, Map.of(), Map.of(DayOfWeek.MONDAY, 8L, DayOfWeek.FRIDAY, 4L)),
                any(random, new Fixed(random.nextInt(), 'é'), Floating.DAILY),
                Stream.generate(() -> of(random, depth - 1))
                        .limit(random.nextInt(depth + 1))
                        .toList());
    }

    @SafeVarargs
    private static <T> T any(Random random, T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
