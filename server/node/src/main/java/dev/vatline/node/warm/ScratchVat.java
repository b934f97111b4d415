package dev.vatline.node.warm;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** A made-up program that does what most do: it chains calls, passes references on, keeps tables and promises, and refuses. */
final class ScratchVat extends Durable<ScratchSteps> implements ScratchAccount, ScratchSteps {
    private static final int CHAINS = 3;

    private record Hold(Resolver<Long> resolver, Timer expiry) {}

    private final Table<Long, Hold> holds = table();
    private final Table<String, ScratchAccount> links = table();
    private long balance;

    ScratchVat(boolean isFirst) {
        if (isFirst) {
            ScratchAccount near = createOn(1);
            ScratchAccount far = createOn(2);
            near.link(far);
            far.link(this);
            link(near);
            for (int chain = 0; chain < CHAINS; chain++) {
                after(near, far).round(chain, near, far, List.of());
            }
        }
    }

    @Override
    public void round(long id, ScratchAccount near, ScratchAccount far, List<Promise<Long>> earlier) {
        earlier.forEach(result -> balance += result.get());
        Promise<Long> held = near.hold(id);
        Promise<Long> chained = near.next().next().next().next().deposit(new Entry(id, 1, "chained"));
        Promise<Long> passed = far.releaseAt(near, id);
        Promise<Long> doubtful = far.next().deposit(new Entry(id, id % 8, "refused when empty"));
        after(doubtful).note(doubtful);
        List<Promise<Long>> results = List.of(held, chained, passed);
        after(results)
                .round(id + CHAINS, Promise.of(near).get(), Promise.of(far).get(), results);
    }

    @Override
    public void note(Promise<Long> result) {
        balance += result.succeeded() ? 1 : 0;
    }

    @Override
    public void link(ScratchAccount next) {
        links.put("next", next);
    }

    @Override
    public ScratchAccount next() {
        return Objects.requireNonNull(links.get("next"));
    }

    @Override
    public Promise<Long> deposit(Entry entry) {
        balance += entry.amount();
        if (entry.amount() == 0) {
            throw new Refusal(entry.memo());
        }
        return Promise.of(balance);
    }

    @Override
    public Promise<Long> hold(long id) {
        Deferred<Long> later = newPromise();
        holds.put(id, new Hold(later.resolver(), schedule(Duration.ofHours(1), steps -> steps.expire(id))));
        return later.promise();
    }

    @Override
    public Promise<Long> releaseAt(ScratchAccount holder, long id) {
        return holder.release(id);
    }

    @Override
    public Promise<Long> release(long id) {
        Objects.requireNonNull(holds.get(id)).expiry.cancel();
        after(Duration.ofMillis(1)).expire(id);
        return Promise.of(id);
    }

    @Override
    public void expire(long id) {
        Objects.requireNonNull(holds.get(id)).resolver.resolve(id);
        holds.remove(id);
    }

    private static ScratchAccount createOn(int kernel) {
        return directory()
                .create(
                        "scratch" + kernel,
                        ScratchAccount.class,
                        Blueprint.of(ScratchVat.class, false).onKernel(kernel));
    }
}
