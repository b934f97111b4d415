package dev.vatline.simulator.programs.second;

import dev.vatline.api.Promise;
import dev.vatline.simulator.programs.Till;

/** What the second version adds. */
public interface Refunding extends Till {
    Promise<Long> refund(long cents);
}
