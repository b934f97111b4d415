package dev.vatline.cli.bench;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a number of bytes, such as {@code 512m}, {@code 1.5G} or {@code 10GiB}. Units are powers of 1,024. */
public final class Size implements ITypeConverter<Long> {
    private static final Pattern FORM = Pattern.compile("([0-9]{1,15}(?:\\.[0-9]{1,6})?) *(?:([kmgt])i?)?b?");
    private static final BigDecimal LARGEST = BigDecimal.valueOf(1L << 50);

    @Override
    public Long convert(String text) {
        Matcher parts = FORM.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (parts.matches()) {
            int power = parts.group(2) == null ? 0 : 1 + "kmgt".indexOf(parts.group(2));
            BigDecimal bytes = new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(1L << (10 * power)));
            if (bytes.compareTo(LARGEST) <= 0) {
                return bytes.longValue();
            }
        }
        throw new TypeConversionException("'" + text + "' is not a size such as 512m or 10GiB");
    }
}
