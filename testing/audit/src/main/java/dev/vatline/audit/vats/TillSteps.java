package dev.vatline.audit.vats;

import dev.vatline.api.Promise;

interface TillSteps {
    void pay();

    void answered(Promise<Void> answer);
}
