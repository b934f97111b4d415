package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Resolver;
import java.util.List;

interface FloodSteps {
    Promise<List<Outcome>> more(Target reference, int calls, Resolver<Target> release, Target target);

    Promise<List<Outcome>> drained(Target reference);

    void wasCut();

    Promise<List<Outcome>> report();
}
