package dev.vatline.node.migration;

import dev.vatline.base.Encoder;

/** A charter kept no record of revoked tokens' rights, so its list of them starts empty. */
final class PastRights {
    private PastRights() {}

    static byte[] migrate(byte[] body) {
        return new Encoder().raw(body, 0, body.length).number(0).finish();
    }
}
