package dev.vatline.bench.hog;

import dev.vatline.api.Promise;
import dev.vatline.bench.overload.Sink;
import java.time.Instant;
import java.util.List;

interface HogSteps {
    Promise<Void> flood(Sink sink, int turns, int each, int sizeBytes);

    Promise<Integer> computeMore(int done, int turns, int micros);

    Promise<Void> store(int turns, int each, int sizeBytes);

    Promise<Void> breed(int turns, int each, int sizeBytes);

    Promise<Integer> burden(Hog other, int turns, int each);

    Promise<Long> setMoreTimers(Instant due, int turns, int each);

    Promise<Long> ring();

    Promise<Sink.Progress> found(int turns, int each);

    Promise<Long> recountRows(long from, long whole);

    Promise<Long> recountPiglets(long from, long whole, List<Promise<Boolean>> asked);
}
