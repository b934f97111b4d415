package dev.vatline.values;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Set;

/** Reads a number as another kind, or refuses it if that would change it. */
public final class Numbers {
    /** JSON has no numbers for the first three, and JavaScript writes a negative zero as 0. */
    private static final Set<String> AS_TEXT = Set.of("NaN", "Infinity", "-Infinity", "-0");

    /** The digits of the largest number, with room for a sign, a point and an exponent. */
    private static final int LONGEST_TEXT_CHARS = 1300;

    private Numbers() {}

    static Number number(ValueReader in) {
        if (in.token() != ItemKind.WHOLE) {
            in.expect(ItemKind.FRACTION, "a number");
        }
        return in.cbor().number();
    }

    /** JavaScript has no decimals, so one can also be text. */
    static BigDecimal decimal(ValueReader in) {
        return in.token() == ItemKind.TEXT ? decimal(in.text()) : decimal(number(in));
    }

    public static BigDecimal decimal(String text) {
        try {
            if (text.length() <= LONGEST_TEXT_CHARS) {
                return Cbor.bounded(new BigDecimal(text));
            }
        } catch (NumberFormatException _) {
            throw notADecimal(text);
        }
        throw notADecimal(text);
    }

    static Double asDouble(ValueReader in) {
        Number number = floating(in);
        if (number instanceof Double exact) {
            return exact;
        }
        Double nearest = number.doubleValue();
        requireSame(number, nearest);
        return nearest;
    }

    static Float asFloat(ValueReader in) {
        Number number = floating(in);
        Float nearest = number.floatValue();
        requireSame(number, nearest);
        return nearest;
    }

    private static Number floating(ValueReader in) {
        return in.token() == ItemKind.TEXT && AS_TEXT.contains(in.text()) ? Double.valueOf(in.text()) : number(in);
    }

    /** A decimal such as 0.1 is the same as its nearest binary number if that is printed with the same digits. Printers differ in how they round a tie. */
    private static void requireSame(Number given, Number nearest) {
        boolean isSame;
        if (given instanceof Double || given instanceof Float) {
            isSame = Double.compare(given.doubleValue(), nearest.doubleValue()) == 0;
        } else if (Double.isInfinite(nearest.doubleValue())) {
            isSame = false;
        } else {
            BigDecimal digits = decimal(given);
            BigDecimal exact = new BigDecimal(nearest.doubleValue());
            isSame = isRoundingOf(exact, digits, RoundingMode.HALF_UP)
                    || isRoundingOf(exact, digits, RoundingMode.HALF_DOWN)
                    || digits.compareTo(new BigDecimal(nearest.toString())) == 0
                    || digits.compareTo(BigDecimal.valueOf(nearest.doubleValue())) == 0;
        }
        if (!isSame) {
            throw ValueException.wrongType("the number " + Values.quote(given.toString()) + " does not fit in "
                    + nearest.getClass().getSimpleName() + ": it would become " + nearest);
        }
    }

    private static boolean isRoundingOf(BigDecimal exact, BigDecimal digits, RoundingMode ties) {
        return digits.compareTo(exact.round(new MathContext(digits.precision(), ties))) == 0;
    }

    private static BigDecimal decimal(Number number) {
        return switch (number) {
            case BigDecimal decimal -> decimal;
            case BigInteger whole -> new BigDecimal(whole);
            case Long whole -> BigDecimal.valueOf(whole);
            // JSON's -0.0 has no other form.
            case Double zero when zero == 0 -> BigDecimal.valueOf(0, 1);
            default -> throw ValueException.wrongType("expected an exact decimal, but got a floating-point number");
        };
    }

    private static ValueException notADecimal(String text) {
        return ValueException.wrongType("expected a decimal, but got the text " + Values.quote(text));
    }
}
