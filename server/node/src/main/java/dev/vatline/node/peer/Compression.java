package dev.vatline.node.peer;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.node.peer.PeerMessage.Replication;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * The shorter form that a log's packet has between regions, from version 6. It is one LZ4 block, so a packet needs no other to
 * be read. See journal/design/compressed-logs.md.
 */
final class Compression {
    /** A smaller packet saves too few bytes to pay for the call. */
    private static final int LEAST_BYTES = 512;

    /** A larger one goes as it is, so that its receiver can wait for the memory before reading it. */
    private static final int MOST_BYTES = 1 << 20;

    /** A leader's packets for two followers differ only in their first bytes. Those stay as they are, so the rest is done once. */
    private static final int HEAD_BYTES = 16;

    /** Is loaded by the first packet that needs it. */
    private static final class Library {
        static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();
    }

    private byte[] lastPacket = new byte[HEAD_BYTES];

    /** It starts with the block of {@link #lastPacket}. */
    private byte[] block = {};

    private int blockBytes;
    private final Encoder out = new Encoder();

    /** Returns whichever form is shorter. {@link PeerMessage#decode} reads both. */
    byte[] encode(Replication message) {
        byte[] packet = message.packet();
        if (packet.length < LEAST_BYTES || packet.length > MOST_BYTES) {
            return message.encode();
        }
        if (!Arrays.equals(packet, HEAD_BYTES, packet.length, lastPacket, HEAD_BYTES, lastPacket.length)) {
            compress(packet);
        }
        if (HEAD_BYTES + blockBytes + Integer.BYTES >= packet.length) {
            return message.encode();
        }
        return out.tag(PeerMessage.Tags.COMPRESSED_REPLICATION)
                .number(message.group())
                .number(message.serial())
                .number(packet.length - HEAD_BYTES)
                .number(HEAD_BYTES)
                .raw(packet, 0, HEAD_BYTES)
                .number(blockBytes)
                .raw(block, 0, blockBytes)
                .finish();
    }

    private void compress(byte[] packet) {
        LZ4Compressor compressor = Library.LZ4.fastCompressor();
        int mostBytes = compressor.maxCompressedLength(packet.length - HEAD_BYTES);
        if (block.length < mostBytes) {
            block = new byte[mostBytes];
        }
        blockBytes = compressor.compress(packet, HEAD_BYTES, packet.length - HEAD_BYTES, block, 0, block.length);
        lastPacket = packet;
    }

    /** Reads what follows the tag. */
    static Replication read(Decoder in) {
        int group = in.count();
        long serial = in.amount();
        int length = in.below(MOST_BYTES);
        byte[] head = in.bytes();
        byte[] packet = Arrays.copyOf(head, head.length + length);
        int size = in.skipBytes();
        try {
            if (Library.LZ4
                            .safeDecompressor()
                            .decompress(in.array(), in.offset() - size, size, packet, head.length, length)
                    != length) {
                throw new MalformedException("a compressed packet is shorter than it says");
            }
        } catch (LZ4Exception e) {
            throw new MalformedException("a compressed packet cannot be read: " + e.getMessage());
        }
        return new Replication(group, serial, packet);
    }
}
