package dev.vatline.node.diagnosis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Shows a table's key. Only the program knows its type, but strings and all but huge numbers are plain from their bytes. */
final class TableKeys {
    /** Eight bytes with the sign flipped, or text that ends with a zero and a one. */
    private static final Pattern PART =
            Pattern.compile("(?s)\\G(?:((?:[\\x80-\\x87].|\\x7F\\xFF).{6})|([^\\x00-\\x1F]*+)\\x00\\x01)");

    private TableKeys() {}

    /** Any other key is shown in hexadecimal. */
    static String show(byte[] key) {
        StringJoiner parts = new StringJoiner(", ");
        Matcher part = PART.matcher(new String(key, ISO_8859_1));
        int end = 0;
        for (; part.find(); end = part.end()) {
            parts.add(
                    part.group(1) != null
                            ? Long.toString(ByteBuffer.wrap(key).getLong(end) ^ Long.MIN_VALUE)
                            : '"' + new String(key, end, part.end(2) - end, UTF_8) + '"');
        }
        return end == key.length && parts.toString().indexOf('\uFFFD') < 0
                ? parts.toString()
                : "0x" + HexFormat.of().formatHex(key);
    }
}
