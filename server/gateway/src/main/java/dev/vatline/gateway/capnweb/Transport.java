package dev.vatline.gateway.capnweb;

import dev.vatline.api.Failure;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** How a {@link Conversation}'s messages travel. */
interface Transport {
    /** Takes the next message that has come, if there is one and it is wanted. */
    byte @Nullable [] receive(Predicate<byte[]> isWanted);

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
