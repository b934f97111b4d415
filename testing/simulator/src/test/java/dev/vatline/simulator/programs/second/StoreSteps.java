package dev.vatline.simulator.programs.second;

import dev.vatline.api.Promise;
import dev.vatline.api.SavedAs;

interface StoreSteps {
    @SavedAs("opened")
    Promise<Long> unlocked(long cents);

    Promise<Long> admitted(long cents);
}
