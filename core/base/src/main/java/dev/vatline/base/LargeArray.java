package dev.vatline.base;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Bytes that are stored and sent in parts, so that no commit or packet has to hold them all. They need not be in memory. */
public interface LargeArray {
    int sizeBytes();

    /** The size of every part but the last. */
    int partBytes();

    byte[] part(int index);

    default int parts() {
        return Math.ceilDiv(sizeBytes(), partBytes());
    }

    /** Whether it goes ahead of a frame that mentions it, and not inside. */
    default boolean travelsApart() {
        return parts() > 1;
    }

    /** This may read every part, each time that it is called. */
    default byte[] whole() {
        ByteBuffer whole = ByteBuffer.allocate(sizeBytes());
        for (int index = 0; whole.hasRemaining(); index++) {
            whole.put(part(index));
        }
        return whole.array();
    }

    /** One that is in memory. */
    static LargeArray of(byte[] whole, int partBytes) {
        return new LargeArray() {
            @Override
            public int sizeBytes() {
                return whole.length;
            }

            @Override
            public int partBytes() {
                return partBytes;
            }

            @Override
            public byte[] part(int index) {
                int from = index * partBytes;
                return whole.length <= partBytes
                        ? whole
                        : Arrays.copyOfRange(whole, from, Math.min(whole.length, from + partBytes));
            }

            @Override
            public byte[] whole() {
                return whole;
            }
        };
    }
}
