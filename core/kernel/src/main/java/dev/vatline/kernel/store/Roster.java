package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One of the {@link Rosters}. It is part of its owner's row, and holds its first member, which is usually the only one. */
public final class Roster<V> {
    @Nullable
    V first;

    /** These are {@link Names#NONE} while there are no other members. */
    long id;

    long head;
    long tail;

    public static <V> Roster<V> of(V only) {
        Roster<V> roster = new Roster<>();
        roster.first = only;
        return roster;
    }

    public boolean isEmpty() {
        return first == null && id == Names.NONE;
    }

    public @Nullable V first() {
        return first;
    }

    /** The major key of the other members' rows, or {@link Names#NONE}. */
    public long id() {
        return id;
    }

    public void write(Encoder out, BiConsumer<V, Encoder> writer) {
        out.optional(first, writer).flag(id != Names.NONE);
        if (id != Names.NONE) {
            out.name(id).name(head).name(tail);
        }
    }

    public static <V> Roster<V> read(Decoder in, Function<Decoder, V> reader) {
        Roster<V> roster = new Roster<>();
        roster.first = in.optional(reader);
        if (in.flag()) {
            roster.id = in.name();
            roster.head = in.name();
            roster.tail = in.name();
        }
        return roster;
    }
}
