package dev.vatline.simulator.fuzz;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.base.Names;
import dev.vatline.simulator.bank.Account;
import dev.vatline.values.NameHandle;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.ValueException;
import dev.vatline.values.Values;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * Reads a value as the type that the first byte chooses. Only a {@link ValueException} may be thrown, and what was read
 * must be written and read back unchanged.
 */
final class ValueTarget implements Target, Scope {
    sealed interface Tree {}

    record Leaf(int number, char letter, float share) implements Tree {}

    record Branch(List<Tree> children) implements Tree {}

    record Everything(
            String text,
            byte[] bytes,
            Long number,
            Double real,
            BigDecimal amount,
            BigInteger large,
            Instant instant,
            LocalDate date,
            ZonedDateTime zoned,
            Duration duration,
            UUID id,
            DayOfWeek day,
            Optional<String> maybe,
            Set<Integer> set,
            Map<String, List<Boolean>> map,
            Tree tree,
            Failure failure,
            Account account,
            Promise<Long> promise,
            Resolver<Long> resolver,
            Object anything) {}

    private record Name(long name, Scope scope) implements NameHandle {}

    private static final RecordComponent[] PARTS = Everything.class.getRecordComponents();
    private static final long[] REFERENCES = {
        Names.of(0, 20, Names.Kind.OBJECT), Names.of(0, 21, Names.Kind.PROMISE), Names.of(0, 22, Names.Kind.RESOLVER)
    };

    @Override
    public List<byte[]> seeds() {
        Account account = References.proxy(handle(REFERENCES[0]), Account.class);
        Everything everything = new Everything(
                "naïve",
                new byte[] {1, 2},
                -7L,
                0.5,
                new BigDecimal("12.50"),
                BigInteger.TEN.pow(30),
                Instant.ofEpochSecond(1, 2),
                LocalDate.of(2030, 1, 1),
                ZonedDateTime.parse("2030-01-01T00:00+01:00[Europe/Oslo]"),
                Duration.ofMillis(40),
                new UUID(1, 2),
                DayOfWeek.MONDAY,
                Optional.of("some"),
                Set.of(1),
                Map.of("key", List.of(true, false)),
                new Branch(List.of(new Leaf(1, 'a', 0.25f), new Branch(List.of()))),
                new Failure(Failure.Certainty.THREW, "Refusal", "no", "here"),
                account,
                References.promise(handle(REFERENCES[1]), Long.class),
                References.resolver(handle(REFERENCES[2])),
                List.of(1, "two", Map.of("three", account)));
        byte[] whole = Values.encode(everything, this).bytes();
        byte[] input = new byte[1 + whole.length];
        System.arraycopy(whole, 0, input, 1, whole.length);
        input[0] = (byte) PARTS.length;
        return List.of(input);
    }

    @Override
    public boolean run(byte[] input) {
        if (input.length == 0) {
            return false;
        }
        int choice = input[0] & 0xFF;
        Type type = choice < PARTS.length ? PARTS[choice].getGenericType() : Everything.class;
        Value written;
        try {
            Value value = new Value(Arrays.copyOfRange(input, 1, input.length), REFERENCES);
            written = Values.encode(Values.decode(value, type, this), this);
        } catch (ValueException e) {
            return false;
        }
        if (!Values.encode(Values.decode(written, type, this), this).equals(written)) {
            throw new AssertionError("a value changed when it was written and read back");
        }
        return true;
    }

    @Override
    public NameHandle handle(long name) {
        return new Name(name, this);
    }

    @Override
    public long mention(NameHandle handle) {
        return handle.name();
    }

    @Override
    public NameHandle broken(Outcome.Failure failure) {
        return handle(REFERENCES[1]);
    }

    @Override
    public Outcome outcome(NameHandle promise) {
        return null;
    }

    @Override
    public boolean isExportedAs(Object object, long name) {
        return false;
    }

    @Override
    public String origin() {
        return "the fuzzer";
    }

    @Override
    public NameHandle call(NameHandle target, Value message) {
        throw new AssertionError("reading a value made a call");
    }

    @Override
    public void tell(NameHandle target, Value message) {
        throw new AssertionError("reading a value sent a message");
    }

    @Override
    public void resolve(NameHandle resolver, Outcome outcome) {
        throw new AssertionError("reading a value resolved a promise");
    }

    @Override
    public NameHandle export(Remote object) {
        throw new AssertionError("reading a value made an object");
    }
}
