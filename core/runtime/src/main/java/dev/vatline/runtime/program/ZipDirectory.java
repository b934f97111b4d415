package dev.vatline.runtime.program;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;

/**
 * The directory at the end of a zip, by which the JVM reads a jar. The JDK reads one only from a file, and a node has its jars in
 * memory. The offsets are those of PKWARE's APPNOTE, section 4.3.
 */
final class ZipDirectory {
    /** @param header the offset of its local header, which its data follows */
    record Entry(String name, int method, int crc, int packedBytes, int sizeBytes, int header) {}

    private static final int LOCAL = 0x04034b50;
    private static final int DESCRIPTOR = 0x08074b50;
    private static final int CENTRAL = 0x02014b50;
    private static final int END = 0x06054b50;
    private static final int END_64 = 0x06064b50;
    private static final int LOCATOR_64 = 0x07064b50;

    private static final int LOCAL_BYTES = 30;
    private static final int CENTRAL_BYTES = 46;
    private static final int END_BYTES = 22;
    private static final int END_64_BYTES = 56;
    private static final int LOCATOR_64_BYTES = 20;
    private static final int LONGEST_COMMENT_BYTES = 0xFFFF;

    private static final int ENCRYPTED = 1;
    private static final int HAS_DESCRIPTOR = 8;
    private static final int EXTRA_64 = 1;

    /** In place of a size or an offset, it says that the extra field of Zip64 has that. */
    private static final int ELSEWHERE = -1;

    private final byte[] file;
    private final ByteBuffer zip;
    private final List<Entry> entries = new ArrayList<>();
    private final int start;

    private ZipDirectory(byte[] file, int start, int end, int prefixBytes) throws ZipException {
        this.file = file;
        this.zip = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
        this.start = start;
        int at = start;
        while (at < end) {
            entries.add(entryAt(at, prefixBytes));
            at += CENTRAL_BYTES + shortAt(at + 28) + shortAt(at + 30) + shortAt(at + 32);
        }
    }

    /** A script may come before a zip, and a comment or padding after it. */
    static ZipDirectory of(byte[] bytes) throws ZipException {
        ByteBuffer zip = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int last = bytes.length - END_BYTES;
        try {
            for (int at = last; at >= Math.max(0, last - LONGEST_COMMENT_BYTES); at--) {
                if (zip.getInt(at) != END) {
                    continue;
                }
                int end64 = at - LOCATOR_64_BYTES - END_64_BYTES;
                boolean is64 =
                        end64 >= 0 && zip.getInt(end64) == END_64 && zip.getInt(end64 + END_64_BYTES) == LOCATOR_64;
                int end = is64 ? end64 : at;
                long size = is64 ? zip.getLong(end + 40) : Integer.toUnsignedLong(zip.getInt(end + 12));
                long offset = is64 ? zip.getLong(end + 48) : Integer.toUnsignedLong(zip.getInt(end + 16));
                boolean fits = size >= 0 && size <= end && offset >= 0 && offset <= end - size;
                if (fits && (size == 0 ? offset == 0 : zip.getInt(end - (int) size) == CENTRAL)) {
                    return new ZipDirectory(bytes, end - (int) size, end, (int) (end - size - offset));
                }
            }
        } catch (IndexOutOfBoundsException | ArithmeticException _) {
            throw new ZipException("its directory points outside it");
        }
        throw new ZipException("it is not a jar, or its end is missing");
    }

    /** In the directory's order. */
    List<Entry> entries() {
        return entries;
    }

    /** Whether a reader that starts at the first byte, and knows no directory, finds just these entries. */
    boolean isInOrder() {
        Set<String> names = new HashSet<>();
        int at = 0;
        for (Entry entry : entries) {
            byte[] name = entry.name.getBytes(UTF_8);
            if (entry.header != at
                    || !names.add(entry.name)
                    || shortAt(at + 8) != entry.method
                    || !Arrays.equals(
                            name, 0, name.length, file, at + LOCAL_BYTES, at + LOCAL_BYTES + shortAt(at + 26))) {
                return false;
            }
            boolean hasDescriptor = (shortAt(at + 6) & HAS_DESCRIPTOR) != 0;
            int end = dataAt(at) + entry.packedBytes;
            int sums = !hasDescriptor ? at + 14 : zip.getInt(end) == DESCRIPTOR ? end + 4 : end;
            if ((hasDescriptor && entry.method == ZipEntry.STORED)
                    || zip.getInt(sums) != entry.crc
                    || zip.getInt(sums + 4) != entry.packedBytes
                    || zip.getInt(sums + 8) != entry.sizeBytes) {
                return false;
            }
            at = hasDescriptor ? sums + 12 : end;
        }
        return at == start;
    }

    /** It takes no more memory than the entry's stated size. */
    byte[] read(Entry entry) throws IOException {
        InputStream packed = new ByteArrayInputStream(file, dataAt(entry.header), entry.packedBytes + 1);
        try (Inflater inflater = new Inflater(true)) {
            byte[] bytes = (entry.method == ZipEntry.STORED ? packed : new InflaterInputStream(packed, inflater))
                    .readNBytes(entry.sizeBytes);
            CRC32 sum = new CRC32();
            sum.update(bytes);
            if ((int) sum.getValue() != entry.crc) {
                throw new ZipException(entry.name + " does not match its checksum");
            }
            return bytes;
        }
    }

    private Entry entryAt(int at, int prefixBytes) throws ZipException {
        if (zip.getInt(at) != CENTRAL) {
            throw new ZipException("its directory is broken");
        }
        String name = new String(file, at + CENTRAL_BYTES, shortAt(at + 28), UTF_8);
        int method = shortAt(at + 10);
        if ((shortAt(at + 8) & ENCRYPTED) != 0 || (method != ZipEntry.STORED && method != ZipEntry.DEFLATED)) {
            throw new ZipException(name + " is encrypted, or is packed in a way that Java cannot read");
        }
        ByteBuffer wide = extra64(at + CENTRAL_BYTES + shortAt(at + 28), shortAt(at + 30));
        int sizeBytes = numberAt(at + 24, wide);
        int packedBytes = numberAt(at + 20, wide);
        int header = Math.addExact(prefixBytes, numberAt(at + 42, wide));
        if (zip.getInt(header) != LOCAL || packedBytes > start - dataAt(header)) {
            throw new ZipException(name + " is not where the directory says");
        }
        return new Entry(name, method, zip.getInt(at + 16), packedBytes, sizeBytes, header);
    }

    /** Empty if there is none. */
    private ByteBuffer extra64(int from, int length) {
        for (int at = from; at + 4 <= from + length; at += 4 + shortAt(at + 2)) {
            if (shortAt(at) == EXTRA_64) {
                return zip.slice(at + 4, shortAt(at + 2)).order(ByteOrder.LITTLE_ENDIAN);
            }
        }
        return ByteBuffer.allocate(0);
    }

    private int numberAt(int at, ByteBuffer wide) throws ZipException {
        long number = zip.getInt(at) == ELSEWHERE && wide.remaining() >= Long.BYTES ? wide.getLong() : zip.getInt(at);
        if (number < 0 || number > Integer.MAX_VALUE) {
            throw new ZipException("an entry is larger than 2 GiB");
        }
        return (int) number;
    }

    private int dataAt(int header) {
        return header + LOCAL_BYTES + shortAt(header + 26) + shortAt(header + 28);
    }

    private int shortAt(int at) {
        return Short.toUnsignedInt(zip.getShort(at));
    }
}
