package dev.vatline.audit.vats;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;

/** A vat that passes calls on to a service. */
public final class Porter extends Durable<Void> implements Outside {
    private final Outside service;

    public Porter(Outside service) {
        this.service = service;
    }

    @Override
    public Promise<String> stamp(String lane, int number) {
        return service.stamp(lane, number);
    }
}
