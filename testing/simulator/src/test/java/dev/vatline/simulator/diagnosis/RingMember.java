package dev.vatline.simulator.diagnosis;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

final class RingMember extends Durable<RingSteps> implements Ring, RingSteps {
    /** More than one step of a collection deletes. */
    private static final int ROWS = 150;

    private final Table<Integer, Ring> rows = table();
    private Ring next;
    private Promise<List<Ring>> boxed;
    private int finishes;

    @Override
    public void race(List<Ring> vats, Grip grip, Baton baton) {
        List<Ring> members = vats.stream().map(Ring::member).toList();
        List<Promise<Void>> held = new ArrayList<>();
        for (int i = 0; i < members.size(); i++) {
            held.add(members.get(i).hold(members.get((i + 1) % members.size()), grip));
        }
        after(held).start(members.getFirst(), baton);
    }

    @Override
    public void start(Ring first, Baton baton) {
        first.pass(baton);
    }

    @Override
    public Ring member() {
        return new RingMember();
    }

    @Override
    public Promise<Void> hold(Ring other, Grip grip) {
        switch (grip) {
            case FIELD -> next = other;
            case ROWS -> {
                for (int row = 0; row < ROWS; row++) {
                    rows.put(row, other);
                }
            }
            case PROMISE -> {
                Deferred<List<Ring>> box = newPromise();
                box.resolver().resolve(List.of(other));
                boxed = box.promise();
                return after(boxed).nothing();
            }
        }
        return Promise.done();
    }

    @Override
    public Promise<Void> nothing() {
        return Promise.done();
    }

    @Override
    public void pass(Baton baton) {
        Baton rest = new Baton(baton.judge(), baton.hops() - 1, baton.load());
        if (baton.hops() == 0) {
            baton.judge().finished();
        } else if (baton.hops() % 7 == 0) {
            after(Duration.ofMillis(30)).resume(rest, Instant.EPOCH);
        } else if (baton.hops() % 5 == 0) {
            baton.judge().handBack(next(), rest);
        } else {
            next().pass(rest);
        }
    }

    @Override
    public void handBack(Ring member, Baton baton) {
        member.pass(baton);
    }

    @Override
    public void finished() {
        finishes++;
    }

    @Override
    public Promise<Integer> finishes() {
        return Promise.of(finishes);
    }

    @Override
    public void stumble(boolean inStep, Instant until, Baton baton) {
        if (inStep) {
            later().resume(baton, until);
        } else {
            resume(baton, until);
        }
    }

    @Override
    public void resume(Baton baton, Instant earliest) {
        if (now().isBefore(earliest)) {
            throw new IllegalStateException("too early");
        }
        next().pass(baton);
    }

    private Ring next() {
        return next != null ? next : boxed != null ? boxed.get().getFirst() : rows.get(ROWS - 1);
    }
}
