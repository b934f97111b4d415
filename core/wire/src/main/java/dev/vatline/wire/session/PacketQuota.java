package dev.vatline.wire.session;

import dev.vatline.base.Limits;
import dev.vatline.base.MalformedException;

/**
 * Counts what one packet from a client holds. A byte can stand for an object, and a packet runs in one go, so a limit on its
 * size bounds neither memory nor time. A client closes a packet at 256 KiB, and counts at least 16 bytes for each act.
 */
final class PacketQuota {
    static final int MESSAGES = 32_768;
    static final int ACTS = 2 * Limits.TURN_ACTS;

    private int messages;
    private int acts;

    void takeMessage() {
        if (++messages > MESSAGES) {
            throw new MalformedException("a packet has more than " + MESSAGES + " messages");
        }
    }

    void takeAct() {
        if (++acts > ACTS) {
            throw new MalformedException("a packet has more than " + ACTS + " acts");
        }
    }
}
