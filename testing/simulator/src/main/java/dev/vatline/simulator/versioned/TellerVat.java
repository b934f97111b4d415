package dev.vatline.simulator.versioned;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import java.util.ArrayList;
import java.util.List;

final class TellerVat extends Durable<TellerSteps> implements Teller, TellerSteps {
    private final List<String> marks = new ArrayList<>();
    private long visits;

    @Override
    public Promise<List<Visit>> tour(Teller next) {
        Visit first = visit().get();
        Promise<Visit> second = next.visit();
        return after(second).finish(first, second);
    }

    @Override
    public Promise<Visit> visit() {
        return Promise.of(new Visit(vatName(), ++visits, Integer.parseInt(VersionedJars.VERSION)));
    }

    @Override
    public void mark(String round) {
        marks.add(round);
    }

    @Override
    public Promise<List<String>> marks() {
        return Promise.of(marks);
    }

    @Override
    public Promise<List<Visit>> finish(Visit first, Promise<Visit> second) {
        return Promise.of(List.of(first, second.get(), visit().get()));
    }
}
