package dev.vatline.kernel.vat;

import dev.vatline.kernel.order.CLists;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Mail;
import dev.vatline.wire.Value;
import org.jspecify.annotations.Nullable;

/**
 * Brings what a vat's next turns will need into the processor's cache. Under load each turn would wait for memory five
 * or six times in a row. Here each pass follows one more pointer for all the mail, so those waits overlap. It reads only
 * cached rows, and changes nothing.
 */
public final class Lookahead {
    private static final int LEAST_MAIL = 4;

    /** What a slice gets through: a call is one step, and an answer with its continuation is two. */
    private static final int CALLS = 16;

    private static final int ANSWERS = 8;

    private final Vats vats;
    private final Heap heap;
    private final Continuations continuations;
    private final CLists clists;

    /** Keeps the compiler from dropping the last reads. */
    @SuppressWarnings("UnusedVariable")
    private long sizes;

    public Lookahead(Vats vats, Heap heap, Continuations continuations, CLists clists) {
        this.vats = vats;
        this.heap = heap;
        this.continuations = continuations;
        this.clists = clists;
    }

    public void beforeSlice(Vat vat) {
        long id = vat.id;
        if (vat.inbox.length() < LEAST_MAIL) {
            return;
        }
        boolean startsWithAnswer = vats.inboxes.cached(id, vat.inbox.head()) instanceof Mail.Told;
        @Nullable Object[] reached = new Object[(int) Math.min(vat.inbox.length(), startsWithAnswer ? ANSWERS : CALLS)];
        for (int i = 0; i < reached.length; i++) {
            reached[i] = vats.inboxes.cached(id, vat.inbox.head() + i);
        }
        for (int i = 0; i < reached.length; i++) {
            if (reached[i] instanceof Mail.Told told) {
                reached[i] = clists.cached(id, told.promise());
            } else if (reached[i] instanceof Mail.Delivery delivery) {
                reached[i] = heap.cachedState(id, delivery.call().target());
            }
        }
        for (int i = 0; i < reached.length; i++) {
            if (reached[i] instanceof Entry entry && entry.isUnresolved()) {
                reached[i] = entry.waiters().first();
            }
        }
        for (int i = 0; i < reached.length; i++) {
            if (reached[i] instanceof Entry.Waiter waiter) {
                reached[i] = continuations.cached(id, waiter.continuation());
            }
        }
        for (Object last : reached) {
            if (last instanceof Continuation continuation) {
                sizes += (long) continuation.promises.length + continuation.message.sizeBytes();
            } else if (last instanceof Value state) {
                sizes += state.sizeBytes();
            }
        }
    }
}
