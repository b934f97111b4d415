package dev.vatline.platform.netty;

import dev.vatline.platform.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Packets that wait to leave. Any thread adds them. The connection's loop takes them as chunks, each packet behind its
 * four-byte length, so a backlog stays in the senders' own arrays and is copied once.
 */
final class PacketWriter {
    static final int CHUNK_BYTES = 256 << 10;

    private final Queue<byte[]> packets = new ConcurrentLinkedQueue<>();
    private final AtomicLong backlogBytes = new AtomicLong();
    private byte @Nullable [] begun;
    private int begunOffset;

    void add(byte[] packet) {
        if (packet.length > Connection.PACKET_BYTES) {
            throw new IllegalArgumentException(
                    "a packet of " + packet.length + " bytes is over the limit of " + Connection.PACKET_BYTES);
        }
        backlogBytes.addAndGet(Integer.BYTES + packet.length);
        packets.add(packet);
    }

    /** Counts chunks that were taken too, until {@link #left}. */
    long backlogBytes() {
        return backlogBytes.get();
    }

    boolean isEmpty() {
        return begun == null && packets.isEmpty();
    }

    ByteBuf takeChunk(ByteBufAllocator allocator) {
        ByteBuf chunk = allocator.directBuffer(Math.clamp(backlogBytes(), Integer.BYTES, CHUNK_BYTES));
        while (chunk.writableBytes() >= Integer.BYTES) {
            byte[] packet = begun;
            if (packet == null) {
                packet = packets.poll();
                if (packet == null) {
                    break;
                }
                chunk.writeInt(packet.length);
                begunOffset = 0;
            }
            int count = Math.min(packet.length - begunOffset, chunk.writableBytes());
            chunk.writeBytes(packet, begunOffset, count);
            begunOffset += count;
            begun = begunOffset < packet.length ? packet : null;
        }
        return chunk;
    }

    void left(int chunkBytes) {
        backlogBytes.addAndGet(-chunkBytes);
    }

    void discard() {
        begun = null;
        packets.clear();
    }
}
