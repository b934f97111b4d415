package dev.vatline.bench.soak;

import dev.vatline.api.Promise;
import dev.vatline.api.Resolver;

interface TraderSteps {
    void decide(Resolver<Trader> resolver, Trader.Fate fate);

    Promise<Long> conclude(Promise<Long> answer);
}
