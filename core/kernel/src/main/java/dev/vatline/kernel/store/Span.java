package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/** Where one of the {@link Queues} starts and ends. It is part of its owner's row. */
public final class Span {
    long head;
    long tail;

    /** Moves an empty queue to another index. */
    public void restartAt(long index) {
        head = index;
        tail = index;
    }

    /** The index of its first item. */
    public long head() {
        return head;
    }

    /** The index that its next item will have. */
    public long tail() {
        return tail;
    }

    public long length() {
        return tail - head;
    }

    public boolean isEmpty() {
        return head == tail;
    }

    public void write(Encoder out) {
        out.number(head).number(length());
    }

    public static Span read(Decoder in) {
        Span span = new Span();
        span.head = in.number();
        span.tail = span.head + in.number();
        return span;
    }
}
