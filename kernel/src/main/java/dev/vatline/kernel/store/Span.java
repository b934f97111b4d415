package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/** Where one of the {@link Queues} starts and ends. It is part of its owner's row. */
public final class Span {
    long head;
    long tail;

    /** How many items have ever been taken, less those that were put in their place. */
    public long head() {
        return head;
    }

    /** How many items have ever been added. */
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
