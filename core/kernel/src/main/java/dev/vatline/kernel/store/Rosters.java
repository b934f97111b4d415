package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Queues of any length from which a member can also leave early, by its name. Each step costs constant time. */
public final class Rosters<V> {
    private static final class Member<V> {
        final V value;
        long previous;
        long next;

        Member(V value, long previous, long next) {
            this.value = value;
            this.previous = previous;
            this.next = next;
        }
    }

    private final Store store;
    private final Table<Member<V>> members;
    private final ToLongFunction<V> nameOf;

    public Rosters(
            Store store,
            Space space,
            ToLongFunction<V> nameOf,
            BiConsumer<V, Encoder> writer,
            Function<Decoder, V> reader) {
        this.store = store;
        this.nameOf = nameOf;
        this.members = store.table(
                space,
                (member, out) -> {
                    writer.accept(member.value, out);
                    out.name(member.previous).name(member.next);
                },
                in -> new Member<>(reader.apply(in), in.name(), in.name()));
    }

    /** Adds a member at the end, in place of any with the same name. */
    public void add(Roster<V> roster, V value) {
        long name = nameOf.applyAsLong(value);
        remove(roster, name);
        if (roster.isEmpty()) {
            roster.first = value;
            return;
        }
        if (roster.id == Names.NONE) {
            roster.id = store.fresh(Names.Kind.RECORD);
            roster.head = name;
        } else {
            member(roster, roster.tail).next = name;
        }
        members.add(roster.id, name, new Member<>(value, roster.tail, Names.NONE));
        roster.tail = name;
    }

    /** Up to {@code limit} of the members' names, from {@code fromName} up. */
    public long[] names(Roster<V> roster, long fromName, int limit) {
        LongStream first = roster.first == null ? LongStream.empty() : LongStream.of(nameOf.applyAsLong(roster.first));
        LongStream others = roster.id == Names.NONE
                ? LongStream.empty()
                : LongStream.of(members.minors(roster.id, fromName, limit));
        return LongStream.concat(first.filter(name -> name >= fromName), others)
                .sorted()
                .limit(limit)
                .toArray();
    }

    /** The only member, or null if there are none or several. */
    public @Nullable V sole(Roster<V> roster) {
        if (roster.id == Names.NONE) {
            return roster.first;
        }
        return roster.first == null && roster.head == roster.tail
                ? Objects.requireNonNull(members.peek(roster.id, roster.head)).value
                : null;
    }

    public boolean allMatch(Roster<V> roster, Predicate<V> test) {
        if (roster.first != null && !test.test(roster.first)) {
            return false;
        }
        for (long name = roster.head; name != Names.NONE; ) {
            Member<V> member = Objects.requireNonNull(members.peek(roster.id, name));
            if (!test.test(member.value)) {
                return false;
            }
            name = member.next;
        }
        return true;
    }

    /** Removes the member that has waited longest. */
    public @Nullable V pop(Roster<V> roster) {
        return remove(roster, oldest(roster));
    }

    /** The name of that member. */
    public long oldest(Roster<V> roster) {
        return roster.first != null ? nameOf.applyAsLong(roster.first) : roster.head;
    }

    public @Nullable V remove(Roster<V> roster, long name) {
        V first = roster.first;
        if (first != null && nameOf.applyAsLong(first) == name) {
            // One that is left alone needs no row of its own.
            roster.first = roster.head == roster.tail ? unlink(roster, roster.head) : null;
            return first;
        }
        return unlink(roster, name);
    }

    private @Nullable V unlink(Roster<V> roster, long name) {
        Member<V> gone = roster.id == Names.NONE ? null : members.remove(roster.id, name);
        if (gone == null) {
            return null;
        }
        if (gone.previous == Names.NONE) {
            roster.head = gone.next;
        } else {
            member(roster, gone.previous).next = gone.next;
        }
        if (gone.next == Names.NONE) {
            roster.tail = gone.previous;
        } else {
            member(roster, gone.next).previous = gone.previous;
        }
        if (roster.head == Names.NONE) {
            roster.id = Names.NONE;
        }
        return gone.value;
    }

    private Member<V> member(Roster<V> roster, long name) {
        return Objects.requireNonNull(members.edit(roster.id, name));
    }
}
