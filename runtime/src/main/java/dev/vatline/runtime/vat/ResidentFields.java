package dev.vatline.runtime.vat;

import dev.vatline.base.Names;
import dev.vatline.wire.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An experiment that bounds the gain of keeping objects' fields decoded. It is unsafe: it would keep a collection of a class that
 * decoding replaces, and a record that was read with unknown components.
 */
record ResidentFields(
        Value state, ObjectType type, @Nullable Object[] values) {
    static final boolean IS_ON = Boolean.getBoolean("vatline.residentFields");
    private static final @Nullable ResidentFields[] RECENT = new ResidentFields[1 << 14];

    static void keep(LiveObject object, Value state, @Nullable Object[] values) {
        if (IS_ON
                && state.references().length == 0
                && object.chosenInterface() == null
                && !Names.isHost(object.name())) {
            Arrays.fill(values, object.type().shapes().length, values.length, null);
            RECENT[place(object.name())] = new ResidentFields(state, object.type(), values);
        }
    }

    @SuppressWarnings({"ArrayEquals", "ReferenceEquality"})
    static @Nullable LiveObject take(long name, Value state, TurnScope scope) {
        ResidentFields kept = IS_ON ? RECENT[place(name)] : null;
        if (kept == null || kept.state.bytes() != state.bytes()) {
            return null;
        }
        RECENT[place(name)] = null;
        LiveObject object = new LiveObject(name, kept.type, null);
        object.restore(kept.values, scope);
        return object;
    }

    private static int place(long name) {
        return (int) (name * 0x9E3779B97F4A7C15L >>> 50);
    }
}
