package dev.vatline.cli.web;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Resolver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

final class Player extends Durable<PlayerSteps> implements Playground, PlayerSteps {
    private final List<Object> items = new ArrayList<>();
    private final Map<String, Object> named = new HashMap<>();
    private final String nextVat;
    private Deferred<Object> deferred;
    private Playground next;

    Player(String nextVat) {
        this.nextVat = nextVat;
    }

    @Override
    public Promise<String> name() {
        return Promise.of(vatName());
    }

    @Override
    public Playground next() {
        next = next == null ? directory().lookup(nextVat, Playground.class) : next;
        return next;
    }

    @Override
    public Playground nextOf(Playground other) {
        return other.next();
    }

    @Override
    public Playground fresh() {
        return new Player(nextVat);
    }

    @Override
    public Promise<Double> inverse(double number) {
        return Promise.of(1 / number);
    }

    @Override
    public Promise<Object> echo(Object value) {
        return Promise.of(value);
    }

    @Override
    public Promise<Invoice> invoice(Invoice invoice) {
        return Promise.of(invoice);
    }

    @Override
    public Promise<Sample> sample(long seed) {
        return Promise.of(Sample.of(seed));
    }

    @Override
    public Promise<Boolean> isSample(long seed, Sample sample) {
        return Promise.of(sample.asInJavaScript().equals(Sample.of(seed).asInJavaScript()));
    }

    @Override
    public Promise<String> addThenAsk(Object item, String vat) {
        items.add(item);
        return directory().lookup(vat, Playground.class).name();
    }

    @Override
    public Promise<Long> sum(long first, long second) {
        return Promise.of(first + second);
    }

    @Override
    public Promise<Long> twice(Promise<Long> number) {
        return after(number).doubled(number);
    }

    @Override
    public Promise<Long> doubled(Promise<Long> number) {
        return Promise.of(2 * number.get());
    }

    @Override
    public Promise<byte[]> bytes(int count) {
        return Promise.of(new byte[count]);
    }

    @Override
    public Promise<List<Promise<byte[]>>> pages(int count, int bytes) {
        List<Promise<byte[]>> pages = new ArrayList<>();
        while (pages.size() < count) {
            pages.add(export(Playground.class, this).bytes(bytes));
        }
        return Promise.of(pages);
    }

    @Override
    public Promise<Integer> length(Promise<byte[]> page) {
        return after(page).measured(page);
    }

    @Override
    public Promise<Integer> measured(Promise<byte[]> page) {
        return Promise.of(page.get().length);
    }

    @Override
    public Promise<List<Map<String, Integer>>> lines(int count) {
        // Reading an unmodifiable map makes more garbage than a turn may, at this count.
        return Promise.of(Collections.nCopies(count, new HashMap<>(Map.of("n", 1))));
    }

    @Override
    public Promise<String> zeros(int count) {
        return Promise.of("\0".repeat(count));
    }

    @Override
    public Promise<List<Playground>> selves(int count) {
        return Promise.of(Collections.nCopies(count, this));
    }

    @Override
    public Promise<Void> failWith(String details) {
        throw new Failure(Failure.Certainty.THREW, "MadeUp", "", "a test", details);
    }

    @Override
    public Promise<Void> refuse(String why) {
        throw new Refusal(why);
    }

    @Override
    public Promise<Integer> add(Object item) {
        items.add(item);
        return Promise.of(items.size());
    }

    @Override
    public Playground count(Object load) {
        items.add(null);
        return this;
    }

    @Override
    public Promise<List<Object>> items() {
        return Promise.of(items);
    }

    @Override
    public Promise<Integer> tell(Playground other, Object item) {
        return other.add(item);
    }

    @Override
    public Promise<Failure.Certainty> certaintyOfTelling(Playground other, Object item) {
        Promise<Integer> result = other.add(item);
        return after(result).certaintyOf(result);
    }

    @Override
    public Promise<Failure.Certainty> certaintyOf(Promise<Integer> result) {
        return Promise.of(result.failure().orElseThrow().certainty());
    }

    @Override
    public Promise<List<Promise<Void>>> gates() {
        return Promise.of(List.of(Promise.done()));
    }

    @Override
    public Promise<Boolean> areOpen(List<Promise<Void>> gates) {
        return Promise.of(gates.stream().allMatch(Promise::succeeded));
    }

    @Override
    public Promise<Integer> tellFirst(Promise<List<Playground>> others, Object item) {
        return after(others).tellKnownFirst(others, item);
    }

    @Override
    public Promise<Integer> tellKnownFirst(Promise<List<Playground>> others, Object item) {
        return others.get().getFirst().add(item);
    }

    @Override
    public void tellHeldThen(Playground other, Object item) {
        other.add(held());
        other.add(item);
    }

    @Override
    public Promise<Integer> addNameOfHeld(Playground other) {
        return other.add(held().as(Playground.class).name());
    }

    @Override
    public Promise<Object> held() {
        return deferred().promise();
    }

    @Override
    public Promise<Object> dropped() {
        Deferred<Object> made = newPromise();
        return made.promise();
    }

    @Override
    public void settle(Object value) {
        deferred().resolver().resolve(value);
    }

    @Override
    public Promise<Resolver<Object>> resolver() {
        return Promise.of(deferred().resolver());
    }

    @Override
    public void put(String name, Object value) {
        named.put(name, value);
    }

    @Override
    public Promise<Object> get(String name) {
        return Promise.of(named.get(name));
    }

    private Deferred<Object> deferred() {
        if (deferred == null) {
            deferred = newPromise();
        }
        return deferred;
    }
}
