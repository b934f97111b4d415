package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Excerpt;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.node.metadata.Labels;
import dev.vatline.values.PlainValues;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Names, sizes and times as people write and read them. */
public final class Words {
    private static final Pattern NAME = Pattern.compile("(?i)(?:\\w+\\s+)?([#opr])(\\d{1,5})\\.(\\d{1,13})");
    private static final List<String> UNITS = List.of("KiB", "MiB", "GiB", "TiB");

    private Words() {}

    /** Reads what {@link Names#show} wrote, also with the word that {@code toString} puts before it. */
    public static long name(String text, Names.Kind kind) {
        Matcher parts = NAME.matcher(text.strip());
        if (parts.matches() && Integer.parseInt(parts.group(2)) < Names.MAX_KERNELS) {
            long name = Names.of(Integer.parseInt(parts.group(2)), Long.parseLong(parts.group(3)), kind);
            if (Names.show(name).startsWith(parts.group(1).toLowerCase(Locale.ROOT))) {
                return name;
            }
        }
        throw new IllegalArgumentException(
                "'" + Labels.printable(text) + "' is not a name such as " + Names.show(Names.of(3, 1207, kind)));
    }

    public static String time(long millis) {
        Duration time = Duration.ofMillis(millis);
        if (millis < 1000) {
            return millis + " ms";
        }
        if (time.toMinutes() < 1) {
            return millis / 1000 + "." + millis % 1000 / 100 + " s";
        }
        if (time.toHours() < 1) {
            return time.toMinutes() + " min " + time.toSecondsPart() + " s";
        }
        return time.toDays() < 1
                ? time.toHours() + " h " + time.toMinutesPart() + " min"
                : time.toDays() + " d " + time.toHoursPart() + " h";
    }

    public static String size(long bytes) {
        int power = Math.min(UNITS.size(), (Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes | 1)) / 10);
        return power == 0
                ? bytes + " B"
                : String.format(Locale.ROOT, "%.1f %s", bytes / Math.pow(1024, power), UNITS.get(power - 1));
    }

    public static String count(long number, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", number, noun, number == 1 ? "" : "s");
    }

    static String of(Fact.Hosted vat) {
        if (vat.id() == Names.systemVat(Names.maker(vat.id()))) {
            return "the directory of kernel " + Names.maker(vat.id());
        }
        return vat.isSession()
                ? "client \"" + vat.name() + "\" (" + Names.show(vat.id()) + ")"
                : "vat \"" + vat.name() + "\"";
    }

    static String of(Fact.Resting frame) {
        String target = Names.show(frame.target());
        return switch (frame.kind()) {
            case CALL ->
                "the call " + target
                        + frame.messages().stream()
                                .map(message -> "." + label(message) + "()")
                                .collect(Collectors.joining());
            case ANSWER -> "the answer";
            case RESOLVE -> "the resolution through " + target;
            case WATCH, CLOSE, SPLICE, COUNT ->
                "a " + frame.kind().name().toLowerCase(Locale.ROOT) + " frame for " + target;
            case CREDIT -> "a credit frame";
        };
    }

    /** A message's method, or a saved object's class. */
    static String label(Excerpt value) {
        return PlainValues.label(value.bytes());
    }

    static List<String> names(long[] names) {
        return Arrays.stream(names).mapToObj(Names::show).toList();
    }
}
