package dev.vatline.node.config;

import dev.vatline.node.metadata.Labels;
import dev.vatline.platform.Address;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;

/** One table of a TOML file. Whatever is wrong in it is reported with its key and line. */
final class Section {

    private static final Pattern VARIABLE = Pattern.compile("\\$\\{(\\w+)}");
    private static final Pattern UNEXPANDED = Pattern.compile("^\\s*\\$|\\$[{(]");

    /** Only a shell gives these a meaning. As they stand, they would name a folder that nobody meant. */
    private static final Pattern NO_PATH = Pattern.compile("^[~%\"'\\s]|\\$[A-Za-z_]|[\"'\\s]$|://|\\p{Cntrl}");

    private static final Pattern SIZE = Pattern.compile("([0-9]{1,6}) ?([KMGT])iB", Pattern.CASE_INSENSITIVE);

    private final Path file;
    private final String prefix;
    private final int line;
    private final TomlTable table;

    /** Refuses any key but {@code keys}, so that a misspelt one is never taken for one that was left out. */
    Section(Path file, String prefix, int line, TomlTable table, String... keys) {
        this.file = file;
        this.prefix = prefix;
        this.line = line;
        this.table = table;
        Set<String> known = Set.of(keys);
        for (String key : table.keySet()) {
            if (!known.contains(key)) {
                throw mistake(key, "is not a setting. The settings here are " + String.join(", ", keys));
            }
        }
    }

    boolean has(String key) {
        return table.contains(List.of(key));
    }

    /** A table that is left out is an empty one. */
    Section section(String key, String... keys) {
        TomlTable inner = has(key) ? value(key, TomlTable.class, "a table") : Toml.parse("");
        return new Section(file, prefix + key + ".", lineOf(key), inner, keys);
    }

    List<Section> sections(String key, String... keys) {
        List<Section> sections = new ArrayList<>();
        TomlArray array = value(key, TomlArray.class, "a list of tables");
        for (int i = 0; i < array.size(); i++) {
            if (!(array.get(i) instanceof TomlTable inner)) {
                throw mistake(key, "must be a list of tables");
            }
            int firstLine = inner.keySet().stream()
                    .mapToInt(first -> lineOf(inner.inputPositionOf(List.of(first)), 0))
                    .min()
                    .orElse(lineOf(key));
            sections.add(new Section(file, prefix + key + ".", firstLine, inner, keys));
        }
        return sections;
    }

    /** Has the environment's value in place of each {@code ${NAME}}, so that many nodes can share one file. */
    String text(String key) {
        String text = VARIABLE.matcher(value(key, String.class, "text in quotes"))
                .replaceAll(variable -> {
                    String value = System.getenv(variable.group(1));
                    if (value == null || value.isEmpty()) {
                        throw mistake(
                                key, "needs the environment variable " + variable.group(1) + ", which is not set");
                    }
                    return Matcher.quoteReplacement(value);
                });
        if (UNEXPANDED.matcher(text).find()) {
            throw mistake(key, "has a variable in a form that is not expanded. Write ${NAME}, with no default");
        }
        return text;
    }

    String label(String key) {
        String label = text(key);
        if (!Labels.isValid(label)) {
            throw mistake(key, "must be " + Labels.RULE);
        }
        return label;
    }

    Address address(String key) {
        return address(key, Address::parse);
    }

    Address address(String key, Function<String, Address> reader) {
        try {
            return reader.apply(text(key).strip());
        } catch (IllegalArgumentException e) {
            throw mistake(key, "must be \"host:port\", with a port from 1 to 65535, and a host name or an IP address");
        }
    }

    boolean flag(String key, boolean absent) {
        return has(key) ? value(key, Boolean.class, "true or false") : absent;
    }

    int number(String key, int absent, int lowest, int highest) {
        if (!has(key)) {
            return absent;
        }
        long number = value(key, Long.class, "a whole number");
        if (number < lowest || number > highest) {
            throw mistake(key, "must be from %d to %d, not %d".formatted(lowest, highest, number));
        }
        return (int) number;
    }

    long millis(String key, long absent, long lowest, long highest) {
        long millis = millis(key, absent, lowest);
        if (millis > highest) {
            throw mistake(key, "must be from " + lowest + "ms to " + highest + "ms");
        }
        return millis;
    }

    long millis(String key, long absent, long lowest) {
        if (!has(key)) {
            return absent;
        }
        String expected = "a time in quotes, such as \"250ms\", \"30s\", \"10m\", \"2h\" or \"7d\"";
        long millis =
                Times.millis(value(key, String.class, expected)).orElseThrow(() -> mistake(key, "must be " + expected));
        if (millis < lowest || millis > Duration.ofDays(3650).toMillis()) {
            throw mistake(key, "must be from " + lowest + "ms to 3650d");
        }
        return millis;
    }

    long bytes(String key, long absent) {
        if (!has(key)) {
            return absent;
        }
        String expected = "a size above zero in quotes, such as \"64KiB\", \"64MiB\" or \"1GiB\"";
        Matcher parts = SIZE.matcher(value(key, String.class, expected).strip());
        long number = parts.matches() ? Long.parseLong(parts.group(1)) : 0;
        if (number == 0) {
            throw mistake(key, "must be " + expected);
        }
        return number << (10 * (1 + "KMGT".indexOf(parts.group(2).toUpperCase(Locale.ROOT))));
    }

    /** The first of the choices is the default. */
    <E extends Enum<E>> E choice(String key, List<E> choices) {
        if (!has(key)) {
            return choices.getFirst();
        }
        List<String> names = new ArrayList<>();
        for (E constant : choices) {
            if (constant.name().equalsIgnoreCase(text(key).strip())) {
                return constant;
            }
            names.add('"' + constant.name().toLowerCase(Locale.ROOT) + '"');
        }
        throw mistake(key, "must be " + String.join(" or ", names));
    }

    Path readableFile(String key) {
        Path path = path(key);
        if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
            throw mistake(key, "names " + Labels.printable(path.toString()) + ", which is not a readable file");
        }
        return path;
    }

    boolean hasItems(String key) {
        return has(key) && !value(key, TomlArray.class, "a list").isEmpty();
    }

    ConfigException mistake(String key, String what) {
        int at = lineOf(key);
        return new ConfigException(
                "%s%s: %s %s".formatted(file, at == 0 ? "" : ":" + at, Labels.printable(prefix + key), what));
    }

    /** Relative to the folder of the file. */
    Path path(String key) {
        String name = text(key);
        if (name.isBlank()) {
            throw mistake(key, "must be a path, and is empty");
        }
        if (NO_PATH.matcher(name).find()) {
            throw mistake(
                    key,
                    "must be a path, with no ~ or $NAME and no quotes or spaces around it, and is \"%s\""
                            .formatted(Labels.printable(name)));
        }
        try {
            return file.toAbsolutePath().resolveSibling(name).normalize();
        } catch (InvalidPathException e) {
            throw mistake(key, "must be a path: " + e.getReason());
        }
    }

    private <T> T value(String key, Class<T> type, String expected) {
        Object value = table.get(List.of(key));
        if (value == null) {
            throw mistake(key, "is missing: it must be " + expected);
        }
        if (!type.isInstance(value)) {
            throw mistake(key, "must be " + expected);
        }
        return type.cast(value);
    }

    private int lineOf(String key) {
        return lineOf(table.inputPositionOf(List.of(key)), line);
    }

    private static int lineOf(@Nullable TomlPosition position, int absent) {
        return position == null ? absent : position.line();
    }
}
