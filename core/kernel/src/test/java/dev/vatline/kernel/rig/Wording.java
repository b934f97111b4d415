package dev.vatline.kernel.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.base.Names;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Translates between the kernel's names and values and the oracle's. */
public final class Wording {
    private Wording() {}

    public static Value value(String text, long... references) {
        return new Value(text.getBytes(UTF_8), references);
    }

    /** A message of exactly this many bytes. */
    public static Value padded(String text, int sizeBytes, long... references) {
        return new Value(Arrays.copyOf(text.getBytes(UTF_8), sizeBytes), references);
    }

    public static List<String> numbered(String word, int count) {
        return IntStream.range(0, count).mapToObj(number -> word + " " + number).toList();
    }

    /** The type of an outcome that must be a failure. */
    public static String errorOf(Outcome outcome) {
        return ((Outcome.Failure) outcome).type();
    }

    public static String text(Value value) {
        return new String(value.bytes(), UTF_8);
    }

    static Ref ref(long name) {
        return new Ref(Ref.Kind.valueOf(Names.kind(name).name()), Names.show(name));
    }

    static long name(Ref ref) {
        String shown = ref.name();
        int dot = shown.indexOf('.');
        return Names.of(
                Integer.parseInt(shown, 1, dot, 10),
                Long.parseLong(shown, dot + 1, shown.length(), 10),
                Names.Kind.valueOf(ref.kind().name()));
    }

    static long[] names(List<Ref> refs) {
        return refs.stream().mapToLong(Wording::name).toArray();
    }

    static Value value(Result.Data data) {
        return value(data.text(), names(data.refs()));
    }

    static Result.Data data(Value value) {
        return new Result.Data(
                text(value),
                Arrays.stream(value.references()).mapToObj(Wording::ref).toList());
    }

    static Outcome outcome(Result result) {
        return switch (result) {
            case Result.Reference(Ref ref) -> new Outcome.Reference(name(ref));
            case Result.Data data -> new Outcome.Data(value(data));
            case Result.Failure(Result.Certainty certainty, String cause) ->
                new Outcome.Failure(Outcome.Certainty.valueOf(certainty.name()), "Tantrum", cause, "a program");
        };
    }

    static Result result(Outcome outcome) {
        return switch (outcome) {
            case null -> null;
            case Outcome.Reference(long name) -> new Result.Reference(ref(name));
            case Outcome.Data(Value value) -> data(value);
            case Outcome.Failure failure ->
                new Result.Failure(Result.Certainty.valueOf(failure.certainty().name()), failure.message());
        };
    }
}
