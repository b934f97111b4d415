package dev.vatline.bench.chaos.program;

import dev.vatline.api.Promise;

interface AccountSteps {
    Promise<Long> settle(String message, Promise<Long> paid);
}
