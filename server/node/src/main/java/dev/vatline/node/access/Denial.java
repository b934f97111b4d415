package dev.vatline.node.access;

/**
 * An administrator's word, to a node that the keepers cannot reach, that a token has been revoked. It holds only while the node's
 * metadata has the administrator's own token. So one who was revoked first can do no lasting harm with it.
 */
public record Denial(String digest, String byDigest) {}
