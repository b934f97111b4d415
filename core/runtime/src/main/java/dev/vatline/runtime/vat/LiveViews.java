package dev.vatline.runtime.vat;

import dev.vatline.values.FieldAccess;
import dev.vatline.values.Repeats;
import dev.vatline.values.ValueException;
import dev.vatline.values.ValueWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a view of something else in an object's fields or in one row, such as its key set or an unmodifiable wrapper. It would come
 * back as a copy, which no longer follows the other. A range or a reversed view of a set or a map is refused wherever it leads.
 */
final class LiveViews {
    private static final String ADVICE =
            ", and would stop following it: copy it, or make the view in the method that uses it";

    private LiveViews() {}

    /** @param readBack notes the fields as a later turn will find them */
    static void requireNone(LiveObject object, Repeats written, Supplier<Repeats> readBack) {
        if (losesAny(written, readBack)) {
            throw refusal(written.views(), object);
        } else if (losesRules(written, readBack)) {
            throw withRules().in("a field of " + object.type().type().getSimpleName());
        }
    }

    /** As above, for one row. */
    static void requireNone(Repeats written, Supplier<Repeats> readBack) {
        if (losesAny(written, readBack)) {
            throw ValueException.unsupported("one of its collections is a view of another" + ADVICE);
        } else if (losesRules(written, readBack)) {
            throw withRules();
        }
    }

    private static boolean losesRules(Repeats written, Supplier<Repeats> readBack) {
        long views = written.viewsWithRules();
        return views > 0 && readBack.get().viewsWithRules() < views;
    }

    private static ValueException withRules() {
        return ValueException.unsupported(
                "a range of a set or a map would come back without its bounds, and a reversed one"
                        + " without its direction: save a copy, such as new TreeMap<>(range), new TreeSet<>(range),"
                        + " new LinkedHashMap<>(reversed) or new LinkedHashSet<>(reversed)");
    }

    /** The collections in a value that has some. */
    static Repeats notedIn(@Nullable Object value, TurnScope scope) {
        ValueWriter out = ValueWriter.start(scope);
        out.keepSharing();
        out.value(value);
        var _ = out.finish();
        return Objects.requireNonNull(out.noted());
    }

    /** A record's constructor can make one component a view of another, and does so again when it is read. */
    private static boolean losesAny(Repeats written, Supplier<Repeats> readBack) {
        int views = written.views().size();
        return views > 0 && readBack.get().views().size() < views;
    }

    /** Names the fields, if one of them is a view of another. */
    private static ValueException refusal(List<Repeats.View> views, LiveObject object) {
        for (Repeats.View each : views) {
            Optional<String> field = fieldThatHolds(each.view(), object);
            if (field.isPresent()) {
                String shown = fieldThatHolds(each.shown(), object).orElse("another collection in the object's fields");
                return ValueException.unsupported("it is a view of " + shown + ADVICE)
                        .in(SavedState.place(object.type(), field.get()));
            }
        }
        return ValueException.unsupported(
                "a " + views.getLast().view().getClass().getSimpleName() + " in the fields of "
                        + object.type().type().getSimpleName() + " is a view of another collection in them" + ADVICE);
    }

    @SuppressWarnings("ReferenceEquality")
    private static Optional<String> fieldThatHolds(Object value, LiveObject object) {
        return Arrays.stream(object.type().slotsInOrder())
                .filter(slot -> FieldAccess.get(slot.field(), object.instance()) == value)
                .map(slot -> slot.name())
                .findFirst();
    }
}
