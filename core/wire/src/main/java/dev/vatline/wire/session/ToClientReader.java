package dev.vatline.wire.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.LargeArray;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Part;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Reads the packets that a kernel sends on one connection, and joins the parts that go ahead of a large event. */
public final class ToClientReader {
    private final Deque<ByteBuffer> arrays = new ArrayDeque<>(0);

    /** A part gives no messages. */
    public List<ToClient> read(byte[] packet) {
        Part part = PartPackets.decode(packet);
        if (part == null) {
            return ToClient.decode(new Decoder(packet).fetchingLarge(_ -> take()));
        }
        if (arrays.isEmpty() || !arrays.getLast().hasRemaining()) {
            arrays.add(ByteBuffer.allocate(part.wholeBytes()));
        }
        if (part.bytes().length > arrays.getLast().remaining()) {
            throw new MalformedException("a part passes the end of its array");
        }
        arrays.getLast().put(part.bytes());
        return List.of();
    }

    @SuppressWarnings("ByteBufferBackingArray") // It was allocated here.
    private LargeArray take() {
        ByteBuffer array = arrays.poll();
        if (array == null || array.hasRemaining()) {
            throw new MalformedException("an event mentions an array that has not come");
        }
        return LargeArray.of(array.array(), array.capacity());
    }
}
