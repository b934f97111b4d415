package dev.vatline.bench.hog;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.bench.overload.Sink;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

final class HogVat extends Durable<HogSteps> implements Hog, HogSteps {
    private static final int PAGE_ROWS = 64;

    private final Table<Long, byte[]> rows = table();
    private final Table<Long, Piglet> piglets = table();
    private final List<Deferred<Sink>> dams = new ArrayList<>();
    private final long seed;
    private final int number;
    private long sent;
    private long saved;
    private long rung;

    HogVat(long seed, int number) {
        this.seed = seed;
        this.number = number;
    }

    @Override
    public Promise<Void> flood(Sink sink, int turns, int each, int sizeBytes) {
        for (int i = 0; i < each; i++, sent++) {
            sink.take(number, sent, Sink.content(seed, number, sent, sizeBytes));
        }
        return turns > 1 ? later().flood(sink, turns - 1, each, sizeBytes) : Promise.done();
    }

    @Override
    public Sink dam() {
        dams.add(newPromise());
        return dams.getLast().promise().as(Sink.class);
    }

    @Override
    public Promise<Void> open(Sink sink) {
        dams.forEach(dam -> dam.resolver().resolve(sink));
        dams.clear();
        return Promise.done();
    }

    @Override
    public Promise<Integer> compute(int turns, int micros) {
        return computeMore(0, turns, micros);
    }

    @Override
    public Promise<Integer> computeMore(int done, int turns, int micros) {
        long endNanos = System.nanoTime() + micros * 1000L;
        while (System.nanoTime() - endNanos < 0) {
            // Using the processor is the point.
        }
        return done + 1 < turns ? later().computeMore(done + 1, turns, micros) : Promise.of(turns);
    }

    @Override
    public Promise<Void> store(int turns, int each, int sizeBytes) {
        for (int i = 0; i < each; i++, saved++) {
            rows.put(saved, Sink.content(seed, 0, saved, sizeBytes));
        }
        return turns > 1 ? later().store(turns - 1, each, sizeBytes) : Promise.done();
    }

    @Override
    public Promise<Void> breed(int turns, int each, int sizeBytes) {
        for (int i = 0; i < each; i++, saved++) {
            piglets.put(saved, new Piglet.Saved(Sink.content(seed, 0, saved, sizeBytes)));
        }
        return turns > 1 ? later().breed(turns - 1, each, sizeBytes) : Promise.done();
    }

    @Override
    public Promise<Long> recount() {
        return recountRows(0, 0);
    }

    @Override
    public Promise<Long> recountRows(long from, long whole) {
        var page = rows.read(rows.range(from, null), PAGE_ROWS);
        long sum = whole
                + page.rows().stream()
                        .filter(row -> Arrays.equals(row.value(), Sink.content(seed, 0, row.key(), row.value().length)))
                        .count();
        return page.hasMore()
                ? later().recountRows(page.rows().getLast().key() + 1, sum)
                : recountPiglets(0, sum, List.of());
    }

    @Override
    public Promise<Long> recountPiglets(long from, long whole, List<Promise<Boolean>> asked) {
        long sum = whole + asked.stream().filter(Promise::get).count();
        var page = piglets.read(piglets.range(from, null), PAGE_ROWS).rows();
        if (page.isEmpty()) {
            return Promise.of(sum);
        }
        List<Promise<Boolean>> next =
                page.stream().map(row -> row.value().isWhole(seed, row.key())).toList();
        return after(next).recountPiglets(page.getLast().key() + 1, sum, next);
    }

    @Override
    public Promise<Integer> burden(Hog other, int turns, int each) {
        Promise<Integer> last = lastOf(each, () -> other.compute(1, 200));
        return turns > 1 ? later().burden(other, turns - 1, each) : last;
    }

    @Override
    public Promise<Long> setTimers(Duration delay, int turns, int each) {
        return setMoreTimers(now().plus(delay), turns, each);
    }

    @Override
    public Promise<Long> setMoreTimers(Instant due, int turns, int each) {
        Promise<Long> last = lastOf(each, () -> at(due).ring());
        return turns > 1 ? later().setMoreTimers(due, turns - 1, each) : last;
    }

    @Override
    public Promise<Long> ring() {
        return Promise.of(++rung);
    }

    @Override
    public Promise<Sink.Progress> found(int turns, int each) {
        Sink last = lastOf(
                each, () -> directory().create("piglet-" + saved++, Sink.class, Blueprint.of(Sink.Saved.class, seed)));
        return turns > 1 ? later().found(turns - 1, each) : last.progress();
    }

    @Override
    public Promise<byte[]> echo(byte[] content) {
        return Promise.of(content);
    }

    @Override
    public Promise<byte[]> make(long serial, int sizeBytes) {
        return Promise.of(Sink.content(seed, 0, serial, sizeBytes));
    }

    @Override
    public Promise<Void> gorge(int length) {
        List<long[]> all = new ArrayList<>();
        while (all.size() < Integer.MAX_VALUE) {
            all.add(new long[length]);
        }
        return Promise.done();
    }

    private static <T> T lastOf(int times, Supplier<T> action) {
        for (int i = 1; i < times; i++) {
            var _ = action.get();
        }
        return action.get();
    }
}
