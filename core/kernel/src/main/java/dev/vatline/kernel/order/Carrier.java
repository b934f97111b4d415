package dev.vatline.kernel.order;

import dev.vatline.kernel.link.Envelope;

/**
 * The frame that references are about to travel in.
 *
 * @param position {@link Position#NONE} if they are adopted here within the same step
 */
record Carrier(int kernel, long position) {
    static Carrier of(Envelope envelope) {
        return new Carrier(envelope.receiver(), envelope.position());
    }
}
