package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.turn.ParkedTurn;
import java.util.List;

/** Says which parked turn a call or a step is, or waits behind. */
record ParkedWaits(Probe probe, Trail trail) {
    /** Adds a step if an object is stalled, and returns whether it is. */
    boolean explain(long vat, long object, String what) {
        int kernel = probe.kernelOf(vat);
        Fact.Stalled stall = probe.row(kernel, Space.STALLS, vat, object, Fact.Stalled.class);
        if (stall == null) {
            return false;
        }
        String text = what + " is one of " + Words.count(stall.calls() + stall.steps(), "turn") + " that "
                + Names.show(object) + " cannot take";
        trail.add(Wait.Kind.STALLED, kernel, object, null, text, () -> cause(kernel, stall));
        return true;
    }

    private void cause(int kernel, Fact.Stalled stall) {
        if (stall.parked() != Names.NONE) {
            parked(kernel, stall.parked());
            return;
        }
        for (long promise : stall.via()) {
            Query awaiting = Query.of(Query.Sieve.CONCERNING, promise, List.of(Range.all(Space.STALLED_STEPS)));
            for (Fact.StalledStep step : probe.read(kernel, awaiting, Fact.StalledStep.class)) {
                Fact.Stalled other = probe.row(kernel, Space.STALLS, stall.vat(), step.object(), Fact.Stalled.class);
                if (other != null && other.parked() != Names.NONE) {
                    String whose = step.object() == step.id() ? "a step" : "a step of " + Names.show(step.object());
                    String text = "its first call came through " + Names.show(promise) + ", so it must follow " + whose
                            + " that awaited that promise";
                    trail.add(
                            Wait.Kind.STALLED, kernel, step.object(), null, text, () -> parked(kernel, other.parked()));
                    return;
                }
            }
        }
    }

    void parked(int kernel, long id) {
        if (probe.row(kernel, Space.PARKED_TURNS, 0, id, Fact.Parked.class) instanceof Fact.Parked(ParkedTurn turn)) {
            trail.add(
                    Wait.Kind.PARKED,
                    kernel,
                    turn.object(),
                    probe.ageMillis(kernel, turn.timeMillis()),
                    (turn.isCall() ? "a call" : "a step") + " of " + Names.show(turn.object()) + " is parked by "
                            + turn.failure().type() + ": " + turn.failure().message() + " (from "
                            + turn.failure().origin() + "). Upgrade or roll back its program, or give "
                            + Incident.show(id) + " to `vatline parked --retry` or `--fail`");
        }
    }
}
