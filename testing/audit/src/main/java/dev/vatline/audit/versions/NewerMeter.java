package dev.vatline.audit.versions;

import dev.vatline.api.Promise;

/** A meter with a method that the first version lacks. */
public interface NewerMeter extends Meter {
    Promise<Void> relayAnew(int lap);
}
