package dev.vatline.audit.vats;

import dev.vatline.api.Promise;

interface FuseSteps {
    Promise<Void> test(Promise<Boolean> repaired);

    Promise<Void> writeSettled(Promise<Integer> number);
}
