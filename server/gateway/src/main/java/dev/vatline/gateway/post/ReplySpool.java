package dev.vatline.gateway.post;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps a large reply in a file with no name until it is whole, so that no memory is held for as long as an address pleases. */
record ReplySpool(Path folder) {
    private static final int BUFFER_BYTES = 8 << 10;

    /** Reads to the end, or a little past {@code mostBytes}. If the disk fails, it holds room for the largest reply meanwhile. */
    byte[] read(InputStream reply, int mostBytes, ReplyMemory.Part room) throws IOException, InterruptedException {
        FileChannel file;
        try {
            file = FileChannel.open(Files.createTempFile(folder, "reply-", null), READ, WRITE, DELETE_ON_CLOSE);
        } catch (IOException _) {
            return readInMemory(reply, mostBytes, room);
        }
        try (file) {
            return readThrough(file, reply, mostBytes, room);
        }
    }

    static byte[] readThrough(SeekableByteChannel file, InputStream reply, int mostBytes, ReplyMemory.Part room)
            throws IOException, InterruptedException {
        OutputStream out = Channels.newOutputStream(file);
        byte[] buffer = new byte[BUFFER_BYTES];
        int bytes = 0;
        for (int count; bytes <= mostBytes && (count = reply.read(buffer)) >= 0; bytes += count) {
            try {
                out.write(buffer, 0, count);
            } catch (IOException _) {
                var rest = new SequenceInputStream(new ByteArrayInputStream(buffer, 0, count), reply);
                InputStream start = Channels.newInputStream(file.truncate(bytes).position(0));
                return readInMemory(new SequenceInputStream(start, rest), mostBytes, room);
            }
        }
        room.take(Math.min(bytes, mostBytes));
        return Channels.newInputStream(file.position(0)).readNBytes(bytes);
    }

    private static byte[] readInMemory(InputStream reply, int mostBytes, ReplyMemory.Part room)
            throws IOException, InterruptedException {
        room.take(mostBytes);
        return reply.readNBytes(mostBytes + 1);
    }
}
