package dev.vatline.node.backup;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Limits;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Rows.Row;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/** The size and SHA-256 of the file with one kernel's rows. That is a series of parts, each after its length and checksum. */
public record KernelFile(long bytes, long rows, String digest) {
    /** In a manifest, for a kernel that has no file. */
    static final KernelFile NONE = new KernelFile(0, 0, "");

    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** One sync of gigabytes would hold up the commits of any node that shares the disk. */
    private static final int SYNC_BYTES = 4 << 20;

    /** Writes a new one. */
    static final class Writer {
        private final Path path;
        private final FileChannel channel;
        private final MessageDigest digest = Tokens.newSha256();
        private long bytes;
        private long rows;
        private long syncedBytes;

        Writer(Path path, FileChannel channel) {
            this.path = path;
            this.channel = channel;
        }

        /** Returns how many bytes that took. */
        int add(AdminReply.Part part) {
            byte[] body = new Encoder()
                    .list(part.rows(), (row, to) -> to.bytes(row.key()).bytes(row.value()))
                    .finish();
            ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + body.length);
            frame.putInt(body.length).putInt(checksum(body)).put(body).flip();
            digest.update(body);
            BackupFolder.write(path, channel, frame);
            rows += part.rows().size();
            bytes += frame.limit();
            if (bytes - syncedBytes >= SYNC_BYTES) {
                syncedBytes = bytes;
                BackupFolder.sync(path, channel);
            }
            return frame.limit();
        }

        KernelFile finish() {
            BackupFolder.syncAndClose(path, channel);
            return new KernelFile(bytes, rows, HexFormat.of().formatHex(digest.digest()));
        }
    }

    /** Gives each row to {@code action}, which must not trust any until this has returned. */
    void readRows(Path path, Consumer<Row> action, LongConsumer bytesRead) {
        MessageDigest found = Tokens.newSha256();
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
            long size = Files.size(path);
            if (size != bytes) {
                throw new BackupException("%s is %s: it has %d bytes, and should have %d"
                        .formatted(path, size < bytes ? "incomplete" : "damaged", size, bytes));
            }
            for (long offset = 0; offset < bytes; ) {
                int length = in.readInt();
                int checksum = in.readInt();
                byte[] body = in.readNBytes(Math.clamp(length, 0, Limits.PACKET_BYTES));
                if (length <= 0 || body.length != length || checksum(body) != checksum) {
                    throw new BackupException(
                            path + " is damaged: the part at byte " + offset + " has the wrong checksum");
                }
                found.update(body);
                Decoder.whole(body, part -> part.list(row -> new Row(row.bytes(), row.bytes())))
                        .forEach(action);
                offset += HEADER_BYTES + length;
                bytesRead.accept(HEADER_BYTES + (long) length);
            }
        } catch (NoSuchFileException e) {
            throw new BackupException("the backup is incomplete: " + path + " is missing");
        } catch (IOException | MalformedException e) {
            throw new BackupException("cannot read " + path, e);
        }
        if (!HexFormat.of().formatHex(found.digest()).equals(digest)) {
            throw new BackupException(path + " is not the file that the manifest lists: is it from another backup?");
        }
    }

    void write(Encoder out) {
        out.number(bytes).number(rows).text(digest);
    }

    static KernelFile read(Decoder in) {
        return new KernelFile(in.number(), in.number(), in.text());
    }

    private static int checksum(byte[] body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body);
        return (int) checksum.getValue();
    }
}
