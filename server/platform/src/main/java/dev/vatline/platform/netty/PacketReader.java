package dev.vatline.platform.netty;

import dev.vatline.platform.Accepted;
import dev.vatline.platform.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.TooLongFrameException;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Cuts a stream into packets. Each is copied once, from the network's buffers into the array that its owner keeps. */
final class PacketReader {
    /** A larger packet's array grows as its bytes arrive, so that announcing a length takes no memory. */
    private static final int FIRST_ARRAY_BYTES = 128 << 10;

    private static final int LETTERS_HTTP = 0x48_54_54_50;

    private final ArrayDeque<ByteBuf> unread = new ArrayDeque<>(2);
    private boolean admitted;
    private int unadmittedBytes;
    private int lengthBytesRead;
    private int length;
    private byte @Nullable [] packet;
    private int filled;

    void add(ByteBuf bytes) {
        unread.add(bytes);
    }

    void admit() {
        admitted = true;
    }

    /** The peer has sent all that it may before it is admitted. What it sent after that waits. */
    boolean needsAdmission() {
        return !admitted
                && lengthBytesRead == Integer.BYTES
                && packet == null
                && unadmittedBytes + length > Accepted.UNADMITTED_PACKET_BYTES;
    }

    /** Whether it has come to a packet, and has read nothing of it but its {@link #length}. */
    boolean isAtPacket() {
        return packet == null && readLength() && !needsAdmission();
    }

    /** Whether it has read a part of a packet. */
    boolean isInPacket() {
        return packet != null;
    }

    int length() {
        return length;
    }

    /**
     * The next whole packet, or null if there is none yet.
     *
     * @throws TooLongFrameException if the peer announces more than it may ever send
     */
    byte @Nullable [] next() {
        if (!readLength() || needsAdmission()) {
            return null;
        }
        byte[] bytes = packet == null ? new byte[Math.min(length, FIRST_ARRAY_BYTES)] : packet;
        for (ByteBuf from = readable(); from != null && filled < length; from = readable()) {
            if (filled == bytes.length) {
                bytes = Arrays.copyOf(bytes, (int) Math.min(length, 8L * filled));
            }
            int count = Math.min(bytes.length - filled, from.readableBytes());
            from.readBytes(bytes, filled, count);
            filled += count;
        }
        if (filled < length) {
            packet = bytes;
            return null;
        }
        if (!admitted) {
            unadmittedBytes += Integer.BYTES + length;
        }
        packet = null;
        filled = 0;
        length = 0;
        lengthBytesRead = 0;
        return bytes;
    }

    void discard() {
        unread.forEach(ByteBuf::release);
        unread.clear();
        packet = null;
    }

    private boolean readLength() {
        while (lengthBytesRead < Integer.BYTES) {
            ByteBuf from = readable();
            if (from == null) {
                return false;
            }
            length = length << Byte.SIZE | from.readUnsignedByte();
            lengthBytesRead++;
        }
        if (length == LETTERS_HTTP) {
            throw new TooLongFrameException(
                    "it speaks HTTP: this is a web port, and not the one for clients and nodes");
        }
        int limit = admitted || unadmittedBytes > 0 ? Connection.PACKET_BYTES : Accepted.UNADMITTED_PACKET_BYTES;
        if (Integer.compareUnsigned(length, limit) > 0) {
            throw new TooLongFrameException(
                    "a packet of " + Integer.toUnsignedString(length) + " bytes is over the limit of " + limit);
        }
        return true;
    }

    private @Nullable ByteBuf readable() {
        while (!unread.isEmpty() && !unread.element().isReadable()) {
            unread.remove().release();
        }
        return unread.peek();
    }
}
