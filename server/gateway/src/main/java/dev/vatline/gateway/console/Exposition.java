package dev.vatline.gateway.console;

import java.math.BigDecimal;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Prometheus's text format. Samples belong to the family that was last begun. */
final class Exposition {
    static final String TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final StringBuilder text = new StringBuilder();
    private String family = "";

    Exposition counter(String name, String help) {
        return begin(name, "counter", help);
    }

    Exposition gauge(String name, String help) {
        return begin(name, "gauge", help);
    }

    Exposition summary(String name, String help) {
        return begin(name, "summary", help);
    }

    Exposition histogram(String name, String help) {
        return begin(name, "histogram", help);
    }

    /** It takes a count for each bound, and one for all that is past the last. */
    void addHistogram(List<Long> boundsMicros, List<Long> counts, long sumMicros, String... labels) {
        long total = 0;
        for (int bucket = 0; bucket < counts.size(); bucket++) {
            total += counts.get(bucket);
            String bound = bucket < boundsMicros.size() ? seconds(boundsMicros.get(bucket)) : "+Inf";
            String[] all =
                    Stream.concat(Stream.of(labels), Stream.of("le", bound)).toArray(String[]::new);
            sample(family + "_bucket", Long.toString(total), all);
        }
        addSummary(total, sumMicros, labels);
    }

    void addSummary(long count, long sumMicros, String... labels) {
        sample(family + "_sum", seconds(sumMicros), labels);
        sample(family + "_count", Long.toString(count), labels);
    }

    /** The labels are names and values in turn. */
    Exposition add(long value, String... labels) {
        return sample(family, Long.toString(value), labels);
    }

    Exposition addSeconds(long micros, String... labels) {
        return sample(family, seconds(micros), labels);
    }

    /** For a gauge that has nothing to measure. No comparison with it holds, so it raises no alert. */
    Exposition addNoValue() {
        return sample(family, "NaN");
    }

    @Override
    public String toString() {
        return text.toString();
    }

    private Exposition begin(String name, String type, String help) {
        family = name;
        text.append("# HELP %1$s %2$s\n# TYPE %1$s %3$s\n".formatted(name, help, type));
        return this;
    }

    private Exposition sample(String name, String value, String... labels) {
        StringJoiner pairs = new StringJoiner(",", "{", "}").setEmptyValue("");
        for (int i = 0; i < labels.length; i += 2) {
            String escaped =
                    labels[i + 1].replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
            pairs.add(labels[i] + "=\"" + escaped + "\"");
        }
        text.append(name).append(pairs).append(' ').append(value).append('\n');
        return this;
    }

    private static String seconds(long micros) {
        return BigDecimal.valueOf(micros, 6).stripTrailingZeros().toPlainString();
    }
}
