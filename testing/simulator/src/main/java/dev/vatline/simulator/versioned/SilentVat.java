package dev.vatline.simulator.versioned;

import dev.vatline.api.Durable;
import dev.vatline.api.Remote;
import dev.vatline.api.SavedAs;

/** What an emitter is before its first upgrade, which needs no more than cluster version 5. */
@SavedAs(SilentVat.SAVED_NAME)
final class SilentVat extends Durable<Void> implements Remote {
    static final String SAVED_NAME = "Account";
}
