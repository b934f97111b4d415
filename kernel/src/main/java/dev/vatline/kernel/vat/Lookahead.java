package dev.vatline.kernel.vat;

import dev.vatline.kernel.order.CLists;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Mail;
import dev.vatline.wire.Value;
import org.jspecify.annotations.Nullable;

/**
 * Brings what the next turns will need into the processor's cache. Under load each turn would wait for memory ten times or
 * more in a row. Here each pass follows one more pointer for many pieces of mail, so those waits overlap. It reads only cached
 * rows, and changes nothing.
 */
public final class Lookahead {
    private static final int LEAST_MAIL = 4;
    private static final int MOST_MAIL = 128;

    /** What a slice gets through: a call is one step, and an answer with its continuation is two. */
    private static final int CALLS = 16;

    private static final int ANSWERS = 8;

    private final Vats vats;
    private final Heap heap;
    private final Continuations continuations;
    private final CLists clists;

    private final long[] owners = new long[MOST_MAIL + CALLS];
    private final @Nullable Object[] reached = new Object[owners.length];
    private int count;

    /** Keeps the compiler from dropping the last reads. */
    @SuppressWarnings("UnusedVariable")
    private long sizes;

    public Lookahead(Vats vats, Heap heap, Continuations continuations, CLists clists) {
        this.vats = vats;
        this.heap = heap;
        this.continuations = continuations;
        this.clists = clists;
    }

    /** Notes the first mail of a vat that had none. */
    public void expect(Mail mail, long vat) {
        if (count < MOST_MAIL) {
            add(vat, mail);
        }
    }

    /** Looks ahead for the mail that has been noted since the last slice, and for this vat's if it has much. */
    public void beforeSlice(Vat vat) {
        if (vat.inbox.length() >= LEAST_MAIL) {
            boolean startsWithAnswer = vats.inboxes.cached(vat.id, vat.inbox.head()) instanceof Mail.Told;
            for (int i = 0; i < Math.min(vat.inbox.length(), startsWithAnswer ? ANSWERS : CALLS); i++) {
                add(vat.id, vats.inboxes.cached(vat.id, vat.inbox.head() + i));
            }
        }
        while (count >= LEAST_MAIL) {
            int passed = count;
            count = 0;
            for (int i = 0; i < passed; i++) {
                Object next = follow(owners[i], reached[i]);
                reached[i] = null;
                add(owners[i], next);
            }
        }
        while (count > 0) {
            reached[--count] = null;
        }
    }

    private void add(long vat, @Nullable Object next) {
        if (next != null) {
            owners[count] = vat;
            reached[count++] = next;
        }
    }

    private @Nullable Object follow(long vat, @Nullable Object last) {
        if (last instanceof Value state) {
            sizes += state.sizeBytes();
        } else if (last instanceof Mail.Delivery delivery) {
            return heap.cachedState(vat, delivery.call().target());
        } else if (last instanceof Mail.Told told) {
            Continuation sole = continuations.cached(vat, ImpliedEntries.stepOf(told.promise()));
            return sole != null ? sole : clists.cached(vat, told.promise());
        } else if (last instanceof Mail.Due due) {
            return continuations.cached(vat, due.continuation());
        } else if (last instanceof Entry entry && entry.isUnresolved()) {
            return entry.waiters().first();
        } else if (last instanceof Entry.Waiter waiter) {
            return continuations.cached(vat, waiter.continuation());
        } else if (last instanceof Continuation step) {
            sizes += (long) step.promises.length + step.message.sizeBytes();
            return heap.cachedState(vat, step.object);
        }
        return null;
    }
}
