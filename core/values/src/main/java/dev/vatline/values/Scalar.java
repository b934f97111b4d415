package dev.vatline.values;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.base.Names;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Base64;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The shapes that have no parts. Times, currencies and UUIDs are written in their standard text forms. */
public enum Scalar implements Shape {
    BOOLEAN(Boolean.class),
    BYTE(Byte.class),
    SHORT(Short.class),
    INT(Integer.class),
    LONG(Long.class),
    BIG_INTEGER(BigInteger.class),
    BIG_DECIMAL(BigDecimal.class),
    FLOAT(Float.class),
    DOUBLE(Double.class),
    CHAR(Character.class),
    STRING(String.class),
    BYTES(byte[].class),
    UNIQUE_ID(UUID.class),
    CURRENCY(Currency.class),
    INSTANT(Instant.class),
    DURATION(Duration.class),
    PERIOD(Period.class),
    DATE(LocalDate.class),
    TIME(LocalTime.class),
    DATE_TIME(LocalDateTime.class),
    OFFSET_TIME(OffsetTime.class),
    OFFSET_DATE_TIME(OffsetDateTime.class),
    ZONED_DATE_TIME(ZonedDateTime.class),
    YEAR(Year.class),
    YEAR_MONTH(YearMonth.class),
    MONTH_DAY(MonthDay.class),
    ZONE(ZoneId.class),
    ZONE_OFFSET(ZoneOffset.class),
    FAILURE(Failure.class),
    /** Whatever is there is ignored. */
    VOID(Void.class),
    /** Plain data: maps, lists, strings, numbers, bytes, resolvers, and promises for the references. */
    ANY(Object.class);

    private static final int LONGEST_TEXT_FORM_CHARS = 200;

    private final Class<?> type;

    Scalar(Class<?> type) {
        this.type = type;
    }

    Class<?> type() {
        return type;
    }

    @Override
    public String describe() {
        return type.getSimpleName();
    }

    @Override
    public @Nullable Object read(ValueReader in) {
        return switch (this) {
            case BOOLEAN -> {
                in.expect(ItemKind.BOOLEAN, "a boolean");
                yield in.cbor().longValue() == 1;
            }
            case BYTE, SHORT, INT, LONG -> narrow(whole(in));
            case BIG_INTEGER -> {
                in.expect(ItemKind.WHOLE, "a whole number");
                yield in.cbor().bigInteger();
            }
            case BIG_DECIMAL -> Numbers.decimal(in);
            case FLOAT -> Numbers.asFloat(in);
            case DOUBLE -> Numbers.asDouble(in);
            case STRING -> in.text();
            case BYTES -> bytes(in);
            case FAILURE ->
                ((FailureValue) Objects.requireNonNull(
                                Shapes.of(FailureValue.class).read(in)))
                        .toFailure();
            case VOID -> {
                in.skip();
                yield null;
            }
            case ANY -> plain(in);
            default -> parse(in.text());
        };
    }

    private Object parse(String text) {
        try {
            if (text.length() > LONGEST_TEXT_FORM_CHARS || (this == CHAR && text.length() != 1)) {
                throw new IllegalArgumentException("wrong length");
            }
            return switch (this) {
                case CHAR -> text.charAt(0);
                case UNIQUE_ID -> uniqueId(text);
                case CURRENCY -> Currency.getInstance(text);
                case INSTANT -> Instant.parse(text);
                case DURATION -> Duration.parse(text);
                case PERIOD -> Period.parse(text);
                case DATE -> LocalDate.parse(text);
                case TIME -> LocalTime.parse(text);
                case DATE_TIME -> LocalDateTime.parse(text);
                case OFFSET_TIME -> OffsetTime.parse(text);
                case OFFSET_DATE_TIME -> OffsetDateTime.parse(text);
                case ZONED_DATE_TIME -> ZonedDateTime.parse(text);
                case YEAR -> Year.of(Integer.parseInt(text));
                case YEAR_MONTH -> {
                    int dash = text.lastIndexOf('-');
                    yield YearMonth.of(
                            Integer.parseInt(text.substring(0, Math.max(dash, 0))),
                            Integer.parseInt(text.substring(dash + 1)));
                }
                case MONTH_DAY -> MonthDay.parse(text);
                case ZONE -> ZoneId.of(text);
                case ZONE_OFFSET -> ZoneOffset.of(text);
                default -> throw new AssertionError(this);
            };
        } catch (DateTimeException | IllegalArgumentException error) {
            throw ValueException.wrongType("expected " + describe() + ", but got the text " + Values.quote(text));
        }
    }

    private long whole(ValueReader in) {
        // JavaScript writes a large whole number with an exponent.
        if (in.token() == ItemKind.FRACTION && Math.abs(in.cbor().number().doubleValue()) > 0x1p63) {
            throw doesNotFit();
        }
        in.expect(ItemKind.WHOLE, "a whole number");
        if (!in.cbor().fitsLong()) {
            throw doesNotFit();
        }
        return in.cbor().longValue();
    }

    /** A number as this shape, which is one of the four primitive whole numbers. */
    public Object narrow(long number) {
        if (this == LONG) {
            return number;
        }
        Number narrowed = switch (this) {
            case BYTE -> Byte.valueOf((byte) number);
            case SHORT -> Short.valueOf((short) number);
            default -> Integer.valueOf((int) number);
        };
        if (narrowed.longValue() != number) {
            throw doesNotFit();
        }
        return narrowed;
    }

    private ValueException doesNotFit() {
        return ValueException.wrongType("the number does not fit in " + describe());
    }

    /** The JDK would also take "1-2-3-4-5", and cut a group that is too long. */
    private static UUID uniqueId(String text) {
        UUID id = UUID.fromString(text);
        if (!id.toString().equalsIgnoreCase(text)) {
            throw new IllegalArgumentException("not the standard form");
        }
        return id;
    }

    private static byte[] bytes(ValueReader in) {
        if (in.token() != ItemKind.TEXT) {
            in.expect(ItemKind.BYTES, "bytes");
            return in.cbor().bytes();
        }
        try {
            return Base64.getDecoder().decode(in.text());
        } catch (IllegalArgumentException error) {
            throw ValueException.wrongType("expected bytes, but got a string that is not Base64");
        }
    }

    private static @Nullable Object plain(ValueReader in) {
        if (in.isReference()) {
            return Names.kind(in.name()) == Names.Kind.RESOLVER
                    ? new NamedResolver<>(in.handle())
                    : new NamedPromise<>(in.handle(), ANY);
        }
        return switch (in.token()) {
            case NULL, SETTLED_NULL -> Promise.done();
            case BOOLEAN -> BOOLEAN.read(in);
            case WHOLE, FRACTION -> Numbers.number(in);
            case TEXT -> in.plainText();
            case LIST -> new ItemsShape(List.class, ANY).read(in);
            case FIELDS -> new MapShape(Map.class, STRING, ANY).read(in);
            default -> bytes(in);
        };
    }
}
