package dev.vatline.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call of a batch may be repeated alone, with its key as a header's text. */
class RequestKeysTest {
    @ParameterizedTest
    @ValueSource(strings = {"pay-1 ", " pay-1", " ", "\"pay-1\"", "", "caf\u00e9"})
    void aKeyThatAHeaderWouldChangeIsNotForABatch(String key) {
        assertThat(RequestKeys.isSameInHeader(key)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"pay-1", "pay 1", "pay \"1\"", "\""})
    void spacesAndQuotesWithinAKeyAreKept(String key) {
        assertThat(RequestKeys.isSameInHeader(key)).isTrue();
    }
}
