package dev.vatline.bench.load;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** What a benchmark measured, and what it found wrong. */
public final class Figures {
    private final Map<String, Double> figures = new LinkedHashMap<>();
    private final List<String> wrong = new ArrayList<>();

    /** A key is lower-case words joined by underscores, ending in the unit. */
    public Figures put(String key, double value) {
        figures.put(key, value);
        return this;
    }

    public double get(String key) {
        return Objects.requireNonNull(figures.get(key), key);
    }

    public void check(boolean right, String otherwise) {
        if (!right) {
            wrong.add(otherwise);
        }
    }

    public void checkEqual(long expected, long actual, String what) {
        check(expected == actual, what + ": expected " + expected + ", found " + actual);
    }

    public List<String> wrong() {
        return List.copyOf(wrong);
    }

    public String toTable() {
        return figures.entrySet().stream()
                .map(figure -> "%-24s %s".formatted(figure.getKey(), show(figure.getValue(), "infinite")))
                .collect(Collectors.joining("\n"));
    }

    /** One line. JSON has no infinity, so that is written as a number too large for any reader. */
    public String toJson() {
        return figures.entrySet().stream()
                .map(figure -> "\"" + figure.getKey() + "\":" + show(figure.getValue(), "1e999") + ",")
                .collect(Collectors.joining("", "{", "\"wrong\":" + wrong.size() + "}"));
    }

    private static String show(double value, String infinite) {
        return Double.isFinite(value)
                ? BigDecimal.valueOf(value)
                        .setScale(3, RoundingMode.HALF_EVEN)
                        .stripTrailingZeros()
                        .toPlainString()
                : infinite;
    }
}
