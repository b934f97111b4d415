package dev.vatline.cli.web;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** What the JavaScript tests call. */
interface Playground extends Remote {
    record Invoice(BigDecimal amount, Instant due) {}

    Promise<String> name();

    /** The next vat of the ring. */
    Playground next();

    Playground nextOf(Playground other);

    /** A new object in the same vat. */
    Playground fresh();

    Promise<Object> echo(Object value);

    Promise<Double> inverse(double number);

    Promise<Invoice> invoice(Invoice invoice);

    Promise<Sample> sample(long seed);

    Promise<Boolean> isSample(long seed, Sample sample);

    /** Adds an item, and then asks a vat for its name. */
    Promise<String> addThenAsk(Object item, String vat);

    Promise<Long> sum(long first, long second);

    Promise<Long> twice(Promise<Long> number);

    Promise<byte[]> bytes(int count);

    /** Promises of {@link #bytes}, which have yet to settle. */
    Promise<List<Promise<byte[]>>> pages(int count, int bytes);

    Promise<Integer> length(Promise<byte[]> page);

    Promise<List<Playground>> selves(int count);

    Promise<Void> refuse(String why);

    /** Throws a failure that has these details. */
    Promise<Void> failWith(String details);

    /** Returns how many items it then has. */
    Promise<Integer> add(Object item);

    /** Adds a null in place of what it is given, and returns itself. */
    Playground count(Object load);

    Promise<List<Object>> items();

    Promise<Failure.Certainty> certaintyOfTelling(Playground other, Object item);

    Promise<List<Promise<Void>>> gates();

    Promise<Boolean> areOpen(List<Promise<Void>> gates);

    Promise<Integer> tell(Playground other, Object item);

    Promise<List<Map<String, Integer>>> lines(int count);

    Promise<String> zeros(int count);

    Promise<Integer> tellFirst(Promise<List<Playground>> others, Object item);

    /** Adds {@link #held} to the other, and then an item. */
    void tellHeldThen(Playground other, Object item);

    /** Adds the name of whatever {@link #settle} is given. */
    Promise<Integer> addNameOfHeld(Playground other);

    /** A promise that {@link #settle} and {@link #resolver} decide. */
    Promise<Object> held();

    /** A promise whose resolver is let go. */
    Promise<Object> dropped();

    void settle(Object value);

    Promise<Resolver<Object>> resolver();

    void put(String name, Object value);

    Promise<Object> get(String name);
}
