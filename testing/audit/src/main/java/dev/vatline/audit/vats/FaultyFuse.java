package dev.vatline.audit.vats;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import java.util.ArrayList;
import java.util.List;

/** The one kind of {@link Fuse}. */
public final class FaultyFuse extends Durable<FuseSteps> implements Fuse, FuseSteps {
    private final List<Integer> written = new ArrayList<>();

    @Override
    public Promise<Void> arm(Promise<Boolean> repaired) {
        return later().test(repaired);
    }

    @Override
    public Promise<Void> test(Promise<Boolean> repaired) {
        written.add(STEP);
        if (!repaired.isSettled()) {
            throw new IllegalStateException("not repaired yet");
        }
        return Promise.done();
    }

    @Override
    public Promise<Void> writeLater(Promise<Integer> number) {
        return after(number).writeSettled(number);
    }

    @Override
    public Promise<Void> writeSettled(Promise<Integer> number) {
        written.add(STEP);
        written.add(number.get());
        return Promise.done();
    }

    @Override
    public Promise<List<Integer>> write(int number) {
        written.add(number);
        return Promise.of(written);
    }
}
