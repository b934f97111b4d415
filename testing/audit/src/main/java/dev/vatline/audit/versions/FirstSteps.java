package dev.vatline.audit.versions;

import dev.vatline.api.Promise;

interface FirstSteps {
    Promise<Void> finish(int lap, Meter other);
}
