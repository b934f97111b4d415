package dev.vatline.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "eu-1.example.net",
                "EU-1.example.net.",
                "app_node_1",
                "1a",
                "10.0.0.1",
                "[::1]",
                "[fe80::1%eth0]"
            })
    void aNameOrAnIpAddressIsReadAsItWasTyped(String host) {
        assertThat(Address.parse(host + ":7400")).isEqualTo(new Address(host, 7400));
        assertThat(Address.parse(host + ":7400").isWildcard()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"https://eu-1", "eu 1", "eu-1:7400", "10.0.0.256", "10.0.1", "eu..net", "me@eu-1", "*"})
    void anyOtherHostIsRefusedUnlessItWasSaved(String host) {
        assertThatThrownBy(() -> Address.parse(host + ":7400")).hasMessageContaining("no host name or IP address");
        assertThat(Address.ofSaved(host + ":7400").host()).isEqualTo(host);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.0.0.0:7400", "[::]:7400"})
    void theUnspecifiedAddressIsAWildcard(String text) {
        assertThat(Address.parse(text).isWildcard()).isTrue();
    }
}
