package dev.vatline.gateway.post;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reply that has come is not thrown away for want of a disk. */
class ReplySpoolTest {
    private static final int MOST_BYTES = 100_000;
    private static final int DISK_BYTES = 20_000;

    private final ReplyMemory.Part room = new ReplyMemory(MOST_BYTES).new Share().newPart();
    private final byte[] reply = new byte[50_000];

    @TempDir
    Path folder;

    ReplySpoolTest() {
        new Random(1).nextBytes(reply);
    }

    @Test
    void aReplyIsReadThoughNoFileCanBeMade() throws Exception {
        var spool = new ReplySpool(folder.resolve("missing"));

        assertThat(spool.read(new ByteArrayInputStream(reply), MOST_BYTES, room))
                .isEqualTo(reply);
    }

    @Test
    void aReplyIsReadThoughTheDiskFillsInTheMiddleOfAWrite() throws Exception {
        try (var file = Files.newByteChannel(folder.resolve("reply"), CREATE, READ, WRITE)) {
            var small = (SeekableByteChannel)
                    Proxy.newProxyInstance(null, new Class<?>[] {SeekableByteChannel.class}, (_, method, arguments) -> {
                        Object result = method.invoke(file, arguments);
                        if (file.isOpen() && file.size() > DISK_BYTES) {
                            file.truncate(DISK_BYTES);
                            throw new IOException("No space left on device");
                        }
                        return result;
                    });

            assertThat(ReplySpool.readThrough(small, new ByteArrayInputStream(reply), MOST_BYTES, room))
                    .isEqualTo(reply);
        }
    }
}
