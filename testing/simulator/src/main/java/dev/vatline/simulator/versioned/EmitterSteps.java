package dev.vatline.simulator.versioned;

import dev.vatline.api.Promise;
import dev.vatline.simulator.versioned.Emitter.Line;
import java.util.List;

interface EmitterSteps {
    Promise<Line> emitLine(String key, boolean isDirect);

    Promise<List<Line>> both(Line own, Promise<Line> other);
}
