package dev.vatline.platform.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;

/**
 * Writes the few ASN.1 values that a certificate needs. The JDK reads certificates but cannot write them, and the usual
 * library for that is a signed jar, which every node would spend a fifth of its start on verifying.
 */
final class Der {
    private static final int CONTEXT = 0x80;
    private static final int CONSTRUCTED = 0x20;
    private static final Instant FOUR_DIGIT_YEARS = Instant.parse("2050-01-01T00:00:00Z");

    private Der() {}

    static byte[] sequence(byte[]... parts) {
        return value(0x30, parts);
    }

    static byte[] truth() {
        return value(0x01, new byte[] {-1});
    }

    static byte[] integer(BigInteger number) {
        return value(0x02, number.toByteArray());
    }

    static byte[] bits(int unusedBits, byte[] bytes) {
        return value(0x03, new byte[] {(byte) unusedBits}, bytes);
    }

    static byte[] octets(byte[] bytes) {
        return value(0x04, bytes);
    }

    /** An object identifier, from its encoded form in hexadecimal. */
    static byte[] identifier(String hex) {
        return value(0x06, HexFormat.of().parseHex(hex));
    }

    /** RFC 5280 demands two-digit years until 2050, and four digits from then on. */
    static byte[] time(Instant time) {
        String digits = DateTimeFormatter.ofPattern("uuuuMMddHHmmss'Z'").format(time.atOffset(ZoneOffset.UTC));
        return time.isBefore(FOUR_DIGIT_YEARS)
                ? value(0x17, digits.substring(2).getBytes(US_ASCII))
                : value(0x18, digits.getBytes(US_ASCII));
    }

    static byte[] explicit(int number, byte[] inner) {
        return value(CONTEXT | CONSTRUCTED | number, inner);
    }

    static byte[] implicit(int number, byte[] contents) {
        return value(CONTEXT | number, contents);
    }

    private static byte[] value(int tag, byte[]... parts) {
        var contents = new ByteArrayOutputStream();
        for (byte[] part : parts) {
            contents.writeBytes(part);
        }
        var out = new ByteArrayOutputStream();
        out.write(tag);
        int length = contents.size();
        int lengthBytes = Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(length), Byte.SIZE);
        if (length < 0x80) {
            out.write(length);
        } else {
            out.write(0x80 | lengthBytes);
            for (int index = lengthBytes - 1; index >= 0; index--) {
                out.write(length >>> (index * Byte.SIZE));
            }
        }
        out.writeBytes(contents.toByteArray());
        return out.toByteArray();
    }
}
