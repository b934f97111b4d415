package dev.vatline.node.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DifferenceTest {
    private final Random random = new Random(1);

    @Test
    void aDifferenceMakesTheNewBytesAndIsAboutAsLargeAsTheEdits() {
        for (int round = 0; round < 500; round++) {
            byte[] old = bytes(random.nextInt(5000));
            byte[] next = old;
            int edits = random.nextInt(5);
            for (int edit = 0; edit < edits; edit++) {
                next = edit(next);
            }

            Difference difference = Difference.between(old, next);
            assertThat(difference.applyTo(old).orElseThrow()).isEqualTo(next);
            assertThat(difference.sizeBytes()).isLessThan(50 + 60L * edits);
        }
    }

    @Test
    void aDifferenceMakesNothingOfOtherBytes() {
        byte[] old = bytes(1000);
        Difference difference = Difference.between(old, edit(old));

        assertThat(difference.applyTo(bytes(1000))).isEmpty();
        assertThat(difference.applyTo(bytes(10))).isEmpty();
    }

    private byte[] edit(byte[] old) {
        int start = random.nextInt(old.length + 1);
        int end = Math.min(old.length, start + random.nextInt(20));
        ByteArrayOutputStream next = new ByteArrayOutputStream();
        next.write(old, 0, start);
        next.writeBytes(bytes(random.nextInt(20)));
        next.write(old, end, old.length - end);
        return next.toByteArray();
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
