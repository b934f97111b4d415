package dev.vatline.node.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableKeysTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            616e6e0001                 | "ann"
            7a6fc3ab0001               | "zoë"
            0001                       | ""
            8000000000000001           | 1
            8002000000000078           | 562949953421432
            98f67c251b9d0000           | 1798761600000000000
            7ffffffffffffffe           | -2
            616e6e00018000000000000100 | "ann", 256
            01                         | 0x01
            616e6e000101               | 0x616e6e000101
            c3280001                   | 0xc3280001
            """)
    void stringsAndNumbersAreReadable(String stored, String shown) {
        assertThat(TableKeys.show(HexFormat.of().parseHex(stored))).isEqualTo(shown);
    }
}
