package dev.vatline.simulator.programs.first;

import dev.vatline.api.Promise;

interface ShopSteps {
    Promise<Long> opened(long cents);
}
