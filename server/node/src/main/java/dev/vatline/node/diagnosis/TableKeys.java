package dev.vatline.node.diagnosis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.runtime.vat.KeyCodec;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Shows a table's key. Only the program knows its type, but strings and all but huge numbers are plain from their bytes. */
public final class TableKeys {
    /** Eight bytes with the sign flipped, or text that ends with a zero and a one. */
    private static final Pattern PART =
            Pattern.compile("(?s)\\G(?:((?:[\\x80-\\x87].|\\x7F\\xFF).{6})|([^\\x00-\\x08\\x0E-\\x1F]*+)\\x00\\x01)");

    private TableKeys() {}

    /** The name of the table, which a row's key starts with. */
    public static String table(byte[] rowKey) {
        return new String(rowKey, 0, KeyCodec.nameLength(rowKey), UTF_8);
    }

    /** The rest of a row's key. */
    public static byte[] key(byte[] rowKey) {
        return Arrays.copyOfRange(rowKey, Math.min(KeyCodec.nameLength(rowKey) + 1, rowKey.length), rowKey.length);
    }

    /** A key's strings and numbers, or nothing if it has other parts. */
    public static Optional<List<Object>> parts(byte[] key, List<String> types) {
        List<Object> parts = new ArrayList<>();
        ByteBuffer in = ByteBuffer.wrap(key);
        for (String type : types) {
            switch (type.toLowerCase(Locale.ROOT)) {
                case "byte", "short", "int", "integer", "long", "localdate" -> parts.add(in.getLong() ^ Long.MIN_VALUE);
                case "instant" -> parts.addAll(List.of(in.getLong() ^ Long.MIN_VALUE, in.getLong() ^ Long.MIN_VALUE));
                case "string", "enum", "currency" -> parts.add(new String(KeyCodec.unescape(in), UTF_8));
                default -> {
                    return Optional.empty();
                }
            }
        }
        return in.hasRemaining() ? Optional.empty() : Optional.of(parts);
    }

    /** As above, going by its bytes alone. */
    public static Optional<List<Object>> parts(byte[] key) {
        if (key.length == Long.BYTES && !(key[6] == 0 && key[7] == 1)) {
            return parts(key, List.of("long"));
        }
        List<Object> parts = new ArrayList<>();
        Matcher part = PART.matcher(new String(key, ISO_8859_1));
        int end = 0;
        for (; part.find(); end = part.end()) {
            parts.add(
                    part.group(1) != null
                            ? ByteBuffer.wrap(key).getLong(end) ^ Long.MIN_VALUE
                            : new String(key, end, part.end(2) - end, UTF_8));
        }
        return end == key.length && parts.toString().indexOf('\uFFFD') < 0 ? Optional.of(parts) : Optional.empty();
    }

    /** An object's rows whose keys are from {@code first} to {@code last}. */
    static Range range(long object, String table, byte[] first, byte[] last) {
        byte[] start = join(ByteBuffer.allocate(Long.BYTES).putLong(object).array(), (table + "\1").getBytes(UTF_8));
        return new Range(Space.OBJECT_ROWS, join(start, first), join(join(start, last), new byte[1]));
    }

    static byte[] ofText(String text) {
        return (text + "\0\1").getBytes(UTF_8);
    }

    static byte[] ofNumber(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number ^ Long.MIN_VALUE).array();
    }

    /** The keys that an operator may mean by some words, one for each part. So {@code 17} is a number or a string. */
    static List<byte[]> readings(List<String> words) {
        List<byte[]> keys = List.of(new byte[0]);
        for (String word : words) {
            List<byte[]> parts = readings(word);
            keys = keys.stream()
                    .flatMap(start -> parts.stream().map(part -> join(start, part)))
                    .toList();
        }
        return keys;
    }

    private static List<byte[]> readings(String word) {
        List<byte[]> parts = new ArrayList<>();
        parts.add(ofText(word));
        try {
            if (word.matches("-?[0-9]+")) {
                parts.add(ofNumber(Long.parseLong(word)));
            } else if (word.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}|0x\\p{XDigit}+")) {
                parts.add(HexFormat.of().parseHex(word.replaceAll("^0x|-", "")));
            } else if (word.matches("true|false")) {
                parts.add(new byte[] {(byte) (word.equals("true") ? 1 : 0)});
            } else if (word.contains("T")) {
                Instant time = Instant.parse(word);
                parts.add(join(ofNumber(time.getEpochSecond()), ofNumber(time.getNano())));
            } else {
                parts.add(ofNumber(LocalDate.parse(word).toEpochDay()));
            }
        } catch (IllegalArgumentException | DateTimeException _) {
            // It can only be a string.
        }
        return parts;
    }

    private static byte[] join(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }

    /** Any other key is shown in hexadecimal. */
    static String show(byte[] key) {
        return parts(key)
                .map(parts -> parts.stream()
                        .map(part -> part instanceof String text ? '"' + text + '"' : part.toString())
                        .collect(Collectors.joining(", ")))
                .orElseGet(() -> "0x" + HexFormat.of().formatHex(key));
    }
}
