package dev.vatline.node.access;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Clusters have saved these digests. The expected values are OpenSSL's. */
class TokensTest {
    @Test
    void aDigestNeverChanges() {
        assertThat(Tokens.digest("vat_secret"))
                .isEqualTo("62b025c127baf8b9a9ff4494bd56e1b7b64e0bb7d115b2f9f1c2bdc34cc2e1f6");
        assertThat(Tokens.digest("vatk_secret"))
                .isEqualTo("3b1fc3e49486ea2203c41aa9d34c2a81492c99a0e94b32ef9a05d2e74b805b7a");
    }
}
