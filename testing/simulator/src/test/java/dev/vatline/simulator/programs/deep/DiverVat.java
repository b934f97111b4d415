package dev.vatline.simulator.programs.deep;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

public final class DiverVat extends Durable<Steps> implements Diver, Steps {
    record Place(int shelf, int slot) {}

    record Item(BigDecimal price, List<String> tags) {}

    private final Table<Place, Item> rows = table();
    private final Promise<Integer> settled;
    private int dives;

    public DiverVat() {
        Deferred<Integer> deferred = newPromise();
        deferred.resolver().resolve(1);
        settled = deferred.promise();
    }

    @Override
    public Promise<Integer> dive(Operation operation, Descent descent, int levels) {
        dives++;
        Diver me = export(Diver.class, this);
        IntUnaryOperator bottom = _ -> perform(operation, me);
        return Promise.of(
                switch (descent) {
                    case OWN -> recurse(levels, bottom);
                    case JDK -> compose(levels, bottom).applyAsInt(0);
                    case CATCHING -> overflow(bottom);
                });
    }

    private static int recurse(int levels, IntUnaryOperator bottom) {
        return levels == 0
                ? bottom.applyAsInt(0)
                : Stream.of(levels - 1)
                        .flatMap(Stream::of)
                        .flatMap(Stream::of)
                        .flatMap(Stream::of)
                        .mapToInt(left -> recurse(left, bottom))
                        .sum();
    }

    private static IntUnaryOperator compose(int levels, IntUnaryOperator bottom) {
        IntUnaryOperator all = bottom;
        for (int level = 0; level < levels; level++) {
            all = all.andThen(IntUnaryOperator.identity());
        }
        return all;
    }

    @SuppressWarnings("InfiniteRecursion")
    private static int overflow(IntUnaryOperator bottom) {
        try {
            return overflow(bottom);
        } catch (StackOverflowError _) {
            return bottom.applyAsInt(0);
        }
    }

    private int perform(Operation operation, Diver me) {
        switch (operation) {
            case NOTHING -> {}
            case GET -> rows.containsKey(new Place(0, dives % 100));
            case SCAN -> rows.read(rows.all(), 3);
            case SCAN_BACKWARD -> rows.read(rows.all().reversed(), 3);
            case PREFIX -> rows.read(rows.startingWith(0), 3);
            case PUT -> put(0);
            case REMOVE -> rows.remove(new Place(1, 1));
            case CALL -> me.countDives();
            case TELL -> me.hear();
            case PIPELINE -> me.self().as(Diver.class).hear();
            case OUTCOME -> settled.isSettled();
            case RESOLVE -> Durable.<Item>newPromise().resolver().resolve(new Item(BigDecimal.ONE, List.of()));
            case REJECT -> newPromise().resolver().reject(new Refusal("no"));
            case MAKE_OBJECT -> new DiverVat().put(0);
            case EXPORT -> export(Diver.class, new DiverVat()).hear();
            case STEP -> after(settled).wake();
            case TIMER -> schedule(Duration.ofDays(1), Steps::wake).cancel();
            case WHEN_CUT -> whenCut(me, Steps::wake).cancel();
            case ROOM -> room(me);
            case RENEW -> renew(me);
            case IDENTIFY -> {
                return (now() + vatName() + uniqueId() + hashCode()).isEmpty() ? 0 : 1;
            }
            case LOOKUP -> directory().lookup(vatName(), Diver.class).hear();
            case CREATE -> directory().getOrCreate(vatName(), Diver.class, Blueprint.of(DiverVat.class));
            case FORMAT -> {
                return Math.min(1, String.format(Locale.GERMANY, "%,.2f", 1.5).length());
            }
            case ZONE -> {
                var _ = DateTimeFormatter.ofPattern("EEEE MMMM").format(now().atZone(ZoneId.of("Asia/Tokyo")));
            }
            case DIGEST -> digest();
        }
        return 1;
    }

    private static void digest() {
        try {
            MessageDigest.getInstance("SHA-512").digest();
        } catch (NoSuchAlgorithmException error) {
            throw new IllegalStateException(error);
        }
    }

    private void put(int slot) {
        rows.put(new Place(0, slot), new Item(BigDecimal.valueOf(slot), List.of("new")));
    }

    @Override
    public Promise<Void> fill(int from, int count) {
        for (int slot = from; slot < from + count; slot++) {
            put(slot);
        }
        return Promise.done();
    }

    @Override
    public Promise<Integer> countRows() {
        return Promise.of(rows.read(rows.all(), 10_000).rows().size());
    }

    @Override
    public Promise<Integer> countDives() {
        return Promise.of(dives);
    }

    @Override
    public Promise<Diver> self() {
        return Promise.of(this);
    }

    @Override
    public void hear() {}

    @Override
    public void wake() {}
}
