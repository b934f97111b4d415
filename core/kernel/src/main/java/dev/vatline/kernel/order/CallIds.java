package dev.vatline.kernel.order;

import static dev.vatline.wire.session.Fingerprint.mix;

import dev.vatline.base.CallId;
import dev.vatline.base.Names;
import dev.vatline.kernel.store.Store;

/** Numbers the messages that one opening of a kernel sends. Only a service uses that, but a sender cannot tell which references lead to one. */
public final class CallIds {
    private final Store store;
    private long prefix;

    CallIds(Store store) {
        this.store = store;
    }

    /**
     * A simulated process draws the same secrets again, so the rows go into the prefix too. The first opening at version 5 or later
     * also draws the bits of {@link LateIds}.
     */
    public void open(long secret) {
        prefix = mix(mix(secret, store.nextSerial()), store.timeMillis());
        if (store.raiseBits() == 0) {
            store.keepRaiseBits(prefix | 1);
        }
    }

    /** Bits that no other opening of any kernel is likely to have. */
    public long randomBits() {
        return prefix;
    }

    /** The first of so many. */
    CallId take(int messages) {
        return new CallId(
                prefix, Names.of(store.kernel(), store.takeSerials(messages), CallId.kindAt(store.version())));
    }
}
