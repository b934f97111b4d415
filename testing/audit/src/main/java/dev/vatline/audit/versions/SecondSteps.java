package dev.vatline.audit.versions;

import dev.vatline.api.Promise;
import dev.vatline.api.SavedAs;

interface SecondSteps {
    @SavedAs("finish")
    Promise<Void> conclude(int lap, Meter other);
}
