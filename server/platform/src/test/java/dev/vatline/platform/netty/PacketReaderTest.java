package dev.vatline.platform.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class PacketReaderTest {
    @Test
    void theAnswerOfAWebPortIsNamed() {
        PacketReader reader = new PacketReader();
        reader.add(Unpooled.copiedBuffer("HTTP/1.1 400 Bad Request", US_ASCII));
        assertThatThrownBy(reader::next).hasMessageContaining("this is a web port");
    }
}
