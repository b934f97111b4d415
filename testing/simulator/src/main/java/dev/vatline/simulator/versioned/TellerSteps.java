package dev.vatline.simulator.versioned;

import dev.vatline.api.Promise;
import dev.vatline.simulator.versioned.Teller.Visit;
import java.util.List;

interface TellerSteps {
    Promise<List<Visit>> finish(Visit first, Promise<Visit> second);
}
