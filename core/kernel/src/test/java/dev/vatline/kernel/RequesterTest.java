package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.wire.Requester;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequesterTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "p1",
                "ffffffff-ffff-ffff-ffff-ffffffffffff",
                "00000000-0000-0000-0000-000000000001",
                "6F0C0000-0000-4000-8000-00000000000A",
                "6f0c0000-0000-4000-8000-00000000000g",
                "6f0c00000-000-4000-8000-00000000000a",
                "+f0c0000-0000-4000-8000-00000000000a"
            })
    void aKeyComesBackAsItWasWhetherOrNotItIsAUuid(String key) {
        Requester requester = new Requester("ann", key, true, Requester.Story.startedAs(key));
        Encoder out = new Encoder();
        requester.write(out);

        assertThat(Decoder.whole(out.finish(), Requester::read)).isEqualTo(requester);
    }
}
