package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Lineage;
import dev.vatline.kernel.frame.Past;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.store.Roster;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.UnreadBlob;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.function.Consumer;

/**
 * A row of formats 1 to 3, which could end early: before a field that its release lacked, or that had its usual value. This copies
 * one with all its fields. Mentions of blobs are copied as they are.
 */
final class OpenEndedRow {
    /** Parked frames are open-ended too, and are left to {@link ParkedFrames}. */
    static final List<Space> SPACES = List.of(
            Space.LINKS,
            Space.SEAMS,
            Space.ENTRIES,
            Space.PLACES,
            Space.EXPORTS,
            Space.VATS,
            Space.CONTINUATIONS,
            Space.FAILURES,
            Space.SESSIONS,
            Space.CONNECTIONS,
            Space.UNDONE_CALLS,
            Space.WHEREABOUTS,
            Space.LEAVING_VATS);

    private static final int HAS_TIMER_SEAL = 2;

    /** A name is stored as two numbers, and so is the span of a queue. A flag reads as one. */
    private static final int NAME = 2;

    private static final int SPAN = 2;

    private final byte[] row;
    private final Decoder in;
    private final Encoder out = new Encoder();
    private int copied;

    private OpenEndedRow(byte[] row, Decoder in) {
        this.row = row;
        this.in = in;
    }

    static byte[] complete(Space space, byte[] row) {
        return complete(space, row, UnreadBlob.open(row, _ -> new byte[0]));
    }

    /** @param in reads {@code row} */
    static byte[] complete(Space space, byte[] row, Decoder in) {
        return in.whole(_ -> new OpenEndedRow(row, in).complete(space));
    }

    private byte[] complete(Space space) {
        switch (space) {
            case LINKS -> link();
            case SEAMS -> seam();
            case ENTRIES -> entry();
            case PLACES -> place();
            case EXPORTS -> export();
            case VATS -> vat();
            case CONTINUATIONS -> continuation();
            case FAILURES, UNDONE_CALLS -> failure();
            case SESSIONS -> session();
            case CONNECTIONS -> connection();
            case WHEREABOUTS -> whereabouts();
            case LEAVING_VATS -> leavingVat();
            default -> throw new IllegalArgumentException(space + " has no open-ended rows");
        }
        return insert().finish();
    }

    private void link() {
        numbers(4);
        numbersOrZeros(1);
        orEmpty(forks -> forks.list(_ -> numbers(2)));
        numbersOrZeros(1);
    }

    private void seam() {
        numbers(5);
        numbersOrZeros(NAME + 1);
    }

    private void entry() {
        long name = handle();
        numbers(5);
        in.optional(Outcome::read);
        if (Names.isPromise(name)) {
            numbers(NAME + 1);
            if (in.flag()) {
                Past.read(in);
                numbers(2);
            }
            in.flag();
            in.optional(Outcome::read);
            in.names();
            numbers(3);
            Roster.read(in, _ -> numbers(NAME + 1));
        }
        numbersOrZeros(Names.isPromise(name) ? 2 : 1);
    }

    private void place() {
        in.flag();
        Lineage.read(in);
        numbers(1 + SPAN);
        Roster.read(in, Watcher::read);
        in.optional(_ -> handle());
        in.optional(Outcome::read);
        in.names();
        numbers(2 + NAME + 3);
        if (in.flag()) {
            Resolution.Onward.readFields(in);
            in.number();
        }
        if (flagMore()) {
            numbersOrZeros(NAME + 4);
        }
    }

    private void export() {
        numbers(2 * NAME + 2);
        insert().number(SelfMentions.renumber(in.count()));
        drop();
        numbersOrZeros(1);
        if (flagMore()) {
            Outcome.read(in);
        }
    }

    /** The first release ended it with what it guessed of the vat: a number, a flag and more. */
    private void vat() {
        in.name();
        in.text();
        in.text();
        numbers(1 + 2 * SPAN + 5);
        insert();
        boolean hasSeal = hasMore() && in.number() == 0 && in.tag() == HAS_TIMER_SEAL;
        out.flag(hasSeal);
        if (hasSeal) {
            out.number(in.number()).number(in.number());
        }
        while (hasMore()) {
            in.tag();
        }
        drop();
    }

    private void continuation() {
        in.name();
        Value.read(in);
        in.names();
        in.number();
        in.optional(Trace::read);
        numbers(4);
        if (flagMore()) {
            Steps.read(in);
            if (flagMore()) {
                in.name();
            }
        }
    }

    private void failure() {
        numbers(2 * NAME + 1);
        in.text();
        in.name();
        Outcome.read(in);
        numberOr(1);
    }

    private void session() {
        long id = in.name();
        in.bytes();
        numbers(8 + SPAN + 1 + NAME + 1 + NAME + 5);
        numberOr(Names.maker(id));
        if (flagMore()) {
            numbersOrZeros(2 + 2 * NAME + 1);
        }
    }

    private void connection() {
        numbers(5);
        Roster.read(in, Decoder::name);
        Roster.read(in, Decoder::name);
        numbersOrZeros(1);
    }

    private void whereabouts() {
        numbers(1 + NAME + 3);
        orEmpty(Decoder::text);
    }

    private void leavingVat() {
        in.name();
        in.text();
        numbers(NAME + 1 + NAME + 3);
        in.bytes();
        numbers(NAME + 4);
        in.names();
        orEmpty(Decoder::names);
        numbersOrZeros(1);
    }

    /** Returns its name. */
    private long handle() {
        long name = in.name();
        in.number();
        in.names();
        numbers(1 + 2 * NAME);
        return name;
    }

    /** Passes over some, and returns the last. */
    private long numbers(int count) {
        long last = 0;
        for (int read = 0; read < count; read++) {
            last = in.number();
        }
        return last;
    }

    private void numbersOrZeros(int count) {
        for (int read = 0; read < count; read++) {
            numberOr(0);
        }
    }

    private void numberOr(long usual) {
        if (hasMore()) {
            in.number();
        } else {
            insert().number(usual);
        }
    }

    private void orEmpty(Consumer<Decoder> listOrText) {
        if (hasMore()) {
            listOrText.accept(in);
        } else {
            insert().number(0);
        }
    }

    /** Adds a flag that says whether the row goes on, and returns it. */
    private boolean flagMore() {
        insert().flag(hasMore());
        return hasMore();
    }

    private boolean hasMore() {
        return in.remaining() > 0;
    }

    /** Copies all that has been read, so that something can be added after it. */
    private Encoder insert() {
        out.raw(row, copied, in.offset() - copied);
        drop();
        return out;
    }

    /** Leaves out what has been read since the last {@link #insert}. */
    private void drop() {
        copied = in.offset();
    }
}
