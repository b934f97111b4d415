package dev.vatline.gateway.capnweb;

import dev.vatline.api.Failure;
import org.jspecify.annotations.Nullable;

/** How a {@link Conversation}'s messages travel. */
interface Transport {
    /** The next message that has come, or null. */
    byte @Nullable [] receive();

    void send(byte[] message);

    /** Whether the other side is keeping up. */
    boolean isWritable();

    /** Whether the other side can be called. */
    boolean isTwoWay();

    /** Says that the conversation has done all that it can for now. */
    void idle();

    /** The conversation is over, and has sent its last message. */
    void end(Failure reason);
}
