package dev.vatline.audit.vats;

import dev.vatline.api.Promise;

interface PurseSteps {
    Promise<Long> settle(long cents, Promise<Long> deposited);
}
